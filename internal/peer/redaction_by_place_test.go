package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

const ownSentence = "\nWe have written to Marabel twice.\n"

func TestALateRedactionLeavesWhatWasTypedInACopy(t *testing.T) {
	const story, copied = "news:story.md", "news:copy.md"
	for _, typed := range []string{"in the copy", "before the copy"} {
		t.Run(typed, func(t *testing.T) {
			n := newColleagues(t)
			n.begin(tipNamed)
			whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
			if typed == "before the copy" {
				n.ana.Write(story, tipNamed+ownSentence, client.Saved)
			}
			copyAs(t, n.ana, story, copied)
			n.ana.Write(copied, tipNamed+ownSentence, client.Saved)
			n.ben.Start()
			n.ana.AwaitText(copied, tipBlanked+ownSentence)
			awaitWordOfACut(n.ana)
		})
	}
}

func TestALateRedactionLeavesWhatWasTypedInAMovedStory(t *testing.T) {
	const story, moved = "news/desk:tip.md", "news:tip.md"
	n := newColleagues(t)
	n.withDesk()
	n.ana.Write(story, tipNamed, client.Saved)
	n.ben.AwaitText(story, tipNamed)
	whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
	must(n.ana.Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), confirmed))(t)
	n.ana.Write(moved, tipNamed+ownSentence, client.Saved)
	n.ben.Start()
	n.ana.AwaitText(moved, tipBlanked+ownSentence)
}

func TestACopyWhoseRedactedSentenceWasRewordedWaitsWhole(t *testing.T) {
	const story, copied, reworded = "news:story.md", "news:copy.md", "Marabel gave us the tip.\n\nThe board met in the spring.\n"
	n := newColleagues(t)
	n.begin(tipNamed)
	whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
	copyAs(t, n.ana, story, copied)
	n.ana.Write(copied, reworded, client.Saved)
	n.ben.Start()
	n.awaitHeld(copied, reworded)
}
