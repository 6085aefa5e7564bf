package foldersync

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline/internal/app/guard/audience"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// The files of a folder that has been removed still come from its scope. One
// index knows them, and the directories themselves, by hashes and IDs alone.
const formerIndex = "former"

// openFormer opens that index, if there has been one or create is set.
func (m *Manager) openFormer(create bool) error {
	dir := indexDirOf(formerIndex)
	if _, err := os.Stat(m.Home.Path(dir)); m.former.Load() != nil || absent(err) && !create && !m.Logs.Expects(dir) {
		return nil
	}
	x, err := m.openIndex(dir, naming{})
	if err == nil {
		m.former.Store(x)
	}
	return err
}

// upgradeFormer takes the hashes that earlier releases kept of erased files out of that index.
func (m *Manager) upgradeFormer() {
	if former := m.former.Load(); former != nil {
		former.dropHashes(func(r *record) ([]vault.Revision, error) {
			return wholeLog(m.Holder(r.From.Space).Vault, r.From, r.Resource)
		})
		if former.dirty() && former.commit() == nil { // or the next start does it
			_ = former.compact()
		}
	}
}

func directoryMark(location string) sum { return sumOf([]byte("directory\x00"), []byte(location)) }

func identifyPath(location string) fileID {
	file, err := os.OpenFile(location, os.O_RDONLY|noWait, 0)
	if err != nil {
		return fileID{}
	}
	defer file.Close()
	return identify(file)
}

// retire remembers a directory as it stops being synced, and the files of its index if that could be opened.
func (m *Manager) retire(location string, scope vault.Scope, files *index) error {
	if err := m.openFormer(true); err != nil {
		return err
	}
	former := m.former.Load()
	if files == nil || files.log.HasLoss() {
		if err := former.log.NoteLoss(); err != nil {
			return err
		}
	}
	// The latest time marks a directory.
	former.put(record{Kind: departed, Sum: directoryMark(location), File: identifyPath(location), Stamp: stamp{Modified: math.MaxInt64}, From: scope})
	if files != nil {
		files.eachForeign(scope, vault.Scope{}, func(r *record, from vault.Scope) {
			former.put(record{Kind: departed, Sum: r.Sum, Head: r.Head, File: r.File, Stamp: stamp{Size: r.Stamp.Size, Modified: r.Stamp.Modified}, From: from})
		})
		former.copyLengths(files, scope)
	}
	return former.commit()
}

// formerScopes returns the scopes with fewer readers than to, with which a
// directory that has files was last synced: itself, one above it or one inside it.
func (m *Manager) formerScopes(location string, to vault.Scope) (scopes []vault.Scope) {
	former := m.former.Load()
	if former == nil {
		return nil
	}
	byMark, byID := map[sum]vault.Scope{}, map[fileID]vault.Scope{}
	former.eachForeign(to, to, func(r *record, from vault.Scope) {
		if r.Stamp.Modified == math.MaxInt64 && m.Guard.Gain(from, to).Any() {
			if byMark[r.Sum] = from; r.File.certain() {
				byID[r.File] = from
			}
		}
	})
	if len(byMark) == 0 {
		return nil
	}
	check := func(dir string) {
		for _, from := range []vault.Scope{byMark[directoryMark(dir)], byID[identifyPath(dir)]} {
			if from != (vault.Scope{}) && !slices.Contains(scopes, from) {
				scopes = append(scopes, from)
			}
		}
	}
	for dir, last := location, ""; dir != last; dir, last = filepath.Dir(dir), dir {
		check(dir)
	}
	hasFiles := false
	_ = filepath.WalkDir(location, func(name string, entry fs.DirEntry, err error) error { // what cannot be listed is not sent either
		if err == nil && entry.IsDir() {
			check(name)
		}
		hasFiles = hasFiles || err == nil && entry.Type().IsRegular() && whyNoFile(entry.Name()) == nil
		return nil
	})
	if !hasFiles {
		return nil
	}
	return scopes
}

// wasSynced reports whether a directory was last synced with a scope.
func (m *Manager) wasSynced(location string, scope vault.Scope) (was bool) {
	if former, mark := m.former.Load(), directoryMark(location); former != nil {
		former.eachForeign(scope, scope, func(r *record, from vault.Scope) { was = was || r.Sum == mark && from == scope })
	}
	return was
}

// askToAdd returns the guard's refusal to show a directory's files to new readers.
func (m *Manager) askToAdd(ctx context.Context, location string, from []vault.Scope, to vault.Scope) error {
	err := m.Guard.Check(ctx, audience.Passage{From: from, To: to, Name: location}, strings.NewReader(""))
	if refusal, refused := errors.AsType[*schema.Error](err); refused && refusal.Disclosure != nil {
		refusal.Disclosure.Warnings = nil // each file is examined on its way
		refusal.Message = audience.Held(location, *refusal.Disclosure).Message + ". It was last synced with " + m.ScopeName(from[0])
	}
	return err
}
