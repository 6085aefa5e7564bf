package peer_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

func TestRepeatingAnImportUndoesNoColleaguesChange(t *testing.T) {
	const named, redacted = "The source is Bob.", "The source is X."
	longAgo := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, again := range map[string]struct {
		dated  time.Time
		erased bool
	}{
		"the same file":           {dated: longAgo},
		"a copy with a new date":  {dated: longAgo.AddDate(100, 0, 0)},
		"its version is now gone": {dated: longAgo, erased: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			put := func(text string, dated time.Time) (client.Imported, error) {
				return c.ana.Import(ctx, "news", func(yield func(client.File, error) bool) {
					_ = yield(client.File{Path: "notes", Time: dated, Size: int64(len(text)), Content: strings.NewReader(text)}, nil) &&
						yield(client.File{Path: "other", Time: dated, Size: 1, Content: strings.NewReader("x")}, nil)
				}, client.WriteOptions{})
			}
			first := must(put(named, longAgo))(t).Documents[0]
			c.ben.AwaitText("news:notes", named)
			c.ben.Write("news:notes", redacted, client.Saved)
			c.ana.AwaitText("news:notes", redacted)
			if again.erased {
				must(c.ana.Erase(ctx, eraseOf("news:notes", first.Version)))(t)
			}
			if out, err := put(named, again.dated); err == nil || len(out.LeftOut) != 1 || out.LeftOut[0].Path != "notes" || !out.LeftOut[0].Held || len(out.Documents) != 1 {
				t.Fatalf("the import gives %+v: %v", out, err)
			}
			c.ana.AwaitText("news:notes", redacted)
			c.importAnyway(t, "The source is Y.")
			c.ben.AwaitText("news:notes", "The source is Y.")
		})
	}
}

// importAnyway imports one file as news:notes, with the answer that lets it in.
func (c *colleagues) importAnyway(t *testing.T, text string) {
	t.Helper()
	must(c.ana.Import(t.Context(), "news", func(yield func(client.File, error) bool) {
		yield(client.File{Path: "notes", Size: int64(len(text)), Content: strings.NewReader(text)}, nil)
	}, client.WriteOptions{BringBack: true}))(t)
	c.ana.AwaitText("news:notes", text)
}

// importNotes imports one file as news:notes, and reports whether it was taken.
func (c *colleagues) importNotes(t *testing.T, text string, dated time.Time) bool {
	t.Helper()
	return importAs(t, c.ana, "news:notes", text, dated)
}

func TestRepeatingAnImportBringsNothingBack(t *testing.T) {
	const named, redacted, other = "The source is Bob.", "The source is X.", "Something else."
	longAgo, future := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)
	notes := testnet.Doc("news:notes")
	remove := func(t *testing.T, p *testnet.Peer) { must(p.Remove(t.Context(), notes, client.WriteOptions{}))(t) }
	redact := func(_ *testing.T, p *testnet.Peer) { p.Write("news:notes", redacted, client.Saved) }
	for name, c := range map[string]struct {
		change func(*testing.T, *testnet.Peer)
		own    bool
		// erase is "version" or "document", if the first version or all are then erased.
		erase string
		dated time.Time
	}{
		"a colleague's deletion": {change: remove, dated: future},
		"an own deletion":        {change: remove, own: true, dated: longAgo},
		"an own redaction":       {change: redact, own: true, dated: future},
		"a rename": {change: func(t *testing.T, p *testnet.Peer) {
			must(p.Move(t.Context(), notes, testnet.Doc("news:renamed"), client.WriteOptions{}))(t)
			p.Write("news:renamed", redacted, client.Saved)
		}, dated: future},
		"an erased version":  {change: redact, erase: "version", dated: future},
		"an erased document": {change: redact, erase: "document", dated: future},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			n.importNotes(t, named, longAgo)
			first := must(n.ana.Stat(ctx, notes))(t).Version
			if n.ben.AwaitText("news:notes", named); c.own {
				c.change(t, n.ana)
			} else {
				c.change(t, n.ben)
			}
			testnet.Eventually(t, "the change to arrive", func() error {
				if doc, err := n.ana.Stat(ctx, notes); err == nil && doc.Version == first {
					return errors.New("it has not")
				}
				return nil
			})
			switch c.erase {
			case "version":
				must(n.ana.Erase(ctx, eraseOf("news:notes", first)))(t)
			case "document":
				must(n.ana.Erase(ctx, eraseOf("news:notes", "")))(t)
			}
			n.ana.Stop()
			n.ana.Start()
			if n.importNotes(t, named, c.dated) {
				t.Error("the old file was taken")
			}
			if taken := n.importNotes(t, other, future); taken == (c.erase != "") {
				t.Errorf("another file of that name was taken: %v", taken)
			}
			n.ana.Write("news:notes", named, client.Saved)
			if !n.importNotes(t, named, longAgo) {
				t.Error("a file that was put by itself is still left out")
			}
		})
	}
}

func TestAnImportBringsNothingBackThatAColleagueImportedAndErased(t *testing.T) {
	const named, redacted = "The source is Bob.", "The source is X."
	dated, future := time.Date(2020, 1, 1, 0, 0, 0, 123, time.UTC), time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, whole := range map[string]bool{"a version": false, "a document": true} {
		t.Run(name, func(t *testing.T) {
			n := newColleagues(t)
			n.importNotes(t, named, dated)
			erased := must(n.ana.Stat(t.Context(), testnet.Doc("news:notes")))(t).Version
			if n.ana.Write("news:notes", redacted, client.Saved); whole {
				erased = ""
			}
			n.ben.AwaitText("news:notes", redacted)
			at := located(t, n.ben, "news:notes")
			must(n.ana.Erase(t.Context(), eraseOf("news:notes", erased)))(t)
			n.ana.Write("news:later", "It follows the erasure.", client.Saved)
			n.ben.AwaitText("news:later", "It follows the erasure.")
			until(t, "the erasure", func() bool {
				return n.ben.Running.Documents.Node.Eraser.ErasedIn(at.Scope.Space, at.Scope.ID)[at.Resource]
			})
			n.ana, n.ben = n.ben, n.ana
			for range 2 {
				if n.importNotes(t, named, future) {
					t.Fatal("the erased text was taken")
				}
			}
			n.importAnyway(t, named)
			if !n.importNotes(t, named, future) {
				t.Error("the answer is asked for again")
			}
		})
	}
}

// importAs imports one file, and reports whether it was taken.
func importAs(t *testing.T, p *testnet.Peer, doc, text string, dated time.Time) bool {
	t.Helper()
	at := testnet.Doc(doc)
	out, err := p.Import(t.Context(), at.Scope, func(yield func(client.File, error) bool) {
		yield(client.File{Path: at.Path, Time: dated, Size: int64(len(text)), Content: strings.NewReader(text)}, nil)
	}, client.WriteOptions{Consent: client.Consent{Confirmed: true}})
	if len(out.LeftOut)+len(out.Documents) != 1 || (err == nil) != (len(out.LeftOut) == 0) {
		t.Fatalf("the import gives %+v: %v", out, err)
	}
	return err == nil
}

func TestAnImportAtADocumentsNewPlaceUndoesNothing(t *testing.T) {
	const named, redacted = "The source is Bob.", "The source is X."
	longAgo, future := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		to, file string
		dated    time.Time
		erased   bool
	}{
		"moved":                    {to: "news/probe:notes", file: named, dated: future},
		"moved, and touched up":    {to: "news/probe:notes", file: named + "\n", dated: longAgo},
		"renamed":                  {to: "news:done", file: named, dated: future},
		"renamed, and then erased": {to: "news:done", file: named, dated: future, erased: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			must(n.ana.CreateGroup(ctx, "news/probe"))(t)
			n.importNotes(t, named, longAgo)
			n.ana.Write("news:notes", redacted, client.Saved)
			must(n.ana.Move(ctx, testnet.Doc("news:notes"), testnet.Doc(c.to), client.WriteOptions{}))(t)
			if c.erased {
				must(n.ana.Erase(ctx, eraseOf(c.to, "")))(t)
			}
			if importAs(t, n.ana, c.to, c.file, c.dated) {
				t.Error("the old file was taken")
			}
			if taken := importAs(t, n.ana, c.to, "Later work.", future); taken != (name == "renamed") {
				t.Errorf("later work was taken unasked: %v", taken)
			}
		})
	}
}

func TestAnImportBringsBackNoOnlyVersionThatWasErased(t *testing.T) {
	const named = "The source is Bob."
	n, dated := newColleagues(t), time.Date(2020, 1, 1, 0, 0, 0, 123, time.UTC)
	n.importNotes(t, named, dated)
	n.ben.AwaitText("news:notes", named)
	at := located(t, n.ben, "news:notes")
	must(n.ana.Erase(t.Context(), eraseOf("news:notes", must(n.ana.Stat(t.Context(), testnet.Doc("news:notes")))(t).Version)))(t)
	until(t, "the erasure", func() bool {
		return n.ben.Running.Documents.Node.Eraser.ErasedIn(at.Scope.Space, at.Scope.ID)[at.Resource]
	})
	if importAs(t, n.ben, "news:notes", named, dated) {
		t.Error("the erased text was taken")
	}
}

func TestAnImportUndoesNoEditOfAGuest(t *testing.T) {
	t.Parallel()
	s := shareStory(t, client.Write)
	s.editor.Write(storyDoc, "Ines told us so.\n", client.Saved)
	s.gus.AwaitText(s.copy, "Ines told us so.\n")
	touched := time.Now()
	s.gus.Write(s.copy, "A clerk told us so.\n", client.Saved)
	s.editor.AwaitText(storyDoc, "A clerk told us so.\n")
	if importAs(t, s.editor, storyDoc, "Ines told us so today.\n", touched) {
		t.Error("a file from before the guest's edit was taken")
	}
}

func TestAColleaguesRenameKeepsNoEditOutOfAnImport(t *testing.T) {
	c, ctx, longAgo := newColleagues(t), t.Context(), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	c.importNotes(t, "first", longAgo)
	c.ben.AwaitText("news:notes", "first")
	for _, names := range [][2]string{{"news:notes", "news:away"}, {"news:away", "news:notes"}} {
		must(c.ben.Move(ctx, testnet.Doc(names[0]), testnet.Doc(names[1]), client.WriteOptions{}))(t)
		c.ana.AwaitText(names[1], "first")
	}
	for _, text := range []string{"second", "third"} {
		if !c.importNotes(t, text, longAgo.Add(time.Hour)) {
			t.Errorf("the edit to %q was left out", text)
		}
	}
}

func TestRepeatingAnImportOverwritesNoDocumentThatHasTakenTheName(t *testing.T) {
	const named, clean = "The source is Bob.", "The source is X."
	longAgo, future := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, how := range []string{"deleted", "renamed", "deleted here"} {
		t.Run(how, func(t *testing.T) {
			c, ctx, notes := newColleagues(t), t.Context(), testnet.Doc("news:notes")
			c.importNotes(t, named, longAgo)
			c.ana.Write("news:clean", clean, client.Saved)
			c.ben.AwaitText("news:notes", named)
			c.ben.AwaitText("news:clean", clean)
			who := c.ben
			if how == "deleted here" {
				who = c.ana
			}
			if how == "renamed" {
				must(who.Move(ctx, notes, testnet.Doc("news:old"), client.WriteOptions{}))(t)
			} else {
				must(who.Remove(ctx, notes, client.WriteOptions{}))(t)
			}
			must(who.Move(ctx, testnet.Doc("news:clean"), notes, client.WriteOptions{}))(t)
			c.ana.AwaitText("news:notes", clean)
			if c.importNotes(t, named, future) || who == c.ben && c.importNotes(t, named+" Edited.", longAgo) {
				t.Error("a file from before was taken")
			}
			if !c.importNotes(t, "The source is Y.", future) {
				t.Error("a later edit was left out")
			}
		})
	}
}

// It counts the whole process's allocations, so it runs by itself.
func TestAnImportOfManyVersionsReadsTheirHistoryOnce(t *testing.T) {
	hosts := testnet.Community(t, 1)
	p := testnet.Device(t, "Ana", hosts...)
	newSpace(t, p, "news", hosts...)
	allocationsFor := func(versions int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must(p.Import(t.Context(), "news", func(yield func(client.File, error) bool) {
			for i := range versions {
				if !yield(client.File{Path: fmt.Sprint(versions), Size: 4, Content: strings.NewReader(fmt.Sprintf("%04d", i))}, nil) {
					return
				}
			}
		}, client.WriteOptions{}))(t)
		runtime.ReadMemStats(&after)
		return (after.Mallocs - before.Mallocs) / uint64(versions)
	}
	if short, long := allocationsFor(50), allocationsFor(1000); long > 3*short {
		t.Errorf("a version takes %d allocations in a short history, and %d in a long one", short, long)
	}
}

// Ana imports a directory, and erases or deletes one of its documents. Later the rest of it moves to a group.
func TestAnImportBringsNothingBackThatEndedBeforeItsFolderMoved(t *testing.T) {
	const named = "The source is Bob."
	dated := time.Date(2020, 1, 1, 0, 0, 0, 123, time.UTC)
	for name, c := range map[string]struct {
		deleted, byBen, taken bool
		movedTo               string
		redated               time.Duration
	}{
		"erased":                  {movedTo: "done/story"},
		"erased, with a new date": {movedTo: "done/story", redated: time.Hour},
		"erased, on Ben's device": {movedTo: "done/story", byBen: true},
		"deleted":                 {movedTo: "done/story", deleted: true},
		"another folder moved":    {movedTo: "other/story", taken: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			must(n.ana.CreateGroup(ctx, "news/probe"))(t)
			n.ana.Share(n.ben, "news/probe", client.Write)
			importAs(t, n.ana, "news:archive/tips/one", named, dated)
			importAs(t, n.ana, "news:archive/story", "It was sold.", dated)
			if c.deleted {
				must(n.ana.Remove(ctx, testnet.Doc("news:archive/tips/one"), client.WriteOptions{}))(t)
			} else {
				must(n.ana.Erase(ctx, eraseOf("news:archive/tips/one", "")))(t)
			}
			must(n.ana.Move(ctx, testnet.Doc("news:archive/story"), testnet.Doc("news/probe:"+c.movedTo), client.WriteOptions{}))(t)
			importer := n.ana
			if c.byBen {
				importer = n.ben
			}
			importer.AwaitText("news/probe:"+c.movedTo, "It was sold.")
			n.awaitPaths(importer, "news", "story.md")
			if taken := importAs(t, importer, "news/probe:done/tips/one", named, dated.Add(c.redated)); taken != c.taken {
				t.Errorf("the file was taken: %v", taken)
			}
			if !importAs(t, importer, "news/probe:later/two", "Later work.", dated) {
				t.Error("another file was left out")
			}
		})
	}
}

// Ana touches up a file that she has imported. Later Ben cuts a name from its document, which then leaves its path.
func TestAnImportUndoesNoCutInADocumentThatHasLeftItsName(t *testing.T) {
	longAgo, future := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, left := range map[string][]string{"renamed": {"port", "story.md"}, "deleted": {"story.md"}} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			n.importNotes(t, "The source is Bob.", longAgo)
			n.ben.AwaitText("news:notes", "The source is Bob.")
			n.ben.Write("news:notes", "The source is X.", client.Saved)
			if name == "renamed" {
				must(n.ben.Move(ctx, testnet.Doc("news:notes"), testnet.Doc("news:port"), client.WriteOptions{}))(t)
			} else {
				must(n.ben.Remove(ctx, testnet.Doc("news:notes"), client.WriteOptions{}))(t)
			}
			n.awaitPaths(n.ana, "news", left...)
			if n.importNotes(t, "The source is Bob. More.", future) {
				t.Error("a file from before the cut was taken")
			}
			if !n.importNotes(t, "Later work.", future) {
				t.Error("later work was left out")
			}
		})
	}
}

func TestAnOldDateKeepsOutOnlyAFileThatLacksSomething(t *testing.T) {
	const first, extended = "The port was sold.", "The port was sold. The mayor signed."
	c, longAgo, future := newColleagues(t), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)
	c.importNotes(t, first, longAgo)
	c.ben.AwaitText("news:notes", first)
	c.ben.Write("news:notes", extended, client.Saved)
	c.ana.AwaitText("news:notes", extended)
	if c.importNotes(t, first+" Ships wait.", longAgo) || c.importNotes(t, first, future) {
		t.Error("an old file dropped a colleague's sentence")
	}
	if !c.importNotes(t, extended+" Ships wait.", longAgo) {
		t.Error("an old date kept out a file that only adds")
	}
}

func TestTheFingerprintsOfErasedFilesGoAtAnUpgrade(t *testing.T) {
	c := newColleagues(t)
	c.importNotes(t, "The source is Bob.", time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
	in, file := located(t, c.ana, "news:notes").Scope, filepath.Join(c.ana.Config.Home, "imported.json")
	must(c.ana.Erase(t.Context(), eraseOf("news:notes", "")))(t)
	kept := func() bool {
		_, err := os.Stat(file)
		return err == nil || slices.ContainsFunc(must(c.ana.Running.Documents.Vault.Notes(in, "erased-files"))(t), func(n vault.Note) bool { return len(n.Value) > 0 })
	}
	if kept() {
		t.Fatal("the erasure has left a fingerprint")
	}
	must(c.ana.Running.Documents.Vault.SetNote(in, "erased-files", []byte("stamps")))(t)
	c.ana.Stop()
	if err := os.WriteFile(file, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	c.ana.Start()
	until(t, "the fingerprints to go", func() bool { return !kept() })
}
