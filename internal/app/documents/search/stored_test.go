package search_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/search/sealeddir"
	"harborline/internal/app/local/home"
	"harborline/internal/sync/store"
	"harborline/tools/testnet"
)

// indexOf opens a peer's index as someone could who has its whole home.
func indexOf(t testing.TB, p *testnet.Peer) *sealeddir.Dir {
	h := must(home.Open(p.Config.Home))(t)
	return &sealeddir.Dir{Disk: store.OS, Path: h.Path(home.SearchDir), Secret: must(h.Device(""))(t).Marshal()}
}

// awaitStored waits until the index's files have a word, or none has.
func awaitStored(t *testing.T, p *testnet.Peer, word string, want bool) {
	t.Helper()
	dir := indexOf(t, p)
	testnet.Eventually(t, "the index's files", func() error {
		has := false
		for _, name := range must(dir.Names())(t) {
			f, err := dir.Open(name)
			if err != nil {
				return err
			}
			content, err := io.ReadAll(io.NewSectionReader(f, 0, f.Size()))
			if _ = f.Close(); err != nil {
				return err
			}
			has = has || bytes.Contains(content, []byte(word))
		}
		if has != want {
			return fmt.Errorf("that they have %q is %t", word, has)
		}
		return nil
	})
}

// filesOf returns the index's files of a stopped peer, by path.
func filesOf(t testing.TB, p *testnet.Peer) map[string][]byte {
	files := map[string][]byte{}
	for _, path := range must(filepath.Glob(filepath.Join(indexOf(t, p).Path, "*")))(t) {
		files[path] = must(os.ReadFile(path))(t)
	}
	return files
}

func TestTheFirstSearchAfterAStartReadsNothingAgain(t *testing.T) {
	t.Parallel()
	p := alone(t)
	p.Write("desk:a.rtf", `{\rtf1 The dredger}`, client.Local)
	p.Write("desk:inbox", message(2020, "Tides", "High.")+message(2021, "Late", "The dredger."), client.Local)
	p.Write("desk:cut.zip", "PK\x03\x04", client.Local)
	before := ask(t, p, client.SearchRequest{Query: "dredger"})
	awaitStored(t, p, "dredger", true)
	p.Stop()
	after := must(p.Start().Search(t.Context(), client.SearchRequest{Query: "dredger", Wait: 1}))(t)
	if after.Total != 2 || after.Unread != 0 || !maps.Equal(after.Skipped, before.Skipped) || !slices.EqualFunc(after.Hits, before.Hits, func(a, b client.Hit) bool {
		return slices.Equal(a.Snippet, b.Snippet) && (a.Message == b.Message || *a.Message == *b.Message)
	}) {
		t.Errorf("it found %+v, and before %+v", after, before)
	}
}

func TestErasedWordsLeaveTheDiskThoughNobodySearches(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // One reader makes one file, which outlasts the story's first version.
	p, ctx := alone(t), t.Context()
	old := p.Write("desk:story.md", "Told by quillfeather.", client.Local).Version
	p.Write("desk:marchetti.md", "The whistleblower", client.Local)
	p.Write("desk:other.md", "The dredger", client.Local)
	expect(t, p, "dredger", "other.md=The [dredger]")
	awaitStored(t, p, "quillfeather", true)
	p.Write("desk:story.md", "Told by a clerk.", client.Local)
	expect(t, p, "quillfeather", "")
	awaitStored(t, p, "quillfeather", true)
	must(p.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("desk:story.md"), Version: old}))(t)
	awaitStored(t, p, "quillfeather", false)

	p.Stop()
	atCrash := filesOf(t, p)
	awaitStored(t, p.Start(), "whistleblower", true)
	must(p.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("desk:marchetti.md")}))(t)
	awaitStored(t, p, "whistleblower", false)
	p.Stop()
	for path, content := range atCrash {
		must(0, os.WriteFile(path, content, 0o600))(t)
	}
	awaitStored(t, p.Start(), "whistleblower", false)
	awaitStored(t, p, "marchetti", false)
	awaitStored(t, p, "dredger", true)

	must(p.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "desk"}))(t)
	awaitStored(t, p, "dredger", false)
}

func TestAMailboxThatSpansBatchesCountsOnlyWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("it parses thousands of messages")
	}
	t.Parallel()
	const messages = 1<<14 + 10
	p := alone(t)
	p.Write("desk:inbox", message(2020, "First", "dredger")+strings.Repeat(message(2020, "Tides", "High."), messages-2)+message(2020, "Last", "dredger"), client.Local)
	check := func() {
		t.Helper()
		for query, want := range map[string]int{"dredger": 2, "inbox": 1, "tides": messages - 2, "-tides": 2} {
			if found := ask(t, p, client.SearchRequest{Query: query}); found.Total != want || query == "dredger" && found.Hits[1].Message.Number != messages {
				t.Fatalf("%s found %d", query, found.Total)
			}
		}
		p.Stop()
	}
	check()
	files := filesOf(t, p)
	if len(files) < 2 {
		t.Fatal("it is in one batch")
	}
	for _, lost := range append(slices.Collect(maps.Keys(files))[:2], "") {
		for path := range filesOf(t, p) {
			must(0, os.Remove(path))(t)
		}
		for path, content := range files {
			if path != lost {
				must(0, os.WriteFile(path, content, 0o600))(t)
			}
		}
		p.Start()
		check()
	}
}

// Between two runs, each file that the index ever had is there, missing, cut short or damaged.
func TestNoStateOfItsFilesMakesASearchWrong(t *testing.T) {
	t.Parallel()
	p, random := alone(t), rand.New(rand.NewPCG(1, 1))
	texts, ever := map[string]string{}, map[string][]byte{}
	words := []string{"harbor", "tide", "dredger"}
	var filler string // so that some damage shows only to a search
	for i := range 3000 {
		filler += fmt.Sprint(" ", i)
	}
	for step := range 90 {
		name := fmt.Sprint(random.IntN(12))
		switch _, exists := texts[name]; {
		case step%9 == 8:
			p.Stop()
			for path, content := range filesOf(t, p) {
				if must(0, os.Remove(path))(t); ever[path] == nil {
					ever[path] = content
				}
			}
			for path, content := range ever {
				damaged, at := bytes.Clone(content), random.IntN(len(content))
				if damaged[at]++; random.IntN(5) > 0 {
					must(0, os.WriteFile(path, [][]byte{content, content, content[:at], damaged}[random.IntN(4)], 0o600))(t)
				}
			}
			p.Start()
		case exists && random.IntN(4) == 0:
			must(p.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("desk:" + name)}))(t)
			delete(texts, name)
		default:
			texts[name] = words[random.IntN(len(words))]
			p.Write("desk:"+name, texts[name]+filler, client.Local)
		}
		var got, want []string
		word := words[step%len(words)]
		for _, hit := range ask(t, p, client.SearchRequest{Query: word}).Hits {
			got = append(got, hit.Path)
		}
		for _, name := range slices.Sorted(maps.Keys(texts)) {
			if texts[name] == word {
				want = append(want, name)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Fatalf("step %d: %s found %q, want %q", step, word, got, want)
		}
	}
}

func TestASourcesIndexIsKeptOnlyInsideTheAliasesFile(t *testing.T) {
	t.Parallel()
	p := testnet.Device(t, "Rita", testnet.Community(t, 1)...)
	tips := must(p.InviteSource(t.Context(), client.SourceRequest{Name: "heron", Confirmed: true}))(t).Scope
	p.Write(tips+":tip.md", "The dredger", client.Saved)
	expect(t, p, "dredger", "tip.md=The [dredger]")
	alias := must(p.Running.For(tips))(t).Home()
	testnet.Eventually(t, "the index to be stored", func() error {
		if names, err := alias.Files().List(alias.Path(home.SearchDir)); len(names) == 0 {
			return fmt.Errorf("it has no file: %w", err)
		}
		return nil
	})
	if p.Stop(); len(filesOf(t, p)) > 0 {
		t.Error("the everyday home has a file of it")
	}
	expect(t, p.Start(), "dredger", "tip.md=The [dredger]")
}
