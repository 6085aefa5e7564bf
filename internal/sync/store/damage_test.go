package store_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"harborline/internal/sync/store"
)

var control = filepath.Join("s", "control")

// wantLoss reopens a damaged store twice. Only the first time is news.
func (r *rig) wantLoss(before [16]byte, lost ...store.Ref) {
	r.t.Helper()
	for _, ref := range lost {
		delete(r.held, ref)
	}
	r.crash()
	after := r.Incarnation()
	if got := r.Recovery().Lost; got != uint64(len(lost)) || (after == before) != (len(lost) == 0) {
		r.t.Fatalf("lost %d entries, want %d; same incarnation: %v", got, len(lost), after == before)
	}
	r.checkOpened()
	r.add(1, 10)
	if r.reopen(); r.Incarnation() != after {
		r.t.Fatal("the same loss changed the incarnation twice")
	}
	r.checkOpened()
}

func TestRotInAHeaderCostsOneEntry(t *testing.T) {
	for _, victim := range []store.Ref{1, 3, 5} {
		for at := range 32 + len(newEntry(0, 0).meta) {
			r := newRig(t, 0)
			r.add(5, 200)
			r.reopen()
			name, off := r.place(victim)
			r.disk.Rot(name, off+at)
			_, err := r.Read(victim)
			wantError(t, err, store.ErrCorrupt)
			if r.wantLoss(r.Incarnation(), victim); r.Last() != 6 {
				t.Fatalf("Last is %d: a Ref was used again", r.Last())
			}
		}
	}
}

func TestRotInABodyIsFoundOnReading(t *testing.T) {
	for _, victim := range []store.Ref{1, 20, 30} { // indexed, in the open segment, last
		r := newRig(t, 0)
		r.add(30, 200)
		r.reopen()
		name, off := r.place(victim)
		r.disk.Rot(name, off+100)
		r.reopen()
		_, err := r.Read(victim)
		wantError(t, err, store.ErrCorrupt)
		r.erase(victim)
		r.wantLoss(r.Incarnation())
	}
}

func TestRotInTheLastSyncIsNotTakenForATornWrite(t *testing.T) {
	r := newRig(t, 0)
	r.add(3, 200)
	r.sync()
	name, off := r.place(2)
	r.disk.Rot(name, off+8)
	r.disk.Kill()
	r.open()
	delete(r.held, 2)
	if r.checkOpened(); r.Recovery().Lost != 1 {
		t.Errorf("got %+v", r.Recovery())
	}
}

func TestMissingAndShortSegments(t *testing.T) {
	for name, c := range map[string]struct {
		segment int
		size    int64
		lost    []store.Ref
	}{
		"first gone":   {0, -1, span(1, 4)},
		"middle gone":  {1, -1, span(5, 8)},
		"last gone":    {2, -1, span(9, 10)},
		"middle short": {1, 2500, span(7, 8)},
		"last short":   {2, 1500, span(10, 10)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 0)
			r.add(10, 1000)
			r.reopen()
			file := r.files(".log")[c.segment]
			if c.size < 0 {
				r.must(r.disk.Remove(file))
				r.must(r.disk.SyncDir("s"))
			} else {
				r.edit(file, func(f store.File) error { return f.Truncate(c.size) })
			}
			_, err := r.Read(c.lost[0])
			wantError(t, err, store.ErrCorrupt)
			r.wantLoss(r.Incarnation(), c.lost...)
		})
	}
}

func TestDamagedIndexIsMadeAgain(t *testing.T) {
	for _, at := range []int{0, 10, 30, 125} {
		r := newRig(t, 0)
		r.add(10, 1000)
		r.reopen()
		name := r.files(".idx")[0]
		sound := r.disk.Files()[name]
		r.overwrite(name, int64(at), []byte{^sound[at]})
		if r.wantLoss(r.Incarnation()); !bytes.Equal(r.disk.Files()[name], sound) {
			t.Errorf("damage at %d: the index was not made again", at)
		}
	}
}

func TestEitherCopyOfTheHeaderIsEnough(t *testing.T) {
	for _, at := range []int{0, 17, 25, 60, 512, 512 + 17, 512 + 60} {
		r := newRig(t, 0)
		r.add(10, 1000)
		r.erase(2)
		r.reopen()
		r.disk.Rot(control, at)
		r.wantLoss(r.Incarnation())
	}
}

func TestLostControlFileLosesNoEntry(t *testing.T) {
	r := newRig(t, 0)
	r.add(12, 700)
	r.erase(2, 9, 11)
	r.must(r.Close())
	before := r.Incarnation()
	r.must(r.disk.Remove(control))
	r.open()
	if r.checkOpened(); !r.Recovery().Restored || r.Incarnation() == before {
		t.Errorf("got %+v", r.Recovery())
	}
}

func TestABodyCannotPassForEntries(t *testing.T) {
	donor := newRig(t, 0)
	donor.add(3, 50)
	donor.sync()
	r := newRig(t, 1)
	_, err := r.Append(nil, donor.disk.Files()[donor.files(".log")[0]])
	r.must(err)
	r.serial = 100
	r.add(2, 50)
	r.reopen()
	r.disk.Rot(r.files(".log")[0], 9)
	r.wantLoss(r.Incarnation(), 1)
}

// FuzzOpen overwrites part of a file. Whatever opens must serve only true entries.
func FuzzOpen(f *testing.F) {
	for file := range uint8(6) {
		f.Add(file, uint16(20), uint16(9000), []byte{1, 2, 3})
		f.Add(file, uint16(1024), uint16(1100), []byte{9, 0, 0, 0, 1, 1, 1})
	}
	f.Fuzz(func(t *testing.T, file uint8, off, size uint16, junk []byte) {
		r := newRig(t, 0)
		r.add(12, 800)
		r.erase(3, 11)
		r.must(r.Close())
		before, names := r.Incarnation(), r.files("")
		name := names[int(file)%len(names)]
		r.overwrite(name, int64(off), junk)
		r.edit(name, func(f store.File) error { return f.Truncate(int64(size)) })
		if err := r.tryOpen(); err != nil {
			wantError(t, err, store.ErrFormat)
			return
		}
		found := 0
		r.must(r.Replay(func(ref store.Ref, meta []byte) error {
			found++
			body, err := r.Read(ref)
			if !bytes.Equal(meta, r.held[ref].meta) || err == nil && !bytes.Equal(body, r.held[ref].body) {
				t.Fatalf("entry %d is not what was appended", ref)
			}
			return nil
		}))
		if found < len(r.held) && r.Incarnation() == before {
			t.Fatal("entries were lost in silence")
		}
		r.add(1, 10)
		r.sync()
	})
}
