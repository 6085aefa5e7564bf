package store_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline/internal/sync/store"
)

// copyOver writes a directory's files over another's, in place. It passes over those of the same
// size that are empty, as rsync does, and with keepTimes gives each its original's time.
func copyOver(t *testing.T, from, to string, keepTimes bool) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	files, err := os.ReadDir(from)
	must(err)
	for _, file := range files {
		var info fs.FileInfo
		info, err = file.Info()
		must(err)
		target := filepath.Join(to, file.Name())
		if _, err := os.Stat(target); err == nil && info.Size() == 0 {
			continue
		}
		content, err := os.ReadFile(filepath.Join(from, file.Name()))
		must(err)
		must(os.WriteFile(target, content, 0o600))
		if keepTimes {
			must(os.Chtimes(target, time.Time{}, info.ModTime()))
		}
	}
}

func TestABackupPutBackOverRealFilesIsNoticed(t *testing.T) {
	for name, c := range map[string]struct{ restore, keepTimes bool }{
		"not put back":      {},
		"with its times":    {restore: true, keepTimes: true},
		"without its times": {restore: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir, backup := t.TempDir(), t.TempDir()
			// use adds an entry that must not be forgotten, and reports whether the store was taken for a copy.
			use := func() bool {
				s, err := store.Open(store.OS, dir)
				if err != nil {
					t.Fatal(err)
				}
				_, appendErr := s.Append([]byte("a cut"))
				_, syncErr := s.Sync()
				for _, err := range []error{appendErr, syncErr, s.Reanchor(), s.Close()} {
					if err != nil {
						t.Fatal(err)
					}
				}
				return s.Recovery().Restored
			}
			use()
			copyOver(t, dir, backup, true)
			time.Sleep(20 * time.Millisecond) // A file's times move in steps of a few milliseconds.
			use()
			if c.restore {
				copyOver(t, backup, dir, c.keepTimes)
			}
			if got := use(); got != c.restore {
				t.Errorf("taken for a copy: %v", got)
			}
		})
	}
}
