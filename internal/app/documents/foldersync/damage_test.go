package foldersync_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/testnet"
)

// cutIndexShort restarts the peer with the log of its only index cut off in the first entry.
func cutIndexShort(t *testing.T, d *desk) {
	t.Helper()
	d.Stop()
	for _, log := range must(filepath.Glob(filepath.Join(d.Config.Home, foldersync.IndexDir, "*", "*.log"))) {
		check(t, os.Truncate(log, 10))
	}
	d.Start()
	d.restart() // The second start finds nothing newly missing.
}

func TestAFolderWithADamagedIndexHoldsEverySaveUntilTheLossIsAccepted(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": withName})
	want := files{"story.md": withoutName}
	bob.save(want)
	settle(want, ann, bob)
	cutIndexShort(t, ann)
	settle(want, ann)
	ann.save(files{"mine.md": withName + oneMoreLine})
	ann.awaitHolds(holds{"mine.md": client.HoldReaders})

	check(t, ann.AcceptLoss(t.Context()))
	want["ships.md"] = "Ships wait outside the harbour."
	ann.save(files{"ships.md": want["ships.md"]})
	settle(want, bob)
}

func TestDamageToWhatIsKeptOfARemovedFolderLetsNoneOfItsFilesOut(t *testing.T) {
	_, ann, _ := pair(t, files{})
	check(t, ann.RemoveFolder(t.Context(), ann.path("")))
	must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "own"}))
	own := ann.beside("own", "own")
	own.save(files{"story.md": withName})
	settle(files{"story.md": withName}, own)
	check(t, ann.RemoveFolder(t.Context(), own.path("")))
	cutIndexShort(t, ann)
	if _, err := ann.Put(t.Context(), testnet.Doc("news:story.md"), strings.NewReader(withName), client.WriteOptions{Wait: client.Local}); client.CodeOf(err) != client.CodeHeld {
		t.Errorf("got %v", err)
	}
}

func TestAMissingIndexLetsNoneOfItsFilesOut(t *testing.T) {
	for name, removed := range map[string]bool{"a synced folder": false, "a removed folder": true} {
		t.Run(name, func(t *testing.T) {
			_, ann, _ := pair(t, files{})
			must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "own"}))
			own := ann.beside("own", "own")
			own.save(files{"story.md": withName})
			settle(files{"story.md": withName}, own)
			own.remove("story.md")
			own.save(files{"later.md": "Ships wait."})
			settle(files{"later.md": "Ships wait."}, own)
			if removed {
				check(t, ann.RemoveFolder(t.Context(), ann.path("")))
				check(t, ann.RemoveFolder(t.Context(), own.path("")))
			}
			ann.Stop()
			check(t, os.RemoveAll(filepath.Join(ann.Config.Home, foldersync.IndexDir)))
			ann.Start()
			ann.restart()
			if _, err := ann.Put(t.Context(), testnet.Doc("news:story.md"), strings.NewReader(withName), client.WriteOptions{Wait: client.Local}); client.CodeOf(err) != client.CodeHeld {
				t.Errorf("got %v", err)
			}
		})
	}
}
