package peer_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

const (
	draft    = "The port was sold.\n\nWorkers struck.\n\nShips waited.\n"
	anasEdit = "The port was leased.\n\nWorkers struck.\n\nShips waited.\n"
	bensEdit = "The port was sold.\n\nWorkers struck.\n\nShips left.\n"
	bothEdit = "The port was leased.\n\nWorkers struck.\n\nShips left.\n"
)

// colleagues is Ana's space "news", in which Ben and Cat write. All have its story.
type colleagues struct {
	*testing.T
	host, ana, ben, cat *testnet.Peer
	story               client.Document
}

func newColleagues(t *testing.T) *colleagues {
	t.Parallel()
	return colleaguesIn(t)
}

// colleaguesIn is newColleagues for a test in virtual time.
func colleaguesIn(t *testing.T) *colleagues {
	c := &colleagues{T: t, host: testnet.Community(t, 1)[0]}
	c.ana, c.ben, c.cat = testnet.Device(t, "Ana", c.host), testnet.Device(t, "Ben", c.host), testnet.Device(t, "Cat", c.host)
	newSpace(t, c.ana, "news", c.host)
	c.ana.Write("news:story.md", draft, client.Saved)
	for _, p := range []*testnet.Peer{c.ben, c.cat} {
		c.ana.Share(p, "news", client.Write)
		p.AwaitText("news:story.md", draft)
		until(t, p.Self.Name+"'s name to reach Ana", func() bool {
			return slices.ContainsFunc(must(c.ana.Who(t.Context(), "news"))(t), func(a client.Access) bool { return a.Name == p.Self.Name })
		})
	}
	c.story = c.stat(c.ana, "news:story.md")
	return c
}

func (c *colleagues) stat(p *testnet.Peer, doc string) client.Document {
	c.Helper()
	return must(p.Stat(c.Context(), testnet.Doc(doc)))(c.T)
}

// apart lets the others act while Ben is away, and then Ben before he has heard of that.
func (c *colleagues) apart(others, ben func()) {
	c.ben.Stop()
	others()
	for _, p := range []*testnet.Peer{c.ana, c.cat, c.host} {
		p.Stop()
	}
	c.ben.Start()
	ben()
	c.ben.Stop()
	for _, p := range []*testnet.Peer{c.host, c.ana, c.cat, c.ben} {
		p.Start()
	}
}

func (c *colleagues) awaitPaths(p *testnet.Peer, scope string, want ...string) {
	c.Helper()
	testnet.Eventually(c.T, p.Self.Name+"'s listing of "+scope, func() error {
		docs, err := p.List(c.Context(), scope, client.ListOptions{})
		var got []string
		for _, doc := range docs {
			got = append(got, doc.Path)
		}
		if err == nil && !slices.Equal(got, want) {
			err = fmt.Errorf("it has %q", got)
		}
		return err
	})
}

func (c *colleagues) awaitReview(p *testnet.Peer, n int) (waiting []client.Version) {
	c.Helper()
	until(c.T, fmt.Sprint(n, " versions to wait for review"), func() bool {
		waiting = must(p.SetAside(c.Context(), ""))(c.T)
		return len(waiting) == n
	})
	return waiting
}

// awaitVersion waits until a peer holds a version of the story.
func (c *colleagues) awaitVersion(p *testnet.Peer, version string) {
	c.Helper()
	testnet.Eventually(c.T, "a version to arrive", func() error {
		_, err := p.ReadAll(c.Context(), client.Doc{Scope: c.story.Scope, Resource: c.story.Resource}, version)
		return err
	})
}

func TestAStoryMovedToAClosedPlaceDoesNotComeBackThroughAnOfflineEdit(t *testing.T) {
	for _, invited := range []bool{true, false} {
		t.Run(fmt.Sprint("the editor is invited there: ", invited), func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			must(c.ana.CreateGroup(ctx, "news/closed"))(t)
			if invited {
				c.ana.Share(c.ben, "news/closed", client.Write)
			}
			var late client.Written
			c.apart(func() {
				must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/closed:story.md"), client.WriteOptions{}))(t)
				c.ana.Write("news/closed:story.md", anasEdit, client.Saved)
			}, func() {
				c.ben.Write("news:story.md", "The port was sold.\n", client.Local)
				late = c.ben.Write("news:story.md", bensEdit, client.Local)
			})
			if !invited {
				at, id := must(c.cat.Running.Documents.Finder.Find(c.oldPlace()))(t), must(item.ParseID(late.Version))(t)
				until(t, "Cat's device to hold the edit", func() bool {
					return errorOf(c.cat.Running.Documents.Vault.Stat(at.Scope, at.Resource, id)) == nil
				})
			}
			c.awaitPaths(c.cat, "news")
			if !invited {
				wantCode(t, errorOf(c.cat.ReadAll(ctx, c.oldPlace(), late.Version)), client.CodeNotFound)
			}
			if waiting := must(c.cat.SetAside(ctx, "news"))(t); len(waiting) > 0 {
				t.Errorf("someone who stayed behind is asked to review %+v", waiting)
			}
			old := client.Doc{Scope: c.story.Scope, Resource: c.story.Resource}
			if !invited {
				c.awaitReview(c.ben, 1)
				_, err := c.ben.Accept(ctx, old, late.Version, confirmed)
				wantCode(t, err, client.CodeMoved)
				c.awaitVersion(c.ana, late.Version) // Until then she is asked about the edit before it.
				must(c.ana.Accept(ctx, old, c.awaitReview(c.ana, 1)[0].Version, client.WriteOptions{}))(t)
			}
			c.ana.AwaitText("news/closed:story.md", bothEdit)
			c.awaitReview(c.ana, 0)
			c.awaitPaths(c.ben, "news")

			if invited { // His saves never left his device, and are gone from the old place.
				c.wantNeverSent([]client.Written{late})
				late.Version = c.story.Version
			}
			_, err := c.ben.Put(ctx, old, strings.NewReader("again"), client.WriteOptions{Base: late.Version, Fork: true})
			wantCode(t, err, client.CodeMoved)
			_, err = c.ben.Restore(ctx, old, late.Version, local)
			wantCode(t, err, client.CodeMoved)
		})
	}
}

func TestAnOfflineEditDoesNotFollowAMoveToMoreReadersUnasked(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	must(c.ana.CreateGroup(ctx, "news/open"))(t)
	c.ana.Share(c.ben, "news/open", client.Write)
	c.ana.Share(testnet.Device(t, "Dan", c.host), "news/open", client.Read)
	c.apart(func() {
		must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/open:story.md"), confirmed))(t)
	}, func() { c.ben.Write("news:story.md", bensEdit, client.Local) })
	late, old := c.awaitReview(c.ben, 1)[0], client.Doc{Scope: c.story.Scope, Resource: c.story.Resource}
	c.ben.AwaitText("news/open:story.md", strings.Replace(draft, "waited", "[...]", 1))
	_, err := c.ben.Accept(ctx, old, late.Version, local)
	wantCode(t, err, client.CodeHeld)
	must(c.ben.Decline(ctx, old, late.Version, local))(t)
	c.awaitReview(c.ben, 0)
	c.awaitPaths(c.ben, "news")
	c.ben.AwaitText("news/open:story.md", draft)
}

func TestAMoveTakesEveryConcurrentVersionAlong(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	must(c.ana.CreateGroup(ctx, "news/desk"))(t)
	must(c.ana.CreateGroup(ctx, "news/desk/inner"))(t)
	for _, text := range []string{anasEdit, bensEdit} {
		must(c.ana.Put(ctx, testnet.Doc("news:story.md"), strings.NewReader(text), client.WriteOptions{Base: c.story.Version, Fork: true}))(t)
	}
	must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/desk:story.md"), local))(t)
	c.ana.AwaitText("news/desk:story.md", bothEdit)

	base := c.stat(c.ana, "news/desk:story.md").Version
	for _, text := range []string{"Mine.", "Yours."} {
		must(c.ana.Put(ctx, testnet.Doc("news/desk:story.md"), strings.NewReader(text), client.WriteOptions{Base: base, Fork: true}))(t)
	}
	must(c.ana.Move(ctx, testnet.Doc("news/desk:story.md"), testnet.Doc("news/desk/inner:story.md"), local))(t)
	c.awaitPaths(c.ana, "news/desk")
	if docs := must(c.ana.List(ctx, "news/desk/inner", client.ListOptions{}))(t); len(docs) != 2 {
		t.Errorf("want the story and a conflict copy: %+v", docs)
	}
}

func TestTypedVersionsAreJoinedForEveryReaderWithNoPageOpen(t *testing.T) {
	c := newColleagues(t)
	c.apart(func() {
		c.awaitVersion(c.cat, must(c.ana.Running.Type(c.story, anasEdit, c.story.Version))(t))
	}, func() { must(c.ben.Running.Type(c.story, bensEdit, c.story.Version))(t) })
	for _, p := range []*testnet.Peer{c.cat, c.ana, c.ben} {
		p.AwaitText("news:story.md", bothEdit)
	}
	c.awaitPaths(c.cat, "news", "story.md")
}

func TestTypedVersionsThatClashKeepBothWordingsAndAllTheRest(t *testing.T) {
	c := newColleagues(t)
	const loser = "The port was not sold.\n\nWorkers struck.\n\nShips left.\n"
	must(c.ana.Running.Type(c.story, loser, c.story.Version))(t)
	time.Sleep(time.Millisecond)
	must(c.ana.Running.Type(c.story, anasEdit, c.story.Version))(t)
	settled := must(c.ana.Settle(t.Context(), testnet.Doc("news:story.md"), local))(t)
	c.ben.AwaitText("news:story.md", bothEdit)
	c.ben.AwaitText("news:"+settled.ConflictCopy, loser)
}

func TestReviewKeepsLaterEditsAndCanDeclineAnything(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	for _, name := range []string{"clash.md", "deleted.md", "kept.md"} {
		c.ana.Write("news:"+name, draft, client.Saved)
		c.ben.AwaitText("news:"+name, draft)
	}
	const clashing = "The port was not sold.\n\nWorkers struck.\n\nShips left.\n"
	c.apart(func() {
		must(c.ana.Revoke(ctx, client.RevokeRequest{Who: c.ben.Self.Card, Scope: "news"}))(t)
		for _, name := range []string{"story.md", "clash.md", "kept.md"} {
			c.ana.Write("news:"+name, anasEdit, client.Saved)
		}
		c.cat.AwaitText("news:kept.md", anasEdit)
		must(c.ana.Remove(ctx, testnet.Doc("news:deleted.md"), client.WriteOptions{}))(t)
	}, func() {
		for name, text := range map[string]string{"story.md": bensEdit, "clash.md": clashing, "deleted.md": bensEdit, "new.md": "New.", "unwanted.md": "Spam."} {
			c.ben.Write("news:"+name, text, client.Local)
		}
		must(c.ben.Remove(ctx, testnet.Doc("news:kept.md"), local))(t)
	})
	var copied string
	for _, v := range c.awaitReview(c.ana, 6) {
		doc := client.Doc{Scope: v.Scope, Resource: v.Resource}
		switch v.Path {
		case "story.md", "new.md":
			must(c.ana.Accept(ctx, doc, v.Version, local))(t)
		case "clash.md":
			copied = must(c.ana.Accept(ctx, doc, v.Version, local))(t).ConflictCopy
		case "kept.md":
			_, err := c.ana.Accept(ctx, doc, v.Version, local)
			wantCode(t, err, client.CodeConflict)
			fallthrough
		default:
			must(c.ana.Decline(ctx, doc, v.Version, local))(t)
		}
	}
	c.awaitReview(c.ana, 0)
	c.awaitPaths(c.cat, "news", copied, "clash.md", "kept.md", "new.md", "story.md")
	for name, text := range map[string]string{"story.md": bothEdit, "clash.md": bothEdit, copied: clashing, "kept.md": anasEdit, "new.md": "New."} {
		c.cat.AwaitText("news:"+name, text)
	}
}

func TestRestoreGivesExactlyTheTextAndHidesNothing(t *testing.T) {
	c, doc := newColleagues(t), testnet.Doc("news:story.md")
	begun := must(c.ana.Running.Type(c.story, "The port.", c.story.Version))(t)
	replaced := []string{must(c.ana.Running.Type(c.story, anasEdit, begun))(t), must(c.ana.Running.Type(c.story, bensEdit, begun))(t)}
	must(c.ana.Restore(t.Context(), doc, c.story.Version, local))(t)
	must(c.ana.Settle(t.Context(), doc, local))(t)
	c.ana.AwaitText("news:story.md", draft)
	log := must(c.ana.Log(t.Context(), doc))(t)
	for _, v := range log {
		if (v.Current || slices.Contains(replaced, v.Version)) && v.Spell != v.Version {
			t.Errorf("%+v has no row of its own", v)
		}
	}
	if log[0].Action != client.Restored || len(c.stat(c.ana, "news:story.md").Concurrent) > 0 {
		t.Errorf("the history is %+v", log)
	}
}

func TestHistorySaysWhoDidWhatAndWhen(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	began, long := time.Now(), time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC)
	last := must(c.ana.Put(ctx, testnet.Doc("news:story.md"), strings.NewReader("old file"), client.WriteOptions{Time: long}))(t).Version
	for i, p := range []*testnet.Peer{c.ana, c.ben, c.ana, c.ben} {
		c.awaitVersion(p, last)
		last = must(p.Running.Type(c.story, fmt.Sprint("typing ", i), last))(t)
	}
	c.awaitVersion(c.cat, last)
	renamed := time.Now()
	must(c.cat.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news:final.md"), local))(t)
	log := must(c.cat.Log(ctx, testnet.Doc("news:final.md")))(t)
	rows := slices.CompactFunc(slices.Clone(log), func(a, b client.Version) bool { return a.Spell == b.Spell })
	if len(log) != 7 || len(rows) != 4 || rows[1].Version != last {
		t.Fatalf("want a rename, a spell of typing, a put and the start: %+v", rows)
	}
	if rename := rows[0]; rename.AuthorName != "Cat" || rename.Time.Before(renamed) || !rename.Modified.Before(renamed) {
		t.Errorf("the rename is %+v", rename)
	}
	if put := rows[2]; put.Time.Before(began) || !put.Modified.Equal(long) {
		t.Errorf("the put is %+v", put)
	}
	newSpace(t, c.cat, "mine", c.host)
	moved := time.Now()
	must(c.cat.Move(ctx, testnet.Doc("news:final.md"), testnet.Doc("mine:final.md"), local))(t)
	for doc, action := range map[string]client.Action{"news:final.md": client.MovedAway, "mine:final.md": client.MovedHere} {
		if v := must(c.cat.Log(ctx, testnet.Doc(doc)))(t)[0]; v.Action != action || v.Time.Before(moved) {
			t.Errorf("%s ends with %+v", doc, v)
		}
	}
}

func TestAPutToAPathThatHasNotArrivedHidesNothing(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	firsts := map[string]client.Written{}
	c.apart(func() {
		for _, name := range []string{"other.md", "edited.md", "commented.md", "same.md"} {
			firsts[name] = c.ana.Write("news:"+name, "Ana's", client.Saved)
		}
	}, func() {
		c.ben.Write("news:other.md", "Ben's", client.Local)
		c.ben.Write("news:edited.md", "Ben's first", client.Local)
		c.ben.Write("news:edited.md", "Ana's", client.Local)
		c.ben.Write("news:commented.md", "Ana's", client.Local)
		if _, err := c.ben.Comment(ctx, client.CommentRequest{Doc: testnet.Doc("news:commented.md"), Text: "Who says so?", Wait: client.Local}); err != nil {
			t.Fatal(err)
		}
		c.ben.Write("news:same.md", "Ana's", client.Local)
	})
	until(t, "only the document that adds nothing to go", func() bool {
		docs := must(c.cat.List(ctx, "news", client.ListOptions{Deleted: true}))(t)
		gone := slices.DeleteFunc(slices.Clone(docs), func(d client.Document) bool { return !d.Deleted })
		return len(docs) == 9 && len(gone) == 1 && strings.HasPrefix(gone[0].Path, "same")
	})
	for name, first := range firsts {
		if doc := c.stat(c.cat, "news:"+name); doc.Version != first.Version {
			t.Errorf("%s is now %+v", name, doc)
		}
	}
}

func TestANewDocumentLeavesADeletedOneOfItsTitleAlone(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	must(c.ana.Remove(ctx, doc, local))(t)
	must(c.ana.Put(ctx, doc, strings.NewReader("Another."), client.WriteOptions{Create: true}))(t)
	if log := must(c.ana.Log(ctx, doc))(t); len(log) != 1 {
		t.Errorf("the new document has the history %+v", log)
	}
	all := must(c.ana.List(ctx, "news", client.ListOptions{Deleted: true}))(t)
	if len(all) != 2 || !all[0].Deleted || len(must(c.ana.Log(ctx, client.Doc{Scope: "news", Path: all[0].Path}))(t)) != 2 {
		t.Fatalf("the listing is %+v", all)
	}
	restored := must(c.ana.Restore(ctx, doc, c.story.Version, local))(t)
	c.ben.AwaitText("news:"+restored.Path, draft)
	c.ben.AwaitText("news:story.md", "Another.")
}

func TestAVersionWhoseKeyHasNotArrivedIsNotSkipped(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	c.ana.Write("news:other.md", "Readable.", client.Saved)
	for _, locked := range []client.Document{c.story, {Scope: c.story.Scope}} {
		if err := c.ana.Running.WriteLocked(locked); err != nil {
			t.Fatal(err)
		}
	}
	until(t, "both versions to arrive", func() bool {
		_, err := c.ben.List(ctx, "news", client.ListOptions{})
		return client.CodeOf(err) == client.CodeNoKey && strings.Contains(err.Error(), "in 2 of")
	})
	for _, name := range []string{"story.md", "perhaps the new one"} {
		_, err := c.ben.ReadAll(ctx, client.Doc{Scope: "news", Path: name}, "")
		wantCode(t, err, client.CodeNoKey)
		_, err = c.ben.Stat(ctx, client.Doc{Scope: "news", Path: name})
		wantCode(t, err, client.CodeNoKey)
	}
	_, err := c.ben.Move(ctx, doc, testnet.Doc("news:b.md"), local)
	wantCode(t, err, client.CodeNoKey)
	c.ben.AwaitText("news:other.md", "Readable.")
	if text := must(c.ben.ReadAll(ctx, doc, c.story.Version))(t); string(text) != draft {
		t.Errorf("the earlier version reads %q", text)
	}
	if docs := must(c.ben.List(ctx, "news", client.ListOptions{Partial: true}))(t); len(docs) != 2 {
		t.Errorf("the partial listing is %+v", docs)
	}
}

func TestAPutTakesEffectOnlyIfItDidNotReportFailure(t *testing.T) {
	c, ctx, disk := newColleagues(t), t.Context(), crashfs.New(1)
	c.ben.Stop()
	c.ben.Config.FS = disk
	c.ben.Start().AwaitText("news:story.md", draft)
	disk.SetCapacity(0)
	stands := []string{"story.md"}
	for _, name := range []string{"t.md", "u.md"} {
		_, err := c.ben.Put(ctx, client.Doc{Scope: "news", Path: name}, strings.NewReader("text"), client.WriteOptions{Timeout: time.Second})
		if err == nil {
			t.Fatal("a write to a full disk was reported as saved")
		} else if client.CodeOf(err) == client.CodeTimeout {
			stands = append(stands, name)
		}
	}
	disk.SetCapacity(-1)
	until(t, "the disk to take a write", func() bool {
		_, err := c.ben.Put(ctx, testnet.Doc("news:z.md"), strings.NewReader(""), client.WriteOptions{})
		return err == nil
	})
	c.awaitPaths(c.ana, "news", append(stands, "z.md")...)
}

func TestAPutWhoseAnswerIsLostIsInDoubt(t *testing.T) {
	c := newColleagues(t)
	for _, p := range []*testnet.Peer{c.ana, c.cat, c.host} {
		p.Stop()
	}
	ctx, interrupt := context.WithCancel(t.Context())
	events := c.ben.Events(client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}})
	go func() {
		defer interrupt()
		_, _ = events.Next()
	}()
	_, err := c.ben.Put(ctx, testnet.Doc("news:story.md"), strings.NewReader(bensEdit), client.WriteOptions{})
	wantCode(t, err, client.CodeInDoubt)
}

func TestAnOfflineAnswerSaysAsOfWhen(t *testing.T) {
	c, doc := newColleagues(t), testnet.Doc("news:story.md")
	var told []client.Freshness
	ctx := client.OnStale(t.Context(), func(f client.Freshness) { told = append(told, f) })
	until(t, "an answer to be current", func() bool { return c.stat(c.ben, "news:story.md").Freshness == nil })
	c.apart(func() {}, func() {
		must(c.ben.List(ctx, "news", client.ListOptions{}))(t)
		must(c.ben.Log(ctx, doc))(t)
		must(c.ben.ReadAll(ctx, doc, ""))(t)
		_, err := c.ben.ReadAll(ctx, testnet.Doc("news:absent"), "")
		wantCode(t, err, client.CodeNotFound)
		if stale := c.stat(c.ben, "news:story.md").Freshness; len(told) != 4 || stale == nil || stale.AsOf.IsZero() || !told[0].AsOf.Equal(stale.AsOf) {
			t.Errorf("the answers came with %+v and %+v", told, stale)
		}
	})
}

func TestAnInvitationCanLeaveEarlierVersionsOut(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.ana.Write("news:story.md", anasEdit, client.Saved)
	link := must(c.ana.Invite(ctx, client.InviteRequest{Scope: "news", NoHistory: true}))(t).Link
	dan, dir := testnet.Device(t, "Dan", c.host), t.TempDir()
	must(dan.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t)
	must(dan.AddFolder(ctx, dir, "news"))(t)
	until(t, "the story to reach the folder", func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "story.md"))
		return string(text) == anasEdit
	})
	_, err := dan.ReadAll(ctx, testnet.Doc("news:story.md"), c.story.Version)
	wantCode(t, err, client.CodeNotFound)
	if err := os.WriteFile(filepath.Join(dir, "story.md"), []byte(bothEdit), 0o600); err != nil {
		t.Fatal(err)
	}
	c.ben.AwaitText("news:story.md", bothEdit)
}

func TestARedactionWhoseOldTextWasErasedOutlastsWorkDoneApart(t *testing.T) {
	for name, c := range map[string]struct {
		ben   func(*colleagues)
		path  string
		paths int
		text  string
	}{
		"a rename": {func(c *colleagues) {
			must(c.ben.Move(c.Context(), testnet.Doc("news:story.md"), testnet.Doc("news:final.md"), local))(c.T)
		}, "news:final.md", 1, anasEdit},
		"two edits": {func(c *colleagues) { // so that his side is the longer
			c.ben.Write("news:story.md", draft+"More follows.\n", client.Local)
			c.ben.Write("news:story.md", bensEdit, client.Local)
		}, "news:story.md", 1, bothEdit},
	} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.apart(func() {
				n.ana.Write("news:story.md", anasEdit, client.Saved)
				must(n.ana.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("news:story.md"), Version: n.story.Version}))(t)
			}, func() { c.ben(n) })
			until(t, "the two sides to be joined", func() bool {
				log, _ := n.cat.Log(t.Context(), testnet.Doc(c.path))
				return slices.ContainsFunc(log, func(v client.Version) bool { return len(v.Parents) > 1 })
			})
			n.cat.AwaitText(c.path, c.text)
			until(t, "a conflict copy only of new words", func() bool {
				listed, err := n.cat.List(t.Context(), "news", client.ListOptions{})
				return err == nil && len(listed) == c.paths
			})
		})
	}
}

func TestARedactionOutlastsALaterEditThoughSomeoneElseErasedTheOldText(t *testing.T) {
	c := newColleagues(t)
	c.apart(func() {
		c.cat.Write("news:story.md", anasEdit, client.Saved)
		c.ana.AwaitText("news:story.md", anasEdit)
		must(c.ana.Erase(t.Context(), eraseOf("news:story.md", c.story.Version)))(t)
	}, func() { c.ben.Write("news:story.md", bensEdit, client.Local) })
	until(t, "the two sides to be joined", func() bool {
		log, _ := c.cat.Log(t.Context(), testnet.Doc("news:story.md"))
		return slices.ContainsFunc(log, func(v client.Version) bool { return len(v.Parents) > 1 })
	})
	c.cat.AwaitText("news:story.md", bothEdit)
}

func TestARenameBringsAnErasedTextBackOnlyIfTheEraserHadSeenIt(t *testing.T) {
	for want, seen := range map[string]bool{draft: false, anasEdit: true} {
		t.Run(fmt.Sprint(seen), func(t *testing.T) {
			c := newColleagues(t)
			c.ana.Write("news:story.md", anasEdit, client.Saved)
			c.ben.AwaitText("news:story.md", anasEdit)
			erasure := client.EraseRequest{Doc: client.Doc{Scope: "news", Resource: c.story.Resource}, Version: c.stat(c.ana, "news:story.md").Version}
			rename := func() {
				must(c.ben.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news:next.md"), local))(t)
				must(c.ben.Move(t.Context(), testnet.Doc("news:next.md"), testnet.Doc("news:final.md"), local))(t)
			}
			if seen {
				rename()
				c.ana.AwaitText("news:final.md", anasEdit)
				must(c.ana.Erase(t.Context(), erasure))(t)
				at := located(t, c.ana, "news:final.md")
				if crossed := c.ana.Running.Documents.Vault.Crossed(at.Scope, at.Resource); len(crossed) > 0 {
					t.Error("the rename is taken for one that Ana had not seen")
				}
				c.ana.AwaitText("news:final.md", want)
			} else {
				c.apart(func() { must(c.ana.Erase(t.Context(), erasure))(t) }, rename)
			}
			c.cat.AwaitText("news:final.md", want)
		})
	}
}

func TestARenameStandsInOnlyForTheVersionThatItWasMadeFrom(t *testing.T) {
	c := newColleagues(t)
	c.apart(func() {
		cut := c.ana.Write("news:story.md", anasEdit, client.Saved)
		must(c.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news:final.md"), client.WriteOptions{}))(t)
		for _, version := range []string{c.story.Version, cut.Version} {
			must(c.ana.Erase(t.Context(), eraseOf("news:final.md", version)))(t)
		}
	}, func() { c.ben.Write("news:story.md", bensEdit, client.Local) })
	c.cat.AwaitText("news:final.md", bothEdit)
	c.awaitPaths(c.cat, "news", "final.md")
}

func TestAnUnseenRenameOfAnErasedVersionGivesAMergeOnlyItsName(t *testing.T) {
	c := newColleagues(t)
	mistake := c.ana.Write("news:story.md", anasEdit, client.Saved)
	c.ben.AwaitText("news:story.md", anasEdit)
	c.apart(func() {
		must(c.ana.Erase(t.Context(), eraseOf("news:story.md", mistake.Version)))(t)
		c.ana.Write("news:story.md", bensEdit, client.Saved)
	}, func() {
		must(c.ben.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news:final.md"), local))(t)
	})
	c.cat.AwaitText("news:final.md", bensEdit)
}

func TestARenameThatTheEraserHadSeenLeavesNoCopyOfTheirErasedBase(t *testing.T) {
	c := newColleagues(t)
	var rename client.Document
	c.apart(func() { c.ana.Write("news:story.md", anasEdit, client.Saved) }, func() {
		must(c.ben.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news:final.md"), local))(t)
		rename = c.stat(c.ben, "news:final.md")
	})
	c.awaitVersion(c.ana, rename.Version)
	must(c.ana.Erase(t.Context(), client.EraseRequest{Doc: client.Doc{Scope: "news", Resource: c.story.Resource}, Version: c.story.Version}))(t)
	c.cat.AwaitText("news:final.md", anasEdit)
	c.awaitPaths(c.cat, "news", "final.md")
}
