// Package store is a durable log of entries, each a small meta and a body.
//
// Append only copies into memory. Flush hands that to the operating system, and
// Sync makes it durable. After a crash a prefix of the appends survives, which
// includes all that Sync reported. The store starts no goroutine and no timer.
// Every method is safe for concurrent use. docs/reference/store.md describes the files.
package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// Ref names an entry. Refs count from 1 in the order of appending, and one that
// was durable is never given to another entry.
type Ref uint64

// Errors that callers tell apart with errors.Is.
var (
	ErrNotFound = errors.New("no such entry in the store")
	ErrCorrupt  = errors.New("stored data is damaged")
	ErrFull     = errors.New("the disk is full or failing; free some space or check the disk")
	ErrTooLarge = errors.New("entry is too large for the store")
	ErrLocked   = errors.New("another process has the store open; stop it first")
	ErrFormat   = errors.New("the store has an unknown format; use the newer release that wrote it")
	ErrClosed   = errors.New("the store is closed")
)

// Store is an open log. It holds at most two descriptors while idle.
type Store struct {
	fs          FS
	dir         string
	segmentSize int64
	pageSize    int
	control     File
	recovery    Recovery
	incarnation [16]byte
	maxReserve  atomic.Int64
	sole        bool
	expected    bool
	loss        atomic.Bool

	// Locks are taken in the order tidyMu, syncMu, flushMu, readMu, headMu, mu.
	// Append takes only mu, which is never held during I/O.
	syncMu  sync.Mutex   // one syncer
	flushMu sync.Mutex   // one writer at the end of the log
	readMu  sync.RWMutex // excludes readers while entries are dropped or moved

	tidyMu  sync.Mutex // one eraser, compactor or writer of indexes
	doomed  []Ref      // dropped entries whose erasure is not yet recorded
	erasing bool       // an erasure is recorded and not yet finished
	litter  []string   // files that it has yet to remove

	headMu    sync.Mutex
	head      header
	headBytes [sectorSize + headerSize]byte

	mu        sync.Mutex
	segments  []*segment // all, in order
	unsynced  []*segment // those with appends that are not yet durable
	unindexed []*segment // sealed and durable, with no index file
	buffer    buffer
	recent    recentPages
	last      Ref
	durable   Ref
	entries   uint64
	size      int64
	writeErr  error // why the last Flush failed
	syncErr   error // why the last Sync failed
	closed    bool
}

// Last returns the Ref of the latest append, or 0.
func (s *Store) Last() Ref {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// Durable returns the Ref up to which the log is durable.
func (s *Store) Durable() Ref {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.durable
}

// Refusing reports whether Append fails until a Commit has succeeded.
func (s *Store) Refusing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.writeErr != nil || s.syncErr != nil
}

// Size returns the bytes of all the entries held, with their headers.
func (s *Store) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size
}

// Incarnation names this store's history. It is the same after a restart or a
// crash, and differs if Open found anything that Recovery reports.
func (s *Store) Incarnation() [16]byte { return s.incarnation }

// Recovery returns what Open found.
func (s *Store) Recovery() Recovery { return s.recovery }

// Close syncs the store and releases it. Closing it again does nothing.
func (s *Store) Close() error {
	s.mu.Lock()
	again := s.closed
	s.closed = true
	s.mu.Unlock()
	if again {
		return nil
	}
	s.tidyMu.Lock()
	defer s.tidyMu.Unlock()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	err := s.commit()
	s.writeIndexes()

	s.flushMu.Lock()
	defer s.flushMu.Unlock()
	for _, seg := range s.segments {
		err = errors.Join(err, seg.closeFile())
	}
	if err == nil && !s.erasing && len(s.doomed) == 0 {
		s.markClosed()
	}
	return errors.Join(err, s.control.Close())
}

func (s *Store) path(name string) string { return filepath.Join(s.dir, name) }

func (s *Store) checkOpen() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return ErrClosed
	}
	return nil
}

// with runs use on a file that is open only meanwhile.
func (s *Store) with(open func(string) (File, error), name string, use func(File) error) error {
	return with(open, s.path(name), use)
}

func with(open func(string) (File, error), path string, use func(File) error) error {
	f, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

func failing(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrFull, cause)
}
