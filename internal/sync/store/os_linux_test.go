package store_test

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"harborline/internal/sync/store"
)

func TestRoomIsReservedOnlyWhereThereIsPlenty(t *testing.T) {
	dir := t.TempDir()
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		t.Fatal(err)
	}
	free := int64(disk.Bavail) * disk.Bsize
	for name, size := range map[string]int64{"little": min(free/1000, 1<<20), "much": free / 100} {
		path := filepath.Join(dir, name)
		f, err := store.OS.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		f.Reserve(0, size)
		var file unix.Stat_t
		if err := f.Close(); err != nil {
			t.Fatal(err)
		} else if err := unix.Stat(path, &file); err != nil {
			t.Fatal(err)
		}
		if reserved := file.Blocks*512 >= size; reserved != (name == "little") || file.Size != 0 {
			t.Errorf("asked for %d of %d free bytes, a file has length %d and %d blocks", size, free, file.Size, file.Blocks)
		}
	}
}
