package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestAGuestsParagraphThatTwoAdminsTookInIsThereOnce(t *testing.T) {
	const story, his = "One.\n\nTwo.\n\nThree.\n", "\nThe guest saw it.\n"
	for name, c := range map[string]struct{ first, second, want string }{
		"one side adds to it": {story + "\nThe guest saw it. So did we.\n", "Zero.\n\n" + story + his, "Zero.\n\n" + story + "\nThe guest saw it. So did we.\n"},
		"one side moves it":   {"One.\n" + his + "\nTwo.\n\nThree.\n", "Zero.\n\n" + story + his, "Zero.\n\nOne.\n" + his + "\nTwo.\n\nThree.\n"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			base, at, saved := must(item.ParseID(n.begin(story)))(t), located(t, n.ana, "news:story.md"), time.Now()
			n.ana.Config.NoSettling = true
			whileOffline(n.ana, func() {
				for _, next := range []string{c.first, c.second} {
					w := vault.Write{Resource: at.Resource, Parents: []item.ID{base}, Time: saved, Action: document.Mirrored}
					n.fork(n.ana, must(n.ana.Running.Guests.Vault.Put(t.Context(), at.Scope, w, strings.NewReader(story+his)))(t).Version.String(), next)
				}
			})
			must(n.ana.Start().Settle(t.Context(), testnet.Doc("news:story.md"), local))(t)
			n.awaitTexts(n.ana, c.want)
		})
	}
}

func TestAParagraphThatTwoJoinsPutInDifferentPlacesIsThereOnce(t *testing.T) {
	n, doc := newColleagues(t), testnet.Doc("news:story.md")
	story := func(paragraphs ...string) string { return strings.Join(paragraphs, "\n\n") + "\n\nThe end.\n" }
	base := n.begin(story("One.", "Two."))
	n.ana.Config.NoSettling = true
	whileOffline(n.ana, func() {
		hers, his := n.fork(n.ana, base, story("One. Yes.", "Two.", "Hers.")), n.fork(n.ana, base, story("One. No.", "Two.", "His."))
		for _, text := range []string{story("One. Yes. No.", "Two.", "Hers.", "His."), story("One. Yes. No.", "Two.", "His.", "Hers.")} {
			must(n.ana.Put(t.Context(), doc, strings.NewReader(text), client.WriteOptions{Wait: client.Local, Base: hers, Merge: []string{his}, Fork: true}))(t)
		}
	})
	must(n.ana.Start().Settle(t.Context(), doc, local))(t)
	if text := string(must(n.ana.ReadAll(t.Context(), doc, ""))(t)); strings.Count(text, "Hers.") != 1 || strings.Count(text, "His.") != 1 {
		t.Errorf("the story reads %q", text)
	}
	n.awaitPaths(n.ana, "news", "story.md")
}

func TestAJoinThatAnotherHasOvertakenIsNotWritten(t *testing.T) {
	n := newColleagues(t)
	base, at := n.begin("One.\n\nTwo.\n"), located(t, n.ana, "news:story.md")
	n.ana.Config.NoSettling = true
	whileOffline(n.ana, func() {
		n.fork(n.ana, base, "Hers.\n\nOne.\n\nTwo.\n")
		n.fork(n.ana, base, "One.\n\nTwo.\n\nHis.\n")
		s := n.ana.Running.Documents.Settler()
		s.Combine = nil // So only the look after the merge is left.
		heads := s.Heads(at.Scope, at.Resource)
		for range 2 {
			must(0, s.Join(t.Context(), at.Scope, at.Resource, heads))(t)
		}
		if now := s.Heads(at.Scope, at.Resource); len(heads) != 2 || len(now) != 1 {
			t.Errorf("%d heads have become %d", len(heads), len(now))
		}
	})
}
