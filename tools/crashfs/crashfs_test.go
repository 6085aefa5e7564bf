package crashfs_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// syncedFile returns a durable file of three sectors of "a", with "b" written over them.
func syncedFile(t *testing.T, disk *crashfs.Mem) store.File {
	f, err := disk.Create("f")
	must(t, err)
	_, err = f.WriteAt(bytes.Repeat([]byte("a"), 3*512), 0)
	must(t, errors.Join(err, f.Sync(), disk.SyncDir(".")))
	_, err = f.WriteAt(bytes.Repeat([]byte("b"), 3*512), 0)
	must(t, err)
	return f
}

func sectors(disk *crashfs.Mem) string {
	content := disk.Files()["f"]
	return string([]byte{content[0], content[512], content[1024]})
}

func TestCrashKeepsAnySubsetAndRepeats(t *testing.T) {
	crash := func(seed uint64) string {
		disk := crashfs.New(seed)
		f := syncedFile(t, disk)
		_, err := disk.Create("unlisted")
		must(t, err)
		if disk.Crash(); !errors.Is(f.Sync(), crashfs.ErrCrashed) {
			t.Fatal("a file outlived the crash")
		}
		return fmt.Sprint(sectors(disk), len(disk.Files()))
	}
	outcomes := map[string]bool{}
	for seed := range uint64(600) {
		outcome := crash(seed)
		if outcomes[outcome] = true; outcome != crash(seed) {
			t.Fatalf("seed %d does not repeat", seed)
		}
	}
	if len(outcomes) != 8*2 {
		t.Errorf("only these outcomes: %v", outcomes)
	}
}

func TestFailedSyncForgetsWhatWasDue(t *testing.T) {
	disk := crashfs.New(0)
	f := syncedFile(t, disk)
	other, err := disk.Open("f")
	must(t, err)
	disk.SetFault(func(crashfs.Op, string) error { return syscall.EIO })
	first := f.Sync()
	if disk.SetFault(nil); first == nil || other.Sync() == nil {
		t.Fatal("a descriptor missed the error")
	}
	must(t, f.Sync())
	before := sectors(disk)
	if disk.Crash(); before != "bbb" || sectors(disk) != "aaa" {
		t.Errorf("read %s, and %s after a crash", before, sectors(disk))
	}
}

func TestCopyIsARestoredStore(t *testing.T) {
	disk := crashfs.New(0)
	s, err := store.Open(disk, "s")
	must(t, err)
	restored, err := store.Open(disk.Copy(), "s")
	if must(t, err); !restored.Recovery().Restored || restored.Incarnation() == s.Incarnation() {
		t.Errorf("got %+v", restored.Recovery())
	}
}

func TestDropUnsynced(t *testing.T) {
	const variable = "CRASHFS_TEST_STORE"
	if dir := os.Getenv(variable); dir != "" {
		s, err := store.Open(store.OS, dir)
		must(t, err)
		for i := 1; i <= 5; i++ { // the last starts a second segment
			_, err = s.Append(nil, make([]byte, 10+i/4*(32<<20)*(5-i)))
			if must(t, errors.Join(err, s.Flush())); i == 2 {
				_, err = s.Sync()
				must(t, err)
			}
		}
		self, err := os.FindProcess(os.Getpid())
		must(t, errors.Join(err, self.Kill()))
		select {}
	}
	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^TestDropUnsynced$")
	child.Env = append(os.Environ(), variable+"="+dir)
	if output, err := child.CombinedOutput(); err == nil || len(output) > 0 {
		t.Fatalf("the child was not killed: %v\n%s", err, output)
	}
	durable, err := crashfs.DropUnsynced(dir)
	must(t, err)
	s, err := store.Open(store.OS, dir)
	must(t, err)
	defer s.Close()
	if want := (store.Recovery{Last: 2}); durable != 2 || s.Recovery() != want {
		t.Errorf("durable up to %d; %+v", durable, s.Recovery())
	}
	if _, err := crashfs.DropUnsynced(dir); !errors.Is(err, store.ErrLocked) {
		t.Errorf("on an open store: %v", err)
	}
}
