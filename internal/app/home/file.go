package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/schema"
)

// File is a value kept as a JSON file at the top of a home. It is safe for
// concurrent use, and reading never waits for the disk.
type File[T any] struct {
	write   func(T) error
	writing sync.Mutex
	value   atomic.Pointer[T]
	found   bool
}

// Load reads the file called name, which must end in ".json". A missing file holds
// the zero value. If the home has a passphrase, the file is sealed.
func Load[T any](h *Home, name string) (*File[T], error) {
	if h.transient != nil {
		return newTransientFile(*new(T)), nil
	}
	files, path := h.Files(), h.Path(name)
	if name == CardFile {
		files = h.plainFiles()
	} else if h.sealed && h.key == nil {
		return nil, errLocked()
	}
	value, found, err := readJSON[T](files, path)
	f := newFile(value, func(value T) error {
		text := encode(value)
		if name != CardFile { // That is signed, and other programs may read it.
			text = withChecksum(text)
		}
		if err := save(files, path, text); err != nil {
			return err
		}
		h.count(name, true)
		return nil
	})
	if f.found = found; err == nil {
		h.count(name, found)
	}
	return f, err
}

// Found reports whether [Load] read the value from a sound file.
func (f *File[T]) Found() bool { return f.found }

// checksumLine starts a file's last line. Releases up to 0.5.0 wrote none.
const checksumLine = "\ncrc32 "

func withChecksum(text []byte) []byte {
	return fmt.Appendf(slices.Clip(text), "%s%08x\n", checksumLine, crc32.ChecksumIEEE(text))
}

var errChecksum = errors.New("it does not match the checksum in its last line, which must go if you edit it")

func newFile[T any](value T, write func(T) error) *File[T] {
	f := &File[T]{write: write}
	f.value.Store(&value)
	return f
}

func readJSON[T any](files atrest.Files, path string) (value T, found bool, err error) {
	text, err := files.ReadFile(path)
	if body, _, summed := bytes.Cut(text, []byte(checksumLine)); summed && !bytes.Equal(withChecksum(body), text) {
		err = errChecksum
	} else if err == nil {
		err = json.Unmarshal(body, &value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return *new(T), false, damaged(path, err)
	}
	return value, err == nil, nil
}

func damaged(path string, cause error) error {
	return schema.Errorf(schema.CodeDamaged, "cannot read %s: %v", path, cause).WithHint("repair the file or restore it from a backup")
}

// Get returns the value. The caller must not change what it refers to.
func (f *File[T]) Get() T { return *f.value.Load() }

// Update replaces the value by what change makes of it, durably. change must
// copy any map or slice before altering it. If change or the write fails, the
// value stays as it was. An equal value costs no write.
func (f *File[T]) Update(change func(T) (T, error)) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	old := f.Get()
	value, err := change(old)
	if err != nil {
		return err
	}
	if bytes.Equal(encode(value), encode(old)) {
		return nil
	}
	return f.set(value)
}

// Set is [File.Update] for a value that is known to differ.
func (f *File[T]) Set(value T) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.set(value)
}

func (f *File[T]) set(value T) error {
	if err := f.write(value); err != nil {
		return err
	}
	f.value.Store(&value)
	return nil
}

// Rewrite writes the value as it is.
func (f *File[T]) Rewrite() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.write(f.Get())
}

// encode panics only on a type that has no JSON form, which is a mistake in the program.
func encode(value any) []byte {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(text, '\n')
}

func save(files atrest.Files, path string, data []byte) error {
	if err := files.WriteFile(path, data, osfile.Durable); err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	return nil
}

func writeFile(path string, data []byte, d osfile.Durability) error {
	if err := osfile.Replace(path, bytes.NewReader(data), d); err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	return nil
}
