package peer_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// awaitNoTrace waits until no file under a directory has any of some secrets in its name or content.
func awaitNoTrace(t *testing.T, dir string, secrets ...string) {
	t.Helper()
	testnet.Eventually(t, "the last trace to go", func() error {
		return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			data, err := os.ReadFile(path)
			for _, secret := range secrets {
				if bytes.Contains(data, []byte(secret)) || strings.Contains(path, secret) {
					return fmt.Errorf("%s has %q", path, secret)
				}
			}
			return err
		})
	})
}

// allAnswersOf returns all that a device lists, finds and reads, in every version.
func allAnswersOf(t *testing.T, p *testnet.Peer, word string) (string, error) {
	ctx := t.Context()
	var said []any
	var failed error
	hear := func(answer any, err error) { said, failed = append(said, answer), errors.Join(failed, err) }
	hear(p.Inbox(ctx, client.InboxOptions{}))
	hear(p.Status(ctx))
	hear(p.Folders(ctx))
	hear(p.Publications(ctx, ""))
	found, err := p.Search(ctx, client.SearchRequest{Query: word})
	hear(found.Hits, err)
	for _, space := range must(p.Spaces(ctx))(t) {
		scopes, _ := p.Scopes(ctx, space.Space) // A former guest has none.
		for _, scope := range scopes {
			docs, _ := p.List(ctx, scope.Scope, client.ListOptions{Deleted: true}) // It may be closed to this device.
			for _, doc := range docs {
				at := client.Doc{Scope: scope.Scope, Resource: doc.Resource}
				comments, _ := p.Comments(ctx, at) // A public one has none.
				log, err := p.Log(ctx, at)
				hear([]any{doc, log, comments}, err)
				for _, version := range log {
					text, _ := p.ReadAll(ctx, at, version.Version) // A deletion has none.
					hear(string(text), nil)
				}
			}
		}
	}
	return string(must(json.Marshal(said))(t)), failed
}

func TestAnErasedWordIsNowhereThatAnyFeatureTookIt(t *testing.T) {
	const word, name = "zanzibarquill", "tip-zanzibarquill.md"
	const before, after, text = "news:" + name, "news/probe:" + name, "The invoices came from zanzibarquill.\n"
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("probe")
	c.ana.Write(before, text, client.Replicated)
	c.ben.AwaitText(before, text)
	c.apart(func() { c.ana.Write(before, "\x00The bills came from zanzibarquill.\n", client.Replicated) },
		func() { c.ben.Write(before, "\x00The papers came from zanzibarquill.\n", client.Local) })
	until(t, "both edits to reach Ben", func() bool { return len(must(c.ben.Log(ctx, testnet.Doc(before)))(t)) >= 3 })
	must(c.ben.Settle(ctx, testnet.Doc(before), client.WriteOptions{}))(t)
	until(t, "a conflict copy", func() bool {
		return len(must(c.ana.List(ctx, "news", client.ListOptions{}))(t)) == 3 && len(c.stat(c.ana, before).Concurrent) == 0
	})
	c.ana.Write(before, text, client.Replicated)
	c.ben.AwaitText(before, text)
	dirs := []string{filepath.Dir(syncedFile(t, c.ben, "news", name)), filepath.Dir(syncedFile(t, c.ben, "news/probe", "welcome"))}
	must(c.ben.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(before), Text: "@Ana is zanzibarquill safe?"}))(t)
	must(c.ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(before), Despite: true, Wait: client.Replicated}))(t)
	gus := testnet.Device(t, "gus", c.host)
	befriend(t, c.ana, gus)
	shared := must(c.ana.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(before), Who: "gus", Level: client.Read}))(t)
	must(gus.Join(ctx, shared.Link))(t)
	gus.AwaitText(shared.Group+":"+name, text)
	devices := []*testnet.Peer{c.ana, c.ben, c.cat, gus}
	for _, p := range devices {
		p.Stop()
		p.Config.ReviewEvery = 200 * time.Millisecond // That is when the hashes of downloads go.
		p.Start()
		if said, _ := allAnswersOf(t, p, word); !strings.Contains(said, word) {
			t.Fatalf("%s never had the word", p.Self.Name)
		}
	}
	must(c.ana.Move(ctx, testnet.Doc(before), testnet.Doc(after), client.WriteOptions{}))(t)
	testnet.Eventually(t, "the file to move", func() error { return errorOf(os.Stat(filepath.Join(dirs[1], name))) })

	must(c.ana.Erase(ctx, eraseOf(after, "")))(t)

	laterHost, later := testnet.Community(t, 1)[0], testnet.Device(t, "Dan", c.host)
	must(c.ana.AddHost(ctx, "news", laterHost.Self.Card))(t)
	c.ana.Share(later, "news", client.Admin)
	c.ana.Write("news:later.md", "Later.", client.Replicated)
	later.AwaitText("news:later.md", "Later.")
	devices = append(devices, later)
	for _, p := range devices {
		testnet.Eventually(t, p.Self.Name+" to forget it", func() error {
			said, err := allAnswersOf(t, p, word)
			if at := strings.Index(said, word); at >= 0 {
				return fmt.Errorf("it says %s", said[max(0, at-300):at+len(word)])
			}
			return err
		})
	}
	for _, p := range append(devices, c.host, laterHost) {
		dirs = append(dirs, p.Config.Home)
	}
	sum := sha256.Sum256([]byte(text))
	for _, dir := range dirs {
		awaitNoTrace(t, dir, word, string(sum[:]))
	}
}

func TestAnAdminsDeviceErasesWhatAWritersErasuresLeaveInThePublicScope(t *testing.T) {
	testnet.RunVirtual(t, "she has the update", func(t *testing.T) { testAWritersErasuresOfAPublicStory(t, false) })
	testnet.RunVirtual(t, "she has missed it", func(t *testing.T) { testAWritersErasuresOfAPublicStory(t, true) })
}

func testAWritersErasuresOfAPublicStory(t *testing.T, apart bool) {
	const story = "paper:tip-from-petrov.md"
	n, ctx := paperIn(t), t.Context()
	named := n.reporter.Write(story, "From Petrov.", client.Replicated)
	n.editor.AwaitText(story, "From Petrov.")
	public := n.publish(story)
	awaitPublic := func() {
		until(t, "the reporter to have the public copy", func() bool {
			now, err := n.reporter.PublicCopy(ctx, testnet.Doc(story))
			return err == nil && now.Version == public.Version
		})
	}
	awaitPublic()
	n.reporter.Write(story, "From a clerk.", client.Replicated)
	n.editor.AwaitText(story, "From a clerk.")
	if apart {
		n.reporter.Stop()
		public = n.publish(story)
		whileOffline(n.reporter, func() {
			wantCode(t, errorOf(n.reporter.Erase(ctx, eraseOf(story, named.Version))), client.CodeTimeout)
		})
		n.reporter.Start()
		time.Sleep(time.Minute)
	} else {
		public = n.publish(story)
		awaitPublic()
		must(n.reporter.Erase(ctx, eraseOf(story, named.Version)))(t)
	}
	until(t, "the first public version to go", func() bool {
		log, err := n.intern.Log(ctx, client.Doc{Scope: public.Scope, Resource: public.Resource})
		return err == nil && len(log) == 1 && log[0].Version == public.Version
	})
	n.serves(public.Link, "From a clerk.")
	must(n.reporter.Erase(ctx, eraseOf(story, "")))(t)
	awaitNoTrace(t, n.host.Config.Home, "petrov")
	n.serves(public.Link, "")
}

func TestErasingNamesTheDeletedDocumentThatAFileWasInAnotherScope(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper:memo.md", "From Robin.", client.Saved)
	n.editor.Write("paper/probe:memo.md", "From Robin.", client.Saved)
	must(n.editor.Remove(ctx, testnet.Doc("paper/probe:memo.md"), client.WriteOptions{}))(t)
	if stays := must(n.editor.Erase(ctx, eraseOf("paper:memo.md", "")))(t).Stays; !slices.Equal(stays, []string{`the deleted copy "paper/probe:memo.md"`}) {
		t.Errorf("it says that %q stay", stays)
	}
}

func TestAWaitForTheHostsEndsWhenItsVersionIsErased(t *testing.T) {
	t.Parallel()
	hosts := testnet.Community(t, 3)
	ana := testnet.Device(t, "Ana", hosts...)
	newSpace(t, ana, "news", hosts...)
	ana.Write("news:story.md", "One.", client.Replicated)
	hosts[1].Stop()
	hosts[2].Stop()
	in, written := must(ana.Running.Names.Scope("news"))(t), ana.Write("news:story.md", "Two.", client.Saved)
	ctx, cancel := context.WithTimeout(t.Context(), testnet.Patience)
	var erasing sync.WaitGroup
	defer erasing.Wait()
	defer cancel()
	erasing.Go(func() { _, _ = ana.Erase(ctx, eraseOf("news:story.md", written.Version)) }) // It cannot be confirmed.
	if _, err := ana.Running.Documents.Node.Cuts.AwaitItemConfirmed(ctx, in.Space, must(item.ParseID(written.Version))(t)); err == nil {
		t.Error("the wait ran out")
	}
}
