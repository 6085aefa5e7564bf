package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestACopyOfAMovedStoryMissesOnlyAnEarlierCut(t *testing.T) {
	const story, moved = "news:story.md", "news/desk:story.md"
	for name, earlier := range map[string]bool{"cut before the copy": true, "cut after it": false} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.withDesk()
			n.begin(tipNamed)
			whileOffline(n.ben, func() {
				if earlier {
					n.ben.Write(story, tipCut, client.Local)
				}
				must(n.ana.Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), confirmed))(t)
				copyAs(t, n.ana, moved, "news:copy.md")
				if !earlier {
					n.ben.Write(story, tipCut, client.Local)
				}
			})
			n.ben.Start()
			n.ana.AwaitText(moved, tipCut)
			if missed := must(n.ana.Running.Documents.Settler().Missed(t.Context(), sentOf(t, n.ana, moved).Taken))(t); missed.Any() != earlier {
				t.Errorf("the copy has missed a cut: %v", missed.Any())
			}
		})
	}
}
