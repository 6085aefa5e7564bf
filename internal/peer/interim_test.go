package peer_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

const (
	twoNames      = "The tip came from Petrov.\n\nTwo.\n\nThe files came from Quill.\n"
	withoutEither = "The tip came from a clerk.\n\nTwo.\n\nThe files came from a pilot.\n"
)

// crossedCuts is a story from which Ana and Ben have each cut a name, with no writer left online. Rae only reads, and has a folder.
type crossedCuts struct {
	*colleagues
	rae *testnet.Peer
	dir string
}

func newCrossedCuts(t *testing.T, story string) crossedCuts {
	c := crossedCuts{colleagues: newColleagues(t), dir: t.TempDir()}
	c.rae = testnet.Device(t, "Rae", c.host)
	c.ana.Share(c.rae, "news", client.Read)
	c.begin(story)
	must(c.rae.AddFolder(t.Context(), c.dir, "news"))(t)
	his := c.inTurn(func() {
		hers := strings.Replace(story, "Petrov", "a clerk", 1)
		c.ana.Write("news:story.md", hers, client.Replicated)
		c.awaitFiles(hers)
	}, func() client.Written {
		return c.ben.Write("news:story.md", strings.Replace(story, "Quill", "a pilot", 1), client.Local)
	})
	c.awaitVersion(c.rae, his.Version)
	return c
}

// awaitFiles waits until the texts in Rae's folder come to this.
func (c crossedCuts) awaitFiles(want string) {
	c.Helper()
	testnet.Eventually(c.T, "Rae's folder", func() error {
		var got []byte
		for _, name := range must(filepath.Glob(filepath.Join(c.dir, "*.md")))(c.T) {
			text, _ := os.ReadFile(name) // It may be on its way out.
			got = append(got, text...)
		}
		if string(got) != want {
			return fmt.Errorf("it has %q", got)
		}
		return nil
	})
}

func (c crossedCuts) wantEverywhere(want string) client.Typed {
	c.Helper()
	c.rae.AwaitText("news:story.md", want)
	listed := must(c.rae.List(c.Context(), "news", client.ListOptions{Prefix: "story.md"}))(c.T)[0]
	editor := must(c.rae.Typed(c.Context(), client.TypedRequest{Doc: testnet.Doc("news:story.md")}))(c.T)
	for _, version := range append(editor.Base, listed.Version) {
		if got := must(c.rae.ReadAll(c.Context(), testnet.Doc("news:story.md"), version))(c.T); string(got) != want || listed.Size != int64(len(want)) {
			c.Errorf("the listing, of %d bytes, or the editor has %q", listed.Size, got)
		}
	}
	c.awaitFiles(want)
	for word, hits := range map[string]int{"Petrov": 0, "Quill": 0, "files": 1} {
		until(c.T, "the search for "+word, func() bool {
			return len(must(c.rae.Search(c.Context(), client.SearchRequest{Query: word}))(c.T).Hits) == hits
		})
	}
	return editor
}

func TestAReaderHasTheJoinedTextBeforeAnyWriterHasJoinedIt(t *testing.T) {
	for name, story := range map[string]string{"the cuts merge": twoNames, "they clash": strings.ReplaceAll(twoNames, "\n\n", " ")} {
		t.Run(name, func(t *testing.T) {
			c := newCrossedCuts(t, story)
			var text string
			until(t, "both names to go", func() bool {
				text = string(must(c.rae.ReadAll(t.Context(), testnet.Doc("news:story.md"), ""))(t))
				return !strings.Contains(text, "Petrov") && !strings.Contains(text, "Quill")
			})
			if story == twoNames && text != withoutEither {
				t.Fatalf("it reads %q", text)
			}
			c.wantEverywhere(text)
			c.rae.Stop()
			c.rae.Start()
			editor := c.wantEverywhere(text)

			if joined := c.awaitJoined(c.cat.Start(), "news:story.md", text); joined != text {
				t.Errorf("the join reads %q", joined)
			}
			for _, doc := range must(c.cat.List(t.Context(), "news", client.ListOptions{Prefix: "story ("}))(t) {
				must(c.cat.Remove(t.Context(), testnet.Doc("news:"+doc.Path), local))(t)
			}
			c.cat.Write("news:story.md", text+lastWords, client.Saved)
			c.wantEverywhere(text + lastWords)
			if next := must(c.rae.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc("news:story.md"), Base: editor.Base, Origin: editor.Origin}))(t); !next.Reset || next.BaseGone {
				t.Errorf("the open editor is told %+v", next)
			}
		})
	}
}

func TestAnErasureTakesTheInterimText(t *testing.T) {
	c := newCrossedCuts(t, twoNames)
	interim := c.wantEverywhere(withoutEither).Origin
	c.ana.Config.NoSettling = true
	must(c.ana.Start().Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("news:story.md")}))(t)
	c.awaitFiles("")
	if text, err := c.rae.ReadAll(t.Context(), client.Doc{Scope: "news", Resource: c.story.Resource}, interim); err == nil {
		t.Errorf("Rae still reads %q", text)
	}
	err := filepath.WalkDir(c.dir, func(name string, _ os.DirEntry, _ error) error {
		if text, _ := os.ReadFile(name); string(text) == withoutEither {
			return fmt.Errorf("%s still has it", name)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnEditOfTheInterimTextBuildsOnTheJoin(t *testing.T) {
	c := newCrossedCuts(t, twoNames)
	c.cat.Config.NoSettling = true
	c.cat.Start()
	until(t, "both cuts to reach Cat", func() bool { return len(c.stat(c.cat, "news:story.md").Concurrent) == 1 })
	read := must(c.cat.Get(t.Context(), testnet.Doc("news:story.md"), ""))(t)
	defer read.Close()
	if text := must(io.ReadAll(read))(t); string(text) != withoutEither {
		t.Fatalf("Cat reads %q", text)
	}
	edit := func() error {
		_, err := c.cat.Put(t.Context(), testnet.Doc("news:story.md"), strings.NewReader(withoutEither+lastWords), client.WriteOptions{Base: read.Version})
		return err
	}
	if first, second := edit(), edit(); first != nil || client.CodeOf(second) != client.CodeConflict {
		t.Fatalf("the edit gives %v, and a second on the same base %v", first, second)
	}
	c.wantEverywhere(withoutEither + lastWords)
}

func TestAReadersCopyHasTheInterimText(t *testing.T) {
	c := newCrossedCuts(t, twoNames)
	c.rae.AwaitText("news:story.md", withoutEither)
	newSpace(t, c.rae, "own", c.host)
	must(c.rae.Copy(t.Context(), client.Selection{Doc: testnet.Doc("news:story.md")}, testnet.Doc("own:copy.md"), local))(t)
	c.rae.AwaitText("own:copy.md", withoutEither)
}
