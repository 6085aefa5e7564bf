package scratchfs_test

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"harborline/internal/sync/store"
	"harborline/internal/sync/store/scratchfs"
)

func TestAStoreWorksWithNoFilesToFind(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	disk := scratchfs.New()
	defer disk.Close()
	s, err := store.Open(disk, "store")
	if err != nil {
		t.Fatal(err)
	}
	ref, appending := s.Append(nil, []byte("a ledger"))
	if err := errors.Join(appending, s.Close()); err != nil {
		t.Fatal(err)
	}
	if s, err = store.Open(disk, "store"); err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if got, err := s.Read(ref); string(got) != "a ledger" {
		t.Errorf("read %q, %v", got, err)
	}
	if found, _ := os.ReadDir(dir); len(found) > 0 && runtime.GOOS != "windows" {
		t.Errorf("a crash would leave %v", found)
	}
}
