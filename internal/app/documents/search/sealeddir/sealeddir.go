// Package sealeddir keeps files that are written once and read in small parts, each page under AES-256-GCM.
//
// A file has a random name, from which its key comes. A page's nonce is its number, and the file's length
// is authenticated with it, so a file that a crash cut short does not open.
package sealeddir

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"harborline/internal/content/wordindex"
	"harborline/internal/sync/store"
)

const (
	pageSize   = wordindex.PageSize
	tagSize    = 16
	sealedSize = pageSize + tagSize
	// spareRoom is left on the disk for what cannot be made again.
	spareRoom = 256 << 20
)

// Dir is a directory of such files. It is safe for concurrent use.
type Dir struct {
	Disk   store.FS
	Path   string
	Secret []byte
	// Free returns the room on the disk.
	Free func() (bytes int64, known bool)

	changing sync.Mutex
	closed   bool
}

// Names lists the files.
func (d *Dir) Names() ([]string, error) {
	names, err := d.Disk.List(d.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// sealer seals and opens the pages of one file.
type sealer struct {
	aead   cipher.AEAD
	length []byte
	number [12]byte
}

func (d *Dir) sealerOf(name string, size int64) sealer {
	key, _ := hkdf.Key(sha256.New, d.Secret, nil, "harborline index: "+name, sha256.Size) // the length is in range
	block, _ := aes.NewCipher(key)                                                        // and right for a key
	aead, _ := cipher.NewGCM(block)                                                       // as the cipher is for the mode
	return sealer{aead: aead, length: binary.LittleEndian.AppendUint64(nil, uint64(size))}
}

func (s *sealer) nonce(page int64) []byte {
	binary.LittleEndian.PutUint64(s.number[:], uint64(page))
	return s.number[:]
}

// Write makes a file, and returns its name. What a failure leaves is for [Dir.KeepOnly] to delete.
func (d *Dir) Write(content []byte) (string, error) {
	d.changing.Lock()
	defer d.changing.Unlock()
	if d.closed {
		return "", store.ErrClosed
	} else if free, known := d.Free(); known && free < int64(len(content))+spareRoom {
		return "", store.ErrFull
	} else if err := d.Disk.MkdirAll(d.Path); err != nil {
		return "", err
	}
	name := rand.Text()
	s, sealed := d.sealerOf(name, int64(len(content))), make([]byte, 0, (len(content)/pageSize+1)*sealedSize)
	for page := range slices.Chunk(content, pageSize) {
		sealed = s.aead.Seal(sealed, s.nonce(int64(len(sealed)/sealedSize)), page, s.length)
	}
	f, err := d.Disk.Create(filepath.Join(d.Path, name))
	if err != nil {
		return "", err
	}
	_, err = f.WriteAt(sealed, 0)
	return name, errors.Join(err, f.Sync(), f.Close())
}

// KeepOnly durably deletes all other files.
func (d *Dir) KeepOnly(kept map[string]bool) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	if d.closed {
		return nil
	}
	names, err := d.Names()
	if names = slices.DeleteFunc(names, func(name string) bool { return kept[name] }); len(names) == 0 {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, d.Disk.Remove(filepath.Join(d.Path, name)))
	}
	return errors.Join(err, d.Disk.SyncDir(d.Path))
}

// Close waits for any change, and refuses later ones.
func (d *Dir) Close() error {
	d.changing.Lock()
	defer d.changing.Unlock()
	d.closed = true
	return nil
}

// File is an open file, for one goroutine.
type File struct {
	file store.File
	size int64
	sealer
	sealed []byte
}

// Open opens a file.
func (d *Dir) Open(name string) (*File, error) {
	f, err := d.Disk.Open(filepath.Join(d.Path, name))
	if err != nil {
		return nil, err
	}
	size, err := f.Size()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	size = max(0, size-(size+sealedSize-1)/sealedSize*tagSize)
	return &File{file: f, size: size, sealer: d.sealerOf(name, size)}, nil
}

// Size returns the length of the content.
func (f *File) Size() int64 { return f.size }

// Close implements [io.Closer].
func (f *File) Close() error { return f.file.Close() }

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(b []byte, off int64) (n int, _ error) {
	const pagesAtOnce = 16
	for end := min(off+int64(len(b)), f.size); off < end; {
		page := off / pageSize
		pages := min((end-1)/pageSize-page+1, pagesAtOnce)
		size := int(min(pages*pageSize, f.size-page*pageSize) + pages*tagSize)
		f.sealed = slices.Grow(f.sealed[:0], size)[:size]
		if got, err := f.file.ReadAt(f.sealed, page*sealedSize); got < size {
			return n, err
		}
		for sealed := range slices.Chunk(f.sealed, sealedSize) {
			plain, err := f.aead.Open(sealed[:0], f.nonce(off/pageSize), sealed, f.length)
			if err != nil {
				return n, store.ErrCorrupt
			}
			copied := copy(b[n:], plain[off%pageSize:])
			n, off = n+copied, off+int64(copied)
		}
	}
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}
