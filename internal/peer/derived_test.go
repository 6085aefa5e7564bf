package peer_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// These tables cross each way of deriving a text with a redaction that it has not seen, for each kind of file.

const sourceName, otherName = "Marrow", "Quill"

// fileKind makes a file that names two people.
type fileKind struct {
	ext  string
	make func(t *testing.T, first, second, more string) string
}

func storyNaming(first, second, more string) string {
	return fmt.Sprintf("The clerk %s kept the second ledger.\n\nThe pilot %s saw the crates.\n\nThe ferry runs twice a day. %s\n", first, second, more)
}

var fileKinds = []fileKind{
	{".md", func(_ *testing.T, first, second, more string) string { return storyNaming(first, second, more) }},
	{".csv", func(_ *testing.T, first, second, more string) string {
		return fmt.Sprintf("who,what\n%s,ledger\n%s,crates\nferry,daily %s\n", first, second, more)
	}},
	{".docx", func(t *testing.T, first, second, more string) string {
		return asWord(t, storyNaming(first, second, more))
	}},
}

const versionEnd = "\n====\n"

// wordsFor returns all that a reader can get of a scope: titles, and the words of every version.
func wordsFor(t *testing.T, p *testnet.Peer, scope string) string {
	t.Helper()
	var all strings.Builder
	for _, doc := range must(p.List(t.Context(), scope, client.ListOptions{Deleted: true}))(t) {
		at := client.Doc{Scope: doc.Scope, Resource: doc.Resource}
		for _, v := range must(p.Log(t.Context(), at))(t) {
			if content, err := p.ReadAll(t.Context(), at, v.Version); err == nil {
				fmt.Fprintf(&all, "%s: %s%s", v.Path, wordsOfFile(t, content), versionEnd)
			}
		}
	}
	return all.String()
}

func (c *colleagues) download(p *testnet.Peer, doc string) string {
	c.Helper()
	content := must(p.Download(c.Context(), testnet.Doc(doc), ""))(c.T)
	defer content.Close()
	return string(must(io.ReadAll(content))(c.T))
}

func TestAPutOfAnOldDownloadIsAskedAbout(t *testing.T) {
	slow.Test(t)
	for _, kind := range fileKinds {
		testnet.RunVirtual(t, kind.ext, func(t *testing.T) {
			c, ctx := colleaguesIn(t), t.Context()
			c.ana.Share(c.ben, must(c.ana.CreateGroup(ctx, "news/few"))(t).Scope, client.Write)
			named, cut := kind.make(t, sourceName, otherName, ""), kind.make(t, "[...]", otherName, "")
			move := func(from, to string) string {
				must(c.ana.Move(ctx, testnet.Doc(from), testnet.Doc(to), client.WriteOptions{}))(t)
				return to
			}
			events := map[string]func(doc, first string) (now, putAs string){
				"cut": func(doc, _ string) (string, string) { return doc, doc },
				"erased": func(doc, first string) (string, string) {
					must(c.ana.Erase(ctx, eraseOf(doc, first)))(t)
					return doc, doc
				},
				"renamed": func(doc, _ string) (string, string) { return move(doc, "news:other"+kind.ext), doc },
				"moved": func(doc, _ string) (string, string) {
					now := move(doc, "news/few:moved"+kind.ext)
					return now, now
				},
				"replaced":        func(doc, _ string) (string, string) { return doc, doc },
				"saved-elsewhere": func(doc, _ string) (string, string) { return doc, "news:drafts/" + testnet.Doc(doc).Path },
			}
			for _, event := range slices.Sorted(maps.Keys(events)) {
				doc := "news:" + event + kind.ext
				first := c.ana.Write(doc, named, client.Saved).Version
				c.ben.AwaitText(doc, named)
				c.download(c.ben, doc)
				if event == "replaced" {
					must(c.ana.Remove(ctx, testnet.Doc(doc), client.WriteOptions{}))(t)
				}
				c.ana.Write(doc, cut, client.Saved)
				now, putAs := events[event](doc, first)
				time.Sleep(time.Minute)
				c.ben.AwaitText(now, cut)
				_, err := c.ben.Put(ctx, testnet.Doc(putAs), strings.NewReader(kind.make(t, sourceName, otherName, "Soon.")), client.WriteOptions{Consent: client.Consent{Confirmed: true}})
				if client.CodeOf(err) != client.CodeHeld {
					t.Fatalf("%s: the put gives %v", event, err)
				}
				c.download(c.ben, now)
				if now == putAs { // A new download does not excuse the old file.
					wantCode(t, errorOf(c.ben.Put(ctx, testnet.Doc(now), strings.NewReader(named), client.WriteOptions{})), client.CodeHeld)
				}
				for _, more := range []string{"soon", "later", "soon", "Soon.", "Later.", "Soon."} { // Neither an edit of a new download is asked about, nor his own change of mind.
					c.ben.Write(now, kind.make(t, "[...]", otherName, more), client.Saved)
				}
				must(c.ben.Put(ctx, testnet.Doc(now), strings.NewReader(named), client.WriteOptions{BringBack: true}))(t)
			}
		})
	}
}

func TestAnEditOfANewDownloadMaySetAValueBack(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const plan = "news:plan.csv"
		c := colleaguesIn(t)
		for _, text := range []string{"story,status\nharbour,draft\n", "story,status\nharbour,review\n"} {
			c.ana.Write(plan, text, client.Saved)
			c.ben.AwaitText(plan, text)
			c.download(c.ben, plan)
		}
		c.ben.Write(plan, "story,status\nharbour,draft\npier,draft\n", client.Saved)
	})
}

func TestAfterAnErasureAPutIsAskedAboutOnlyIfItMayBeOfTheErasedDownload(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const doc, named, cut = "news:tip.md", "We met Robin Example today.\n", "We met an official today.\n"
		c, ctx := colleaguesIn(t), t.Context()
		first := c.ana.Write(doc, named, client.Saved).Version
		c.ben.AwaitText(doc, named)
		c.download(c.ben, doc)
		c.ana.Write(doc, cut, client.Saved)
		must(c.ana.Erase(ctx, eraseOf(doc, first)))(t)
		time.Sleep(time.Minute)
		put := func(text string) error { // Its size is unknown, like that of a pipe.
			return errorOf(c.ben.Put(ctx, testnet.Doc(doc), io.MultiReader(strings.NewReader(text)), client.WriteOptions{}))
		}
		wantCode(t, put(named), client.CodeHeld)
		must(0, put(cut+"More.\n"))(t)

		c.ana.AwaitText(doc, cut+"More.\n")
		second := c.ana.Write(doc, named, client.Saved).Version
		c.ben.AwaitText(doc, named)
		c.download(c.ben, doc)
		c.ana.Write(doc, cut, client.Saved)
		must(c.ana.Erase(ctx, eraseOf(doc, second)))(t)
		time.Sleep(time.Minute)
		c.download(c.ben, doc)
		wantCode(t, put(named), client.CodeHeld)
		must(0, put("We met a clerk today.\n"))(t)
	})
}

func TestADoubtTravelsWithItsText(t *testing.T) {
	slow.Test(t)
	// Ana takes one name out. Ben, who is away, makes the edit.
	doubts := map[string]func(t *testing.T, kind fileKind) string{
		"a question": func(t *testing.T, kind fileKind) string {
			return kind.make(t, sourceName, otherName, "On Friday "+sourceName+" would not talk.")
		},
		"a clash": func(t *testing.T, kind fileKind) string {
			return kind.make(t, sourceName+" junior", "someone", "")
		},
	}
	for _, kind := range fileKinds {
		for doubt, edit := range doubts {
			if doubt == "a question" && kind.ext != ".md" { // Only prose merges ask.
				continue
			}
			testnet.RunVirtual(t, doubt+" in "+kind.ext, func(t *testing.T) { testADoubtTravels(t, kind, edit(t, kind)) })
		}
	}
}

func testADoubtTravels(t *testing.T, kind fileKind, bens string) {
	c, ctx, doc := colleaguesIn(t), t.Context(), "news:port/tips"+kind.ext
	named := kind.make(t, sourceName, otherName, "")
	c.ana.Write(doc, named, client.Saved)
	c.ben.AwaitText(doc, named)
	c.apart(func() { c.ana.Write(doc, kind.make(t, "nobody", otherName, ""), client.Saved) }, func() { c.ben.Write(doc, bens, client.Local) })
	time.Sleep(time.Minute)
	dan := testnet.Device(t, "Dan", c.host)
	c.letInWithoutHistory(dan, draft)
	gone := []string{sourceName}
	if !strings.Contains(wordsOfFile(t, []byte(bens)), otherName) {
		gone = append(gone, otherName)
	}
	hasName := func(words string) bool {
		return slices.ContainsFunc(gone, func(name string) bool { return strings.Contains(words, name) })
	}
	wantKept := func(route string) {
		t.Helper()
		time.Sleep(time.Minute)
		if got := wordsFor(t, dan, "news"); hasName(got) {
			t.Fatalf("after %s, Dan reads:\n%s", route, got)
		}
	}
	wantKept("the merge")
	var files []string
	for _, listed := range must(c.ana.List(ctx, "news", client.ListOptions{Prefix: "port/", Undecided: true}))(t) {
		if file := c.download(c.ana, "news:"+listed.Path); hasName(wordsOfFile(t, []byte(file))) {
			if files = append(files, file); !listed.Undecided && !vault.IsConflictName(listed.Path) {
				t.Errorf("an export passes %s off as agreed", listed.Path)
			}
		}
	}
	if len(files) == 0 {
		t.Fatal("no text has the name")
	}
	putAll := func(folder string) {
		for i, file := range files {
			name := fmt.Sprint("news:", folder, "/", i, kind.ext)
			c.ana.Write(name, file, client.Saved)
			if got := must(c.ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(name), DryRun: true}))(t); !slices.ContainsFunc(got.Warnings, func(w client.Warning) bool { return w.Field == "a merge" }) {
				t.Errorf("publishing %s warns of %+v", name, got.Warnings)
			}
		}
	}
	copyFolder := func(opts client.WriteOptions) error {
		return errorOf(c.ana.Copy(ctx, client.Selection{Doc: testnet.Doc("news:port/")}, testnet.Doc("news:backup"), opts))
	}
	removeAll := func(folder string) {
		for _, made := range must(c.ana.List(ctx, "news", client.ListOptions{Prefix: folder + "/"}))(t) { // Or the next would get its question from these.
			must(c.ana.Erase(ctx, eraseOf("news:"+made.Path, "")))(t)
		}
	}
	last := c.stat(c.ana, doc)
	for _, route := range []struct {
		folder string
		derive func()
	}{
		{"put", func() { putAll("put") }},
		{"import", func() {
			must(c.ana.Import(ctx, "news", func(yield func(client.File, error) bool) {
				for i, file := range files {
					yield(client.File{Path: fmt.Sprint("import/", i, kind.ext), Size: int64(len(file)), Content: strings.NewReader(file)}, nil)
				}
			}, client.WriteOptions{BringBack: true}))(t)
		}},
		{"backup", func() {
			wantCode(t, copyFolder(client.WriteOptions{BringBack: true}), client.CodeHeld)
			must(0, copyFolder(client.WriteOptions{BringBack: true, Consent: client.Consent{Confirmed: true}}))(t)
		}},
		{"deleted", func() {
			must(c.ana.Remove(ctx, testnet.Doc(doc), client.WriteOptions{}))(t)
			putAll("deleted")
		}},
		{"restored", func() {
			must(c.ana.Restore(ctx, client.Doc{Scope: last.Scope, Resource: last.Resource}, last.Version, client.WriteOptions{}))(t)
		}},
	} {
		route.derive()
		wantKept(route.folder)
		removeAll(route.folder)
	}

	ordinary, name := kind.make(t, "Jones", "Smith", "Soon."), "news:ordinary"+path.Ext(doc)
	if kind.ext == ".md" { // It shares three words with the side that lost.
		ordinary = "Parents have asked the clerk " + sourceName + " for a playground.\n"
	}
	c.ana.Write(name, ordinary, client.Saved)
	dan.AwaitText(name, ordinary)
	if open, err := c.ana.Questions(ctx, testnet.Doc(name)); len(open) > 0 || err != nil {
		t.Error(errors.Join(err, fmt.Errorf("an ordinary file is asked %+v", open)))
	}
}

func wordsOfFile(t *testing.T, file []byte) string {
	t.Helper()
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return string(file)
	}
	return string(must(fs.ReadFile(archive, "word/document.xml"))(t))
}
