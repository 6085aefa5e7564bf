package peer_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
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

var hurried = client.WriteOptions{Timeout: 200 * time.Millisecond, Consent: client.Consent{Confirmed: true}}

// withArchive gives Ana a second space, on a host of its own.
func (c *colleagues) withArchive() *testnet.Peer {
	host := testnet.Community(c.T, 1)[0]
	newSpace(c.T, c.ana, "archive", host)
	c.ana.Write("archive:welcome", "welcome", client.Saved)
	return host
}

func (c *colleagues) leaveAnaAlone() {
	for _, p := range []*testnet.Peer{c.ben, c.cat, c.host} {
		p.Stop()
	}
}

func TestAMoveEndsTheOriginalOnlyOnceTheCopyIsSaved(t *testing.T) {
	c := newColleagues(t)
	host := c.withArchive()
	host.Stop()
	moved, err := c.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("archive:story.md"), hurried)
	if wantCode(t, err, client.CodeTimeout); moved.State != client.Local {
		t.Errorf("the move is %s", moved.State)
	}
	c.ana.Write("news:later.md", "later", client.Saved)
	c.ana.Stop()
	c.awaitPaths(c.ben, "news", "later.md", "story.md")

	host.Start()
	c.ana.Start().AwaitText("archive:story.md", draft)
	c.awaitPaths(c.ben, "news", "later.md")
}

func TestAMoveIsOnlyAsSafeAsTheEndOfItsOriginal(t *testing.T) {
	c := newColleagues(t)
	c.withArchive()
	c.ana.Write("news:drafts/one.md", "one", client.Saved)
	c.leaveAnaAlone()
	moved, err := c.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("archive:story.md"), hurried)
	if wantCode(t, err, client.CodeTimeout); moved.State != client.Local {
		t.Errorf("the move is %s", moved.State)
	}
	tree, err := c.ana.MoveTree(t.Context(), testnet.Doc("news:drafts"), testnet.Doc("archive:drafts"), hurried)
	if wantCode(t, err, client.CodeTimeout); tree.State != client.Local {
		t.Errorf("the move of a folder is %s", tree.State)
	}
}

func TestAFolderWhoseWaitIsBrokenOffIsNotCalledSaved(t *testing.T) {
	c := newColleagues(t)
	c.ana.Write("news:drafts/one.md", "one", client.Saved)
	c.leaveAnaAlone()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan client.TreeWritten)
	go func() {
		tree, _ := peer.Combined{Peer: c.ana.Running}.Trees().Remove(ctx, testnet.Doc("news:drafts"), client.WriteOptions{Wait: client.Replicated, Timeout: time.Hour})
		result <- tree
	}()
	c.awaitPaths(c.ana, "news", "story.md")
	cancel()
	if tree := <-result; tree.State.Reached(client.Saved) {
		t.Errorf("with no host, the deletion is %s", tree.State)
	}
}

// stalledPut begins a write whose input stops after so many bytes, until finish is called.
func (c *colleagues) stalledPut(doc client.Doc, bytes int, opts client.WriteOptions) (finish func() error) {
	input, feed := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := c.ana.Running.Documents.Put(c.Context(), doc, input, opts)
		result <- err
	}()
	must(io.WriteString(feed, strings.Repeat("x", bytes)))(c.T)
	return func() error { return errors.Join(feed.Close(), <-result) }
}

func TestAConditionalWriteFailsIfItsBaseIsReplacedDuringTheUpload(t *testing.T) {
	c := newColleagues(t)
	finish := c.stalledPut(client.Doc{Scope: "news", Resource: c.story.Resource}, 3<<20, client.WriteOptions{Base: c.story.Version})
	c.ben.Write("news:story.md", bensEdit, client.Saved)
	c.ana.AwaitText("news:story.md", bensEdit)
	wantCode(t, finish(), client.CodeConflict)
}

func TestOfTwoWritesOnOneBaseOneSucceedsHoweverTheyNameTheDocument(t *testing.T) {
	c := newColleagues(t)
	opts := client.WriteOptions{Base: c.story.Version}
	finish := c.stalledPut(client.Doc{Scope: "news", Resource: c.story.Resource}, 3<<20, opts)
	opts.Timeout = time.Second
	_, err := c.ana.Put(t.Context(), testnet.Doc("news:story.md"), strings.NewReader(anasEdit), opts)
	if first := finish(); (first == nil) == (err == nil) {
		t.Errorf("one write gave %v, and the other %v", first, err)
	}
}

func TestAStalledPutHoldsNoOtherRequestPastItsTimeout(t *testing.T) {
	c, doc := newColleagues(t), testnet.Doc("news:story.md")
	finish := c.stalledPut(doc, 1000, client.WriteOptions{})
	c.ana.Write("news:story.md", anasEdit, client.Saved)
	if err := finish(); err != nil {
		t.Fatal(err)
	}
	finish = c.stalledPut(doc, 3<<20, client.WriteOptions{})
	_, err := c.ana.Remove(t.Context(), doc, client.WriteOptions{Timeout: time.Second})
	wantCode(t, err, client.CodeUnavailable)
	_, err = c.ana.Erase(t.Context(), client.EraseRequest{Doc: doc, Waiting: client.Waiting{Timeout: client.Duration(time.Second)}})
	wantCode(t, err, client.CodeUnavailable)
	if err := finish(); err != nil {
		t.Fatal(err)
	}
}

func TestAMoveThatCrossedAnErasureListsNothing(t *testing.T) {
	c := newColleagues(t)
	newSpace(t, c.ben, "mine", c.host)
	c.ben.Write("mine:welcome", "welcome", client.Saved)
	c.apart(func() { must(c.ana.Erase(t.Context(), eraseOf("news:story.md", "")))(t) }, func() {
		must(c.ben.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("mine:story.md"), local))(t)
	})
	c.awaitPaths(c.ben, "mine", "welcome")
}

func TestAMoveIsFollowedAfterItsFirstVersionIsErased(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	must(c.ana.CreateGroup(ctx, "news/desk"))(t)
	c.ana.Share(c.ben, "news/desk", client.Write)
	moved := must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), client.WriteOptions{}))(t)
	c.ben.AwaitText("news/desk:story.md", draft)
	c.ben.Write("news/desk:story.md", bensEdit, client.Saved)
	c.ana.AwaitText("news/desk:story.md", bensEdit)
	c.ana.Write("news/desk:story.md", bothEdit, client.Saved)
	must(c.ana.Erase(ctx, eraseOf("news/desk:story.md", moved.Version)))(t)
	must(c.ana.Erase(ctx, eraseOf("news/desk:story.md", "")))(t)
	_, err := c.ana.ReadAll(ctx, client.Doc{Scope: "news", Resource: c.story.Resource}, c.story.Version)
	wantCode(t, err, client.CodeNotFound)
}

func TestAnEditFollowsARenameThatItCrossed(t *testing.T) {
	c := newColleagues(t)
	c.apart(func() {
		must(c.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news:final.md"), client.WriteOptions{}))(t)
	}, func() { c.ben.Write("news:story.md", bensEdit, client.Local) })
	c.cat.AwaitText("news:final.md", bensEdit)
}

// openMove has Ana move the story to a space whose host is away.
func (c *colleagues) openMove() (host *testnet.Peer, copied client.Written) {
	host = c.withArchive()
	host.Stop()
	copied, err := c.ana.Move(c.Context(), testnet.Doc("news:story.md"), testnet.Doc("archive:story.md"), hurried)
	wantCode(c.T, err, client.CodeTimeout)
	return host, copied
}

func TestThePathOfADocumentThatIsBeingMovedIsFree(t *testing.T) {
	c := newColleagues(t)
	host, _ := c.openMove()
	c.ana.Write("news:story.md", "The next story.", client.Saved)
	host.Start()
	until(t, "the original to end", func() bool {
		return must(c.ana.Stat(t.Context(), client.Doc{Scope: "news", Resource: c.story.Resource}))(t).Moved
	})
	c.ben.AwaitText("news:story.md", "The next story.")
	c.ana.AwaitText("archive:story.md", draft)
}

func TestErasingADocumentThatIsBeingMovedMissesNeitherPlace(t *testing.T) {
	c := newColleagues(t)
	c.openMove()
	req := client.EraseRequest{Doc: testnet.Doc("news:story.md"), DryRun: true, Waiting: client.Waiting{NoWait: true}}
	if told := must(c.ana.Erase(t.Context(), req))(t); len(told.Stays) == 0 {
		t.Error("erasing the original does not name the copy")
	}
	req.Doc = testnet.Doc("archive:story.md")
	if told := must(c.ana.Erase(t.Context(), req))(t); len(told.MovedFrom) != 1 {
		t.Errorf("the preview is %+v", told)
	}
	req.DryRun = false
	must(c.ana.Erase(t.Context(), req))(t)
	until(t, "the original to be erased", func() bool {
		_, err := c.ben.ReadAll(t.Context(), client.Doc{Scope: "news", Resource: c.story.Resource}, c.story.Version)
		return client.CodeOf(err) == client.CodeNotFound
	})
}

func TestAMoveEndsThoughItsFirstCopyWasErased(t *testing.T) {
	c := newColleagues(t)
	host, copied := c.openMove()
	c.ana.Write("archive:story.md", anasEdit, client.Local)
	req := eraseOf("archive:story.md", copied.Version)
	req.NoWait = true
	must(c.ana.Erase(t.Context(), req))(t)
	host.Start()
	c.awaitPaths(c.ben, "news")
}

func TestAMoveEndsItsOriginalWhateverItsUserDoesMeanwhile(t *testing.T) {
	erase := func(c *colleagues, doc, version string) {
		req := eraseOf(doc, version)
		req.NoWait = true
		must(c.ana.Erase(c.Context(), req))(c.T)
	}
	for name, meanwhile := range map[string]func(*colleagues, client.Written){
		"the copy's only version is erased": func(c *colleagues, copied client.Written) { erase(c, "archive:story.md", copied.Version) },
		"the moved version is erased": func(c *colleagues, _ client.Written) {
			erase(c, "news:story.md", c.stat(c.ana, "news:story.md").Version)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newColleagues(t)
			c.ana.Write("news:story.md", anasEdit, client.Saved)
			host, copied := c.openMove()
			meanwhile(c, copied)
			host.Start()
			c.awaitPaths(c.ben, "news")
		})
	}
}

func TestAMovedDocumentThatIsDeletedEndsAtItsOldPlaceOnceItCanBeRestoredAtItsNew(t *testing.T) {
	c := newColleagues(t)
	host, copied := c.openMove()
	must(c.ana.Remove(t.Context(), testnet.Doc("archive:story.md"), local))(t)
	c.ana.Stop()
	c.ana.Start().Write("news:later", "later", client.Saved)
	c.awaitPaths(c.ben, "news", "later", "story.md")
	host.Start()
	c.awaitPaths(c.ben, "news", "later")
	must(c.ana.Restore(t.Context(), testnet.Doc("archive:story.md"), copied.Version, client.WriteOptions{}))(t)
	c.ana.AwaitText("archive:story.md", draft)
}

func TestAMoveThatCrossedTheErasureOfItsVersionLeavesTheRedaction(t *testing.T) {
	c := newColleagues(t)
	must(c.ana.CreateGroup(t.Context(), "news/desk"))(t)
	c.ana.Share(c.ben, "news/desk", client.Write)
	c.ana.Write("news/desk:welcome", "w", client.Saved)
	c.ben.AwaitText("news/desk:welcome", "w")
	c.apart(func() {
		c.ana.Write("news:story.md", anasEdit, client.Saved)
		must(c.ana.Erase(t.Context(), eraseOf("news:story.md", c.story.Version)))(t)
	}, func() {
		must(c.ben.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), local))(t)
		must(c.ben.Move(t.Context(), testnet.Doc("news/desk:story.md"), testnet.Doc("news/desk:renamed.md"), local))(t)
	})
	c.awaitPaths(c.ben, "news/desk", "welcome")
	c.ben.AwaitText("news:story.md", anasEdit)
}

func TestAMoveThatACrashLeftUnstoredCanBeRepeated(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withArchive()
	c.ana.Write("news:drafts/one.md", "one", client.Saved)
	at, archive := located(t, c.ana, "news:drafts/one.md"), must(c.ana.Running.Names.Scope("archive"))(t)
	if _, _, err := c.ana.Running.Documents.Vault.Copy(ctx, at.Scope, at.Resource, [32]byte{}, archive, "drafts/one.md"); err != nil {
		t.Fatal(err)
	}
	must(c.ana.MoveTree(ctx, testnet.Doc("news:drafts"), testnet.Doc("archive:drafts"), client.WriteOptions{}))(t)
	c.awaitPaths(c.ben, "news", "story.md")
	c.awaitPaths(c.ana, "archive", "drafts/one.md", "welcome")
}

func TestNothingIsRestoredWhereAnOpenMoveBegan(t *testing.T) {
	c := newColleagues(t)
	c.ana.Write("news:story.md", anasEdit, client.Saved)
	c.openMove()
	_, err := c.ana.Restore(t.Context(), testnet.Doc("news:story.md"), c.story.Version, local)
	wantCode(t, err, client.CodeConflict)
}

func TestTheNextStartFinishesAMoveThatWasOnlyPlannedAndCopied(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withArchive()
	c.ana.Write("news:one.md", "one", client.Saved)
	documents, archive := c.ana.Running.Documents, must(c.ana.Running.Names.Scope("archive"))(t)
	copied, notReached := located(t, c.ana, "news:one.md"), located(t, c.ana, "news:story.md")
	must(documents.Moves().Announce(ctx, moves.Plan{From: copied.Doc(), To: archive, Path: "one.md"}, moves.Plan{From: notReached.Doc(), To: archive, Path: "story.md"}))(t)
	if _, _, err := documents.Vault.Copy(ctx, copied.Scope, copied.Resource, [32]byte{}, archive, "one.md"); err != nil {
		t.Fatal(err)
	}
	c.awaitPaths(c.ben, "news", "one.md", "story.md")
	c.ana.Stop()
	c.ana.Start()
	c.awaitPaths(c.ben, "news", "story.md")
	c.awaitPaths(c.ana, "archive", "one.md", "welcome")
}

func TestTheNextStartFinishesAMoveWhoseCopyWasRenamed(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("old")
	documents, old, story := c.ana.Running.Documents, must(c.ana.Running.Names.Scope("news/old"))(t), located(t, c.ana, "news:story.md")
	must(documents.Moves().Announce(ctx, moves.Plan{From: story.Doc(), To: old, Path: "story.md"}))(t)
	if _, _, err := documents.Vault.Copy(ctx, story.Scope, story.Resource, [32]byte{}, old, "story.md"); err != nil {
		t.Fatal(err)
	}
	c.ben.AwaitText("news/old:story.md", draft)
	must(c.ben.Move(ctx, testnet.Doc("news/old:story.md"), testnet.Doc("news/old:final.md"), confirmedAndSaved))(t)
	c.ana.AwaitText("news/old:final.md", draft)
	c.ana.Stop()
	c.ana.Start()
	c.awaitPaths(c.ben, "news")
	c.ben.AwaitText("news/old:final.md", draft)
}

func TestTheNextStartFinishesAMoveWhoseCopyIsPublicOrCleaned(t *testing.T) {
	const cleaned = "What cleaning left.\n"
	for name, move := range map[string]struct {
		to, planned, written string
	}{
		"public":             {"news/@public", "", draft},
		"public and cleaned": {"news/@public", cleaned, cleaned},
		"cleaned":            {"news/old", cleaned, cleaned},
		"another text":       {"news/@public", cleaned, "Not the copy.\n"},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			c.withGroups("old")
			documents, to, story := c.ana.Running.Documents, must(c.ana.Running.Names.Scope(move.to))(t), located(t, c.ana, "news:story.md")
			plan := moves.Plan{From: story.Doc(), To: to, Path: "story.md", Seen: must(item.ParseID(c.story.Version))(t)}
			if move.planned != "" {
				plan.Cleaned = sha256.Sum256([]byte(move.planned))
			}
			must(documents.Moves().Announce(ctx, plan))(t)
			copied := vault.Write{Path: "story.md", New: true, Action: document.MovedHere, Origin: story.Resource}
			must(documents.Vault.Put(ctx, to, copied, strings.NewReader(move.written)))(t)
			c.ana.Write("news:later.md", "It follows the copy.", client.Saved)
			c.ana.Stop()
			c.ana.Start()
			until(t, "the plan to be dealt with", func() bool { return !c.ana.Running.Documents.Moving.AnyLeaving(story.Scope) })
			if name == "another text" {
				c.awaitPaths(c.ana, "news", "later.md", "story.md")
			} else {
				c.awaitPaths(c.ben, "news", "later.md")
			}
		})
	}
}

func TestErasingNamesACopyThatWasEditedSince(t *testing.T) {
	c := newColleagues(t)
	c.ana.Write("news:copy.md", draft, client.Saved)
	c.ana.Write("news:copy.md", anasEdit, client.Saved)
	if erased := must(c.ana.Erase(t.Context(), eraseOf("news:story.md", "")))(t); len(erased.Stays) != 1 || !strings.Contains(erased.Stays[0], "copy.md") {
		t.Errorf("it names %q", erased.Stays)
	}
}
