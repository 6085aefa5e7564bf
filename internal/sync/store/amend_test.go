package store_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

// meteredFS counts the bytes that are read and written.
type meteredFS struct {
	store.FS
	bytes *int
}

type meteredFile struct {
	store.File
	bytes *int
}

func (m meteredFS) Open(name string) (store.File, error) {
	f, err := m.FS.Open(name)
	return meteredFile{f, m.bytes}, err
}

func (m meteredFS) Create(name string) (store.File, error) {
	f, err := m.FS.Create(name)
	return meteredFile{f, m.bytes}, err
}

func (f meteredFile) ReadAt(p []byte, off int64) (int, error) {
	*f.bytes += len(p)
	return f.File.ReadAt(p, off)
}

func (f meteredFile) WriteAt(p []byte, off int64) (int, error) {
	*f.bytes += len(p)
	return f.File.WriteAt(p, off)
}

func TestAnErasureReadsAndWritesOnlyThePagesThatItChanges(t *testing.T) {
	const pageSize = 4 << 10
	var moved int
	r := newRig(t, 0)
	r.fs, r.segment = meteredFS{r.disk, &moved}, 1<<20
	r.reopen()
	r.SetPageSize(pageSize)
	r.add(25_000, 10)
	r.sync()
	for _, refs := range [][]store.Ref{{7000}, {7001}, {1, 2, 3}} {
		moved = 0
		if r.erase(refs...); moved > 5*pageSize+pageSize/2 {
			t.Errorf("erasing %v moved %d bytes, of an index of %d", refs, moved, len(r.disk.Files()[r.files(".idx")[0]]))
		}
	}
	r.crash()
	r.checkOpened()
}

// pagedHistory has two indexed segments with several pages each. The indexes have reached the disk.
func pagedHistory(t *testing.T, diskSeed uint64) *history {
	h := newHistory(t, 0, diskSeed)
	h.segment = 8 << 10
	h.reopen()
	h.SetPageSize(700)
	h.add(300, 20)
	h.sync()
	for _, name := range h.files(".idx") {
		h.edit(name, func(store.File) error { return nil })
	}
	h.must(h.disk.SyncDir("s"))
	// A whole page, the last entry of a segment, and some of the next.
	h.durable, h.erasing = 300, slices.Concat([]store.Ref{1, 24}, span(26, 50), []store.Ref{135, 136, 160})
	return h
}

func TestCrashWhileAnIndexIsAmended(t *testing.T) {
	for point, stopped := 0, true; stopped; point++ {
		for variant := range 4 * *seeds {
			h := pagedHistory(t, variant<<32|uint64(point))
			h.dieAfter(point)
			if stopped = h.Erase(h.erasing) != nil; !stopped {
				h.forget(h.erasing)
			}
			h.disk.SetFault(nil)
			if variant%4 == 0 {
				h.disk.Kill()
				h.open()
			}
			h.crash()
			h.judge()
			h.erase(2, 25, 51, 134)
			h.crash()
			h.judge()
		}
	}
}

func TestAFailedAmendmentHidesTheEntriesAndIsFinishedLater(t *testing.T) {
	for point, failed := 0, true; failed; point++ {
		for failures := 1; failures <= 4; failures++ {
			t.Run(fmt.Sprint(point, failures), func(t *testing.T) {
				h, ops := pagedHistory(t, 0), 0
				h.check() // It leaves the pages in memory.
				h.disk.SetFault(func(crashfs.Op, string) error {
					if ops++; ops > point && ops <= point+failures {
						return syscall.EIO
					}
					return nil
				})
				_ = h.Erase(h.erasing) // It may get round the failure.
				failed = ops > point
				h.disk.SetFault(nil)
				for _, ref := range h.erasing {
					_, err := h.Read(ref)
					wantError(t, err, store.ErrNotFound)
				}
				h.erase(h.erasing...)
				h.erasing = nil
				h.check()
				h.crash()
				h.judge()
			})
		}
	}
}

func TestAnErasureReachesWhatALongerIndexLeftInTheFile(t *testing.T) {
	h := pagedHistory(t, 0)
	h.erase(span(26, 50)...)
	name := h.files(".idx")[0]
	h.disk.Rot(name, 200)
	h.check() // It finds the damage.
	h.sync()  // It writes a shorter index over that one.
	h.erase(134)
	h.check()
}
