package foldersync

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"harborline/internal/base/await"
)

// These tests need no peer, so they are the first to run on a new system.

func testDisk(t *testing.T) (*disk, func(name string) string) {
	location := t.TempDir()
	d, err := openDisk(t.Context(), location, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.close)
	d.locks = &locks{gone: map[key]time.Time{}}
	return d, func(name string) string { return filepath.Join(location, filepath.FromSlash(name)) }
}

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheSystemTellsWhichFilesAreOpenForWriting(t *testing.T) {
	d, path := testDisk(t)
	for flag, want := range map[int]bool{os.O_RDONLY: false, os.O_WRONLY: true, os.O_RDWR: true} {
		succeed(t, os.WriteFile(path("a"), []byte("text"), 0o600))
		file, err := os.OpenFile(path("a"), flag, 0)
		succeed(t, err)
		d.opened = func() (set[inodeOn], error) { return listOpen(t.Context()) }
		// A child process that another test is starting has all our files open for a moment.
		await := func(what string, ok func() bool) {
			for began := time.Now(); !ok(); time.Sleep(time.Millisecond) {
				if time.Since(began) > maxWait {
					t.Fatalf("opened with %#x, %s", flag, what)
				}
			}
		}
		await("it is wrong about its writers", func() bool { open, known := d.top.hasWriter("a"); return open == want || !known })
		// Only Linux counts a reader in this very process.
		await("it is wrong about its use", func() bool { return d.top.inUse("a") == (want || runtime.GOOS == "linux") })
		succeed(t, file.Close())
		await("it stays in use", func() bool { return !d.top.inUse("a") })
	}
}

func TestAFileKeepsItsStampAndIDWhenItIsRenamed(t *testing.T) {
	d, path := testDisk(t)
	succeed(t, os.WriteFile(path("a"), []byte("text"), 0o600))
	before, err := d.top.snapshot("a", reading{})
	succeed(t, err, os.Rename(path("a"), path("b")), os.WriteFile(path("a"), []byte("text"), 0o600))
	moved, errMoved := d.top.snapshot("b", reading{})
	other, errOther := d.top.snapshot("a", reading{})
	if succeed(t, errMoved, errOther); !moved.stamp.sameButMoved(before.stamp) || moved.id != before.id || other.stamp.Inode == before.stamp.Inode {
		t.Errorf("it was %+v and is %+v; another is %+v", before, moved, other)
	}
}

func TestWatchingReportsChangesAndLetsDirectoriesBeRenamed(t *testing.T) {
	d, path := testDisk(t)
	succeed(t, os.MkdirAll(path("old/deep"), 0o700))
	to := &inbox{wake: await.NewBell()}
	w := newWatcher(path(top), to, d.locks)
	defer w.close()
	for _, name := range []string{top, "old", "old/deep"} {
		w.add(key(name), name)
	}
	hinted := func(name string) {
		for !to.take().hints.has(name) {
			select {
			case <-to.wake:
			case <-time.After(maxWait):
				t.Fatalf("no word of %s", name)
			}
		}
	}
	succeed(t, os.WriteFile(path("old/deep/é.txt"), nil, 0o600))
	hinted("old/deep/é.txt")
	succeed(t, os.Rename(path("old"), path("new")))
	hinted("new")
}
