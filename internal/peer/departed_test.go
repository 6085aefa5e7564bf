package peer_test

import (
	"fmt"
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// located finds a document as a peer's jobs do.
func located(t *testing.T, p *testnet.Peer, doc string) locate.Document {
	t.Helper()
	found := must(p.Stat(t.Context(), testnet.Doc(doc)))(t)
	scope := must(authority.ParseScopeID(found.Scope))(t)
	space, _ := p.Running.Publishing.Catalog.SpaceOf(scope)
	return locate.Document{Scope: vault.Scope{Space: space, ID: scope}, Resource: must(item.ParseResourceID(found.Resource))(t)}
}

func TestAGuestsOldCopyStaysOutOfTheStoryOnceItsSharerHasLeft(t *testing.T) {
	n, ctx, story := newPaper(t), t.Context(), testnet.Doc("paper:story.md")
	guest := testnet.Device(t, "Guest", n.host)
	n.editor.Share(n.reporter, "paper", client.Admin)
	n.reporter.Write(story.String(), "The port.\n", client.Saved)
	n.reporter.Write(story.String(), "The port was sold.\n", client.Saved)
	n.reporter.Write(story.String(), "The port was sold.\n\nInes told us.\n", client.Saved)
	shared := must(n.reporter.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: guest.Self.Card, Level: client.Read}))(t)
	n.editor.AwaitText(shared.Group+":story.md", "The port was sold.\n\nInes told us.\n")
	must(n.reporter.Unshare(ctx, client.UnshareRequest{Doc: story, Who: guest.Self.Card}))(t)
	const clean = "The port was sold.\n\nA clerk told us.\n"
	n.reporter.Write(story.String(), clean, client.Saved)
	n.editor.AwaitText(story.String(), clean)
	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: n.reporter.Self.Card, Scope: "paper"}))(t)
	testnet.Eventually(t, "a round", func() error { return n.editor.Running.Guests.Tend(ctx, located(t, n.editor, story.String())) })
	if log := must(n.editor.Log(ctx, story))(t); len(log) != 4 {
		t.Errorf("nobody has written, and the history is %+v", log)
	}
	n.editor.AwaitText(story.String(), clean)
}

func TestAllOfAnAdminsNotesCountOnceTheyHaveLeft(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Share(n.reporter, "paper", client.Admin)
	n.reporter.Write("paper:story.md", "A story.", client.Saved)
	root := located(t, n.reporter, "paper:story.md").Scope
	const written = 40 // which is twice what anyone else has room for
	for i := range written {
		must(n.reporter.Running.Publishing.Vault.SetNote(root, fmt.Sprint("test/", i), make([]byte, 3000)))(t)
	}
	counted := func() bool { return len(n.editor.Running.Publishing.Vault.Topics(root, "test/")) == written }
	until(t, "the notes", counted)
	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: n.reporter.Self.Card, Scope: "paper"}))(t)
	n.editor.Stop()
	n.editor.Start()
	until(t, "the notes to count after a restart", counted)
}

func TestRetiringADeviceChangesNeitherANameNorALimitOnHistory(t *testing.T) {
	for name, c := range map[string]struct{ chosen, want int }{"lifted": {0, 0}, "lengthened": {90, 90}, "shortened": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newPaper(t), t.Context()
			keeps := func(p *testnet.Peer, days int) func() bool {
				return func() bool { limit, err := p.Retention(ctx, "paper"); return err == nil && limit.Days == days }
			}
			renamed := func() bool {
				return slices.ContainsFunc(must(n.editor.Scopes(ctx, ""))(t), func(s client.Scope) bool { return s.Name == "inquiry" })
			}
			must(n.editor.SetRetention(ctx, client.Retention{Space: "paper", Days: 30}))(t)
			laptop := linkedDevice(t, n.editor)
			until(t, "the laptop to have the limit", keeps(laptop, 30))
			must(laptop.SetRetention(ctx, client.Retention{Space: "paper", Days: c.chosen}))(t)
			until(t, "the renaming", func() bool { _, err := laptop.Rename(ctx, "paper/probe", "inquiry"); return err == nil })
			until(t, "word of both", func() bool { return keeps(n.editor, c.chosen)() && renamed() })
			must(0, n.editor.Running.Retention.Adopt(must(n.editor.Running.Names.Space("paper"))(t)))(t) // as it does in the background
			laptop.Stop()
			must(n.editor.RetireDevice(ctx, client.RetireRequest{Device: laptop.Self.Device}))(t)
			n.editor.Stop()
			n.editor.Start()
			until(t, "the same limit", keeps(n.editor, c.want))
			until(t, "the new name", renamed)
			must(n.editor.SetRetention(ctx, client.Retention{Space: "paper", Days: 7}))(t)
			until(t, "a later limit", keeps(n.editor, 7))
		})
	}
}

// A device that is catching up has another's limit before it has its own lifting of it back.
func TestRepeatingAnOldLimitDoesNotReplaceItsLifting(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	must(n.editor.SetRetention(ctx, client.Retention{Space: "paper", Days: 1}))(t)
	must(n.editor.SetRetention(ctx, client.Retention{Space: "paper"}))(t)
	root := catalog.RootOf(must(n.editor.Running.Names.Space("paper"))(t))
	must(0, n.editor.Running.Retention.Catalog.WriteNote(root, note.Retention{Days: 1, Revision: 1}))(t) // as Adopt would
	if limit := must(n.editor.Retention(ctx, "paper"))(t); limit.Days != 0 {
		t.Errorf("the limit is back at %d days", limit.Days)
	}
}

// Version 0.4.0 counted a revision without the notes of devices that had been retired.
func TestWhatAnOwnerChoseAfterARetirementOutranksTheRetiredDevicesWord(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	laptop := linkedDevice(t, n.editor)
	until(t, "the renaming", func() bool { _, err := laptop.Rename(ctx, "paper/probe", "bob"); return err == nil })
	must(laptop.Rename(ctx, "paper/bob", "bob-the-source"))(t)
	until(t, "the limit", func() bool {
		_, err := laptop.SetRetention(ctx, client.Retention{Space: "paper"})
		return err == nil
	})
	root, notes := catalog.RootOf(must(n.editor.Running.Names.Space("paper"))(t)), n.editor.Running.Retention.Catalog
	named := func(name string) bool {
		return slices.ContainsFunc(must(n.editor.Scopes(ctx, ""))(t), func(s client.Scope) bool { return s.Name == name })
	}
	until(t, "word of both", func() bool { return named("bob-the-source") && len(notes.Vault.Topics(root, "retention")) > 0 })
	laptop.Stop()
	must(n.editor.RetireDevice(ctx, client.RetireRequest{Device: laptop.Self.Device}))(t)

	group := must(n.editor.Running.Names.ReadableScope("paper/bob-the-source"))(t)
	must(notes.Vault.SetNote(root, "retention", note.Marshal(note.Retention{Days: 30, Revision: 1})))(t)
	must(0, notes.WriteNote(group, note.Name{Path: []string{"paper", "neutral"}, Revision: 1}))(t)
	if days := must(n.editor.Retention(ctx, "paper"))(t).Days; days != 30 || !named("neutral") {
		t.Errorf("the limit is %d days, and the owner's name for the group holds: %t", days, named("neutral"))
	}
}

func TestALimitThatWasLiftedOfflineOutlastsChangesThatHadNotSeenIt(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	laptop := linkedDevice(t, n.editor)
	keep := func(p *testnet.Peer, days int) {
		must(p.SetRetention(ctx, client.Retention{Space: "paper", Days: days}))(t)
	}
	keeps := func(days int) {
		t.Helper()
		for _, p := range []*testnet.Peer{n.editor, laptop} {
			until(t, fmt.Sprint("a limit of ", days), func() bool { limit, err := p.Retention(ctx, "paper"); return err == nil && limit.Days == days })
		}
	}
	keep(n.editor, 365)
	keeps(365)
	laptop.Stop()
	keep(n.editor, 90)
	keep(n.editor, 1)
	n.editor.Stop()
	n.host.Stop()
	n.reporter.Stop()
	n.intern.Stop()
	keep(laptop.Start(), 0)
	n.host.Start()
	n.editor.Start().Write("paper:after", "It follows the limits.", client.Saved)
	laptop.AwaitText("paper:after", "It follows the limits.")
	keeps(0)
	keep(n.editor, 7)
	keeps(7)
}
