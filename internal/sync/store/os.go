package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline/internal/base/osfile"
)

// OS is the operating system's file system.
const OS = osFS(0)

type osFS int

func (o osFS) MkdirAll(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if parent != dir {
		if err := o.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDir(parent)
}

func (osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (osFS) Open(name string) (File, error)   { return openFile(name, os.O_RDWR) }
func (osFS) Create(name string) (File, error) { return openFile(name, os.O_RDWR|os.O_CREATE) }
func (osFS) Rename(from, to string) error     { return os.Rename(from, to) }
func (osFS) Remove(name string) error         { return os.Remove(name) }
func (osFS) SyncDir(dir string) error         { return osfile.SyncDir(dir) }

type osFile struct {
	*os.File
	locked bool
}

func openFile(name string, flags int) (File, error) {
	f, err := os.OpenFile(filepath.Clean(name), flags|openQuickly, 0o600)
	if err != nil {
		return nil, err
	}
	return &osFile{File: f}, nil
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Zero(off, n int64) error {
	if n >= punchSize && f.punch(off, n) == nil {
		return nil
	}
	zeros := make([]byte, min(n, largeChunk))
	for end := off + n; off < end; off += int64(len(zeros)) {
		if _, err := f.WriteAt(zeros[:min(int64(len(zeros)), end-off)], off); err != nil {
			return err
		}
	}
	return nil
}
