package peer_test

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// endings are the ways to end a document, by name. Only an admin of the public copy's space can see that go.
var endings = map[string]func(t *testing.T, by *testnet.Peer, doc string, isAdmin bool){
	"deleted.md": func(t *testing.T, by *testnet.Peer, doc string, _ bool) {
		if gone := must(by.Remove(t.Context(), testnet.Doc(doc), unasked))(t); gone.Takedown == nil {
			t.Errorf("deleting %s says nothing of its public copy", doc)
		}
	},
	"erased.md": func(t *testing.T, by *testnet.Peer, doc string, isAdmin bool) {
		gone, err := by.Erase(t.Context(), eraseOf(doc, ""))
		withdrawn := err == nil && len(gone.Withdrawn) == 1 && len(gone.Stays) == 0
		pending := client.CodeOf(err) == client.CodeTimeout && gone.Confirmed && len(gone.Withdrawn) == 0 && strings.Contains(strings.Join(gone.Stays, " "), "public copy")
		if isAdmin && !withdrawn || !isAdmin && !pending {
			t.Errorf("erasing %s says of its public copy: %+v, %v", doc, gone, err)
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
		end(t, n.editor, "paper:"+name, true)
		n.serves(links[name], "")
	}
	n.awaitPublicHistory("deleted.md")
	n.awaitPublicHistory("(erased)")
	n.editor.Write("paper:updated.md", "Corrected.", client.Saved)
	n.publish("paper:updated.md")
	n.serves(links["updated.md"], "Corrected.")
}

// moveAsBefore moves a published document to another space as earlier releases did, which left its copy up.
func (n paper) moveAsBefore(mover *testnet.Peer, from, to client.Doc) {
	n.Helper()
	at, public := located(n.T, n.editor, from.String()), must(n.editor.PublicCopy(n.Context(), from))(n.T)
	resource, version := must(item.ParseResourceID(public.Resource))(n.T), must(item.ParseID(public.Version))(n.T)
	link := func(p *testnet.Peer, doc vault.Doc, origin item.ResourceID) {
		must(p.Running.Publishing.Vault.SetNote(doc.Scope, "published/"+doc.Resource.String(), slices.Concat(resource[:], origin[:], version[:])))(n.T)
	}
	link(n.editor, at.Doc(), item.ResourceID{})
	until(n.T, "the mover to have that link", func() bool {
		copies := mover.Running.Publishing.Publications().Copies(at.Doc())
		return len(copies) == 1 && copies[0].Link.Serial == 0
	})
	target := must(mover.Running.Names.Scope(to.Scope))(n.T)
	moved, seen, err := mover.Running.Publishing.Vault.Copy(n.Context(), at.Scope, at.Resource, [32]byte{}, target, to.Path)
	if err != nil {
		n.Fatal(err)
	}
	must(mover.Running.Publishing.Vault.Supersede(n.Context(), at.Scope, at.Resource, seen, moved.Resource))(n.T)
	link(mover, vault.Doc{Scope: target, Resource: moved.Resource}, at.Resource)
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
			if archivist.Share(mover, "archive", client.Write); mover != n.editor {
				archivist.Share(n.editor, "archive", client.Read)
				archivist.Write("archive:after-the-grants", "Both have it.", client.Saved)
				mover.AwaitText("archive:after-the-grants", "Both have it.")
			}
			for name, end := range endings {
				from, to := testnet.Doc("paper:"+name), testnet.Doc("archive:"+name)
				n.editor.Write(from.String(), name, client.Replicated)
				link := n.publish(from.String()).Link
				until(t, "the link", func() bool { _, err := mover.PublicCopy(ctx, from); return err == nil })
				n.moveAsBefore(mover, from, to)
				mover.Write("archive:after-"+name, "It follows the link.", client.Saved)
				archivist.AwaitText("archive:after-"+name, "It follows the link.")
				archivist.AwaitText(to.String(), name)
				n.serves(link, name)
				mover.Stop()
				end(t, archivist, to.String(), false)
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
			n.moveAsBefore(n.editor, testnet.Doc("paper:story.md"), testnet.Doc("archive:story.md"))
			until(t, "word of the public copy", func() bool {
				return len(must(archivist.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "archive", DryRun: true}))(t).Stays) > 0
			})
			if !online {
				n.editor.Stop()
			}
			if gone, err := archivist.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "archive"}); !gone.Confirmed || client.CodeOf(err) != client.CodeTimeout {
				t.Errorf("the archivist, who cannot see the copy go, is told %+v, %v", gone, err)
			}
			if !online {
				n.editor.Start()
			}
			n.serves(link, "")
		})
	}
}

func TestAMoveOutOfEveryAdminsSightWithdrawsThePublicCopy(t *testing.T) {
	t.Run("by a writer", func(t *testing.T) {
		n, ctx, from := newPaper(t), t.Context(), testnet.Doc("paper:story.md")
		must(n.reporter.CreateSpace(ctx, client.SpaceRequest{Name: "own", NoHosts: true}))(t)
		n.editor.Write(from.String(), "A story.", client.Replicated)
		link := n.publish(from.String()).Link
		until(t, "the link", func() bool { _, err := n.reporter.PublicCopy(ctx, from); return err == nil })
		if moved := must(n.reporter.Move(ctx, from, testnet.Doc("own:story.md"), confirmed))(t); moved.Takedown == nil {
			t.Errorf("the mover is told %+v", moved)
		}
		n.serves(link, "")
	})
	t.Run("onward, by someone who is not in its space", func(t *testing.T) {
		n, ctx, from := newPaper(t), t.Context(), testnet.Doc("archive:story.md")
		archivist := testnet.Device(t, "Archivist", n.host)
		must(archivist.CreateSpace(ctx, client.SpaceRequest{Name: "archive", Hosts: []string{n.host.Self.Card}}))(t)
		must(archivist.CreateGroup(ctx, "archive/sealed"))(t)
		archivist.Share(n.editor, "archive", client.Write)
		n.editor.Write("paper:story.md", "A story.", client.Replicated)
		link := n.publish("paper:story.md").Link
		n.moveAsBefore(n.editor, testnet.Doc("paper:story.md"), from)
		until(t, "word of the public copy", func() bool {
			preview, _ := archivist.Erase(ctx, client.EraseRequest{Doc: from, DryRun: true})
			return strings.Contains(strings.Join(preview.Stays, " "), "public copy")
		})
		n.serves(link, "A story.")
		if moved := must(archivist.Move(ctx, from, testnet.Doc("archive/sealed:story.md"), confirmed))(t); moved.Takedown == nil {
			t.Errorf("the mover is told %+v", moved)
		}
		n.serves(link, "")
	})
}

func TestAWritersDeletionIsConfirmedOnceAnAdminsDeviceHasWithdrawnTheCopy(t *testing.T) {
	n, ctx, doc := newPaper(t), t.Context(), testnet.Doc("paper:story.md")
	n.editor.Write(doc.String(), "A story.", client.Replicated)
	link := n.publish(doc.String()).Link
	until(t, "the link", func() bool { _, err := n.reporter.PublicCopy(ctx, doc); return err == nil })
	gone := must(n.reporter.Remove(ctx, doc, unasked))(t)
	n.serves(link, "")
	until(t, "the withdrawal to arrive", func() bool { _, err := n.reporter.PublicCopy(ctx, doc); return err != nil })
	if err := n.reporter.Running.Publishing.ConfirmTakedown(ctx, gone.Takedown, client.WriteOptions{Timeout: testnet.Patience}, nil); err != nil {
		t.Errorf("%+v: %v", gone.Takedown, err)
	}
}

func TestAWritersErasureIsPendingWhileItsPublicCopyIsUp(t *testing.T) {
	n, ctx, doc := newPaper(t), t.Context(), testnet.Doc("paper:story.md")
	n.reporter.Write(doc.String(), "A story.", client.Saved)
	n.editor.AwaitText(doc.String(), "A story.")
	link := n.publish(doc.String()).Link
	until(t, "the link", func() bool { _, err := n.reporter.PublicCopy(ctx, doc); return err == nil })
	n.editor.Stop()
	erased, err := n.reporter.Erase(ctx, eraseOf(doc.String(), ""))
	if client.CodeOf(err) != client.CodeTimeout || !strings.Contains(err.Error(), "still public") || len(erased.Withdrawn) > 0 {
		t.Errorf("the writer is told %+v, %v", erased, err)
	}
	n.editor.Start()
	n.serves(link, "")
}

func TestErasingAVersionTakesDownTheCleanedCopyOfIt(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	named := n.editor.Write("paper:memo.docx", signedMemo(t), client.Saved)
	published := n.publish("paper:memo.docx")
	other := n.editor.Write("paper:memo.docx", "Another text.", client.Saved)
	n.editor.Write("paper:memo.docx", "A third.", client.Saved)
	if erased := must(n.editor.Erase(ctx, eraseOf("paper:memo.docx", other.Version)))(t); len(published.Removed) == 0 || len(erased.Withdrawn) > 0 {
		t.Fatalf("after publishing %+v, erasing another version: %+v", published, erased)
	}
	if erased := must(n.editor.Erase(ctx, eraseOf("paper:memo.docx", named.Version)))(t); len(erased.Withdrawn) != 1 {
		t.Errorf("the erasure is %+v", erased)
	}
	n.serves(published.Link, "")
}

func TestErasingWhatWasMovedAcrossAnAliasSaysThatItsHistoryStays(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	admitSource(t, c.ana, "harbour")
	for _, move := range [][2]string{{"harbour:tip.md", "news:tip.md"}, {"news:reply.md", "harbour:reply.md"}} {
		c.ana.Write(move[0], "A name in "+move[0], client.Saved)
		must(c.ana.Move(ctx, testnet.Doc(move[0]), testnet.Doc(move[1]), confirmed))(t)
		if erased := must(c.ana.Erase(ctx, eraseOf(move[1], "")))(t); len(erased.Stays) != 1 || !strings.Contains(erased.Stays[0], "moved from") {
			t.Errorf("erasing %s: %+v", move[1], erased)
		}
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
