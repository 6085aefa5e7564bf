package atrest

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"harborline/internal/base/osfile"
)

// Files is a place for small files that are written whole.
type Files interface {
	ReadFile(path string) ([]byte, error)
	// WriteFile is [osfile.Replace], and makes the directory if need be.
	WriteFile(path string, content []byte, d osfile.Durability) error
	Remove(path string) error
	// List returns the names in a directory, in order. No file may be being written there.
	List(dir string) ([]string, error)
}

// Disk is the [Files] of the operating system, sealed if there is a key.
type Disk struct{ Key *Key }

// ReadFile implements [Files].
func (d Disk) ReadFile(path string) ([]byte, error) { return d.Key.ReadFile(path) }

// WriteFile implements [Files].
func (d Disk) WriteFile(path string, content []byte, durability osfile.Durability) error {
	err := d.Key.Replace(path, bytes.NewReader(content), durability)
	if errors.Is(err, fs.ErrNotExist) {
		if err = makeDirs(filepath.Dir(path)); err == nil {
			err = d.Key.Replace(path, bytes.NewReader(content), durability)
		}
	}
	return err
}

// Remove implements [Files].
func (Disk) Remove(path string) error { return os.Remove(path) }

// List implements [Files]. It first deletes what a crash left of a write.
func (Disk) List(dir string) (names []string, err error) {
	osfile.Sweep(dir)
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// Nowhere is a [Files] that keeps nothing.
type Nowhere struct{}

// ReadFile implements [Files].
func (Nowhere) ReadFile(string) ([]byte, error) { return nil, fs.ErrNotExist }

// WriteFile implements [Files].
func (Nowhere) WriteFile(string, []byte, osfile.Durability) error { return nil }

// Remove implements [Files].
func (Nowhere) Remove(string) error { return nil }

// List implements [Files].
func (Nowhere) List(string) ([]string, error) { return nil, nil }
