// Package scratchfs is a file system for a store that must end with its process, however that ends.
package scratchfs

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"harborline/internal/sync/store"
)

// FS deletes each of its files from the temporary directory as soon as it is
// open, so only memory knows their names. Their blocks may outlast them on the
// disk, so write only what is sealed under a key that is not kept.
type FS struct {
	mu    sync.Mutex
	files map[string]*scratchFile
}

// New returns an empty file system.
func New() *FS { return &FS{files: map[string]*scratchFile{}} }

// scratchFile stays open until it is removed.
type scratchFile struct {
	store.File
	// undeleted is its path where an open file cannot be deleted, as on Windows.
	undeleted string
}

func (*scratchFile) Close() error { return nil }
func (*scratchFile) Sync() error  { return nil }

func (f *scratchFile) destroy() error {
	if err := f.File.Close(); err != nil || f.undeleted == "" {
		return err
	}
	return os.Remove(f.undeleted)
}

// MkdirAll implements [store.FS].
func (*FS) MkdirAll(string) error { return nil }

// SyncDir implements [store.FS].
func (*FS) SyncDir(string) error { return nil }

// List implements [store.FS].
func (s *FS) List(dir string) (names []string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		if filepath.Dir(name) == filepath.Clean(dir) {
			names = append(names, filepath.Base(name))
		}
	}
	return names, nil
}

// Open implements [store.FS].
func (s *FS) Open(name string) (store.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.files[name]; f != nil {
		return f, nil
	}
	return nil, fs.ErrNotExist
}

// Create implements [store.FS].
func (s *FS) Create(name string) (store.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[name] == nil {
		path := filepath.Join(os.TempDir(), rand.Text())
		f, err := store.OS.Create(path)
		if os.Remove(path) == nil {
			path = ""
		}
		if err != nil {
			return nil, err
		}
		s.files[name] = &scratchFile{f, path}
	}
	return s.files[name], nil
}

// Rename implements [store.FS].
func (s *FS) Rename(from, to string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, err := s.take(from)
	if err == nil {
		s.files[to] = f
	}
	return err
}

// Remove implements [store.FS].
func (s *FS) Remove(name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, err := s.take(name)
	if err != nil {
		return err
	}
	return f.destroy()
}

func (s *FS) take(name string) (*scratchFile, error) {
	f := s.files[name]
	if f == nil {
		return nil, fs.ErrNotExist
	}
	delete(s.files, name)
	return f, nil
}

// Close removes every file.
func (s *FS) Close() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		err = errors.Join(err, f.destroy())
	}
	clear(s.files)
	return err
}
