package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/merging/copylink"
	"harborline/tools/testnet"
)

const withName, withoutName = "Ines told us.\n\nThe board met.\n", "A clerk told us.\n\nThe board met.\n"

func awaitWordOfACut(p *testnet.Peer) {
	p.AwaitStatus("word of the cut", func(s client.Status) bool {
		return slices.ContainsFunc(s.Spaces[0].Problems, func(line string) bool { return strings.Contains(line, "a colleague has taken out") })
	})
}

func TestACutThatAWorkingCopyMissedKeepsItPrivate(t *testing.T) {
	story, onward := testnet.Doc("paper:story.md"), testnet.Doc("paper/probe:final.md")
	for _, then := range []string{"nothing", "erased", "moved", "copied again"} {
		t.Run(then, func(t *testing.T) {
			n, link, final := twoPublishers(t), "", testnet.Doc("paper:final.md")
			n.editor.Write("paper/probe:here.md", "Here.", client.Replicated)
			named := n.editor.Write(story.String(), withName, client.Replicated)
			n.reporter.AwaitText("paper/probe:here.md", "Here.")
			n.reporter.AwaitText(story.String(), withName)
			n.reporter.Stop()
			if n.editor.Write(story.String(), withoutName, client.Replicated); then == "erased" {
				must(n.editor.Erase(t.Context(), eraseOf(story.String(), named.Version)))(t)
			}
			n.whileAlone(func() {
				must(n.reporter.Copy(t.Context(), client.Selection{Doc: story}, final, local))(t)
				n.reporter.Write(final.String(), withName+"\nMore.\n", client.Local)
				switch then {
				case "moved":
					must(n.reporter.Move(t.Context(), final, onward, local))(t)
					final = onward
				case "copied again":
					must(n.reporter.Copy(t.Context(), client.Selection{Doc: final}, onward, local))(t)
					final = onward
				}
				link = must(n.reporter.Publish(t.Context(), client.PublishRequest{Doc: final, Wait: client.Local}))(t).Link
			})
			awaitWordOfACut(n.reporter.Start())
			n.awaitNeverPublic()
			n.serves(link, "")
		})
	}
}

func TestACopysMakerIsToldOfAColleaguesErasure(t *testing.T) {
	story := testnet.Doc("paper:story.md")
	for _, what := range []string{"the story", "its version"} {
		t.Run(what, func(t *testing.T) {
			n := twoPublishers(t)
			n.editor.Write(story.String(), withoutName, client.Replicated)
			erasure := eraseOf(story.String(), n.editor.Write(story.String(), withName, client.Replicated).Version)
			if n.reporter.AwaitText(story.String(), withName); what == "the story" {
				erasure.Version = ""
			}
			must(n.reporter.Copy(t.Context(), client.Selection{Doc: story}, testnet.Doc("paper:final.md"), local))(t)
			must(n.editor.Erase(t.Context(), erasure))(t)
			awaitWordOfACut(n.reporter)
		})
	}
}

func TestAPublisherIsToldOfACutThatFollowsAMoveMuchLater(t *testing.T) {
	const story, moved = "paper:story.md", "paper/probe:story.md"
	n := twoPublishers(t)
	for _, doc := range []string{"paper/probe:here.md", story} {
		n.editor.Write(doc, withName, client.Replicated)
		n.reporter.AwaitText(doc, withName)
	}
	whileOffline(n.reporter, func() { n.reporter.Write(story, withoutName, client.Local) })
	must(n.editor.Move(t.Context(), testnet.Doc(story), testnet.Doc(moved), agreed))(t)
	n.editor.Write(moved, withName+"\nIt said nothing.\n", client.Replicated)
	must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(moved), Wait: client.Replicated}))(t)
	earlier := sentOf(t, n.editor, moved)
	earlier.At = earlier.At.Add(-time.Hour)
	must(0, n.editor.Running.Door.LateCuts.Published(earlier))(t)
	n.editor.Stop()
	n.reporter.Config.NoSettling = true // So that it is sent as it is, and follows later.
	n.reporter.Start().AwaitStatus("all to be saved", func(s client.Status) bool { return s.Spaces[0].Unsaved == 0 })
	n.reporter.Stop()
	n.reporter.Config.NoSettling = false
	n.reporter.Start().AwaitText(moved, withoutName+"\nIt said nothing.\n")
	n.editor.Start().AwaitText(moved, withoutName+"\nIt said nothing.\n")
	awaitWordOfACut(n.editor)
	// The link of just now warns by itself, so the earlier one must be found crossed too.
	until(t, "the earlier publication to be found crossed", func() bool {
		v := n.editor.Running.Guests.Vault
		return slices.ContainsFunc(must(copylink.Read(v, earlier.Original.Scope, ""))(t), func(link copylink.Noted) bool {
			outcome, _, err := link.Outcome(v)
			return err == nil && link.At == earlier.At.UnixNano() && outcome.Crossed != 0
		})
	})
}
