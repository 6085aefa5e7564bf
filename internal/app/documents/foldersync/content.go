package foldersync

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// sum is the SHA-256 of a file's bytes.
type sum [sha256.Size]byte

func sumOf(parts ...[]byte) sum { return sha256.Sum256(slices.Concat(parts...)) }

func conflictName(name string, mark sum) string {
	return vault.ConflictName(name, hex.EncodeToString(mark[:4]))
}

// steady is an open file whose last read fails if it has changed since it was
// opened, so that a half-written file is never taken for a version.
type steady struct {
	file  *os.File
	stamp stamp
	// growing allows the file to get longer. Reading still ends at the stamp's size.
	growing bool
	done    int64
}

func (in dir) read(base string, growing bool) (*steady, error) {
	if err := in.disk.step(OpRead, in.join(base)); err != nil {
		return nil, err
	}
	info, err := in.stat(base)
	if err != nil {
		return nil, err
	}
	file, err := in.root.OpenFile(base, os.O_RDONLY|noWait, 0)
	if err != nil {
		return nil, err
	}
	s := &steady{file: file, stamp: stampOf(info), growing: growing}
	if growing {
		// An append changes a file's time before its size, so two looks may differ in time alone. Nothing has been read yet.
		if opened, err := fstat(file); err == nil && stampOf(opened).Inode == s.stamp.Inode {
			s.stamp = stampOf(opened)
			return s, nil
		}
	}
	// A link that took the file's place in between has been followed.
	if err := s.check(); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *steady) check() error {
	info, err := fstat(s.file)
	if err == nil && !s.accepts(stampOf(info)) {
		return errChanged
	}
	return err
}

func (s *steady) accepts(now stamp) bool {
	return now == s.stamp || s.growing && now.grownFrom(s.stamp)
}

func (s *steady) Read(p []byte) (int, error) {
	if s.growing && s.done == s.stamp.Size {
		return 0, cmp.Or(s.check(), io.EOF)
	} else if s.growing {
		p = p[:min(int64(len(p)), s.stamp.Size-s.done)]
	}
	n, err := s.file.Read(p)
	if s.done += int64(n); errors.Is(err, io.EOF) {
		err = cmp.Or(s.check(), err)
	}
	return n, err
}

func (s *steady) close() { _ = s.file.Close() }

// snapshot is a file as it was read.
type snapshot struct {
	stamp stamp
	sum   sum
	id    fileID
	head  uint64
	// fresh is set if the stamp was too young to vouch for the bytes.
	fresh bool
	// data is nil for a large file, or if it was not asked for.
	data []byte
	// first is the start of the file, by which the guard knows it.
	first []byte
}

// headOf hashes the start of a long file, and is zero for any other.
func headOf(file *os.File, size int64) uint64 {
	if size < headSize {
		return 0
	}
	hash := xxhash.New()
	_, _ = io.Copy(hash, io.NewSectionReader(file, 0, headSize)) // a failure matches no other file
	return hash.Sum64()
}

// reading says how to take a snapshot.
type reading struct {
	// keep asks for the bytes too.
	keep bool
	// growing takes a file that is getting longer, as far as it has got.
	growing bool
}

func (in dir) snapshot(base string, how reading) (snapshot, error) {
	file, err := in.read(base, how.growing)
	if err != nil {
		return snapshot{}, err
	}
	defer file.close()
	shot := snapshot{stamp: file.stamp, id: identify(file.file), head: headOf(file.file, file.stamp.Size), fresh: file.stamp.fresh()}
	if how.keep && file.stamp.Size <= maxBuffered {
		data := bytes.NewBuffer(make([]byte, 0, file.stamp.Size+bytes.MinRead))
		_, err = data.ReadFrom(file)
		shot.data, shot.sum = data.Bytes(), sha256.Sum256(data.Bytes())
		shot.first = shot.data
		return shot, err
	}
	if shot.first, err = io.ReadAll(io.LimitReader(file, headSize)); err != nil {
		return shot, err
	}
	shot.sum, err = copySum(in.disk.ctx, io.Discard, io.MultiReader(bytes.NewReader(shot.first), file))
	return shot, err
}

// until is a writer that fails once a context has ended.
type until struct{ ctx context.Context }

func (u until) Write(p []byte) (int, error) { return len(p), u.ctx.Err() }

func copySum(ctx context.Context, to io.Writer, from io.Reader) (sum, error) {
	hash := sha256.New()
	_, err := io.Copy(io.MultiWriter(until{ctx}, hash, to), from)
	return sum(hash.Sum(nil)), err
}

// copyVersion writes a version's bytes, and returns their sum.
func (f *folder) copyVersion(to io.Writer, resource item.ResourceID, version item.ID) (sum, error) {
	r, err := f.vault().Open(f.scope, resource, version)
	if err != nil {
		return sum{}, err
	}
	return copySum(f.ctx, to, r)
}

func (f *folder) versionSum(resource item.ResourceID, version item.ID) (sum, error) {
	return f.copyVersion(io.Discard, resource, version)
}
