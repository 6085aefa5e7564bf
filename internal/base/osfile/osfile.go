// Package osfile holds the file operations that must be done the same way
// everywhere: above all, the sequence that replaces a file safely.
package osfile

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// Durability says whether a write must survive a power failure.
type Durability bool

// A Cached write is whole or absent after a process dies. A Durable one is also on the disk.
const (
	Cached  Durability = false
	Durable Durability = true
)

const tempPrefix = "."

// Replace gives path the content, readable by its owner alone. A failure or a
// crash leaves either the old content or the new.
func Replace(path string, content io.Reader, d Durability) error {
	dir := filepath.Dir(path)
	temp, err := os.CreateTemp(dir, tempPrefix+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = io.Copy(temp, content)
	if err == nil && d == Durable {
		err = temp.Sync()
	}
	if err = cmp.Or(err, temp.Close()); err == nil {
		err = os.Rename(temp.Name(), path)
	}
	if err != nil {
		_ = os.Remove(temp.Name()) // the first error is the one to report
		return err
	}
	if d == Cached {
		return nil
	}
	if runtime.GOOS == "windows" {
		return syncRenamed(path)
	}
	return SyncDir(dir)
}

// syncRenamed flushes a file under its new name. On NTFS that commits the journal, and the rename with it.
func syncRenamed(path string) error {
	file, err := os.OpenFile(filepath.Clean(path), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Sweep deletes what a crash during Replace left in dir. No Replace may be in
// progress there, and no name that matters may start with a dot.
func Sweep(dir string) {
	files, _ := os.ReadDir(dir) // what stays is harmless, and the next sweep tries again
	for _, file := range files {
		if strings.HasPrefix(file.Name(), tempPrefix) {
			_ = os.Remove(filepath.Join(dir, file.Name()))
		}
	}
}

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" {
		// There is nothing to call: NTFS journals changes to directories, and
		// flushing a file commits that journal.
		return nil
	}
	d, err := os.Open(filepath.Clean(dir))
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// Cause strips from an error the names that the system call used, which may be
// temporary or private.
func Cause(err error) error {
	if e, ok := errors.AsType[*fs.PathError](err); ok {
		return e.Err
	}
	if e, ok := errors.AsType[*os.LinkError](err); ok {
		return e.Err
	}
	return err
}
