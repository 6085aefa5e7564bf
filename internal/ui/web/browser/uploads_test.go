//go:build browser

package browser

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/chromedp/chromedp"

	"harborline/client"
)

func TestAFolderThatIsUploadedAgainAsksOnceAndCanBeStopped(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.editor)
	upload := func(files int, text string) {
		dir, tree := t.TempDir(), fstest.MapFS{}
		for i := range files {
			tree[fmt.Sprintf("leak/%d.txt", i)] = &fstest.MapFile{Data: []byte(text)}
		}
		b.check(os.CopyFS(dir, tree))
		b.until(`() => document.querySelector('input[webkitdirectory]')?.value === ''`)
		b.do(chromedp.SetUploadFiles(chromedp.CSS("input[webkitdirectory]"), []string{filepath.Join(dir, "leak")}))
	}
	b.click("Courier")
	upload(3, "first")
	b.see("Added 3 files.")

	upload(3, "cancelled")
	b.see("Do the same for the rest")
	b.inspectWidths("upload-again")
	b.submit("Cancel")
	b.see("Added 0 files, and left out 3.")

	upload(4, "second")
	b.set("choice", "Keep the one that is here")
	b.submit("Continue")
	b.see("Added 1 file, and left out 3.")
	n.editor.AwaitText("Courier:leak/0.txt", "first")

	upload(4, "third")
	b.submit("Continue")
	b.see("Added 4 files.")
	n.editor.AwaitText("Courier:leak/0.txt", "third")

	b.hold("document")
	upload(5, "fourth")
	b.awaitHeld("document", 1)
	b.click("Stop")
	b.release("document")
	b.see("Added 0 files, and left out 5.")
}

func TestAnUploadOfManyFilesAsksBeforeItSendsAny(t *testing.T) {
	t.Parallel()
	const statement = "The statement of the clerk, as he gave it."
	n, dir := newNewsroom(t), t.TempDir()
	must(n.editor.CreateGroup(t.Context(), "Courier/desk"))(t)
	n.editor.Write("Courier/desk:statement.txt", statement, client.Saved)
	n.editor.AwaitText("Courier/desk:statement.txt", statement)
	tree := fstest.MapFS{"case/5 statement.txt": {Data: []byte(statement)}}
	for i := range 10 {
		tree[fmt.Sprintf("case/%d.txt", i)] = &fstest.MapFile{Data: []byte("A call with Ines.")}
	}
	b := open(t, n.editor)
	b.check(os.CopyFS(dir, tree))
	b.click("Courier")
	for _, step := range [][2]string{{"Cancel", "Added 0 files, and left out 11."}, {"Go ahead", "Added 11 files."}} {
		b.until(`() => document.querySelector('input[webkitdirectory]')?.value === ''`)
		b.do(chromedp.SetUploadFiles(chromedp.CSS("input[webkitdirectory]"), []string{filepath.Join(dir, "case")}))
		b.see("Show it to more people?")
		b.submit(step[0])
		b.see(step[1])
	}
}
