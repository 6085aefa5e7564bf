//go:build !windows

package foldersync

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/internal/base/await"
)

func TestAWatcherThatOpensEachFileGivesUpOnALargeFolder(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"few/a", "many/a", "many/b", "many/c"} {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	w := newWatcher(dir, &inbox{wake: await.NewBell()}, nil)
	defer w.close()
	w.limit(3)
	for range 3 {
		w.drop(set[key]{top: {}})
		if w.add("few", "few"); w.blind {
			t.Fatal("it gave up within its budget")
		}
	}
	if w.add("many", "many"); !w.blind || len(w.events.WatchList()) != 1 {
		t.Errorf("it watches %v, and blind is %v", w.events.WatchList(), w.blind)
	}
}
