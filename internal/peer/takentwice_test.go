package peer_test

import (
	"strings"
	"testing"
	"time"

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
