//go:build browser

package browser

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAFolderIsUploadedDownloadedMovedAndDeleted(t *testing.T) {
	t.Parallel()
	n, dir := newNewsroom(t), t.TempDir()
	must(n.editor.CreateGroup(t.Context(), "Courier/Investigations"))(t)
	b := open(t, n.editor)
	b.check(os.CopyFS(dir, fstest.MapFS{
		"leak/a.txt": {Data: []byte("one")}, "leak/scans/é.txt": {Data: []byte("two")}, "leak/.git/config": {Data: []byte("planted")},
		"dropped/deep/c.txt": {Data: []byte("three")},
	}))
	b.click("Investigations")
	b.see("Upload a folder")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("input[webkitdirectory]"), []string{filepath.Join(dir, "leak")}))
	b.see("Added 3 files")
	b.click("leak")
	b.see("a.txt") // The page that it leaves has the same button.
	b.see("scans")
	for _, kind := range []input.DispatchDragEventType{"dragEnter", "dragOver", "drop"} {
		dragged := &input.DragData{Items: []*input.DragDataItem{}, Files: []string{filepath.Join(dir, "dropped")}, DragOperationsMask: 1}
		must(chromedp.Call(b.ctx, input.DispatchDragEvent, input.DispatchDragEventParams{Type: kind, X: 800, Y: 550, Data: dragged}))(t)
	}
	b.see("dropped")
	b.inspectWidths("folder")

	b.click("Download folder")
	b.see("Left out 1 file")
	testnet.Eventually(t, "the archive", func() error {
		archive, err := zip.OpenReader(filepath.Join(b.downloads, "leak.zip"))
		if err != nil {
			return err
		}
		defer archive.Close()
		if deep, err := fs.ReadFile(archive, "leak/dropped/deep/c.txt"); len(archive.File) != 3 || string(deep) != "three" {
			return fmt.Errorf("it has %d files, and %q, %w", len(archive.File), deep, err)
		}
		return nil
	})

	b.click("Rename or move")
	b.set("path", "evidence/port")
	b.set("scope", "Courier")
	b.click("Save")
	b.seeIn("dialog .warnings", "Reporter")
	b.click("Go ahead")
	n.reporter.AwaitText("Courier:evidence/port/scans/é.txt", "two")
	b.seeIn(".crumbs", "port")
	b.see("a.txt")
	b.click("Delete folder")
	b.see("4 documents")
	b.submit("Delete")
	b.see("No documents yet")
	if left := must(n.editor.List(t.Context(), "Courier", client.ListOptions{}))(t); len(left) > 0 {
		t.Fatalf("left: %+v", left)
	}
}

func TestAFolderAndTheResultsOfASearchAreCopied(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	must(n.editor.CreateGroup(t.Context(), "Courier/Investigations"))(t)
	n.editor.Write("Courier/Investigations:leak/a.txt", "The crane.", client.Local)
	n.editor.Write("Courier/Investigations:b.txt", "The dredger.", client.Local)
	b := open(t, n.editor)
	copyToCourier := func() {
		b.set("scope", "Courier")
		b.click("Copy")
		b.seeIn("dialog .warnings", "Reporter")
		b.click("Go ahead")
		b.see("Copied 1 document")
		b.until("() => !document.querySelector('dialog')") // The page behind it takes no keys.
	}
	b.click("Investigations")
	b.click("leak")
	b.see("a.txt") // The page that it leaves has the same button.
	b.click("Copy folder")
	copyToCourier()
	n.reporter.AwaitText("Courier:leak/a.txt", "The crane.")
	b.do(chromedp.SendKeys(chromedp.CSS("input[type=search]"), "dredger"))
	b.see("1 document for dredger")
	b.click("Copy the results")
	copyToCourier()
	n.reporter.AwaitText("Courier:Results/b.txt", "The dredger.")
}
