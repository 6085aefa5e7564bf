package store_test

import (
	"errors"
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

func TestAStoreReservesNoMoreThanItsLimit(t *testing.T) {
	const limit, written = 256 << 10, 3 << 20
	dir := t.TempDir()
	s, err := store.Open(store.OS, dir)
	if err != nil {
		t.Fatal(err)
	}
	s.LimitReserve(limit)
	err = s.Replay(func(store.Ref, []byte) error { return nil })
	for i := 0; err == nil && i < 3; i++ {
		if _, err = s.Append([]byte("meta"), make([]byte, written/3)); err == nil {
			_, err = s.Sync()
		}
	}
	defer func() { _ = s.Close() }()
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	var taken int64
	for _, name := range files {
		var file unix.Stat_t
		err = errors.Join(err, unix.Stat(name, &file))
		taken += file.Blocks * 512
	}
	if err != nil || taken > written+2*limit {
		t.Errorf("the store takes %d bytes: %v", taken, err)
	}
}
