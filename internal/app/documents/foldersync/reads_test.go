package foldersync_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"harborline/client"
	"harborline/internal/sync/store"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// stumblingDisk fails the read that takes its count to zero.
type stumblingDisk struct {
	store.FS
	untilFailure *atomic.Int64
}

type stumblingFile struct {
	store.File
	untilFailure *atomic.Int64
}

func (d stumblingDisk) Open(name string) (store.File, error) {
	file, err := d.FS.Open(name)
	return stumblingFile{file, d.untilFailure}, err
}

func (f stumblingFile) ReadAt(p []byte, off int64) (int, error) {
	if f.untilFailure.Add(-1) == 0 {
		return 0, syscall.EMFILE
	}
	return f.File.ReadAt(p, off)
}

// Each read that the save leads to fails in its turn.
func TestAFailedReadLetsNoStaleSaveThrough(t *testing.T) {
	slow.Test(t)
	_, ann, bob, second := withSecond(t, files{"story.md": withName}, false)
	cut := files{"story.md": withoutName}
	bob.save(cut)
	settle(cut, ann, bob)
	must(ann.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/second:story.md"), client.WriteOptions{Wait: client.Saved}))
	settle(files{}, ann, bob)
	settle(cut, second)
	untilFailure := new(atomic.Int64)
	for read := range 12 {
		ann.Stop()
		ann.Config.FS = stumblingDisk{store.OS, untilFailure}
		ann.Start()
		settle(cut, second)
		untilFailure.Store(int64(read + 1))
		second.save(files{"story.md": withName + oneMoreLine})
		second.awaitHolds(holds{"story.md": client.HoldUndoing})
		untilFailure.Store(0)
		if text := string(must(ann.ReadAll(t.Context(), testnet.Doc("news/second:story.md"), ""))); strings.Contains(text, oneMoreLine) {
			t.Fatalf("if read %d fails, the story is %q", read, text)
		}
		second.save(cut)
		settle(cut, second)
	}
}
