package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

func TestAnOfflineErasureReachesTheCopyOfAMoveThatHasEnded(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.withDesk()
	n.ana.Stop()
	must(n.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), confirmedAndSaved))(t)
	others := []*testnet.Peer{n.host, n.ben, n.cat}
	for _, p := range others {
		p.Stop()
	}
	erasure := eraseOf("news:story.md", "")
	erasure.Timeout = client.Duration(time.Millisecond)
	_, err := n.ana.Start().Erase(ctx, erasure)
	wantCode(t, err, client.CodeTimeout)
	for _, p := range others {
		p.Start()
	}
	n.awaitPaths(n.ben, "news/desk", "plan.md")
	until(t, "her to be asked to erase the copy", func() bool {
		return slices.Equal(must(n.ana.Status(ctx))(t).Spaces[0].Unerased, []string{"news/desk:story.md"})
	})
}

func TestAnEditWithWordsThatWereCutBeforeAMoveIsNotCopiedToTheNewPlace(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.withDesk()
	n.begin(namedStory)
	at := located(t, n.ben, "news:story.md")
	n.ben.Config.NoSettling = true // His edit is sent as it is. The next test has it made again.
	n.apart(func() {
		n.ana.Write("news:story.md", cutStory, client.Saved)
		must(n.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), confirmedAndSaved))(t)
	}, func() {
		n.ben.Write("news:story.md", strings.Replace(namedStory, "by Robin", "by young Robin", 1), client.Local)
	})
	n.ben.AwaitText("news/desk:story.md", cutStory)
	n.awaitPaths(n.ben, "news")
	must(0, n.ben.Running.Documents.Settler().Follow(ctx, at.Scope, at.Resource, func(vault.Entry) bool { return true }))(t)
	n.awaitReview(n.ben, 1)
	n.awaitPaths(n.ben, "news/desk", "plan.md", "story.md")
}

func TestAnUnsentEditReachesTheNewPlaceWithoutTheNameThatWasCutBeforeTheMove(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.withDesk()
	n.begin(namedStory)
	saves := n.returning(func() {
		n.ana.Write("news:story.md", cutStory, client.Saved)
		must(n.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), confirmedAndSaved))(t)
	}, edited(namedStory, "by Robin", "by young Robin"))
	aside := "story (conflict " + saves[0].Version[:8] + ").md"
	for _, p := range []*testnet.Peer{n.ben, n.ana} {
		n.awaitPaths(p, "news/desk", "plan.md", aside, "story.md")
		n.awaitPaths(p, "news")
		n.awaitReview(p, 0)
		for path, want := range map[string]string{"story.md": cutStory, aside: edited(namedStory, "Robin Example", "young [...]")} {
			p.AwaitText("news/desk:"+path, want)
			if got := n.historyOf(p, testnet.Doc("news/desk:"+path)); !slices.Equal(got, []string{want}) {
				t.Errorf("%s's history of %s is %q", p.Self.Name, path, got)
			}
		}
	}
	n.wantNeverSent(saves)
}

func TestAMoveFromASourcesSpaceThatWasBrokenOffIsNamedUntilItsOriginalGoes(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	admitSource(t, c.ana, "harbour")
	from := testnet.Doc("harbour:tip.md")
	c.ana.Write(from.String(), "A name.", client.Saved)
	for _, p := range []*testnet.Peer{c.host, c.ben, c.cat} {
		p.Stop()
	}
	impatient := agreed
	impatient.Timeout = time.Millisecond
	must(c.ana.Running.For("harbour"))(t).Door.Hear = heardAlready
	_, err := c.ana.Move(ctx, from, testnet.Doc("news:tip.md"), impatient)
	wantCode(t, err, client.CodeInDoubt)
	c.ana.Stop()
	c.ana.Start()
	isNamed := func() bool {
		return slices.ContainsFunc(must(c.ana.Status(ctx))(t).Problems, func(text string) bool { return strings.Contains(text, from.String()) })
	}
	until(t, "the status to name it", isNamed)
	if must(c.ana.Remove(ctx, from, local))(t); isNamed() {
		t.Error("the status still names it")
	}
}
