//go:build browser

package browser

import (
	"testing"

	"harborline/client"
)

func TestAReporterWithSourcesRetiresADevice(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	for _, name := range []string{"Tip line", "Clerk"} {
		must(n.reporter.InviteSource(ctx, client.SourceRequest{Name: name, Confirmed: true}))(t)
	}
	b := open(t, n.reporter)
	phone, _ := newMachine(t).start("Phone")
	phone.click("I use it on another computer")
	phone.see("Link this computer")
	phone.set("answer", must(n.reporter.LinkDevice(ctx, client.LinkDeviceRequest{Request: phone.text(".copy input"), Name: "Phone"}))(t).Answer)
	phone.click("Link")
	phone.see("Courier", "Tip line", "Clerk")

	b.click("Settings")
	b.click("Retire Phone")
	b.submit("Continue")
	b.submit("Retire it")
	b.see("Retired in 3 spaces")
}
