package foldersync_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestEditsToSeparatePartsMerge(t *testing.T) {
	n, ann, bob := pair(t, files{"a.md": "The mayor said no.\n\nThe council met late.\n", "b.csv": "caf\xe9\r\n2\r\n3\r\n4\r\n5"})
	cat := n.writer("Cat")
	converge(func(got files) bool { return len(got) == 2 }, cat)
	n.apart(map[*desk]func(*desk){
		ann: saving(files{"a.md": "The mayor said yes.\n\nThe council met late.\n", "b.csv": "th\xe9\r\n2\r\n3\r\n4\r\n5"}),
		bob: saving(files{"a.md": "The mayor said no.\n\nThe council met early.\n", "b.csv": "caf\xe9\r\n2\r\n3\r\n4\r\nfive"}),
		cat: saving(files{"b.csv": "caf\xe9\r\n2\r\nthree\r\n4\r\n5"}),
	})
	settle(files{"a.md": "The mayor said yes.\n\nThe council met early.\n", "b.csv": "th\xe9\r\n2\r\nthree\r\n4\r\nfive"}, ann, bob, cat)
}

func TestPeersThatNoticeOneConflictMakeOneCopy(t *testing.T) {
	n, ann, bob := pair(t, files{"a.txt": "start\n", "b.docx": "\x00\n\n\n"})
	cat, reader := n.writer("Cat"), n.member("Dan", client.Read, false).add("news")
	converge(func(got files) bool { return len(got) == 2 }, cat, reader)
	n.apart(map[*desk]func(*desk){
		ann: saving(files{"a.txt": "Ann\n", "b.docx": "\x00Ann\n\n\n"}),
		bob: saving(files{"a.txt": "Bob\n", "b.docx": "\x00\n\n\nBob"}),
		cat: func(*desk) {}, reader: func(*desk) {},
	})
	got := converge(having("Ann\n", "Bob\n", "\x00Ann\n\n\n", "\x00\n\n\nBob"), ann, bob, cat, reader)
	ann.wantDocuments(slices.Collect(maps.Keys(got))...)
	cat.awaitProblem(client.ProblemConflict, "a (conflict ")

	for name := range got {
		if strings.Contains(name, "conflict") {
			cat.remove(name)
			delete(got, name)
		}
	}
	settle(got, ann, bob, cat, reader)
}

// Two devices hold both heads, lose touch, and each resolve them. Then one works on.
func TestResolvingAConflictTwiceChangesNothing(t *testing.T) {
	n := newNewsroom(t)
	ann, bob := n.ann, n.member("Bob", client.Write, false)
	check(t, ann.RemoveFolder(t.Context(), ann.dir))
	for name, sides := range map[string][3]string{"merges": {"1\n2\n3\n", "one\n2\n3\n", "1\n2\nthree\n"}, "clashes": {"x", "y", "z"}} {
		base := ann.Write("news:"+name, sides[0], client.Saved)
		for _, text := range sides[1:] { // As chunks, since whole files are merged unasked, even before there is a folder.
			must(ann.Commit(t.Context(), client.Doc{Scope: "news", Path: name}, []client.Piece{client.NewChunk([]byte(text))}, client.WriteOptions{Base: base.Version, Fork: true}))
		}
	}
	ann.Write("news:last", "", client.Saved)
	bob.AwaitText("news:last", "")
	must(ann.Remove(t.Context(), client.Doc{Scope: "news", Path: "last"}, client.WriteOptions{}))
	n.host.Stop()
	ann.add("news")
	bob.add("news")
	for _, d := range []*desk{ann, bob} {
		d.awaitFolder("both resolutions", func(f client.Folder) bool { return f.State == client.FolderInSync && f.Unsaved == 3 })
	}
	want := files{"merges": "one\nagain\nthree\n", "clashes": "settled"}
	for name := range must(readTree(bob.dir)) {
		if strings.Contains(name, "conflict") {
			bob.remove(name)
		}
	}
	n.host.Start()
	n.apart(map[*desk]func(*desk){ann: func(*desk) {}, bob: saving(want)})
	settle(want, ann, bob)
}

// Two merges put a word in different places. Their joined base has it twice, and each head has only one of the two.
func TestAWordThatMergesMovedIsNotLost(t *testing.T) {
	ann := newNewsroom(t).ann
	check(t, ann.RemoveFolder(t.Context(), ann.dir))
	save := func(text string, parents ...string) string {
		opts := client.WriteOptions{Base: parents[0], Merge: parents[1:], Fork: true}
		return must(ann.Put(t.Context(), client.Doc{Scope: "news", Path: "a.md"}, strings.NewReader(text), opts)).Version
	}
	first := ann.Write("news:a.md", "a b c d e f g", client.Saved).Version
	x, y := save("a WORD b c d e f g", first), save("a b c d e f g.", first)
	p, q := save("a b c WORD d e f g.", x, y), save("a b c d e WORD f g.", x, y)
	heads := []string{"So a b c WORD d e f g.", "a b c d e WORD f g. End"}
	for _, text := range heads {
		save(text, p, q)
	}
	converge(having(heads...), ann.add("news"))
}

func TestEditsWaitForReviewAfterDeletionsAndFollowRenames(t *testing.T) {
	n, ann, bob := pair(t, files{"deleted": "1", "renamed": "2", "both": "3"})
	n.apart(map[*desk]func(*desk){
		ann: func(d *desk) {
			d.remove("deleted")
			d.remove("both")
			d.rename("renamed", "new name")
		},
		bob: func(d *desk) {
			d.save(files{"deleted": "one", "renamed": "two"})
			d.remove("both")
		},
	})
	settle(files{"new name": "two"}, ann, bob)
	ann.acceptLeftBehind()
	settle(files{"deleted": "one", "new name": "two"}, ann, bob)
}

// acceptLeftBehind waits for the one edit that a deletion has left behind, and accepts it.
func (d *desk) acceptLeftBehind() {
	d.t.Helper()
	var waiting []client.Version
	testnet.Eventually(d.t, "an edit to wait for review", func() (err error) {
		if waiting, err = d.SetAside(d.t.Context(), "news"); len(waiting) != 1 || !waiting[0].CrossedDeletion {
			return fmt.Errorf("there are %+v: %w", waiting, err)
		}
		return nil
	})
	must(d.Accept(d.t.Context(), client.Doc{Scope: "news", Resource: waiting[0].Resource}, waiting[0].Version, client.WriteOptions{Consent: client.Consent{Confirmed: true}}))
}

func TestFilesMadeApartUnderOneName(t *testing.T) {
	n, ann, bob := pair(t, files{})
	n.apart(map[*desk]func(*desk){ann: saving(files{"alike": "same", "unlike": "Ann"}), bob: saving(files{"alike": "same", "unlike": "Bob"})})
	got := converge(having("same", "Ann", "Bob"), ann, bob)
	for name, text := range got {
		ann.AwaitText("news:"+name, text) // the listing uses the same names
	}
}

// Three people write, rename and delete a few names at random and at once.
// They must end with the same files, which are the scope's documents.
func TestRandomWorkConverges(t *testing.T) {
	slow.Test(t)
	n, ann, bob := pair(t, files{"a": "start"})
	desks := []*desk{ann, bob, n.writer("Cat")}
	converge(func(got files) bool { return len(got) == 1 }, desks...)
	var busy sync.WaitGroup
	for i, d := range desks {
		busy.Go(func() {
			random := rand.New(rand.NewPCG(uint64(i), 1))
			for step := range 60 {
				d.scribble(random, fmt.Sprintf("%s %d", d.Self.Name, step))
				time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
			}
			d.save(files{"last " + d.Self.Name: "done"})
		})
	}
	busy.Wait()
	converge(func(got files) bool {
		docs := must(ann.List(t.Context(), "news", client.ListOptions{}))
		return len(docs) == len(got) && got["last Ann"]+got["last Bob"]+got["last Cat"] == "donedonedone"
	}, desks...)
}

// scribble makes one random change. It may fail, as when the file has just gone.
func (d *desk) scribble(random *rand.Rand, text string) {
	names := []string{"a", "b", "c", "d", "d/a", "d/b", "e/a"}
	name := d.path(names[random.IntN(len(names))])
	_ = os.MkdirAll(filepath.Dir(name), 0o755)
	switch random.IntN(6) {
	case 0:
		_ = os.RemoveAll(name)
	case 1:
		_ = os.Rename(name, d.path(names[random.IntN(len(names))]))
	default:
		_ = os.WriteFile(name, []byte(text), 0o644)
	}
}

func TestParagraphsThatBothAddedApartAreKeptWithNoCopy(t *testing.T) {
	const base, hers, his = "The vote was close.\n", "\nThe mayor would not comment.\n", "\nA new hearing is set.\n"
	n, ann, bob := pair(t, files{"story.md": base})
	n.apart(map[*desk]func(*desk){ann: saving(files{"story.md": base + hers}), bob: saving(files{"story.md": base + his})})
	converge(func(got files) bool { return having(base+hers+his)(got) || having(base+his+hers)(got) }, ann, bob)
}
