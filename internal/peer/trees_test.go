package peer_test

import (
	"errors"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAFolderIsRenamedMovedThroughTheGuardAndDeleted(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	must(c.ana.CreateGroup(ctx, "news/probe"))(t)
	for _, path := range []string{"tips/a.md", "tips/deep/b.md", "tips.md", "taken/deep/b.md"} {
		c.ana.Write("news/probe:"+path, path, client.Local)
	}
	move := func(from, to string, opts client.WriteOptions) error {
		_, err := c.ana.MoveTree(ctx, testnet.Doc(from), testnet.Doc(to), opts)
		return err
	}
	wantCode(t, move("news/probe:tips", "news/probe:taken", local), client.CodeExists)
	wantCode(t, move("news/probe:tips", "news/probe:tips/inner", local), client.CodeInvalid)
	wantCode(t, move("news/probe:tips", "news/probe:../up", local), client.CodeInvalid)
	wantCode(t, move("news/probe:tip", "news/probe:other", local), client.CodeNotFound)
	wantCode(t, move("news/probe:tips/", "news/probe:leads", client.WriteOptions{}), "")
	c.awaitPaths(c.ana, "news/probe", "leads/a.md", "leads/deep/b.md", "taken/deep/b.md", "tips.md")

	ask := func() client.WriteOptions {
		held, _ := errors.AsType[*client.Error](move("news/probe:leads", "news:leads", local))
		if held == nil || held.Disclosure == nil || !slices.Contains(held.Disclosure.Readers, "Ben") {
			t.Fatalf("the move was not held for its new readers: %v", held)
		}
		return client.WriteOptions{Base: held.Disclosure.Version, Consent: client.Consent{Confirmed: true}}
	}
	confirmed := ask()
	c.ana.Write("news/probe:leads/unseen.md", "came meanwhile", client.Local)
	wantCode(t, move("news/probe:leads", "news:leads", confirmed), client.CodeConflict)
	c.awaitPaths(c.ana, "news", "story.md")
	wantCode(t, move("news/probe:leads", "news:leads", ask()), "")
	c.ben.AwaitText("news:leads/deep/b.md", "tips/deep/b.md")
	c.awaitPaths(c.ana, "news/probe", "taken/deep/b.md", "tips.md")

	c.awaitPaths(c.ben, "news", "leads/a.md", "leads/deep/b.md", "leads/unseen.md", "story.md")
	if gone := must(c.ben.RemoveTree(ctx, testnet.Doc("news:leads"), client.WriteOptions{}))(t); len(gone.Documents) != 3 || !gone.State.Reached(client.Saved) {
		t.Fatalf("deleted: %+v", gone)
	}
	c.awaitPaths(c.cat, "news", "story.md")
}

func TestDeletingAFolderTakesItsPublicCopiesDown(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.ana.Write("news:out/a.md", "published", client.Saved)
	must(c.ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("news:out/a.md")}))(t)
	if takedown := must(c.ana.RemoveTree(ctx, testnet.Doc("news:out"), client.WriteOptions{}))(t).Documents[0].Takedown; takedown == nil || !takedown.Confirmed {
		t.Fatalf("the public copy: %+v", takedown)
	}
}

func TestAFolderLeavesASourcesSpaceOnlyThroughTheGuard(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	source, _ := admitSource(t, c.ana, "harbour")
	source.Write("harbour:scans/a.txt", "page one", client.Saved)
	c.ana.AwaitText("harbour:scans/a.txt", "page one")
	must(source.Comment(ctx, client.CommentRequest{Doc: testnet.Doc("harbour:scans/a.txt"), Text: "From my desk."}))(t)
	c.awaitThreads(c.ana, "harbour:scans/a.txt", "[] From my desk.")

	from, to := testnet.Doc("harbour:scans"), testnet.Doc("news:scans")
	_, err := c.ana.MoveTree(ctx, from, to, client.WriteOptions{})
	must(c.ana.MoveTree(ctx, from, to, client.WriteOptions{Base: heldFor(t, err).Version, Consent: client.Consent{Confirmed: true}}))(t)
	c.ben.AwaitText("news:scans/a.txt", "page one")
	c.awaitThreads(c.ben, "news:scans/a.txt")
}
