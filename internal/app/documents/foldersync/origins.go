package foldersync

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/app/guard/audience"
	"harborline/internal/content/vault"
)

// The guard must read all that a head is the hash of.
const _ = uint(audience.StartSize - headSize)

// start is how the guard knows a file: a short one by its sum, and a long one by its head.
type start struct {
	sum  sum
	head uint64
}

func startOf(first []byte) start {
	if len(first) < headSize {
		return start{sum: sumOf(first)}
	}
	return start{head: xxhash.Sum64(first[:headSize])}
}

func (r *record) start() start {
	if r.Head != 0 {
		return start{head: r.Head}
	}
	return start{sum: r.Sum}
}

// Finder returns a way to find the files that folders have or had, or nil if there are no folders. For the scopes
// that are wanted it also looks at the disk, since a file can be copied before its own folder has seen it.
func (m *Manager) Finder(wanted func(vault.Scope) bool) audience.Finder {
	folders, former := m.siblings(), m.former.Load()
	if len(folders) == 0 && former == nil {
		return nil
	}
	known := sync.OnceValue(func() map[start][]vault.Doc {
		docs := map[start][]vault.Doc{}
		for _, f := range folders {
			f.index.eachForeign(f.scope, vault.Scope{}, func(r *record, from vault.Scope) {
				if r.Kind != held { // That it waits in one folder does not show that the readers there have it.
					docs[r.start()] = append(docs[r.start()], vault.Doc{Scope: from, Resource: r.Resource})
				}
			})
		}
		if former != nil {
			former.eachForeign(vault.Scope{}, vault.Scope{}, func(r *record, from vault.Scope) {
				docs[r.start()] = append(docs[r.start()], vault.Doc{Scope: from})
			})
		}
		return docs
	})
	unsent := sync.OnceValue(func() map[int64]func() map[start][]vault.Doc {
		bySize := map[int64][]unsentFile{}
		for _, f := range folders {
			if wanted(f.scope) {
				f.eachUnsent(func(path string, size int64) {
					bySize[min(size, headSize)] = append(bySize[min(size, headSize)], unsentFile{path, f.scope})
				})
			}
		}
		starts := map[int64]func() map[start][]vault.Doc{}
		for size, files := range bySize {
			starts[size] = sync.OnceValue(func() map[start][]vault.Doc { return readStarts(files) })
		}
		return starts
	})
	return func(first []byte) []vault.Doc {
		sought := startOf(first)
		docs := known()[sought]
		if read := unsent()[min(int64(len(first)), headSize)]; read != nil {
			return slices.Concat(docs, read()[sought])
		}
		return docs
	}
}

type unsentFile struct {
	path  string
	scope vault.Scope
}

// eachUnsent visits the files that are not as the index has them. Any goroutine may call it.
func (f *folder) eachUnsent(visit func(path string, size int64)) {
	_ = fs.WalkDir(os.DirFS(f.location), top, func(name string, entry fs.DirEntry, err error) error { // what cannot be listed cannot have been copied
		if err != nil || name == top {
			return nil //nolint:nilerr // the rest can still be looked at
		} else if entry.IsDir() && whyNoDirectory(entry.Name()) != nil {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && whyNoFile(entry.Name()) == nil && !f.index.accountsFor(name, stampOf(info)) {
			visit(filepath.Join(f.location, filepath.FromSlash(name)), info.Size())
		}
		return nil
	})
}

// accountsFor reports whether a file is known to be as it was when it was synced, or held back. Any goroutine may call it.
func (x *index) accountsFor(name string, now stamp) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	k := x.naming.key(name)
	synced, waiting := x.records[tracked][k], x.records[held][k]
	return synced != nil && synced.Stamp == now && !synced.Fresh || waiting != nil && waiting.Stamp == now
}

func readStarts(files []unsentFile) map[start][]vault.Doc {
	docs := map[start][]vault.Doc{}
	for _, unsent := range files {
		file, err := os.OpenFile(unsent.path, os.O_RDONLY|noWait, 0)
		if err != nil {
			continue // It has gone, or is closed to this user too.
		}
		first, err := io.ReadAll(io.LimitReader(file, headSize))
		if _ = file.Close(); err == nil {
			docs[startOf(first)] = append(docs[startOf(first)], vault.Doc{Scope: unsent.scope})
		}
	}
	return docs
}
