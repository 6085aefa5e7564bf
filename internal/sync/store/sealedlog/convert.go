package sealedlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/sync/store"
)

// nextControlName holds the converted control file until that has been written in place.
const nextControlName = "control.next"

// IsLog reports whether a directory is a store's.
func IsLog(dir string) bool {
	for _, pattern := range []string{controlName, "*" + segmentExt, "*" + segmentExt + ".sealed-*"} {
		if found, _ := fs.Glob(os.DirFS(dir), pattern); len(found) > 0 { // the patterns are sound
			return true
		}
	}
	return false
}

// Convert puts a closed store in the state given, a segment at a time. One is
// removed only once its copy is durable, so calling it again finishes what a crash
// interrupted. Indexes and drafts are dropped: the store makes them again.
func Convert(dir string, key *atrest.Key, to atrest.State) error {
	osfile.Sweep(dir)
	names, err := store.OS.List(dir)
	if err != nil {
		return err
	}
	s := newFS(store.OS, key)
	for _, stored := range names {
		name, sealed := strings.CutSuffix(stored, s.mark)
		if !hasEntries(name) || atrest.State(sealed) == to {
			continue
		}
		from, into := filepath.Join(dir, stored), filepath.Join(dir, name)
		if to == atrest.Sealed {
			into = s.onDisk(into)
		}
		if filepath.Ext(name) == segmentExt {
			if err := s.recode(filepath.Join(dir, name), into, to); err != nil {
				return fmt.Errorf("rewriting %s: %w", from, osfile.Cause(err))
			}
		}
		if err := os.Remove(from); err != nil {
			return err
		}
	}
	if err := s.convertControl(dir, to); err != nil {
		return err
	}
	// A file that came back after a power cut would overwrite its copy, which may have changed.
	return osfile.SyncDir(dir)
}

// recode durably writes a copy of a file of the store, which is not in the state given, that is.
func (s *sealedFS) recode(name, into string, to atrest.State) error {
	if to == atrest.Plain {
		f, err := s.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		size, err := f.Size()
		if err != nil {
			return err
		}
		return osfile.Replace(into, io.NewSectionReader(f, 0, size), osfile.Durable)
	}
	plain, err := os.Open(filepath.Clean(name))
	if err != nil {
		return err
	}
	defer func() { _ = plain.Close() }() // it was only read
	return osfile.Replace(into, &sealer{plain: bufio.NewReaderSize(plain, batchSectors*capacity), codec: codec{aead: s.cipherOf(name)}}, osfile.Durable)
}

// sealer reads a plain file as sectors.
type sealer struct {
	plain io.Reader
	codec
	next int64
}

func (s *sealer) Read(b []byte) (int, error) {
	for len(s.sectors) < len(b) {
		s.page = page{}
		n, err := io.ReadFull(s.plain, s.page[:capacity])
		if errors.Is(err, io.EOF) && len(s.sectors) > 0 {
			break
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return 0, err
		}
		s.page.setLength(n)
		s.seal(s.next)
		s.next++
	}
	n := copy(b, s.sectors)
	s.sectors = append(s.sectors[:0], s.sectors[n:]...)
	return n, nil
}

// convertControl writes the control file in place, since a new file would make the store pass for a copy.
func (s *sealedFS) convertControl(dir string, to atrest.State) error {
	control, next := filepath.Join(dir, controlName), filepath.Join(dir, nextControlName)
	if err := pour(next, control); err != nil {
		return err
	}
	content, err := os.ReadFile(control)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	c, state := codec{aead: s.cipherOf(control)}, atrest.Plain
	for at := 0; at+sectorSize <= len(content); at += sectorSize {
		if c.open(content[at:at+sectorSize], int64(at/sectorSize)) {
			state = atrest.Sealed
		}
	}
	if state == to {
		return nil
	}
	if err := s.recode(control, next, to); err != nil {
		return err
	}
	return pour(next, control)
}

// pour durably moves a file's content, if there is such a file, into another.
func pour(from, into string) error {
	content, err := os.ReadFile(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	f, err := store.OS.Create(into)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(content, 0)
	if err := errors.Join(err, f.Truncate(int64(len(content))), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Remove(from)
}
