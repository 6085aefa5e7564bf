//go:build browser

package browser

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAFolderIsSyncedFromTheApp(t *testing.T) {
	t.Parallel()
	n, dir := newNewsroom(t), t.TempDir()
	desk := filepath.Join(dir, "desk")
	n.editor.Write("Courier:dredging.md", story, client.Saved)
	b := open(t, n.reporter)
	b.check(errors.Join(os.Mkdir(desk, 0o700), os.WriteFile(filepath.Join(desk, "notes.md"), []byte("Call the auditor."), 0o600)))
	b.click("Settings")
	b.click("Folders")
	b.click("Sync a folder")
	b.set("path", ` "`+dir+`" `)
	b.click("Browse")
	b.click("desk")
	b.seeIn("dialog input", desk)
	b.inspectWidths("sync-a-folder")
	b.click("Start syncing")
	b.seeIn("dialog", "holds 1 file or folder")
	b.submit("Share it all")
	n.editor.AwaitText("Courier:notes.md", "Call the auditor.")
	b.see("Up to date · 2 files")
	b.inspectWidths("folders")
	b.click("Stop syncing")
	b.submit("Stop syncing")
	b.see("No folders are synced")
	must(os.Stat(filepath.Join(desk, "dredging.md")))(t)
}

func TestHelpingColleaguesCanBeLimitedAndTurnedOff(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.reporter)
	b.click("Settings")
	b.click("Storage")
	b.click("Change how it helps")
	b.set("rate", "0.5")
	b.click("Exchange with colleagues’ devices")
	b.submit("Save")
	b.see("catches up from its hosts alone")
	if got := must(n.reporter.Settings(t.Context()))(t); !got.NoNeighbours || got.NeighbourRate != 500_000 {
		t.Errorf("the settings are %+v", got)
	}
}

func TestStorageHasALimitAndPins(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:dredging.md", story, client.Saved)
	b := open(t, n.reporter)
	b.click("Settings")
	b.click("Storage")
	b.click("Set a limit")
	b.set("amount", "1.5")
	b.submit("Save")
	b.see("with a limit of 1.5 GB")
	if got := must(n.reporter.Settings(t.Context()))(t).Budget; got != 1_500_000_000 {
		t.Errorf("the budget is %d", got)
	}
	b.click("Recent")
	b.click("dredging.md")
	b.click("Keep offline")
	b.see("Stop keeping offline")
	b.click("Settings")
	b.click("Storage")
	b.see("dredging.md")
	b.inspectWidths("storage")
	b.click("Stop keeping dredging.md")
	b.seeNo("main", "dredging.md")
	if must(n.reporter.Stat(t.Context(), testnet.Doc("Courier:dredging.md")))(t).Pinned {
		t.Error("it is still pinned")
	}
}
