package e2e

import (
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

func TestASpaceIsKeptOffOneDeviceAndComesBackWithANewKey(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 1, 1)
	laptop, colleague, recovery := emptyHome(t, "laptop"), people[0], filepath.Join(t.TempDir(), "recovery")
	laptop.run("init", "--name", "reporter", "--recovery-file", recovery)
	laptop.serve("--peer", hosts[0].Card)
	for _, space := range []string{"probe", "recipes"} {
		laptop.run("space", "create", space, "--host", hosts[0].Card)
	}
	laptop.run("source", "invite", "--yes", "tips", "--host", hosts[0].Card)
	phone := laptop.link("phone")
	laptop.put("probe:notes", "the clerk", client.Saved)
	laptop.put("tips:tip", "the judge", client.Saved)
	harmless := laptop.put("recipes:soup", "leeks", client.Saved)
	phone.reads("probe:notes", "the clerk")
	phone.reads("tips:tip", "the judge")
	colleague.run("join", phone.grant(colleague, "probe", client.Read).Link)

	if review := ask[client.KeptOff](laptop, "device", "keep-off", "this", "probe", "--dry-run"); len(review.Devices) != 2 {
		t.Errorf("the device that it linked is not named: %+v", review)
	}
	if o := phone.try("device", "keep-off", ask[client.Identity](laptop, "id").Device, "probe", "--yes"); o.code != 1 || o.stdout != "" {
		t.Errorf("without the recovery secret nothing is done, and the command says: %+v", o)
	}
	phone.run("device", "keep-off", "this", "probe", "--yes")
	laptop.run("device", "keep-off", "phone", "tips", "--yes")
	phone.holdsExactly(harmless)
	later := laptop.put("probe:notes", "the clerk's name", client.Saved)
	colleague.reads("probe:notes", "the clerk's name") // The phone's grant stands.
	phone.isRefused(hosts[0], later)
	if o := phone.try("get", "tips:tip"); o.code == 0 {
		t.Error("the phone reads the source's space")
	}
	phone.holdsExactly(harmless, laptop.put("recipes:bread", "flour", client.Saved))

	phone.run("device", "renew", "--recovery-file", recovery)
	phone.reads("probe:notes", "the clerk's name")
	phone.reads("tips:tip", "the judge")
}
