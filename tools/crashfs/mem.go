// Package crashfs has file systems that lose what a real one may lose, for tests
// and the load tool. The product does not link it.
//
// Mem is a disk in memory that can crash, fill up, fail and rot. DropUnsynced
// makes a killed process lose its unsynced writes on a real disk.
package crashfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"harborline/internal/sync/store"
)

// ErrCrashed is the answer to anything done with a file opened before a crash.
var ErrCrashed = errors.New("the machine has crashed")

// Op is a kind of operation that changes the disk.
type Op string

// The operations that a fault can strike.
const (
	Create   Op = "create"
	Write    Op = "write"
	Truncate Op = "truncate"
	Sync     Op = "sync"
	Rename   Op = "rename"
	Remove   Op = "remove"
	SyncDir  Op = "syncdir"
)

// Mem is a store.FS in memory. Given the same seed and calls, it loses the same
// data. It is safe for concurrent use.
type Mem struct {
	mu       sync.Mutex
	rng      *rand.Rand
	names    map[string]*inode
	durable  map[string]*inode // the names as of each directory's last sync
	changes  []change          // since then
	inodes   uint64
	boot     int
	open     int
	capacity int64
	fault    func(Op, string) error
	readErr  error
}

// change makes a name, removes one, or does both at once.
type change struct {
	dir, from, to string
	node          *inode
}

func (c change) apply(names map[string]*inode) {
	if names[c.from] == c.node {
		delete(names, c.from)
	}
	if c.to != "" {
		names[c.to] = c.node
	}
}

// New returns an empty disk of unlimited size.
func New(seed uint64) *Mem {
	return &Mem{
		rng:   rand.New(rand.NewPCG(seed, 0)),
		names: map[string]*inode{}, durable: map[string]*inode{}, capacity: -1,
	}
}

// Crash cuts the power. Any of the unsynced sectors and directory changes
// survive, in no order. Open files fail from now on, and their locks are gone.
// Abandon the stores that were open, and open new ones.
func (m *Mem) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	// Losing everything, nothing and almost nothing are the interesting cases.
	odds := []float64{0, 0.5, 0.9, 0.99, 1}[m.rng.IntN(5)]
	survives := func() bool { return m.rng.Float64() < odds }
	for _, c := range m.changes {
		if survives() {
			c.apply(m.durable)
		}
	}
	m.names, m.changes = maps.Clone(m.durable), nil
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		m.names[name].crash(m.rng, survives)
	}
	m.reboot()
}

// Kill is like Crash, but only the process dies: unsynced writes stay readable,
// and stay unsynced.
func (m *Mem) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reboot()
}

func (m *Mem) reboot() {
	m.boot++
	m.open = 0
	for _, node := range m.names {
		node.locked = false
	}
}

// SetCapacity makes writes that take the disk past n bytes stop there with
// ENOSPC. A negative n lifts the limit.
func (m *Mem) SetCapacity(n int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = n
}

// SetFault has fault called before each operation that changes the disk, and
// fails the operation with its error. A failed Sync behaves as on Linux: the
// data stays readable, but is no longer due to be written, and every descriptor
// open on the file gets the error once. fault must not call the Mem.
func (m *Mem) SetFault(fault func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// FailReads makes every read of a file fail with an error, or with nil work again.
func (m *Mem) FailReads(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.readErr = err
}

func (m *Mem) strike(op Op, name string) error {
	if m.fault == nil {
		return nil
	}
	return pathError(op, name, m.fault(op, name))
}

func pathError(op Op, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(op), Path: name, Err: err}
}

// Rot inverts one stored byte of a file, and reports whether there is one.
func (m *Mem) Rot(name string, off int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	node := m.names[filepath.Clean(name)]
	if node == nil {
		return false
	}
	if node.diverge(); off < 0 || off >= min(len(node.cache), len(node.disk)) {
		return false
	}
	node.cache[off] ^= 0xff
	node.disk[off] ^= 0xff
	return true
}

// Files returns a copy of the content of every file, by name.
func (m *Mem) Files() map[string][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	files := make(map[string][]byte, len(m.names))
	for name, node := range m.names {
		files[name] = slices.Clone(node.cache)
	}
	return files
}

// Copy returns a backup: another disk with the same content in different files.
func (m *Mem) Copy() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	backup := New(m.rng.Uint64())
	backup.inodes = m.inodes
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		node := backup.newInode()
		node.replace(m.names[name].cache)
		backup.names[name], backup.durable[name] = node, node
	}
	return backup
}

// Snapshot is a Copy whose files pass for the very same ones, as those in a snapshot of a whole disk do.
func (m *Mem) Snapshot() *Mem {
	snapshot := m.Copy()
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, node := range snapshot.names {
		if original := m.names[name]; original != nil {
			node.number, node.replaced = original.number, original.replaced
		}
	}
	return snapshot
}

// Restore writes a backup's files over this disk's, in place, as a crashed or stopped machine's operator would.
// Files that the backup lacks are left as they are.
func (m *Mem) Restore(backup *Mem) {
	files := backup.Files()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		node := m.names[name]
		if node == nil {
			node = m.newInode()
		}
		node.replaced++
		node.replace(files[name])
		m.names[name], m.durable[name] = node, node
	}
}

// Used returns the total length of the files.
func (m *Mem) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used()
}

func (m *Mem) used() (n int64) {
	for _, node := range m.names {
		n += int64(len(node.cache))
	}
	return n
}

// Descriptors returns the number of open files.
func (m *Mem) Descriptors() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.open
}

func (m *Mem) newInode() *inode {
	m.inodes++
	return &inode{number: m.inodes, dirty: map[int]bool{}}
}

// MkdirAll does nothing, because a Mem has every directory.
func (*Mem) MkdirAll(string) error { return nil }

// List implements store.FS.
func (m *Mem) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var names []string
	for name := range m.names {
		if filepath.Dir(name) == filepath.Clean(dir) {
			names = append(names, filepath.Base(name))
		}
	}
	slices.Sort(names)
	return names, nil
}

// Open implements store.FS.
func (m *Mem) Open(name string) (store.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.openFile(filepath.Clean(name))
}

func (m *Mem) openFile(name string) (store.File, error) {
	node := m.names[name]
	if node == nil {
		return nil, pathError("open", name, fs.ErrNotExist)
	}
	m.open++
	return &memFile{mem: m, node: node, name: name, boot: m.boot, failuresSeen: node.failures}, nil
}

// Create implements store.FS.
func (m *Mem) Create(name string) (store.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if name = filepath.Clean(name); m.names[name] == nil {
		if err := m.strike(Create, name); err != nil {
			return nil, err
		}
		m.record(change{dir: filepath.Dir(name), to: name, node: m.newInode()})
	}
	return m.openFile(name)
}

// Rename implements store.FS, within one directory.
func (m *Mem) Rename(from, to string) error {
	if filepath.Dir(from) != filepath.Dir(to) {
		return pathError(Rename, from, syscall.EXDEV)
	}
	return m.move(Rename, filepath.Clean(from), filepath.Clean(to))
}

// Remove implements store.FS.
func (m *Mem) Remove(name string) error { return m.move(Remove, filepath.Clean(name), "") }

func (m *Mem) move(op Op, from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names[from] == nil {
		return pathError(op, from, fs.ErrNotExist)
	}
	if err := m.strike(op, from); err != nil {
		return err
	}
	m.record(change{dir: filepath.Dir(from), from: from, to: to, node: m.names[from]})
	return nil
}

func (m *Mem) record(c change) {
	c.apply(m.names)
	m.changes = append(m.changes, c)
}

// SyncDir implements store.FS.
func (m *Mem) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir = filepath.Clean(dir)
	if err := m.strike(SyncDir, dir); err != nil {
		return err
	}
	m.changes = slices.DeleteFunc(m.changes, func(c change) bool {
		if c.dir == dir {
			c.apply(m.durable)
		}
		return c.dir == dir
	})
	return nil
}
