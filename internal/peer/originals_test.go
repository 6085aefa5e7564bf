package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/tools/testnet"
)

// endings are the ways to end a document, by name.
var endings = map[string]func(t *testing.T, by *testnet.Peer, doc string){
	"deleted.md": func(t *testing.T, by *testnet.Peer, doc string) {
		if gone := must(by.Remove(t.Context(), testnet.Doc(doc), unasked))(t); gone.Takedown == nil {
			t.Errorf("deleting %s says nothing of its public copy", doc)
		}
	},
	"erased.md": func(t *testing.T, by *testnet.Peer, doc string) {
		if gone := must(by.Erase(t.Context(), eraseOf(doc, "")))(t); !strings.Contains(strings.Join(gone.Stays, " "), "public copy") && len(gone.Withdrawn) == 0 {
			t.Errorf("erasing %s says nothing of its public copy", doc)
		}
	},
}

func TestAPublicCopyGoesWithItsOriginalAfterItsPublisherHasLeft(t *testing.T) {
	n, ctx, links := newPaper(t), t.Context(), map[string]string{}
	n.editor.Share(n.reporter, "paper", client.Admin)
	for _, name := range []string{"deleted.md", "erased.md", "updated.md"} {
		n.reporter.Write("paper:"+name, name, client.Replicated)
		until(t, "the right to publish", func() bool {
			out, err := n.reporter.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper:" + name), Wait: client.Replicated})
			links[name] = out.Link
			return err == nil
		})
		until(t, "the link", func() bool { _, err := n.editor.PublicCopy(ctx, testnet.Doc("paper:"+name)); return err == nil })
	}
	until(t, "the key to publish", func() bool {
		_, err := n.editor.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper/@public:updated.md")})
		return err == nil
	})
	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: n.reporter.Self.Card, Scope: "paper"}))(t)
	for name, end := range endings {
		end(t, n.editor, "paper:"+name)
		n.serves(links[name], "")
		n.awaitPublicHistory(name)
	}
	n.editor.Write("paper:updated.md", "Corrected.", client.Saved)
	n.publish("paper:updated.md")
	n.serves(links["updated.md"], "Corrected.")
}

func TestAPublicCopyGoesWithAnOriginalThatEndsInAnotherSpace(t *testing.T) {
	for mover, pick := range map[string]func(paper) *testnet.Peer{
		"an admin": func(n paper) *testnet.Peer { return n.editor },
		"a writer": func(n paper) *testnet.Peer { return n.reporter },
	} {
		t.Run("moved by "+mover, func(t *testing.T) {
			n, ctx := newPaper(t), t.Context()
			archivist, mover := testnet.Device(t, "Archivist", n.host), pick(n)
			must(archivist.CreateSpace(ctx, client.SpaceRequest{Name: "archive", Hosts: []string{n.host.Self.Card}}))(t)
			archivist.Share(mover, "archive", client.Write)
			for name, end := range endings {
				from, to := testnet.Doc("paper:"+name), testnet.Doc("archive:"+name)
				n.editor.Write(from.String(), name, client.Replicated)
				link := n.publish(from.String()).Link
				until(t, "the link", func() bool { _, err := mover.PublicCopy(ctx, from); return err == nil })
				must(mover.Move(ctx, from, to, confirmed))(t)
				mover.Write("archive:after-"+name, "It follows the link.", client.Saved)
				archivist.AwaitText("archive:after-"+name, "It follows the link.")
				archivist.AwaitText(to.String(), name)
				n.serves(link, name)
				mover.Stop()
				end(t, archivist, to.String())
				mover.Start()
				n.serves(link, "")
			}
		})
	}
}

func TestAPublicCopyGoesWithTheSpaceThatItsOriginalWasMovedTo(t *testing.T) {
	for name, online := range map[string]bool{"with its publisher online": true, "with its publisher away": false} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newPaper(t), t.Context()
			archivist := testnet.Device(t, "Archivist", n.host)
			must(archivist.CreateSpace(ctx, client.SpaceRequest{Name: "archive", Hosts: []string{n.host.Self.Card}}))(t)
			archivist.Share(n.editor, "archive", client.Write)
			n.editor.Write("paper:story.md", "A story.", client.Replicated)
			link := n.publish("paper:story.md").Link
			must(n.editor.Move(ctx, testnet.Doc("paper:story.md"), testnet.Doc("archive:story.md"), confirmed))(t)
			until(t, "word of the public copy", func() bool {
				return len(must(archivist.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "archive", DryRun: true}))(t).Stays) > 0
			})
			if !online {
				n.editor.Stop()
			}
			if must(archivist.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "archive"}))(t); !online {
				n.editor.Start()
			}
			n.serves(link, "")
		})
	}
}

func TestAMoveOutOfASourcesSpaceSaysThatItsPublicCopyIsWithdrawn(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	admitSource(t, c.ana, "harbour")
	from := testnet.Doc("harbour:story.md")
	c.ana.Write(from.String(), "A story.", client.Saved)
	must(c.ana.Publish(ctx, client.PublishRequest{Doc: from}))(t)
	moved := must(c.ana.Move(ctx, from, testnet.Doc("news:harbour.md"), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	if moved.Takedown == nil || !moved.Takedown.Confirmed {
		t.Fatalf("the user is told %+v", moved)
	}
}

func TestAPinFollowsItsDocument(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	for name, mover := range map[string]*testnet.Peer{"by-a-colleague.md": n.editor, "by-the-device.md": n.reporter} {
		n.editor.Write("paper:"+name, name, client.Saved)
		n.reporter.AwaitText("paper:"+name, name)
		must(n.reporter.Pin(ctx, testnet.Doc("paper:"+name), true))(t)
		for _, hop := range [][2]string{{"paper:", "paper/probe:"}, {"paper/probe:", "paper:"}} {
			must(mover.Move(ctx, testnet.Doc(hop[0]+name), testnet.Doc(hop[1]+name), confirmed))(t)
			until(t, "the pin to follow "+name, func() bool { doc, _ := n.reporter.Stat(ctx, testnet.Doc(hop[1]+name)); return doc.Pinned })
		}
	}
}

func TestNothingOverThePublicLimitIsWritten(t *testing.T) {
	n, ctx, doc := newPaper(t), t.Context(), testnet.Doc("paper/@public:big")
	opts := confirmed
	opts.Size = document.MaxPublicSize + 1
	if _, err := n.editor.Put(ctx, doc, strings.NewReader("its start"), opts); client.CodeOf(err) != client.CodeTooLarge {
		t.Fatalf("a put of a known size: %v", err)
	}
	// Repeating one chunk reaches the limit with no size to go by, as a stream does.
	must(n.editor.Commit(ctx, doc, []client.Piece{client.NewChunk(make([]byte, document.MaxChunk))}, confirmed))(t)
	pieces := make([]client.Piece, document.MaxPublicSize/document.MaxChunk+1)
	for i := range pieces {
		pieces[i].Count = 1
	}
	if _, err := n.editor.Commit(ctx, doc, pieces, confirmed); client.CodeOf(err) != client.CodeTooLarge {
		t.Fatalf("a commit: %v", err)
	}
	must(n.editor.Commit(ctx, doc, pieces[1:], confirmed))(t)
}
