package folder_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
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

func TestAnErasedFileThatIsPutBackWithANewDateIsHeld(t *testing.T) {
	_, ann, bob := pair(t, files{"memo.md": "the clerk", "story.md": "a source"})
	bob.save(files{"story.md": "the judge"})
	settle(files{"memo.md": "the clerk", "story.md": "the judge"}, ann, bob)
	ann.erase("memo.md", "")
	ann.erase("story.md", ann.stat("story.md").Version)
	settle(files{"story.md": "a source"}, ann, bob)
	bob.save(files{"recovered.md": "the clerk", "story.md": "the judge"})
	bob.awaitProblem(client.ProblemHeld, "recovered.md")
	bob.awaitProblem(client.ProblemHeld, "story.md")
	bob.wantDocuments("story.md")
	bob.wantVersions("story.md", 1)
}
