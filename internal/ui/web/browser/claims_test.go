//go:build browser

package browser

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestALastDayIsThatDayOnEachPage(t *testing.T) {
	t.Parallel()
	n, year := newNewsroom(t), time.Now().Year()+2
	intern := testnet.Device(t, "Intern", n.host)
	must(n.editor.AddContact(t.Context(), "Intern", intern.Self.Card))(t)
	end := time.Date(year, time.April, 1, 0, 0, 0, 0, time.Local)
	must(n.editor.Grant(t.Context(), client.GrantRequest{Who: "Intern", Scope: "Courier", Level: client.Read, Until: end}))(t)
	b := open(t, n.editor)
	b.click("Courier")
	b.click("Access log")
	b.see(end.Add(-time.Hour).Format(time.DateOnly))
	b.until(`person => (location.hash = '#/sees/' + person, true)`, intern.Self.Person)
	b.seeNo("main", "Access log")
	b.see(end.Add(-time.Hour).Format(time.DateOnly))
}

func TestASpaceWithLockedDocumentsIsNotShownAsRecovered(t *testing.T) {
	t.Parallel()
	n, key := newNewsroom(t), identity.NewRecovery()
	device := func() *testnet.Peer {
		return testnet.New(t, peer.InitOptions{Name: "Rita", Recovery: key}, n.host).Start()
	}
	lost := device()
	admit(t, n.editor, lost, "Courier", client.Write)
	lost.Write("Courier:first.md", "Hers.", client.Saved)
	entry := ownlist.SpaceEntry + "/" + must(lost.Status(t.Context()))(t).Spaces[0].Space
	testnet.Eventually(t, "her list to reach the host", func() error {
		if list := lost.Running.Following.Mesh; list.Get(entry) == nil || !list.Published() {
			return errors.New("it has not")
		}
		return nil
	})
	lost.Stop()
	n.reporter.Stop()
	must(n.editor.Revoke(t.Context(), client.RevokeRequest{Who: "Reporter", Scope: "Courier"}))(t)
	n.editor.Write("Courier:second.md", "Under a new key.", client.Replicated)
	n.editor.Stop()

	b := open(t, device())
	b.click("Find my spaces")
	b.set("recovery", key.Secret())
	b.click("Recover")
	b.seeIn("dialog", "Opens when a colleague is next online")
}

func TestASuggestionThatLostAMergeIsNotShownAsAccepted(t *testing.T) {
	t.Parallel()
	n, ctx, doc := newNewsroom(t), t.Context(), testnet.Doc(commented)
	const text = "The firm was paid three times for the ramp.\n\nThe mayor did not answer.\n"
	n.editor.Write(commented, text, client.Saved)
	made := must(n.editor.Comment(ctx, client.CommentRequest{Doc: doc, Passage: &client.Passage{Quote: "three times"}, Replacement: new("about four times")}))(t)
	awaitThread(t, n.reporter, func(t client.Thread) bool { return t.Suggestion.Status == client.SuggestionOpen })
	n.editor.Stop()
	n.host.Stop()
	must(n.reporter.DecideSuggestion(ctx, client.DecideRequest{Doc: doc, Thread: made.Thread, Accept: true, Wait: client.Local}))(t)
	n.reporter.Stop()
	n.host.Start()
	n.editor.Start().Write(commented, strings.Replace(text, "three times", "on several occasions", 1), client.Saved)
	n.reporter.Start()
	testnet.Eventually(t, "the clash", func() error {
		log, err := n.reporter.Log(ctx, doc)
		if !slices.ContainsFunc(log, func(v client.Version) bool { return v.Action == client.Conflicted }) {
			return errors.Join(errors.New("there is none"), err)
		}
		return nil
	})
	b := open(t, n.reporter)
	story := must(n.reporter.Stat(ctx, doc))(t)
	b.see("Courier")
	b.until(`(...at) => (location.hash = '#/doc/' + at.join('/'), true)`, story.Scope, story.Resource)
	b.until(inEditor(`return text.includes('about four times') || text.includes('on several occasions') && document.body.innerText.includes('no longer fits the text')`))
}
