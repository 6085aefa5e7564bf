package peer_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func eraseOf(doc, version string) client.EraseRequest {
	return client.EraseRequest{Doc: testnet.Doc(doc), Version: version}
}

func TestEraseSaysWhoHasNotDoneItYet(t *testing.T) {
	c := newColleagues(t)
	ctx := t.Context()
	tip := c.ana.Write("news:tip.md", "The source is the clerk.", client.Saved)
	c.ben.AwaitText("news:tip.md", "The source is the clerk.")
	c.cat.AwaitText("news:tip.md", "The source is the clerk.")
	c.ben.Stop()
	events := c.cat.Events(client.WatchOptions{Kinds: []client.EventKind{client.EventErased}})

	preview := eraseOf("news:tip.md", "")
	preview.DryRun = true
	if got := must(c.ana.Erase(ctx, preview))(t); got.Documents != 1 || got.ID != "" || !holds(t, c.ana, tip.Blobs[0]) {
		t.Fatalf("a dry run: %+v", got)
	}
	if erased := must(c.ana.Erase(ctx, eraseOf("news:tip.md", "")))(t); !erased.Confirmed || holds(t, c.host, tip.Blobs[0]) ||
		!slices.ContainsFunc(erased.Pending, func(h client.Holder) bool { return h.Name == "Ben" }) {
		t.Fatalf("erased: %+v", erased)
	}
	if event := must(events.Next())(t); event.Resource != tip.Resource || !event.Deleted || event.Path != "" {
		t.Fatalf("the event: %+v", event)
	}
	c.ben.Start()
	until(t, "every peer to report", func() bool { return len(must(c.ana.Erasures(ctx, "news"))(t)[0].Pending) == 0 })
	for _, p := range []*testnet.Peer{c.ana, c.ben, c.cat} {
		c.awaitPaths(p, "news", "story.md")
		_, err := p.ReadAll(ctx, client.Doc{Scope: "news", Resource: tip.Resource}, tip.Version)
		if wantCode(t, err, client.CodeNotFound); holds(t, p, tip.Blobs[0]) {
			t.Errorf("%s still holds its blob", p.Self.Name)
		}
	}
	c.ben.Write("news:tip.md", "The source is safe.", client.Saved)
	c.ana.AwaitText("news:tip.md", "The source is safe.")
}

func TestEraseWithNoHostInReachStandsAndIsUnconfirmed(t *testing.T) {
	c := newColleagues(t)
	second := c.ana.Write("news:story.md", anasEdit, client.Saved)
	c.host.Stop()
	req := eraseOf("news:story.md", second.Version[:12])
	req.Timeout = client.Duration(200 * time.Millisecond)
	erased, err := c.ana.Erase(t.Context(), req)
	if wantCode(t, err, client.CodeTimeout); erased.Confirmed || erased.Version != second.Version {
		t.Fatalf("erased: %+v", erased)
	}
	c.ana.Stop()
	c.ana.Start().AwaitText("news:story.md", draft)
	c.host.Start()
	until(t, "the erasure to be confirmed", func() bool { return must(c.ana.Erasures(t.Context(), "news"))(t)[0].Confirmed })
	c.ben.AwaitText("news:story.md", draft)
}

func TestAWriterErasesOwnWorkOnly(t *testing.T) {
	c := newColleagues(t)
	_, err := c.ben.Erase(t.Context(), eraseOf("news:story.md", ""))
	wantCode(t, err, client.CodeForbidden)
	_, err = c.ben.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "news"})
	wantCode(t, err, client.CodeForbidden)
	_, err = c.ana.Erase(t.Context(), eraseOf("news:story.md", strings.Repeat("ab", 32)))
	wantCode(t, err, client.CodeNotFound)

	c.ben.Write("news:mine.md", "mine", client.Saved)
	must(c.ben.Remove(t.Context(), testnet.Doc("news:mine.md"), local))(t)
	if erased := must(c.ben.Erase(t.Context(), eraseOf("news:mine.md", "")))(t); erased.Versions != 2 {
		t.Fatalf("erased: %+v", erased)
	}
	until(t, "the deleted document to go", func() bool {
		return len(must(c.ana.List(t.Context(), "news", client.ListOptions{Deleted: true}))(t)) == 1
	})
}

func TestErasingTakesThePublicCopyDownAndOutOfHistory(t *testing.T) {
	n := newPaper(t)
	first := n.editor.Write("paper:story.md", "The clerk said so.", client.Saved)
	link := n.publish("paper:story.md").Link
	n.editor.Write("paper:story.md", "A source said so.", client.Saved)
	n.serves(link, "The clerk said so.")
	if erased := must(n.editor.Erase(t.Context(), eraseOf("paper:story.md", first.Version)))(t); len(erased.Withdrawn) != 1 {
		t.Fatalf("erased: %+v", erased)
	}
	n.serves(link, "")
	if log := must(n.editor.Log(t.Context(), testnet.Doc("paper/"+client.PublicScope+":story.md")))(t); len(log) != 1 || !log[0].Deleted {
		t.Fatalf("the public history: %+v", log)
	}
	n.serves(n.publish("paper:story.md").Link, "A source said so.")
	link = n.publish("paper:story.md").Link
	must(n.editor.Erase(t.Context(), eraseOf("paper:story.md", "")))(t)
	n.serves(link, "")
}

func TestOutsidersReadAPublicVersionThatSharesChunksWithAnErasedOne(t *testing.T) {
	n := newPaper(t)
	text := fmt.Sprintf("%x", noise(100_000))
	first := n.editor.Write("paper:data.txt", text+"clerk", client.Saved)
	n.publish("paper:data.txt")
	n.editor.Write("paper:data.txt", text+"source", client.Saved)
	link := n.publish("paper:data.txt").Link
	if erased := must(n.editor.Erase(t.Context(), eraseOf("paper:data.txt", first.Version)))(t); len(erased.Withdrawn) != 0 {
		t.Fatalf("erased: %+v", erased)
	}
	if n.serves(link, text+"source"); len(must(n.editor.Log(t.Context(), testnet.Doc("paper/"+client.PublicScope+":data.txt")))(t)) != 1 {
		t.Fatal("the public copy keeps the erased text in its history")
	}
}

func TestAnOwnerDeletesAGroupAndThenTheSpace(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	memo := n.reporter.Write("paper/probe:memo.md", "memo", client.Saved)
	story := n.editor.Write("paper:story.md", "story", client.Saved)
	link := n.publish("paper:story.md").Link
	n.editor.AwaitText("paper/probe:memo.md", "memo")
	probe := must(n.editor.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "paper/probe"}))(t)
	until(t, "the group to go", func() bool {
		return !holds(t, n.reporter, memo.Blobs[0]) && len(must(n.reporter.Scopes(ctx, "paper"))(t)) == 2
	})
	_, err := n.reporter.Put(ctx, client.Doc{Scope: probe.Scope, Path: "more.md"}, strings.NewReader("more"), local)
	wantCode(t, err, client.CodeNotFound)
	must(n.editor.CreateGroup(ctx, "paper/probe"))(t)
	n.intern.AwaitText("paper:story.md", "story")

	must(n.editor.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "paper"}))(t)
	n.serves(link, "")
	until(t, "the space to go", func() bool { return !holds(t, n.intern, story.Blobs[0]) && len(must(n.intern.Spaces(ctx))(t)) == 0 })
	if blobs := must(n.host.Blobs(ctx))(t); len(blobs) > 0 {
		t.Fatalf("the host still holds %d blobs", len(blobs))
	}
	newSpace(t, n.editor, "paper", n.host)
}

func sweep(t *testing.T, p *testnet.Peer, in time.Duration) {
	t.Helper()
	p.AwaitStatus("the space to be in sync", func(s client.Status) bool { return s.Spaces[0].State == client.InSync })
	if err := p.Running.Retention.Sweep(t.Context(), time.Now().Add(in)); err != nil {
		t.Fatal(err)
	}
}

func TestAnOwnersLimitErasesOldVersionsButNotOnAnotherWritersWord(t *testing.T) {
	c := newColleagues(t)
	ctx, story := t.Context(), testnet.Doc("news:story.md")
	c.ben.Write("news:story.md", "Ben's first.", client.Saved)
	c.ben.Write("news:story.md", "Ben's last.", client.Saved)
	c.cat.AwaitText("news:story.md", "Ben's last.")
	c.cat.Write("news:story.md", "Cat's.", client.Saved)
	c.ana.AwaitText("news:story.md", "Cat's.")
	const day = 24 * time.Hour
	left := func() int { return len(must(c.ana.Log(ctx, story))(t)) }

	_, err := c.ben.SetRetention(ctx, client.Retention{Space: "news", Days: 30})
	wantCode(t, err, client.CodeForbidden)
	if sweep(t, c.ana, 400*day); left() != 4 {
		t.Fatal("versions went with no limit set")
	}
	must(c.ana.SetRetention(ctx, client.Retention{Space: "news", Days: 30}))(t)
	if sweep(t, c.ana, 29*day); left() != 4 {
		t.Fatal("versions went before their time")
	}
	if sweep(t, c.ana, 31*day); left() != 3 {
		t.Fatalf("%d versions are left, and only Ben's first was superseded by its author", left())
	}
	until(t, "Ben to see the limit", func() bool { return must(c.ben.Retention(ctx, "news"))(t).Days == 30 })
}

func TestThePartsOfAnAbandonedWriteAreCollected(t *testing.T) {
	c := newColleagues(t)
	held := func(p *testnet.Peer) int64 { return must(p.Status(t.Context()))(t).StoreBytes }
	before := held(c.host)
	broken := io.MultiReader(strings.NewReader(string(noise(20<<20))), iotest.ErrReader(io.ErrClosedPipe))
	if _, err := c.ben.Put(t.Context(), testnet.Doc("news:video"), broken, local); err == nil {
		t.Fatal("the write should fail")
	}
	until(t, "parts to reach the host", func() bool { return held(c.host) > before+1<<20 })
	until(t, "the parts to go", func() bool {
		sweep(t, c.ben, 0)
		return held(c.host) < before+100<<10 && held(c.ana) < before+100<<10
	})
}

func TestHistoryComesInPagesThatAddUpToTheWhole(t *testing.T) {
	c := newColleagues(t)
	last := c.story.Version
	for i := range 30 {
		last = must(c.ana.Running.Type(c.story, fmt.Sprint("save ", i), last))(t)
	}
	whole := must(c.ana.Running.Documents.LogPage(testnet.Doc("news:story.md"), "", 0))(t)
	var paged []client.Version
	var sizes []int
	for page, err := range c.ana.LogPages(t.Context(), testnet.Doc("news:story.md"), 2) {
		paged, sizes = append(paged, must(page, err)(t)...), append(sizes, len(page))
	}
	if !slices.Equal(sizes, []int{2, 8, 21}) || !slices.EqualFunc(whole, paged, func(a, b client.Version) bool { return a.Version == b.Version && a.Spell == b.Spell }) {
		t.Fatalf("pages of %v differ from the whole", sizes)
	}
}

func TestErasingTheOnlyVersionHereTakesNothingElse(t *testing.T) {
	c := newColleagues(t)
	ctx := t.Context()
	tip := c.ana.Write("news:tip.md", "The source is the clerk.", client.Saved)
	c.ben.AwaitText("news:tip.md", "The source is the clerk.")
	c.ana.Stop()
	c.ben.Write("news:tip.md", "There is a source.", client.Saved)
	for _, p := range []*testnet.Peer{c.ben, c.cat, c.host} {
		p.Stop()
	}
	req := eraseOf("news:tip.md", tip.Version)
	req.NoWait = true
	if erased := must(c.ana.Start().Erase(ctx, req))(t); erased.Documents != 0 || erased.Versions != 1 {
		t.Errorf("one version was named, and it erased %+v", erased)
	}
	c.host.Start()
	c.ben.Start()
	until(t, "the erasure to be confirmed", func() bool { return must(c.ana.Erasures(ctx, "news"))(t)[0].Confirmed })
	edit := c.awaitReview(c.ana, 1)[0]
	c.awaitTexts(c.ana, draft)
	must(c.ana.Accept(ctx, testnet.Doc("news:tip.md"), edit.Version, agreed))(t)
	c.ana.AwaitText("news:tip.md", "There is a source.")
	c.awaitReview(c.ana, 0)
}

func TestErasingTheVersionThatAMoveMadeLeavesTheEarlierHistory(t *testing.T) {
	c := newColleagues(t)
	ctx := t.Context()
	must(c.ana.CreateGroup(ctx, "news/desk"))(t)
	first := c.ana.Write("news:tip.md", "a draft", client.Saved)
	moved := must(c.ana.Move(ctx, testnet.Doc("news:tip.md"), testnet.Doc("news/desk:tip.md"), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	must(c.ana.Erase(ctx, eraseOf("news/desk:tip.md", moved.Version)))(t)
	if text := must(c.ana.ReadAll(ctx, client.Doc{Scope: "news", Resource: first.Resource}, first.Version))(t); string(text) != "a draft" {
		t.Errorf("the draft reads %q", text)
	}
}
