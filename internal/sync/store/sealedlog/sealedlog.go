// Package sealedlog keeps the files of a [store.Store] encrypted and authenticated, a disk
// sector at a time, so that what the store promises about crashes and full disks still holds.
//
// Each file is under AES-256-GCM with a key that comes from its name, so it needs no header whose
// loss would cost all its entries. On the disk, the name of a segment or an index ends with a
// mark of the home's key. The control file keeps its name, because it carries the store's lock.
package sealedlog

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strings"
	"sync"

	"harborline/internal/base/atrest"
	"harborline/internal/sync/store"
)

// These follow the store's format.
const (
	controlName = "control"
	segmentExt  = ".log"
	indexExt    = ".idx"
	draftExt    = ".tmp"
)

// Over returns a file system that seals what a store writes to base. With no key it returns base.
func Over(base store.FS, key *atrest.Key) store.FS {
	if key == nil {
		return base
	}
	return newFS(base, key)
}

type sealedFS struct {
	store.FS
	key   *atrest.Key
	mark  string
	locks [lockCount]sync.RWMutex
}

func newFS(base store.FS, key *atrest.Key) *sealedFS {
	mark := key.Derive("log mark")
	return &sealedFS{FS: base, key: key, mark: ".sealed-" + hex.EncodeToString(mark[:4])}
}

// hasEntries reports whether a file can hold entries, or their metas.
func hasEntries(name string) bool {
	ext := filepath.Ext(name)
	return ext == segmentExt || ext == indexExt || ext == draftExt
}

func (s *sealedFS) onDisk(name string) string {
	if hasEntries(name) {
		return name + s.mark
	}
	return name
}

// List refuses a directory with a plain segment, which anyone could have put there.
func (s *sealedFS) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	for i, name := range names {
		if filepath.Ext(name) == segmentExt {
			return nil, fmt.Errorf("%s: %w", name, atrest.ErrNotSealed)
		}
		names[i] = strings.TrimSuffix(name, s.mark)
	}
	return names, err
}

func (s *sealedFS) Rename(from, to string) error { return s.FS.Rename(s.onDisk(from), s.onDisk(to)) }
func (s *sealedFS) Remove(name string) error     { return s.FS.Remove(s.onDisk(name)) }

func (s *sealedFS) Open(name string) (store.File, error)   { return s.open(name, s.FS.Open) }
func (s *sealedFS) Create(name string) (store.File, error) { return s.open(name, s.FS.Create) }

func (s *sealedFS) open(name string, open func(string) (store.File, error)) (store.File, error) {
	f, err := open(s.onDisk(name))
	if err != nil {
		return nil, err
	}
	return sealedFile{f, s.cipherOf(name), &s.locks[crc32.ChecksumIEEE([]byte(name))%lockCount]}, nil
}

// cipherOf gives a draft the key of the segment that it becomes by being renamed.
func (s *sealedFS) cipherOf(name string) cipher.AEAD {
	name = filepath.Base(name)
	if stem, isDraft := strings.CutSuffix(name, draftExt); isDraft {
		name = stem + segmentExt
	}
	key := s.key.Derive("sectors of " + name)
	block, _ := aes.NewCipher(key[:])              // the size is right
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and so is the cipher
	return aead
}
