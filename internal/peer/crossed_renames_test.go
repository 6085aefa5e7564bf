package peer_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/merging/moves"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestARenameOfAFileStandsWhateverCrossesIt(t *testing.T) {
	const old = "news:port/marrow.md"
	for name, c := range map[string]struct {
		folder string
		clash  bool
	}{"its folder's rename": {"harbour", false}, "a clash": {"port", true}, "both": {"harbour", true}} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			n := colleaguesIn(t)
			n.ana.Write(old, "The ferry runs twice a day.\n", client.Saved)
			n.ben.AwaitText(old, "The ferry runs twice a day.\n")
			change := func(p *testnet.Peer, text, path string, wait client.State) {
				if c.clash {
					p.Write(old, text, wait)
				}
				if path != old {
					must(p.Move(t.Context(), testnet.Doc(old), testnet.Doc(path), client.WriteOptions{Wait: wait}))(t)
				}
			}
			whileOffline(n.ben, func() { change(n.ben, "The ferry runs twice or thrice a day.\n", "news:port/clerk.md", client.Local) })
			change(n.ana, "The ferry runs twice and more a day.\n", "news:"+c.folder+"/marrow.md", client.Saved)
			n.ben.Start()
			until(t, "the new name to stand", func() bool {
				docs := must(n.cat.List(t.Context(), "news", client.ListOptions{}))(t)
				return slices.ContainsFunc(docs, func(d client.Document) bool { return d.Path == c.folder+"/clerk.md" }) &&
					!slices.ContainsFunc(docs, func(d client.Document) bool { return strings.Contains(d.Path, "marrow") })
			})
		})
	}
}

func TestTheNextStartFinishesAMoveWhoseCopyHadReachedOnlyTheHost(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c, ctx := colleaguesIn(t), t.Context()
		c.withGroups("old")
		story, to := located(t, c.ana, "news:story.md"), must(c.ana.Running.Names.Scope("news/old"))(t)
		original := must(c.ana.Running.Documents.Vault.Stat(story.Scope, story.Resource, item.ID{}))(t)
		must(c.ana.Running.Documents.Moves().Announce(ctx, moves.Plan{From: story.Doc(), To: to, Path: "story.md"}))(t)
		planned := must(os.ReadFile(filepath.Join(c.ana.Config.Home, "moves.json")))(t)
		copied := vault.Write{Path: "story.md", New: true, Action: document.MovedHere, Origin: story.Resource, Time: original.Time}
		c.ana.Stop()
		store, backup := peer.StoreDir(c.ana.Config.Home), t.TempDir()
		must(0, os.CopyFS(backup, os.DirFS(store)))(t)
		c.ana.Start()
		until(t, "the plan to be dropped", func() bool { return !c.ana.Running.Documents.Moving.AnyLeaving(story.Scope) })
		must(c.ana.Running.Documents.Vault.Put(ctx, to, copied, strings.NewReader(draft)))(t)
		c.ana.Write("news/old:later.md", "It follows the copy.", client.Saved)

		// Her disk has the plan, and not the copy.
		c.ana.Stop()
		must(0, errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(backup)), os.WriteFile(filepath.Join(c.ana.Config.Home, "moves.json"), planned, 0o600)))(t)
		whileOffline(c.ana, func() { time.Sleep(time.Second) })
		c.ana.Start()
		c.awaitPaths(c.ben, "news")
	})
}
