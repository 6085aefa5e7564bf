package peer_test

import (
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// Ana changes the story, deletes it and lets Dan in. Ben's edit of the first text comes afterwards.
func TestAnEditThatCrossesADeletionBringsNoNameBack(t *testing.T) {
	t.Parallel()
	const extended = "We were told by young Robin Example today.\n\nTwo.\n\nThree.\n"
	for name, c := range map[string]struct {
		first, deleted, edit string
		erase                bool
		// accepted is what is listed once Cat has accepted the edit.
		accepted []string
	}{
		"unchanged":              {first: namedStory, edit: namedStory + lastWords, accepted: []string{namedStory + lastWords}},
		"cut":                    {first: namedStory, deleted: cutStory, edit: namedStory + lastWords, accepted: []string{cutStory + lastWords}},
		"in the edited sentence": {first: namedStory, deleted: cutStory, edit: extended, accepted: []string{cutStory, "copy: " + extended}},
		"no text":                {first: "\x00Robin", deleted: "\x00", edit: "\x00Robin!", accepted: []string{"\x00", "copy: \x00Robin!"}},
		"erased":                 {first: namedStory, deleted: cutStory, edit: namedStory + lastWords, erase: true, accepted: []string{cutStory, "copy: " + namedStory + lastWords}},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			dan, first := testnet.Device(t, "Dan", n.host), n.begin(c.first)
			var edit client.Written
			n.apart(func() {
				if c.deleted != "" {
					n.ana.Write("news:story.md", c.deleted, client.Saved)
				}
				if c.erase {
					must(n.ana.Erase(ctx, eraseOf("news:story.md", first)))(t)
				}
				must(n.ana.Remove(ctx, testnet.Doc("news:story.md"), client.WriteOptions{}))(t)
				n.ana.Share(dan, "news", client.Read)
				dan.Stop()
			}, func() { edit = n.ben.Write("news:story.md", c.edit, client.Local) })

			for _, p := range []*testnet.Peer{n.ana, n.ben, n.cat} {
				if waiting := n.awaitReview(p, 1)[0]; waiting.Version != edit.Version || !waiting.CrossedDeletion {
					t.Errorf("%s is shown %+v for review", p.Self.Name, waiting)
				}
				if problems := must(p.Status(ctx))(t).Spaces[0].Problems; !slices.ContainsFunc(problems, func(text string) bool { return strings.Contains(text, "set-aside") }) {
					t.Errorf("%s's status says %q", p.Self.Name, problems)
				}
				n.awaitTexts(p)
			}
			n.wantUnread(dan.Start(), edit.Version)
			n.awaitTexts(dan)

			must(n.cat.Accept(ctx, client.Doc{Scope: "news", Resource: edit.Resource}, edit.Version, agreed))(t)
			n.awaitTexts(n.ben, c.accepted...)
			n.awaitReview(n.ben, 0)
		})
	}
}

func TestDecliningAnEditThatCrossedADeletionLeavesItDeleted(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.apart(func() { must(n.ana.Remove(ctx, testnet.Doc("news:story.md"), client.WriteOptions{}))(t) }, func() { n.ben.Write("news:story.md", bensEdit, client.Local) })
	for range 2 { // The second has not seen the decision either.
		edit := n.awaitReview(n.ana, 1)[0]
		doc := client.Doc{Scope: "news", Resource: edit.Resource}
		must(n.ana.Decline(ctx, doc, edit.Version, client.WriteOptions{}))(t)
		n.awaitReview(n.ben, 0)
		n.awaitTexts(n.ben)
		must(n.ben.Put(ctx, doc, strings.NewReader(bothEdit), client.WriteOptions{Base: edit.Version, Fork: true}))(t)
	}
}

func TestAnEditThatWinsOverAnEarlierReleasesDeletionKeepsTheCutBeforeIt(t *testing.T) {
	n := newColleagues(t)
	n.begin(namedStory)
	n.apart(func() {
		at, cut := located(t, n.ana, "news:story.md"), must(item.ParseID(n.ana.Write("news:story.md", cutStory, client.Saved).Version))(t)
		must(n.ana.Running.Documents.Vault.TidyAway(t.Context(), at.Scope, at.Resource, []item.ID{cut}))(t)
	}, func() { n.ben.Write("news:story.md", namedStory+lastWords, client.Local) })
	n.awaitTexts(n.cat, cutStory+lastWords)
}

func TestAMoveThatCrossesADeletionDoesNotUndoIt(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.withDesk()
	n.apart(func() { must(n.ana.Remove(ctx, testnet.Doc("news:story.md"), client.WriteOptions{}))(t) }, func() {
		must(n.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), local))(t)
		n.ben.Write("news/desk:story.md", bensEdit, client.Local)
	})
	n.awaitPaths(n.ben, "news/desk", "plan.md")
	until(t, "only his edit to wait for review", func() bool {
		waiting := must(n.ana.SetAside(ctx, ""))(t)
		return len(waiting) == 1 && waiting[0].CrossedDeletion
	})
}

func TestAnEditThatWasMovedAcrossADeletionWaitsForReview(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.withDesk()
	n.apart(func() { must(n.ana.Remove(ctx, testnet.Doc("news:story.md"), client.WriteOptions{}))(t) }, func() {
		n.ben.Write("news:story.md", bensEdit, client.Local)
		must(n.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), local))(t)
	})
	n.awaitPaths(n.ben, "news/desk", "plan.md")
	must(n.ben.Accept(ctx, testnet.Doc("news:story.md"), n.awaitReview(n.ben, 1)[0].Version, agreed))(t)
	n.ana.AwaitText("news:story.md", bensEdit)
}

func TestAnEditThatCrossedADeletionIsStillListedAfterAStartOffline(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.begin(namedStory)
	var edit client.Written
	n.apart(func() {
		must(n.ana.Remove(ctx, testnet.Doc("news:story.md"), client.WriteOptions{}))(t)
	}, func() { edit = n.ben.Write("news:story.md", namedStory+lastWords, client.Local) })
	n.awaitReview(n.ana, 1)
	for _, p := range []*testnet.Peer{n.ana, n.ben, n.cat, n.host} {
		p.Stop()
	}

	if waiting := must(n.ana.Start().SetAside(ctx, ""))(t); len(waiting) != 1 || waiting[0].Version != edit.Version {
		t.Errorf("Ana is shown %+v for review", waiting)
	}
	if problems := must(n.ana.Status(ctx))(t).Spaces[0].Problems; !strings.Contains(strings.Join(problems, "\n"), "set-aside") {
		t.Errorf("her status says %q", problems)
	}
}
