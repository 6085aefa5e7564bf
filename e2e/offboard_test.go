package e2e

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
)

func TestOffboardingOnADeviceThatWasLinkedToSomeSpacesExits3(t *testing.T) {
	hosts, people := network(t, 1, 2)
	desktop, leaver := people[0], people[1]
	for _, space := range []string{"paper", "probe"} {
		desktop.run("space", "create", space, "--host", hosts[0].Card)
		desktop.grant(leaver, space, client.Write)
		desktop.put(space+":a", "text", client.Replicated)
	}
	laptop := desktop.link("laptop", "--space", "paper")
	laptop.reads("paper:a", "text")

	o := laptop.try("--json", "offboard", leaver.Card, "--yes", patiently)
	if o.code != 3 || !strings.Contains(o.stderr, "not told of your others") {
		t.Fatalf("offboarding: %v", o)
	}
	if done := decode[client.Offboarded](t, o.stdout).Spaces; len(done) != 1 || done[0].Name != "paper" || !slices.Contains(done[0].Lost, leaver.Person) {
		t.Errorf("it was done in %+v", done)
	}
}
