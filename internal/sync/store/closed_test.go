package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

func TestOnlyAStoreThatWasClosedOpensWithoutASync(t *testing.T) {
	r := newRig(t, 1)
	r.add(30, 500)
	syncsToOpen := func() (syncs int) {
		r.disk.SetFault(func(op crashfs.Op, _ string) error {
			if op == crashfs.Sync || op == crashfs.SyncDir {
				syncs++
			}
			return nil
		})
		defer r.disk.SetFault(nil)
		r.open()
		r.checkOpened()
		return syncs
	}
	r.must(r.Close())
	if syncs := syncsToOpen(); syncs > 0 {
		t.Errorf("%d syncs after a close", syncs)
	}
	r.disk.Kill()
	if syncsToOpen() == 0 {
		t.Error("no sync after a kill that followed a close")
	}
}

// The mark of a close is never synced, so any crash may bring an old one back.
func TestCrashesBetweenCloses(t *testing.T) {
	for seed := range *seeds * 30 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed, seed)
			for range 12 {
				h.dieAfter(h.rng.IntN(60))
				var err error
				for steps := h.rng.IntN(12); steps > 0 && err == nil; steps-- {
					err = h.step()
				}
				if last := h.Last(); err == nil && h.rng.IntN(3) > 0 && h.Close() == nil {
					h.durable = last
				}
				for patience := h.rng.IntN(4); ; patience++ {
					if h.rng.IntN(2) == 0 {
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
			}
		})
	}
}

func TestReadRunGivesWhatReadDoes(t *testing.T) {
	r := newRig(t, 1)
	r.add(40, 200)
	r.sync()
	r.erase(7)
	name, off := r.place(12)
	r.overwrite(name, int64(off)+60, []byte("rot"))
	r.add(5, 200) // still buffered
	refs, reads := append(span(1, 20), span(22, 45)...), 0
	for ; len(refs) > 0; reads++ {
		bodies, err := r.ReadRun(refs)
		if refs[0] == 7 && errors.Is(err, store.ErrNotFound) || refs[0] == 12 && errors.Is(err, store.ErrCorrupt) {
			refs = refs[1:]
			continue
		}
		r.must(err)
		for _, body := range bodies {
			if refs[0] == 12 || !bytes.Equal(body, r.held[refs[0]].body) {
				t.Fatalf("entry %d was read as %q", refs[0], body)
			}
			refs = refs[1:]
		}
	}
	if reads > 10 {
		t.Errorf("44 entries took %d reads", reads)
	}
}

// A release from before the mark leaves it in place until it has finished opening.
func TestSegmentThatAnOlderReleaseRemovedStaysRemoved(t *testing.T) {
	const atMark = 256
	for seed := range uint64(40) {
		r := newRig(t, seed)
		r.add(1, 100)
		r.must(r.Close())
		mark := r.disk.Files()[control][atMark:512]

		// A power cut brings back the mark, and keeps a new segment but not the entries before it.
		r.open()
		name, _ := r.place(1)
		size := len(r.disk.Files()[name])
		r.add(5, 1000)
		r.must(r.Flush())
		r.must(r.disk.SyncDir("s"))
		r.edit(r.files(".log")[1], func(store.File) error { return nil })
		r.edit(name, func(f store.File) error { return f.Truncate(int64(size)) })
		r.disk.Crash()
		maps.DeleteFunc(r.held, func(ref store.Ref, _ entry) bool { return ref > 1 })

		// The older release is killed once it has removed that segment.
		r.killOpenAfter(t, crashfs.Remove)
		r.overwrite(control, atMark, mark)

		r.open()
		r.add(10, 100)
		r.sync()
		r.crash()
		r.checkOpened()
	}
}
