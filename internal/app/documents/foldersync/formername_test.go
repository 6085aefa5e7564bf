package foldersync_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestASaveUnderANameThatAColleagueTookAwayIsHeld(t *testing.T) {
	const old = "notes/Zofia Nowak.md"
	doc := testnet.Doc("news:" + old)
	redact := func(bob *desk) { bob.redact(doc, "Zofia Nowak") }
	rename := func(bob *desk) {
		must(bob.Move(bob.t.Context(), doc, testnet.Doc("news:notes/clerk.md"), client.WriteOptions{Wait: client.Saved}))
	}
	for name, c := range map[string]struct {
		his        func(*desk)
		now, saved string
	}{
		"redacted, and saved with more": {redact, "notes/[...].md", sourced + denial},
		"redacted, and saved as it was": {redact, "notes/[...].md", sourced},
		"renamed, and saved with more":  {rename, "notes/clerk.md", sourced + denial},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNewsroom(t)
			ann, bob := n.ann, n.member("Bob", client.Admin, false)
			bob.Write("news:"+old, sourced, client.Saved)
			settle(files{old: sourced}, ann)
			c.his(bob)
			settle(files{c.now: sourced}, ann)
			ann.restart()
			ann.save(files{old: c.saved, "notes/ferry.md": tipText})
			bob.AwaitText("news:notes/ferry.md", tipText)
			ann.awaitHolds(holds{old: client.HoldUndoing})
			ann.discard(old)
			settle(files{c.now: sourced, "notes/ferry.md": tipText}, ann)
			ann.wantDocuments(c.now, "notes/ferry.md")
		})
	}
}

func TestTheNextDraftTakesTheNameOfOneThatItsWriterRenamed(t *testing.T) {
	_, ann, bob := pair(t, story(sourced))
	ann.rename("story.md", "first.md")
	settle(files{"first.md": sourced}, ann, bob)
	ann.save(story(sourced + denial))
	settle(files{"first.md": sourced, "story.md": sourced + denial}, ann, bob)
}
