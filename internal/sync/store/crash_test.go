package store_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

var seeds = flag.Uint64("seeds", 3, "how many random histories each crash test runs")

// history drives a rig at random, and knows what a crash may do to it.
type history struct {
	*rig
	rng         *rand.Rand
	durable     store.Ref   // promised by Sync
	erasing     []store.Ref // of an Erase that failed
	incarnation [16]byte
}

func newHistory(t *testing.T, seed, diskSeed uint64) *history {
	r := newRig(t, diskSeed)
	return &history{rig: r, rng: rand.New(rand.NewPCG(seed, 0)), incarnation: r.Incarnation()}
}

func (h *history) step() error {
	switch n := h.rng.IntN(20); {
	case n < 11:
		return h.tryAdd(h.rng.IntN(1500))
	case n < 14:
		return h.Flush()
	case n < 17:
		durable, err := h.Sync()
		h.durable = max(h.durable, durable)
		return err
	}
	if h.erasing == nil {
		odds := []float64{0.1, 0.1, 0.7, 1}[h.rng.IntN(4)]
		h.erasing = slices.DeleteFunc(h.refs(), func(store.Ref) bool { return h.rng.Float64() >= odds })
	}
	err := h.Erase(h.erasing)
	if err == nil {
		h.forget(h.erasing)
		h.erasing = nil
	}
	return err
}

// judge checks a store that was opened after a crash, and brings the model in line.
func (h *history) judge() {
	h.t.Helper()
	if h.Incarnation() != h.incarnation {
		h.t.Fatalf("a crash changed the incarnation: %+v", h.Recovery())
	}
	if h.Last() < h.durable {
		h.t.Fatalf("the log ends at %d, but %d was durable", h.Last(), h.durable)
	}
	for ref := range h.held {
		if ref > h.Last() {
			delete(h.held, ref)
		}
	}
	if len(h.erasing) > 0 && h.erasing[0] <= h.Last() {
		// The check below then insists on all or none.
		if _, err := h.Read(h.erasing[0]); errors.Is(err, store.ErrNotFound) {
			h.forget(h.erasing)
		}
	}
	h.durable, h.erasing = h.Last(), nil
	h.checkOpened()
}

// dieAfter lets n more operations change the disk.
func (h *history) dieAfter(n int) {
	h.disk.SetFault(func(crashfs.Op, string) error {
		if n--; n < 0 {
			return crashfs.ErrCrashed
		}
		return nil
	})
}

func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for point, cut := 0, true; cut; point++ {
				h := newHistory(t, seed, seed<<32|uint64(point))
				h.dieAfter(point)
				cut = false
				for i := 0; i < 70 && !cut; i++ {
					cut = h.step() != nil
				}
				// Recovery is itself cut short, later each time, until it gets through.
				for patience := 0; ; patience++ {
					if (point+patience)%3 == 0 {
						h.disk.Kill()
					} else {
						h.disk.Crash()
					}
					if h.dieAfter(patience); h.tryOpen() == nil {
						break
					}
				}
				h.disk.SetFault(nil)
				h.judge()
				h.crash()
				h.judge()
			}
		})
	}
}

// TestFaultsAndCrashes lets any operation fail while the store stays in use.
func TestFaultsAndCrashes(t *testing.T) {
	// In these, a crash tears an index that was written in the middle of an erasure.
	histories := []uint64{710, 822, 1419, 1461, 1523, 1633, 1801, 1966, 2086, 2258, 2299}
	for seed := range *seeds * 8 {
		histories = append(histories, seed)
	}
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(histories))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed, seed)
			if seed%4 == 0 {
				h.segment = 1 << 20
				h.reopen()
			}
			for range 12 {
				h.disk.SetFault(func(crashfs.Op, string) error {
					if h.rng.IntN(12) == 0 {
						return syscall.EIO
					}
					return nil
				})
				if h.rng.IntN(4) == 0 {
					h.disk.SetCapacity(h.disk.Used() + h.rng.Int64N(8000))
				}
				for range h.rng.IntN(60) {
					if err := h.step(); err != nil {
						wantError(t, err, store.ErrFull)
					}
				}
				h.disk.SetFault(nil)
				h.disk.SetCapacity(-1)
				switch h.rng.IntN(3) {
				case 0:
					_, _ = h.Sync() // may be told of a failure that Erase ran into
					h.sync()
					h.durable = h.Last()
					h.erase(h.erasing...)
					h.erasing = nil
					h.check()
					h.disk.Crash()
				case 1:
					h.disk.Kill()
				default:
					h.disk.Crash()
				}
				h.open()
				h.judge()
			}
		})
	}
}

// TestCrashDuringCompaction cuts one compaction short at each of its operations.
func TestCrashDuringCompaction(t *testing.T) {
	for point, cut := 0, true; cut; point++ {
		for variant := range *seeds {
			h := newHistory(t, 0, variant<<32|uint64(point))
			h.segment = 300 << 10
			h.reopen()
			h.add(2, 100)
			h.add(1, 270<<10)
			h.add(3+int(variant%2)*5, 5<<10) // the segment is still open, or sealed
			h.erasing = []store.Ref{1, 3}
			h.dieAfter(point)
			cut = h.Erase(h.erasing) != nil
			h.disk.SetFault(nil)
			h.crash()
			h.judge()
			if len(h.erased) > 0 && h.disk.Used() > 100<<10 {
				t.Fatalf("point %d: %d bytes are still in use", point, h.disk.Used())
			}
		}
	}
}

func TestCrashDuringCreation(t *testing.T) {
	for seed := range uint64(100) {
		disk := crashfs.New(seed)
		h := history{rig: &rig{t: t, disk: disk, fs: disk}}
		h.dieAfter(int(seed % 5))
		wantError(t, h.tryOpen(), crashfs.ErrCrashed)
		disk.SetFault(nil)
		h.crash()
		if got := h.Recovery(); got.Restored || got.Lost > 0 || h.Incarnation() == [16]byte{} {
			t.Fatalf("seed %d: %+v", seed, got)
		}
	}
}

// TestCrashWhileFinishingAnErasure starts from a torn control file that has the
// intent but an old header, which knows nothing of the entries or their absence.
func TestCrashWhileFinishingAnErasure(t *testing.T) {
	for seed := range uint64(120) {
		h := newHistory(t, 0, seed)
		oldHeader := h.disk.Files()[control][:1024]
		h.add(5, 100)
		h.sync()
		h.disk.SetFault(func(_ crashfs.Op, name string) error {
			if name != control {
				return crashfs.ErrCrashed
			}
			return nil
		})
		h.durable, h.erasing = 5, []store.Ref{2}
		wantError(t, h.Erase(h.erasing), crashfs.ErrCrashed)
		h.disk.SetFault(nil)
		h.disk.Crash()
		h.overwrite(control, 0, oldHeader)

		h.dieAfter(int(seed % 12))
		_ = h.tryOpen() // gets through for the later points
		h.disk.SetFault(nil)
		h.crash()
		if h.judge(); len(h.erased) != 1 {
			t.Fatalf("seed %d: the erasure was not finished", seed)
		}
	}
}

func TestTornTailNeverReturns(t *testing.T) {
	for seed := range uint64(40) {
		r := newRig(t, seed)
		r.add(1, 471) // each entry fills one sector
		r.sync()
		r.add(2, 471)
		r.must(r.Flush())
		r.overwrite(r.files(".log")[0], 512, make([]byte, 512))
		r.disk.Crash()

		// The process is killed after cutting off the tail, before syncing the cut.
		r.killOpenAfter(t, crashfs.Truncate)
		r.open()
		r.add(1, 471)
		r.must(r.Flush())
		if r.crash(); r.Last() > 2 {
			t.Fatalf("seed %d: an entry that was cut off came back", seed)
		}
	}
}

func TestFailedErasureIsAllOrNothing(t *testing.T) {
	h := newHistory(t, 0, 0)
	h.add(6, 1000)
	h.disk.SetFault(func(op crashfs.Op, name string) error {
		if op == crashfs.Write && name == control {
			return syscall.EIO
		}
		return nil
	})
	h.durable, h.erasing = 6, span(2, 5)
	wantError(t, h.Erase(h.erasing), syscall.EIO)
	h.disk.SetFault(nil)
	h.sync() // would index the first segment, and not the second
	h.disk.Kill()
	h.open()
	h.judge()
}

// TestATornIndexDuringAnErasureIsNoLoss starts from an index that leaves out an entry which is yet to be
// zeroed. With its page torn, the entry is found again in the segment, and must not be taken off twice.
func TestATornIndexDuringAnErasureIsNoLoss(t *testing.T) {
	for lost := range uint64(2) {
		h := newHistory(t, 0, 0)
		h.add(4, 1000)
		h.disk.SetFault(func(op crashfs.Op, _ string) error {
			if op == crashfs.Remove {
				return syscall.EIO
			}
			return nil
		})
		h.add(4, 1000)
		h.durable, h.erasing = 8, []store.Ref{1, 2, 3, 4, 6}
		wantError(t, h.Erase(h.erasing), syscall.EIO)
		h.disk.SetFault(nil)
		h.disk.Kill()
		index := h.files(".idx")[0]
		h.overwrite(index, int64(len(h.disk.Files()[index])-8), make([]byte, 8))
		if lost > 0 {
			name, off := h.place(7)
			h.overwrite(name, int64(off), make([]byte, 32))
			delete(h.held, 7)
		}
		if h.open(); h.Recovery().Lost != lost {
			t.Fatalf("%d entries are lost, and Open says %+v", lost, h.Recovery())
		}
		h.forget(h.erasing)
		h.checkOpened()
	}
}
