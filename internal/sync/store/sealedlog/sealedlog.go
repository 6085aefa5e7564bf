// Package sealedlog keeps the files of a [store.Store] encrypted, byte for byte,
// so that what the store promises about crashes and full disks still holds.
//
// Each file is under AES-256-CTR with a key of its own. A segment's name is random
// and it only grows, so its key comes from its name, and it needs no header whose
// loss would cost all its entries. An index is written again under the same name,
// so it starts with a random salt. The control file says nothing of the content,
// and stays plain. On the disk, a sealed file's name ends with a mark of the home's key.
package sealedlog

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/sync/store"
)

// These follow the store's format.
const (
	controlName = "control"
	segmentExt  = ".log"
	indexExt    = ".idx"
	draftExt    = ".tmp"
)

const saltSize = 16

// Over returns a file system that seals what a store writes to base. With no key it returns base.
func Over(base store.FS, key *atrest.Key) store.FS {
	if key == nil {
		return base
	}
	return newFS(base, key)
}

type sealedFS struct {
	store.FS
	key  *atrest.Key
	mark string
}

func newFS(base store.FS, key *atrest.Key) sealedFS {
	mark := key.Derive("log mark")
	return sealedFS{base, key, ".sealed-" + hex.EncodeToString(mark[:4])}
}

// hasEntries reports whether a file can hold entries, or their metas.
func hasEntries(name string) bool {
	ext := filepath.Ext(name)
	return ext == segmentExt || ext == indexExt || ext == draftExt
}

func (s sealedFS) onDisk(name string) string {
	if hasEntries(name) {
		return name + s.mark
	}
	return name
}

func (s sealedFS) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, s.mark)
	}
	return names, err
}

func (s sealedFS) Rename(from, to string) error { return s.FS.Rename(s.onDisk(from), s.onDisk(to)) }
func (s sealedFS) Remove(name string) error     { return s.FS.Remove(s.onDisk(name)) }

func (s sealedFS) Open(name string) (store.File, error) {
	return s.open(name, s.FS.Open, func(f store.File, salt []byte) (int, error) { return f.ReadAt(salt, 0) })
}

func (s sealedFS) Create(name string) (store.File, error) {
	return s.open(name, s.FS.Create, func(f store.File, salt []byte) (int, error) {
		rand.Read(salt)
		return f.WriteAt(salt, 0)
	})
}

func (s sealedFS) open(name string, open func(string) (store.File, error), getSalt func(store.File, []byte) (int, error)) (store.File, error) {
	f, err := open(s.onDisk(name))
	if err != nil || !hasEntries(name) {
		return f, err
	}
	var salt []byte
	if filepath.Ext(name) == indexExt {
		salt = make([]byte, saltSize)
		if _, err := getSalt(f, salt); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	return sealedFile{f, s.cipherOf(name, salt), int64(len(salt))}, nil
}

// cipherOf leaves the extension out, because a draft becomes a segment by being renamed.
func (s sealedFS) cipherOf(name string, salt []byte) cipher.Block {
	stem := strings.TrimSuffix(filepath.Base(name), filepath.Ext(name))
	key := s.key.Derive(fmt.Sprintf("log file %s %x", stem, salt))
	block, _ := aes.NewCipher(key[:]) // the size is right
	return block
}

// keystream returns the cipher's stream from an offset on.
func keystream(block cipher.Block, off int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(off/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(skipped[:off%aes.BlockSize], skipped[:off%aes.BlockSize])
	return stream
}

type sealedFile struct {
	store.File
	block cipher.Block
	// start is where the content begins, after any salt.
	start int64
}

func (f sealedFile) ReadAt(b []byte, off int64) (int, error) {
	n, err := f.File.ReadAt(b, f.start+off)
	keystream(f.block, off).XORKeyStream(b[:n], b[:n])
	return n, err
}

func (f sealedFile) WriteAt(b []byte, off int64) (int, error) {
	sealed := make([]byte, len(b))
	keystream(f.block, off).XORKeyStream(sealed, b)
	return f.File.WriteAt(sealed, f.start+off)
}

func (f sealedFile) Size() (int64, error) {
	size, err := f.File.Size()
	return max(0, size-f.start), err
}

func (f sealedFile) Truncate(size int64) error { return f.File.Truncate(f.start + size) }

// Zero leaves zeros on the disk, which read back as noise, and the store skips
// either. Encrypted zeros would open an earlier copy of those bytes.
func (f sealedFile) Zero(off, n int64) error { return f.File.Zero(f.start+off, n) }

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
	s, changed := newFS(store.OS, key), false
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
			if err := recode(from, into, s.cipherOf(name, nil)); err != nil {
				return fmt.Errorf("rewriting %s: %w", from, osfile.Cause(err))
			}
		}
		if err := os.Remove(from); err != nil {
			return err
		}
		changed = true
	}
	if !changed {
		return nil
	}
	// A segment that came back after a power cut would overwrite its copy, which may have grown.
	return osfile.SyncDir(dir)
}

// recode encrypts or decrypts: in counter mode they are the same.
func recode(from, into string, block cipher.Block) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return osfile.Replace(into, cipher.StreamReader{S: keystream(block, 0), R: file}, osfile.Durable)
}
