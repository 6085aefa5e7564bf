package store_test

import (
	"bytes"
	"maps"
	"testing"

	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

func TestAnyOneUnreadableSectorCostsOnlyItsEntries(t *testing.T) {
	for file := range 6 { // three segments, two indexes and the control file
		for off := int64(0); ; off += store.DiskSector {
			r := newRig(t, 0)
			r.SetSegmentSize(10_000)
			r.add(26, 1000)
			r.must(r.Close())
			name := r.files("")[file]
			if file == 5 {
				name = control
			}
			if off >= int64(len(r.disk.Files()[name])) {
				break
			}
			disk := &crashfs.BadSectors{FS: r.disk}
			disk.Spoil(name, off)
			if mended, err := store.Mend(disk, "s"); mended != 1 || err != nil {
				t.Fatalf("%s at %d: mended %d: %v", name, off, mended, err)
			}
			r.fs = disk
			r.open()
			lost := 0
			for ref, want := range r.held {
				if body, err := r.Read(ref); err != nil {
					lost++
				} else if !bytes.Equal(body, want.body) {
					t.Errorf("entry %d has changed", ref)
				}
			}
			if lost > 5 {
				t.Errorf("%s at %d: %d entries are lost", name, off, lost)
			}
			r.add(1, 10)
			r.sync()
		}
	}
}

func TestADiskThatFailsEveryReadIsNotMended(t *testing.T) {
	for _, entries := range []int{1, 500} {
		r := newRig(t, 0)
		r.add(entries, 1000)
		r.must(r.Close())
		disk, before := &crashfs.BadSectors{FS: r.disk}, r.disk.Files()
		for name, data := range before {
			for off := 0; off < len(data); off += store.DiskSector {
				disk.Spoil(name, int64(off))
			}
		}
		if _, err := store.Mend(disk, "s"); err == nil || !maps.EqualFunc(before, r.disk.Files(), bytes.Equal) {
			t.Errorf("with %d entries it gave %v, or changed a file", entries, err)
		}
	}
}
