package crashfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"harborline/internal/sync/store"
)

const sectorSize = 512

// inode is a file's content, as reads see it and as a power cut would leave it.
type inode struct {
	// replaced counts the times that Restore has written over it.
	replaced uint64
	number   uint64
	cache    []byte
	// disk is nil while the file has only been appended to. The first synced bytes of cache then stand for it, which halves a simulation's memory.
	disk     []byte
	synced   int
	dirty    map[int]bool // sectors of cache that are due to be written
	failures int          // of Sync
	locked   bool
}

// diverge gives the disk a copy of its own, before it and the cache come to differ.
func (n *inode) diverge() {
	if n.disk == nil {
		n.disk = append([]byte{}, n.cache[:n.synced]...)
	}
}

// replace gives the file other content, all of it synced.
func (n *inode) replace(content []byte) {
	n.cache, n.disk, n.synced = slices.Clone(content), nil, len(content)
}

func setLength(b []byte, n int) []byte {
	if n > cap(b) { // Files grow by many small steps, and append would copy a long one too often.
		b = slices.Grow(b, 2*n-len(b))
	}
	return append(b[:min(n, len(b))], make([]byte, max(n-len(b), 0))...)
}

func (n *inode) write(p []byte, off int) {
	if off < n.synced {
		n.diverge()
	}
	n.cache = setLength(n.cache, max(len(n.cache), off+len(p)))
	copy(n.cache[off:], p)
	n.soil(off, off+len(p))
}

func (n *inode) soil(from, to int) {
	for sector := from / sectorSize; sector*sectorSize < to; sector++ {
		n.dirty[sector] = true
	}
}

// persist gives the file on disk a length, and the dirty sectors that survive.
func (n *inode) persist(length int, survives func() bool) {
	n.disk = setLength(n.disk, length)
	for _, sector := range slices.Sorted(maps.Keys(n.dirty)) {
		if at := sector * sectorSize; at < length && survives() {
			stored := n.disk[at:min(at+sectorSize, length)]
			clear(stored[copy(stored, n.cache[min(at, len(n.cache)):]):])
		}
	}
	clear(n.dirty)
}

func (n *inode) crash(rng *rand.Rand, survives func() bool) {
	n.diverge()
	length := len(n.cache)
	if !survives() {
		length = len(n.disk) + rng.IntN(max(length-len(n.disk), 0)+1)
	}
	n.persist(length, survives)
	n.replace(n.disk)
}

type memFile struct {
	mem          *Mem
	node         *inode
	name         string
	boot         int
	failuresSeen int
	locked       bool
	closed       bool
}

// do runs action under the disk's lock, if the file is still open.
func (f *memFile) do(action func() error) error {
	f.mem.mu.Lock()
	defer f.mem.mu.Unlock()
	switch {
	case f.boot != f.mem.boot:
		return ErrCrashed
	case f.closed:
		return fs.ErrClosed
	}
	return action()
}

func (f *memFile) ReadAt(p []byte, off int64) (n int, err error) {
	err = f.do(func() error {
		if f.mem.readErr != nil {
			return f.mem.readErr
		}
		if n = copy(p, f.node.cache[min(int(off), len(f.node.cache)):]); n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *memFile) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.do(func() error {
		if err := f.mem.strike(Write, f.name); err != nil {
			return err
		}
		n = len(p)
		if f.mem.capacity >= 0 {
			longest := int64(len(f.node.cache)) + max(f.mem.capacity-f.mem.used(), 0)
			n = min(n, int(max(longest-off, 0)))
		}
		if n > 0 {
			f.node.write(p[:n], int(off))
		}
		if n < len(p) {
			return pathError(Write, f.name, syscall.ENOSPC)
		}
		return nil
	})
	return n, err
}

func (f *memFile) Zero(off, n int64) error {
	_, err := f.WriteAt(make([]byte, n), off)
	return err
}

func (f *memFile) Truncate(size int64) error {
	return f.do(func() error {
		if err := f.mem.strike(Truncate, f.name); err != nil {
			return err
		}
		if int(size) < f.node.synced {
			f.node.diverge()
		}
		f.node.soil(int(size), len(f.node.cache))
		f.node.cache = setLength(f.node.cache, int(size))
		return nil
	})
}

func (f *memFile) Sync() error {
	return f.do(func() error {
		err := f.mem.strike(Sync, f.name)
		switch {
		case err != nil:
			f.node.failures++
			f.node.diverge()
			clear(f.node.dirty)
		case f.failuresSeen != f.node.failures:
			err = pathError(Sync, f.name, syscall.EIO)
		case f.node.disk == nil:
			f.node.synced = len(f.node.cache)
			clear(f.node.dirty)
		default:
			f.node.persist(len(f.node.cache), func() bool { return true })
		}
		f.failuresSeen = f.node.failures
		return err
	})
}

func (*memFile) Reserve(_, _ int64)   {}
func (*memFile) WriteBack(_, _ int64) {}

func (f *memFile) Size() (size int64, err error) {
	err = f.do(func() error {
		size = int64(len(f.node.cache))
		return nil
	})
	return size, err
}

func (f *memFile) Lock() error {
	return f.do(func() error {
		if f.node.locked {
			return store.ErrLocked
		}
		f.node.locked, f.locked = true, true
		return nil
	})
}

func (f *memFile) Identity() (store.Identity, error) {
	return store.Identity{FileID: store.FileID{Number: f.node.number}, Changed: f.node.replaced}, nil
}

func (f *memFile) Close() error {
	return f.do(func() error {
		f.closed = true
		f.mem.open--
		if f.locked {
			f.node.locked = false
		}
		return nil
	})
}
