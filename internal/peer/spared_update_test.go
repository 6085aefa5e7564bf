package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestAnAdminsOfflineErasureTakesDownOnlyWhatCameFromItsVersions(t *testing.T) {
	slow.Test(t)
	const (
		story = "paper:tip.md"
		named = "The invoices came from Petrov.\n\nThe port of Danzig paid three times the price.\n\nThe court has the file.\n"
		more  = "\nThe mayor did not answer.\n"
	)
	clean := strings.Replace(named, "Petrov", "a clerk", 1)
	cut := strings.Replace(clean, " of Danzig", "", 1)
	doc, local := testnet.Doc(story), client.WriteOptions{Wait: client.Local}
	update := func(n paper) {
		must(n.reporter.Publish(n.Context(), client.PublishRequest{Doc: doc, Despite: true, Wait: client.Replicated}))(n.T)
	}
	edit := func(text string) func(paper) {
		return func(n paper) { n.reporter.Write(story, text, client.Replicated); update(n) }
	}
	cuts := func(n paper) { n.editor.Write(story, cut, client.Local) }
	for name, play := range map[string]struct {
		// colleague acts while the eraser is away, eraser after her erasure, and later once all is settled.
		colleague, eraser, later func(paper)
		// unreplaced is set if the eraser has seen no clean text.
		unreplaced bool
		// between is a text before the clean one. She erases that next if it has the name.
		between, served string
	}{
		"the clean text":        {colleague: update, served: clean},
		"the erased text again": {colleague: edit(named + more)},
		"two erasures":          {between: named + more, colleague: update, served: clean},
		"two updates":           {colleague: func(n paper) { update(n); update(n) }, served: clean},
		"a draft goes on":       {colleague: func(n paper) { update(n); n.reporter.Write(story, clean+more, client.Replicated) }, served: clean},
		"her own edit adds":     {colleague: update, eraser: func(n paper) { n.editor.Write(story, clean+more, client.Local) }, served: clean},
		"an edit of the erased": {colleague: edit(named + more), unreplaced: true},
		"she also cuts a name":  {colleague: update, eraser: cuts},
		"she also withdraws": {colleague: update, eraser: func(n paper) {
			_, _ = n.editor.Withdraw(n.Context(), client.WithdrawRequest{Doc: doc, Wait: client.Local})
		}},
		"she also deletes": {colleague: update, eraser: func(n paper) { must(n.editor.Remove(n.Context(), doc, local))(n.T) }},
		"she deletes and undoes": {colleague: update, eraser: func(n paper) {
			last := must(n.editor.Stat(n.Context(), doc))(n.T)
			must(n.editor.Remove(n.Context(), doc, local))(n.T)
			must(n.editor.Restore(n.Context(), doc, last.Version, local))(n.T)
		}},
		"he withdraws his update": {colleague: func(n paper) {
			update(n)
			must(n.reporter.Withdraw(n.Context(), client.WithdrawRequest{Doc: doc}))(n.T)
		}},
		"it is deleted later": {colleague: update, later: func(n paper) { must(n.editor.Remove(n.Context(), doc, client.WriteOptions{}))(n.T) }},
		"its text is erased later": {colleague: update, later: func(n paper) {
			must(n.editor.Erase(n.Context(), eraseOf(story, must(n.editor.Stat(n.Context(), doc))(n.T).Version)))(n.T)
		}, between: "Not yet."},
	} {
		for _, colleague := range []string{"online", "away"} {
			testnet.RunVirtual(t, name+", colleague "+colleague, func(t *testing.T) {
				n := paperIn(t)
				n.editor.Share(n.reporter, "paper", client.Admin)
				erased := n.editor.Write(story, named, client.Replicated)
				link := n.publish(story).Link
				var second client.Written
				if play.between != "" {
					second = n.editor.Write(story, play.between, client.Replicated)
				}
				if !play.unreplaced {
					n.editor.Write(story, clean, client.Replicated)
				}
				time.Sleep(time.Minute)
				n.serves(link, named)
				whileOffline(n.editor, func() {
					wantCode(t, errorOf(n.editor.Erase(t.Context(), eraseOf(story, erased.Version))), client.CodeTimeout)
					if strings.Contains(play.between, "Petrov") {
						wantCode(t, errorOf(n.editor.Erase(t.Context(), eraseOf(story, second.Version))), client.CodeTimeout)
					}
					if play.eraser != nil {
						play.eraser(n)
					}
				})
				time.Sleep(time.Minute)
				play.colleague(n)
				if time.Sleep(time.Minute); colleague == "away" {
					n.reporter.Stop()
				}
				n.editor.Start()
				if time.Sleep(time.Minute); play.later != nil {
					play.later(n)
				}
				n.serves(link, play.served)
				if colleague == "away" {
					n.reporter.Start()
				}
				time.Sleep(time.Minute)
				n.serves(link, play.served)
				awaitNoTrace(t, n.host.Config.Home, "Petrov")
				if play.served == "" {
					awaitNoTrace(t, n.host.Config.Home, "The court has")
				} else if problems := must(n.editor.Status(t.Context()))(t).Spaces[0].Problems; len(problems) > 0 {
					t.Errorf("the eraser is told %q", problems)
				}
			})
		}
	}
}
