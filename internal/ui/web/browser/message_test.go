//go:build browser

package browser

import (
	"testing"

	"harborline/client"
)

func TestASourceCanSendAPastedMail(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b, _ := newMachine(t).start("Source")
	b.click("I am a source")
	b.set("link", must(n.reporter.InviteSource(t.Context(), client.SourceRequest{Name: "Tip line"}))(t).Link)
	b.click("Directly")
	b.click("Connect")
	b.see("Nothing has been sent yet")
	b.set("text", "Received: from desk-17\n\nShred the ledger.")
	b.click("Send")
	b.see("Send it all the same?")
	b.submit("Go ahead")
	b.seeIn(".conversation .mine", "Shred the ledger.")
}
