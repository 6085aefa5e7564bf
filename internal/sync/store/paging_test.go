package store_test

import (
	"errors"
	"slices"
	"testing"

	"harborline/internal/sync/store"
)

func TestSealedSegmentsKeepNoSlotsInMemory(t *testing.T) {
	r := newRig(t, 0)
	r.SetPageSize(100)
	r.add(400, 100)
	r.erase(7, 8, 200)
	if n := r.Slots(); n > 40 {
		t.Errorf("%d slots are in memory after an erasure", n)
	}
	r.reopen()
	if r.checkOpened(); r.Slots() > 40 {
		t.Errorf("%d slots are in memory after a start", r.Slots())
	}
}

func TestAnIndexThatRotsWhileTheStoreIsOpenCostsNoEntry(t *testing.T) {
	r := newRig(t, 0)
	r.SetPageSize(100)
	r.add(100, 100)
	r.reopen()
	names := r.files(".idx")
	r.disk.Rot(names[0], len(r.disk.Files()[names[0]])-9)
	r.must(r.disk.Remove(names[1]))
	for ref, want := range r.held {
		if body, err := r.Read(ref); err != nil || !slices.Equal(body, want.body) {
			t.Fatalf("entry %d: %v", ref, err)
		}
	}
	r.sync()
	r.wantLoss(r.Incarnation())
}

func TestReplayPassesOverWhatItIsToldTo(t *testing.T) {
	r := newRig(t, 0)
	r.SetPageSize(100)
	r.add(200, 100)
	r.erase(50)
	r.reopen()
	wanted := []store.Ref{3, 51, 120, 200}
	skip := func(first, last store.Ref) bool {
		return !slices.ContainsFunc(wanted, func(ref store.Ref) bool { return first <= ref && ref <= last })
	}
	var got []store.Ref
	r.must(r.ReplayBut(skip, func(ref store.Ref, _ []byte) error {
		got = append(got, ref)
		return nil
	}))
	if !slices.Equal(got, wanted) {
		t.Errorf("got %v", got)
	}
}

// Releases up to 6bdd7a6 wrote an index with no directory.
func TestAnIndexOfAnEarlierReleaseIsReplacedEvenOnAFullDisk(t *testing.T) {
	r := newRig(t, 0)
	r.add(100, 100)
	r.erase(3, 40)
	r.reopen()
	before, sound := r.Incarnation(), r.disk.Files()
	r.must(r.Close())
	for _, name := range r.files(".idx") {
		r.edit(name, func(f store.File) error {
			old := store.FlatIndex(sound[name])
			_, err := f.WriteAt(old, 0)
			return errors.Join(err, f.Truncate(int64(len(old))), f.Sync())
		})
	}
	r.disk.SetCapacity(0)
	r.open()
	r.checkOpened()
	r.disk.SetCapacity(-1)
	r.crash()
	if r.checkOpened(); r.Incarnation() != before {
		t.Error("the store passes for another")
	}
	for _, name := range r.files(".idx") {
		if !slices.Equal(r.disk.Files()[name], sound[name]) {
			t.Errorf("%s was not made again", name)
		}
	}
}
