package foldersync_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func (d *desk) erase(name, version string) {
	d.t.Helper()
	_, err := d.Erase(d.t.Context(), client.EraseRequest{Doc: testnet.Doc("news:" + name), Version: version})
	check(d.t, err)
}

// awaitForgotten waits until no file of the home has a name.
func (d *desk) awaitForgotten(name string) {
	d.t.Helper()
	testnet.Eventually(d.t, "the home to forget "+name, func() error {
		return filepath.WalkDir(d.Config.Home, func(path string, entry fs.DirEntry, err error) error {
			if data, _ := os.ReadFile(path); err == nil && entry.Type().IsRegular() && bytes.Contains(data, []byte(name)) {
				return &fs.PathError{Op: "found in", Path: path, Err: fs.ErrExist}
			}
			return err
		})
	})
}

func TestAnErasedDocumentLeavesEveryFolderAndItsIndex(t *testing.T) {
	_, ann, bob := pair(t, files{"clerk-memo.md": "the clerk", "deleted-memo.md": "the judge", "story.md": "story"})
	ann.remove("deleted-memo.md")
	settle(files{"clerk-memo.md": "the clerk", "story.md": "story"}, ann, bob)
	bob.Stop()
	ann.erase("clerk-memo.md", "")
	ann.erase("deleted-memo.md", "")
	bob.Start()
	settle(files{"story.md": "story"}, ann, bob)
	for _, d := range []*desk{ann, bob} {
		d.wantDocuments("story.md")
		d.awaitForgotten("-memo.md")
	}
	bob.save(files{"clerk-memo.md": "a source"})
	settle(files{"clerk-memo.md": "a source", "story.md": "story"}, ann, bob)
}

func TestErasingTheCurrentVersionPutsTheOneBeforeInFolders(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": "a source"})
	bob.save(files{"story.md": "the clerk"})
	settle(files{"story.md": "the clerk"}, ann, bob)
	ann.erase("story.md", ann.stat("story.md").Version)
	settle(files{"story.md": "a source"}, ann, bob)
	bob.wantVersions("story.md", 1)
}

func TestAnUnsentEditOfAnErasedDocumentIsHeld(t *testing.T) {
	_, ann, bob := pair(t, files{"memo.md": "the clerk"})
	bob.Stop()
	bob.save(files{"memo.md": "the clerk, and my notes"})
	ann.erase("memo.md", "")
	bob.Start()
	bob.awaitProblem(client.ProblemHeld, "memo.md")
	bob.Stop()
	bob.Start()
	bob.awaitProblem(client.ProblemHeld, "memo.md")
	bob.awaitFiles(files{"memo.md": "the clerk, and my notes"})
	bob.wantDocuments()
	ann.awaitFiles(files{})
}

func TestAnEditThatWasMadeApartGoesWithItsErasedDocument(t *testing.T) {
	n, ann, bob := pair(t, files{"memo.md": "the clerk"})
	ann.Stop()
	n.host.Stop()
	bob.save(files{"memo.md": "the clerk, and my notes"})
	bob.awaitUnsaved(1)
	bob.Stop()
	n.host.Start()
	ann.Start()
	ann.erase("memo.md", "")
	bob.Start()
	settle(files{}, ann, bob)
}

func TestWhatWasErasedIsHeldWhenItIsPutBackWithANewDate(t *testing.T) {
	for when, meanwhile := range map[string]func(*desk){
		"at once":         func(*desk) {},
		"after a restart": func(d *desk) { d.Stop(); d.Start() },
		"after the folder was added again": func(d *desk) {
			check(d.t, d.RemoveFolder(d.t.Context(), d.dir))
			d.add("news")
		},
	} {
		t.Run(when, func(t *testing.T) {
			_, ann, bob := pair(t, files{"memo.md": "a first draft", "deleted.md": "the porter", "redacted.md": "the nurse", "story.md": "a source"})
			named := ann.stat("redacted.md").Version
			ann.remove("deleted.md")
			ann.save(files{"memo.md": "the clerk", "redacted.md": "a witness"})
			bob.save(files{"story.md": "the judge"})
			settle(files{"memo.md": "the clerk", "redacted.md": "a witness", "story.md": "the judge"}, ann, bob)
			ann.erase("deleted.md", "")
			ann.erase("redacted.md", named)
			ann.erase("memo.md", "")
			ann.erase("story.md", ann.stat("story.md").Version)
			settle(files{"redacted.md": "a witness", "story.md": "a source"}, ann, bob)
			bob.awaitVersions("redacted.md", 1)
			meanwhile(bob)
			bob.save(files{"later.md": "New work goes on."})
			settle(files{"redacted.md": "a witness", "story.md": "a source", "later.md": "New work goes on."}, ann, bob)

			back := files{"recovered.md": "the clerk", "memo.md": "a first draft", "deleted.md": "the porter", "redacted.md": "the nurse", "story.md": "the judge"}
			bob.save(back)
			for name := range back {
				bob.awaitProblem(client.ProblemHeld, name)
			}
			bob.wantDocuments("later.md", "redacted.md", "story.md")
			bob.wantVersions("redacted.md", 1)
			bob.wantVersions("story.md", 1)
		})
	}
}

func (d *desk) awaitVersions(name string, want int) {
	d.t.Helper()
	testnet.Eventually(d.t, "the erasure to arrive", func() error {
		if log := must(d.Log(d.t.Context(), testnet.Doc("news:"+name))); len(log) != want {
			return fmt.Errorf("%s has %d versions", name, len(log))
		}
		return nil
	})
}

func TestAnErasedFileIsHeldInAnotherFolder(t *testing.T) {
	_, ann, _ := pair(t, files{"memo.md": "the clerk"})
	must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "other"}))
	other := ann.beside("other", "other")
	ann.erase("memo.md", "")
	ann.awaitFiles(files{})
	other.save(files{"memo.md": "the clerk"})
	other.awaitProblem(client.ProblemHeld, "memo.md")
}

func TestATemplateThatAnErasedDocumentBeganAsIsStillSent(t *testing.T) {
	_, ann, bob := pair(t, files{"template.md": "Headline", "memo.md": "Headline"})
	ann.save(files{"memo.md": "the clerk"})
	settle(files{"template.md": "Headline", "memo.md": "the clerk"}, ann, bob)
	ann.erase("memo.md", "")
	settle(files{"template.md": "Headline"}, ann, bob)
	bob.save(files{"next.md": "Headline"})
	settle(files{"template.md": "Headline", "next.md": "Headline"}, ann, bob)
}

// Bob saves last, and his text still has the name.
func TestAFileSavedOfflineOnAnErasedVersionIsMergedWithoutTheErasedWords(t *testing.T) {
	story := func(first, name, last string) string {
		return first + "\n\nThe council paid.\n\n" + name + "Nobody knows why.\n\n" + last + "\n"
	}
	const name = "Our source is the clerk.\n\n"
	for which, before := range map[string]string{"a later version": story("It rained.", "", "More follows."), "the first version": ""} {
		t.Run(which, func(t *testing.T) {
			base := files{"story.md": story("It rained.", name, "More follows.")}
			n, ann, bob := pair(t, files{"story.md": cmp.Or(before, base["story.md"])})
			ann.save(base)
			settle(base, ann, bob)
			named := ann.stat("story.md").Version
			hers, his := story("It snowed.", "", "More follows."), story("It rained.", name, "An inquiry opens.")
			bob.Stop()
			ann.save(files{"story.md": hers})
			ann.AwaitText("news:story.md", hers)
			settle(files{"story.md": hers}, ann)
			ann.Stop()
			n.host.Stop()
			bob.save(files{"story.md": his})
			bob.Start()
			bob.awaitUnsaved(1)
			bob.Stop()
			n.host.Start()
			ann.Start()
			ann.erase("story.md", named)
			bob.Start()
			current := strings.Replace(hers, "More follows", "An inquiry opens", 1)
			if got := converge(having(current), ann, bob); got["story.md"] != current || len(got) != 1 {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestErasingNamesThePlainCopiesThatStay(t *testing.T) {
	_, ann, bob := pair(t, files{"list.csv": "the clerk", "list 2.csv": "the clerk", "old.csv": "the clerk", "other.csv": "the judge"})
	ann.remove("old.csv")
	settle(files{"list.csv": "the clerk", "list 2.csv": "the clerk", "other.csv": "the judge"}, ann, bob)
	erased := must(ann.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("news:list.csv")}))
	if want := []string{`the copy "list 2.csv"`, `the deleted copy "old.csv"`}; !slices.Equal(erased.Stays, want) {
		t.Errorf("it names %q, want %q", erased.Stays, want)
	}
}
