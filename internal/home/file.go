package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"harborline/client"
	"harborline/internal/osfile"
)

// File is a value kept as a JSON file at the top of a home. It is safe for
// concurrent use, and reading never waits for the disk.
type File[T any] struct {
	path    string
	writing sync.Mutex
	value   atomic.Pointer[T]
}

// Load reads the file called name. A missing file holds the zero value.
func Load[T any](h *Home, name string) (*File[T], error) {
	f := &File[T]{path: h.Path(name)}
	var value T
	text, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(text, &value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, client.Errorf(client.CodeDamaged, "cannot read %s: %v", f.path, err).
			WithHint("repair the file or restore it from a backup")
	}
	f.value.Store(&value)
	return f, nil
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
	text := encode(value)
	if bytes.Equal(text, encode(old)) {
		return nil
	}
	if err := writeFile(f.path, text, osfile.Durable); err != nil {
		return err
	}
	f.value.Store(&value)
	return nil
}

// encode panics only on a type that has no JSON form, which is a mistake in the program.
func encode(value any) []byte {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(text, '\n')
}

// WriteFile replaces the file called name, so that a crash leaves either the
// old content or the new.
func (h *Home) WriteFile(name string, data []byte) error {
	return writeFile(h.Path(name), data, osfile.Durable)
}

func writeFile(path string, data []byte, d osfile.Durability) error {
	if err := osfile.Replace(path, bytes.NewReader(data), d); err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	return nil
}
