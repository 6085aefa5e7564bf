package foldersync

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALargeBatchIsSyncedWithoutOtherProgramsFiles(t *testing.T) {
	location, elsewhere := t.TempDir(), filepath.Join(t.TempDir(), "download")
	d, err := openDisk(t.Context(), location, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	write := func(path string) {
		if err := os.WriteFile(path, []byte("text"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	isDirty := func(path string) bool {
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		var pages unix.Cachestat_t
		return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0) == nil && pages.Dirty > 0
	}
	counted := false
	for round := range 20 { // The kernel may write the other file at any time, but not in every round.
		batch, other := unsynced{}, fmt.Sprint(elsewhere, round)
		for i := range bulkFrom {
			name := fmt.Sprint(round, "-", i)
			write(filepath.Join(location, name))
			batch[name] = name
		}
		write(other)
		counted = counted || isDirty(other)
		if err := d.sync(batch); err != nil {
			t.Fatal(err)
		}
		for name := range batch {
			if isDirty(filepath.Join(location, name)) {
				t.Fatalf("%s is not on the disk", name)
			}
		}
		if isDirty(other) {
			return
		}
	}
	if !counted {
		t.Skip("this system does not count a file's unwritten pages")
	}
	t.Error("every batch waited for a file outside the folder")
}
