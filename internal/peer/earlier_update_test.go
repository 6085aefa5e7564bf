package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// updateUnchecked leaves the reporter's home as release 0.6.0 did after an offline update.
func (n paper) updateUnchecked(text string) (update item.ID) {
	source := must(item.ParseID(n.reporter.Write("paper:story.md", text, client.Local).Version))(n.T)
	s, public := n.reporter.Running.Publishing, located(n.T, n.reporter, "paper/@public:story.md")
	copied := must(s.Vault.Put(n.Context(), public.Scope, vault.Write{Resource: public.Resource, Signing: vault.Final}, strings.NewReader(text)))(n.T)
	must(0, s.Publications().Record(located(n.T, n.reporter, "paper:story.md").Doc(), source, copied))(n.T)
	must(s.Vault.SetNote(located(n.T, n.reporter, "paper:story.md").Scope, "copied/"+copied.Version.String(), []byte{2}))(n.T)
	return copied.Version
}

func toldOfDroppedPublication(s client.Status) bool {
	return strings.Contains(fmt.Sprint(s.Spaces), "did not become public")
}

func TestAnUpdateThatAnEarlierReleaseSignedOfflineGoesThroughTheDoor(t *testing.T) {
	for name, cut := range map[string]bool{"nobody changes the story": false, "a colleague cuts the name": true} {
		t.Run(name, func(t *testing.T) {
			n := twoPublishers(t)
			link := n.publishForBoth("story.md", "First.")
			var unchecked []item.ID
			n.reporter.Stop() // so that it counts no peer as in reach
			n.whileAlone(func() {
				unchecked = []item.ID{n.updateUnchecked("Ines Roca told us."), n.updateUnchecked("Ines told us.")}
			})
			want := "Ines told us."
			if cut {
				n.editor.Write("paper:story.md", "A clerk told us.", client.Replicated)
				want = "First."
			}
			if n.reporterReturns(); cut {
				n.reporter.AwaitStatus("to tell of the update", toldOfDroppedPublication)
			}
			n.serves(link, want)
			for _, version := range unchecked {
				if n.host.Running.Publishing.Node.Reader.Holds(located(t, n.editor, "paper:story.md").Scope.Space, version) {
					t.Error("the host has an update that was never checked")
				}
			}
		})
	}
}

func TestAStartKeepsAnOfflineEditOfThePublicCopyItself(t *testing.T) {
	n := twoPublishers(t)
	link := n.publishForBoth("story.md", "First.")
	n.reporter.Stop()
	n.whileAlone(func() {
		n.updateUnchecked("Second.")
		public := located(t, n.reporter, "paper/@public:story.md")
		must(n.reporter.Running.Publishing.Vault.Put(n.Context(), public.Scope, vault.Write{Resource: public.Resource}, strings.NewReader("Third.")))(t)
	})
	n.reporterReturns()
	n.serves(link, "Third.")
}

func TestAWaitingPublicationKeepsNoNameOfAnErasedStory(t *testing.T) {
	n, story := twoPublishers(t), "paper:roca.md"
	n.editor.Write(story, "First.", client.Replicated)
	n.reporter.AwaitText(story, "First.")
	n.whileAlone(func() {
		n.publishUnseen(story, "Second.")
		_, _ = n.reporter.Erase(n.Context(), client.EraseRequest{Doc: testnet.Doc(story), Waiting: client.Waiting{Timeout: 1}}) // No host confirms it.
		until(t, "the name to go", func() bool {
			for _, u := range n.reporter.Running.Publishing.Unreleased.Get() {
				if strings.Contains(fmt.Sprint(u.Deferred), "roca") {
					return false
				}
			}
			return true
		})
	})
}

func TestAnUpdateThatAnEarlierReleaseSignedAsItsLinkDiedGoesThroughTheDoor(t *testing.T) {
	for name, want := range map[string]string{"nobody changes the story": "Ines told us.", "a colleague redacts": "", "it had been saved": "Ines told us."} {
		t.Run(name, func(t *testing.T) {
			n, wire := twoPublishers(t), &dyingLink{}
			n.reporter.Stop()
			n.reporter.Config.Network = wire
			n.reporter.Start()
			link, resume := n.publishForBoth("story.md", "First."), func() {}
			var away []*testnet.Peer // or they could take the update once the host has gone
			if name != "it had been saved" {
				away = []*testnet.Peer{n.editor, n.intern}
				for _, p := range away {
					p.Stop()
				}
				resume = wire.die()
			}
			update := n.updateUnchecked("Ines told us.")
			if name == "it had been saved" {
				n.reporter.Write("paper:after.md", "After.", client.Replicated)
				n.serves(link, want)
			}
			n.host.Stop()
			resume()
			n.reporter.Stop()
			for _, p := range append([]*testnet.Peer{n.host}, away...) {
				p.Start()
			}
			if name != "nobody changes the story" {
				n.editor.Write("paper:story.md", "A clerk told us.", client.Saved)
			}
			if n.reporterReturns(); want == "" {
				n.reporter.AwaitStatus("to tell of the update", toldOfDroppedPublication)
			}
			n.serves(link, want)
			if held := n.host.Running.Publishing.Node.Reader.Holds(located(t, n.editor, "paper:story.md").Scope.Space, update); held != (name == "it had been saved") {
				t.Errorf("the host has the unchecked update: %t", held)
			}
		})
	}
}
