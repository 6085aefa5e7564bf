package peer_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"harborline/client"
	"harborline/internal/app/merging/revival"
	"harborline/internal/peer"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// countedDisk counts the reads of its files.
type countedDisk struct {
	store.FS
	reads *atomic.Int64
}

type countedFile struct {
	store.File
	reads *atomic.Int64
}

func (d countedDisk) Open(name string) (store.File, error) {
	file, err := d.FS.Open(name)
	return countedFile{file, d.reads}, err
}

func (f countedFile) ReadAt(p []byte, at int64) (int, error) {
	f.reads.Add(1)
	return f.File.ReadAt(p, at)
}

func TestImportsOfFilesWithoutWordsReadAHistoryOnceAndKnowEachVersion(t *testing.T) {
	t.Parallel()
	const versions, files = 100, 20
	ana, disk := testnet.New(t, peer.InitOptions{Name: "Ana"}), countedDisk{crashfs.New(1), new(atomic.Int64)}
	ana.Config.FS = disk
	newSpace(t, ana.Start(), "paper")
	content := func(i int) string { return fmt.Sprintf("\x00\xff%03d", i) }
	for i := range versions {
		ana.Write("paper:data", content(i), client.Local)
	}
	ana.Stop()
	ana.Start()
	wantHeld := func(data, reason string) {
		t.Helper()
		out, err := ana.Import(t.Context(), "paper", func(yield func(client.File, error) bool) {
			yield(client.File{Path: "data", Size: int64(len(data)), Content: strings.NewReader(data)}, nil)
		}, local)
		if len(out.LeftOut) != 1 || out.LeftOut[0].Reason != reason {
			t.Fatalf("%q gives %+v and %v, and is not held because %s", data, out, err, reason)
		}
	}

	disk.reads.Store(0)
	wantHeld(content(versions), revival.MayBeStale)
	first := disk.reads.Swap(0)
	for i := range files {
		wantHeld(content(versions+i), revival.MayBeStale)
	}
	if each := disk.reads.Load() / files; first < versions || each > first/4 {
		t.Errorf("the first file took %d reads, and each later one %d", first, each)
	}

	for _, later := range []string{content(500), content(5000), content(501)} {
		ana.Write("paper:data", later, client.Local)
	}
	for _, old := range []int{500, 0, versions - 1, 5000} {
		wantHeld(content(old), revival.TakenOut)
		wantHeld(content(999), revival.MayBeStale)
	}
}
