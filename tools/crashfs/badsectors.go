package crashfs

import (
	"sync"

	"harborline/internal/sync/store"
)

// BadSectors is a file system on which some sectors cannot be read, or written in part, until they are written whole.
type BadSectors struct {
	store.FS
	bad sync.Map // of badSector
}

type badSector struct {
	name   string
	number int64
}

// Spoil makes the sector bad that has an offset of a file.
func (b *BadSectors) Spoil(name string, off int64) {
	b.bad.Store(badSector{name, off / store.DiskSector}, true)
}

// Open implements [store.FS].
func (b *BadSectors) Open(name string) (store.File, error) {
	f, err := b.FS.Open(name)
	return badFile{f, b, name}, err
}

// Create implements [store.FS].
func (b *BadSectors) Create(name string) (store.File, error) {
	f, err := b.FS.Create(name)
	return badFile{f, b, name}, err
}

type badFile struct {
	store.File
	disk *BadSectors
	name string
}

// touch fails if a range has a bad sector. A write replaces those that it covers.
func (f badFile) touch(off, end int64, write bool) error {
	for at := off - off%store.DiskSector; at < end && off < end; at += store.DiskSector {
		sector := badSector{f.name, at / store.DiskSector}
		if write && off <= at && at+store.DiskSector <= end {
			f.disk.bad.Delete(sector)
		} else if _, bad := f.disk.bad.Load(sector); bad {
			return pathError("read", f.name, store.ErrBadSector)
		}
	}
	return nil
}

func (f badFile) ReadAt(p []byte, off int64) (int, error) {
	n, err := f.File.ReadAt(p, off)
	if err := f.touch(off, off+int64(n), false); err != nil {
		clear(p)
		return 0, err
	}
	return n, err
}

func (f badFile) WriteAt(p []byte, off int64) (int, error) {
	if err := f.touch(off, off+int64(len(p)), true); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, off)
}
