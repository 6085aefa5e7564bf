package check

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"harborline/internal/sync/store"
	"harborline/load/check/history"
)

// FS wraps a peer's file system. It reads the entry headers in the bytes that
// the store writes, and records how far each real fsync reached.
func (r *Recorder) FS(inner store.FS) store.FS { return &watchedFS{FS: inner, recorder: r} }

type watchedFS struct {
	store.FS
	recorder *Recorder

	mu       sync.Mutex
	segments []*segment // from the oldest that is not known to be durable
	durable  uint64
}

// segment is the progress of one log file, in refs of whole entries.
type segment struct {
	name            string
	written, synced uint64
	unlisted        bool // created, and its directory not yet synced
}

func (w *watchedFS) Open(name string) (store.File, error) {
	f, err := w.FS.Open(name)
	return w.watch(f, name, false), err
}

func (w *watchedFS) Create(name string) (store.File, error) {
	f, err := w.FS.Create(name)
	return w.watch(f, name, true), err
}

func (w *watchedFS) watch(f store.File, name string, created bool) store.File {
	if f == nil || !strings.HasSuffix(name, ".log") {
		return f
	}
	return &watchedFile{File: f, fs: w, name: name, created: created, next: -1}
}

func (w *watchedFS) SyncDir(dir string) error {
	w.mu.Lock()
	before := slices.Clone(w.segments)
	w.mu.Unlock()
	if err := w.FS.SyncDir(dir); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range before {
		s.unlisted = false
	}
	w.advance()
	return nil
}

func (w *watchedFS) find(name string) *segment {
	for _, s := range w.segments {
		if s.name == name {
			return s
		}
	}
	return nil
}

// advance records the longest prefix of the log that is now durable.
func (w *watchedFS) advance() {
	durable := w.durable
	for len(w.segments) > 0 && !w.segments[0].unlisted {
		s := w.segments[0]
		if durable = max(durable, s.synced); s.synced < s.written {
			break
		}
		w.segments = w.segments[1:]
	}
	if durable > w.durable {
		w.durable = durable
		w.recorder.add(history.Event{Kind: evSynced, A: durable}, nil)
	}
}

// watchedFile follows consecutive writes to a segment. An entry is a 32-byte
// header, with its ref at 8 and the sizes of its two parts at 16 and 20.
type watchedFile struct {
	store.File
	fs      *watchedFS
	name    string
	created bool

	next   int64 // where the next append starts, or -1
	header [32]byte
	filled int // bytes of the header so far
	left   int // bytes of the entry after its header that are still to come
}

func (f *watchedFile) WriteAt(p []byte, off int64) (int, error) {
	n, err := f.File.WriteAt(p, off)
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if err != nil || f.next >= 0 && off != f.next {
		return n, err // a failed write is repeated whole, and a rewrite adds nothing
	}
	f.next = off + int64(n)
	if ref := f.follow(p); ref > 0 {
		s := f.fs.find(f.name)
		if s == nil {
			s = &segment{name: f.name, unlisted: f.created}
			f.fs.segments, f.created = append(f.fs.segments, s), false
		}
		s.written = max(s.written, ref)
	}
	return n, nil
}

// follow returns the ref of the last entry that p completes, or zero.
func (f *watchedFile) follow(p []byte) (ref uint64) {
	for le := binary.LittleEndian; len(p) > 0; {
		if f.filled < len(f.header) {
			n := copy(f.header[f.filled:], p)
			if f.filled, p = f.filled+n, p[n:]; f.filled < len(f.header) {
				break
			}
			f.left = int(le.Uint32(f.header[16:]) + le.Uint32(f.header[20:]))
		}
		n := min(f.left, len(p))
		if f.left, p = f.left-n, p[n:]; f.left == 0 {
			ref, f.filled = le.Uint64(f.header[8:]), 0
		}
	}
	return ref
}

func (f *watchedFile) Sync() error {
	f.fs.mu.Lock()
	s := f.fs.find(f.name)
	var covered uint64
	if s != nil {
		covered = s.written
	}
	f.fs.mu.Unlock()
	if err := f.File.Sync(); err != nil || s == nil {
		return err
	}
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	s.synced = max(s.synced, covered)
	f.fs.advance()
	return nil
}
