package store

import "io"

// FS is the file system under a store. OS is the real one, and package crashfs
// has others for tests. Names are paths as package filepath joins them.
type FS interface {
	// MkdirAll durably creates a private directory and any missing parents.
	MkdirAll(dir string) error
	// List returns the names of the files in dir, sorted.
	List(dir string) ([]string, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// Create is like Open, but first makes an empty file if there is none.
	Create(name string) (File, error)
	// Rename gives a closed file a name that is not in use.
	Rename(from, to string) error
	// Remove deletes a closed file.
	Remove(name string) error
	// SyncDir makes the creations, renamings and removals in dir durable.
	SyncDir(dir string) error
}

// File is an open file. A crash may keep any of the 512-byte sectors written
// since the last Sync, but does not damage bytes that were not changed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the file's length.
	Size() (int64, error)
	// Truncate shortens the file.
	Truncate(size int64) error
	// Zero makes n bytes within the file read as zeros, and may free their space.
	Zero(off, n int64) error
	// Reserve hints that the file will grow over a range. It does not change the length.
	Reserve(off, n int64)
	// WriteBack hints that a range will be synced soon. It promises nothing.
	WriteBack(off, n int64)
	// Sync makes the file's content and length durable. After a failure, what
	// was written before may never become durable unless it is written again.
	Sync() error
	// Lock takes an exclusive lock until Close, or fails with ErrLocked.
	Lock() error
	// Identity tells the file apart from its copies. It survives a renaming of its directory.
	Identity() (Identity, error)
}

// Identity is what the system says about a file that no program can set.
type Identity struct {
	FileID
	// Changed is when anything about the file last changed.
	Changed uint64
	// Backdated is set if its last change was not a write, as when a copy is given its original's time.
	Backdated bool
}

// FileID is a file's number and time of birth, where the system keeps them.
type FileID struct {
	Number, Born uint64
}
