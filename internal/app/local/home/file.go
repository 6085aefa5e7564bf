package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strconv"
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
	return load(h, name, func(old T) T { return old })
}

// load passes the value of a file that has been put back through distrust.
func load[T any](h *Home, name string, distrust func(T) T) (*File[T], error) {
	path := h.Path(name)
	switch {
	case h.transient != nil:
		return newTransientFile(*new(T)), nil
	case name == CardFile: // That is signed, other programs may read it, and it is read before the home is unlocked.
		return loadUncounted[T](h.plainFiles(), path, func(text []byte) []byte { return text })
	case h.sealed && h.key == nil:
		return nil, errLocked()
	case name == censusFile:
		return loadUncounted[T](h.Files(), path, func(text []byte) []byte { return withChecksum(text, 0) })
	}
	files := h.Files()
	t, unlock := h.lockTally()
	value, last, found, err := readJSON[T](files, path)
	putBack := t.isPutBack(name, last)
	h.noteWrite(t, name, last.number)
	unlock()
	f := newFile(value, func(value T) error {
		t, unlock := h.lockTally()
		defer unlock()
		number := t.Writes[name] + 1
		if err := save(files, path, withChecksum(encode(value), number)); err != nil {
			return err
		}
		h.noteWrite(t, name, number)
		h.count(name, true)
		return nil
	})
	if f.found = found; putBack {
		f.goOnFrom(distrust(value), h.countPutBack(name))
	} else if err == nil {
		h.count(name, found)
	}
	return f, err
}

func loadUncounted[T any](files atrest.Files, path string, finish func([]byte) []byte) (*File[T], error) {
	value, _, found, err := readJSON[T](files, path)
	f := newFile(value, func(value T) error { return save(files, path, finish(encode(value))) })
	f.found = found
	return f, err
}

// goOnFrom gives a file that was put back its value. A full disk must not stop the start: the file then stays as it is, for the next one to notice.
func (f *File[T]) goOnFrom(value T, counting error) {
	if f.value.Store(&value); counting == nil {
		_ = f.write(value)
	}
}

// Found reports whether [Load] read the value from a sound file.
func (f *File[T]) Found() bool { return f.found }

// checksumLine starts a file's last line. Releases up to 0.5.0 wrote none.
const checksumLine = "\ncrc32 "

// writeField follows the checksum, and has the number of the write. Releases up to 0.6.0 wrote none.
const writeField = " write "

func withChecksum(text []byte, number uint64) []byte {
	var field []byte
	if number > 0 {
		field = fmt.Append(nil, writeField, number)
	}
	return fmt.Appendf(slices.Clip(text), "%s%08x%s\n", checksumLine, crc32.Update(crc32.ChecksumIEEE(text), crc32.IEEETable, field), field)
}

var errChecksum = errors.New("it does not match the checksum in its last line, which must go if you edit it")

func newFile[T any](value T, write func(T) error) *File[T] {
	f := &File[T]{write: write}
	f.value.Store(&value)
	return f
}

func readJSON[T any](files atrest.Files, path string) (value T, last stamp, found bool, err error) {
	text, err := files.ReadFile(path)
	body, line, summed := bytes.Cut(text, []byte(checksumLine))
	_, digits, _ := bytes.Cut(bytes.TrimSpace(line), []byte(writeField))
	number, _ := strconv.ParseUint(string(digits), 10, 64) // The checksum covers it.
	if summed && !bytes.Equal(withChecksum(body, number), text) {
		err = errChecksum
	} else if err == nil {
		err = json.Unmarshal(body, &value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return *new(T), stamp{}, false, damaged(path, err)
	}
	return value, stamp{number, summed}, err == nil, nil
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
