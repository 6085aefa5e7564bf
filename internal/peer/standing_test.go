package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

// awaitWaiting waits until just one thing waits for a peer's review.
func awaitWaiting(t *testing.T, p *testnet.Peer) client.Version {
	t.Helper()
	return (&colleagues{T: t}).awaitReview(p, 1)[0]
}

func review(t *testing.T, p *testnet.Peer, v client.Version, accept bool) {
	t.Helper()
	decide := p.Decline
	if accept {
		decide = p.Accept
	}
	must(decide(t.Context(), client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version, client.WriteOptions{}))(t)
}

func textOfVersion(t *testing.T, p *testnet.Peer, v client.Version) string {
	t.Helper()
	return string(must(p.ReadAll(t.Context(), client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version))(t))
}

func TestALateCommentWaitsForReviewAndTakesNoReplyWithIt(t *testing.T) {
	for decision, want := range map[string][]string{"accept": {"[clerk] Libel. / I have proof."}, "decline": {"[] I have proof."}} {
		t.Run(decision, func(t *testing.T) {
			c, ctx := newTip(t), t.Context()
			var thread string
			c.apart(func() {
				must(c.ana.Revoke(ctx, client.RevokeRequest{Who: c.ben.Self.Card, Scope: "news"}))(t)
			}, func() {
				thread = c.comment(c.ben, "clerk", "Libel.")
				c.reply(c.ben, thread, "I have proof.")
			})
			c.awaitReview(c.cat, 2)
			if got := must(c.cat.Comments(ctx, testnet.Doc(tip)))(t); got.SetAside != 2 || len(got.Threads) > 0 {
				t.Errorf("the comments are %+v", got)
			}
			for _, v := range c.awaitReview(c.ana, 2) {
				if v.Version != thread {
					review(t, c.ana, v, true)
				}
			}
			c.awaitThreads(c.cat, tip, "[] I have proof.")
			review(t, c.cat, awaitWaiting(t, c.cat), decision == "accept")
			c.awaitReview(c.ana, 0)
			c.awaitThreads(c.ana, tip, want...)

			must(c.ana.EraseComment(ctx, client.EraseCommentRequest{Doc: testnet.Doc(tip), Comment: thread}))(t)
			c.awaitThreads(c.cat, tip)
			c.awaitPaths(c.cat, "news", "story.md", "tip.md")
		})
	}
}

// editsAfterTheShare ends the share while the guest is away, and has him write before he hears of that.
func (s sharedStory) editsAfterTheShare(t *testing.T, text string) client.Version {
	t.Helper()
	s.gus.Stop()
	must(s.editor.Unshare(t.Context(), client.UnshareRequest{Doc: testnet.Doc(storyDoc), Who: "gus"}))(t)
	s.alone(s.gus, func() { s.gus.Write(s.copy, text, client.Local) })
	return awaitWaiting(t, s.editor)
}

// alone starts a peer that is away, and lets it act before it meets any other.
func (s sharedStory) alone(p *testnet.Peer, act func()) {
	all := []*testnet.Peer{s.hosts[0], s.editor, s.reporter, s.gus}
	for _, other := range all {
		other.Stop()
	}
	p.Start()
	act()
	p.Stop()
	for _, other := range all {
		other.Start()
	}
}

func TestAGuestsLateEditReachesTheTeamOnlyIfAccepted(t *testing.T) {
	for accept, want := range map[bool]string{true: "Late.\n", false: sharedText} {
		t.Run(fmt.Sprint("accepted: ", accept), func(t *testing.T) {
			t.Parallel()
			s := shareStory(t, client.Write)
			review(t, s.editor, s.editsAfterTheShare(t, "Late.\n"), accept)
			s.tend(t)
			wantText(t, s.editor, storyDoc, want)
		})
	}
}

func TestDecliningALateDeletionEndsNoShare(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Read)
	s.reporter.Stop()
	must(s.editor.Revoke(ctx, client.RevokeRequest{Who: s.reporter.Self.Card, Scope: "paper"}))(t)
	at := located(t, s.editor, storyDoc)
	s.alone(s.reporter, func() { must(s.reporter.Running.Guests.Vault.Remove(ctx, at.Scope, at.Resource))(t) })
	review(t, s.editor, awaitWaiting(t, s.editor), false)
	s.tend(t)
	s.editor.Write(storyDoc, "Still shared.\n", client.Saved)
	s.gus.AwaitText(s.copy, "Still shared.\n")
}

func TestADeclineLetsNoReplacementUndoADeletion(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	c.apart(func() {
		must(c.ana.Remove(ctx, doc, client.WriteOptions{}))(t)
		must(c.cat.Running.Type(c.story, anasEdit, c.story.Version))(t)
		review(t, c.ana, awaitWaiting(t, c.ana), false)
	}, func() {
		must(c.ben.Remove(ctx, doc, local))(t)
		c.ben.Write(doc.String(), draft+"\nAn audit is due.\n", client.Local)
	})
	if text := textOfVersion(t, c.ana, awaitWaiting(t, c.ana)); !strings.Contains(text, "audit") {
		t.Errorf("%q waits for review", text)
	}
	c.awaitPaths(c.ana, "news")
}

func TestDecliningAnEditSparesTheVersionThatItWasMadeFrom(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	c.ana.Write(doc.String(), draft+"\n", client.Saved)
	c.begin(anasEdit)
	fork := client.WriteOptions{Base: c.story.Version, Fork: true}
	fork.Base, fork.Wait = must(c.ben.Put(ctx, doc, strings.NewReader(bensEdit), fork))(t).Version, client.Local
	c.awaitVersion(c.ana, fork.Base)
	c.apart(func() {
		must(c.ana.Revoke(ctx, client.RevokeRequest{Who: c.ben.Self.Card, Scope: "news"}))(t)
	}, func() { must(c.ben.Put(ctx, doc, strings.NewReader(bensEdit+"\nLate.\n"), fork))(t) })
	review(t, c.ana, awaitWaiting(t, c.ana), false)
	c.cat.AwaitText(doc.String(), bothEdit)
}

func TestRestoringADeletedDocumentKeepsTheEditThatWaited(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	c.apart(func() { must(c.ana.Remove(ctx, doc, client.WriteOptions{}))(t) }, func() { c.ben.Write(doc.String(), bensEdit, client.Local) })
	awaitWaiting(t, c.ana)
	c.ben.Stop()
	must(c.ana.Restore(ctx, doc, c.story.Version, client.WriteOptions{}))(t)
	c.awaitTexts(c.cat, bensEdit)
}

func TestAnEditThatCrossesADeletionLocksNoNewcomerOut(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	dan, at := testnet.Device(t, "Dan", c.host), located(t, c.ana, "news:story.md")
	c.ana.Write("news:old.md", "Old.", client.Saved)
	must(c.ana.Remove(ctx, testnet.Doc("news:old.md"), client.WriteOptions{}))(t)
	c.apart(func() {
		c.ana.Share(dan, "news", client.Write)
		dan.AwaitText("news:story.md", draft)
		must(c.ana.Remove(ctx, testnet.Doc("news:story.md"), client.WriteOptions{}))(t)
	}, func() {
		c.ben.Write("news:story.md", bensEdit, client.Local)
		c.ben.Write("news:story.md", bothEdit, client.Local)
	})
	awaitWaiting(t, c.ana)
	c.ana.Write("news:next.md", "Next.", client.Saved)
	until(t, "the edit to reach Dan", func() bool { return len(dan.Running.Guests.Node.Reader.History(at.Scope.Space, at.Resource)) == 4 })
	c.awaitPaths(dan, "news", "next.md")
}

func TestAGuestWhoDeletesTheCopyAndPutsItAgainReachesTheTeam(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	s.editor.Stop()
	must(s.gus.Remove(t.Context(), testnet.Doc(s.copy), client.WriteOptions{}))(t)
	s.gus.Write(s.copy, sharedText+"\nFour.\n", client.Saved)
	s.editor.Start()
	s.reporter.AwaitText(storyDoc, sharedText+"\nFour.\n")
}

func TestWhatAGuestSavedBesideTheCopyWaitsForTheTeamAndNoMoreIsTaken(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	s.editor.Stop()
	v, in := s.gus.Running.Guests.Vault, located(t, s.gus, s.copy).Scope
	beside := must(v.Put(ctx, in, vault.Write{Path: "beside.md", New: true, Action: document.Conflicted}, strings.NewReader("Lost a clash.\n")))(t)
	must(v.Put(ctx, in, vault.Write{Resource: beside.Resource}, strings.NewReader("As release 0.6.0 let him.\n")))(t)

	_, err := s.gus.Put(ctx, testnet.Doc(s.group+":beside.md"), strings.NewReader("More.\n"), local)
	wantCode(t, err, client.CodeForbidden)
	_, err = s.gus.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(s.group + ":beside.md"), Text: "See this."})
	wantCode(t, err, client.CodeForbidden)

	s.editor.Start()
	waiting := awaitWaiting(t, s.reporter)
	if text := textOfVersion(t, s.reporter, waiting); text != "As release 0.6.0 let him.\n" {
		t.Errorf("%q waits for review", text)
	}
	review(t, s.editor, waiting, false)
	s.tend(t)
	if again := must(s.editor.SetAside(ctx, ""))(t); len(again) > 0 {
		t.Errorf("%+v waits again", again)
	}
}

func TestAGuestsSuggestionOutlastsTheErasureOfItsVersion(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Commenter)
	first, thread := currentVersion(t, s.editor, storyDoc), suggest(t, s.gus, s.copy, "Three", "Four")
	awaitSuggestion(t, s.editor, storyDoc, thread, client.SuggestionOpen)
	s.editor.Write(storyDoc, "Two.\n\nThree.\n", client.Saved)
	s.gus.AwaitText(s.copy, "Two.\n\nThree.\n")
	must(s.editor.Erase(t.Context(), eraseOf(storyDoc, first.String())))(t)
	until(t, "the guest to lose the version", func() bool { return len(s.stored(t)) == 1 })
	mustDecide(t, s.editor, storyDoc, thread, true)
	s.gus.AwaitText(s.copy, "Two.\n\nFour.\n")
}
