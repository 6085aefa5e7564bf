//go:build browser

package browser

import (
	"errors"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// visitingSource opens the page of a source whom the reporter has let into "Tip line".
func visitingSource(t *testing.T) (newsroom, *tab) {
	t.Helper()
	n := newNewsroom(t)
	b, _ := newMachine(t).start("Source")
	b.click("I am a source")
	b.set("link", must(n.reporter.InviteSource(t.Context(), client.SourceRequest{Name: "Tip line", Confirmed: true}))(t).Link)
	b.click("Directly")
	b.click("Connect")
	b.see("Nothing has been sent yet")
	return n, b
}

func TestASourceCanSendAPastedMail(t *testing.T) {
	t.Parallel()
	_, b := visitingSource(t)
	b.set("text", "Received: from desk-17\n\nShred the ledger.")
	b.click("Send")
	b.see("Send it all the same?")
	b.submit("Go ahead")
	b.seeIn(".conversation .mine", "Shred the ledger.")
}

func TestWhatASourceSentStaysTheirsWhenItIsRenamedOrEdited(t *testing.T) {
	t.Parallel()
	n, b := visitingSource(t)
	b.say("It was backdated.")
	var sent []client.Document
	testnet.Eventually(t, "the message", func() (err error) {
		if sent, err = n.reporter.List(t.Context(), "Tip line", client.ListOptions{}); len(sent) == 0 {
			return errors.New("it has not come")
		}
		return err
	})
	must(n.reporter.Move(t.Context(), testnet.Doc("Tip line:"+sent[0].Path), testnet.Doc("Tip line:tip.txt"), client.WriteOptions{}))(t)
	b.seeIn(".conversation .mine", "tip.txt")
	n.reporter.Write("Tip line:tip.txt", "By whom?", client.Saved)
	b.seeIn(".conversation li:not(.mine)", "By whom?")
	b.seeIn(".conversation .mine", "It was backdated.")
}
