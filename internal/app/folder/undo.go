package folder

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A file that has the bytes of an earlier version, and a new date, may be the user's save or the start
// of a backup whose marker is still to come. Nothing on the disk tells which, so it goes by what it would do:
//
//  1. If it brings back words, or a file, that another device took out, it is held.
//  2. Otherwise it is sent. If the marker then shows that it came with a backup, what it undid is put back.

const bringsBack = "it is like an earlier version, and would bring back what someone has since taken out"

// undoing is what a file undoes by going back to an earlier version.
type undoing struct {
	// to is that version.
	to item.ID
	// others is set if another device's work is undone.
	others bool
}

// undone is what a version that was sent under rule 2 replaced, and the marker's generation from when the file had that.
type undone struct {
	_          struct{} `cbor:",toarray"`
	Version    item.ID
	Generation uint64
	// Old is set if the file came with an earlier date than the one that it replaced, which no save gives it.
	Old bool
}

// findUndoing returns nil unless a file has the bytes of a version from before its record's.
func (f *folder) findUndoing(u *upload) *undoing {
	versions, budget := maxQuickVersions, int64(maxQuickBytes)
	if u.isBackdated() || slices.Contains(f.index.whoHad(u.sum, f.scope), vault.Doc{Scope: f.scope, Resource: u.was.Resource}) {
		versions, budget = maxOldVersions, max(maxBaseSearch, 2*u.stamp.Size)
	}
	others, past := false, set[item.ID]{u.was.Version: {}}
	for _, revision := range slices.Backward(f.node().Reader.History(f.scope.Space, u.was.Resource)) {
		if !past.has(revision.ID) {
			continue
		}
		for _, parent := range revision.Parents {
			past.add(parent)
		}
		if revision.ID != u.was.Version && f.hasSize(u.was.Resource, revision.ID, u.stamp.Size) {
			if budget -= u.stamp.Size; budget < 0 {
				break
			} else if f.hasContent(u.was.Resource, revision.ID, u.stamp.Size, u.sum) {
				return &undoing{revision.ID, others}
			}
		}
		if versions--; versions == 0 {
			break
		}
		others = others || revision.Author != f.device()
	}
	return nil
}

// isBackdated reports whether a file has an earlier date than the one that it has replaced.
func (u *upload) isBackdated() bool { return u.stamp.Modified < u.was.Stamp.Modified }

// holdUndoing applies rule 1. A held file that is edited stays held for as long as it has any of the words that came back.
func (f *folder) holdUndoing(u *upload) {
	var from item.ID
	if r := f.index.records[held][u.key]; u.undoes != nil && u.undoes.others {
		from = u.undoes.to
	} else if r != nil {
		from = r.Version
	}
	if u.was == nil && f.isTakenAway(u) || u.was != nil && from != (item.ID{}) && f.bringsBack(u, from) {
		f.hold(u, heldError{reason: bringsBack})
		noted := *f.index.records[held][u.key]
		noted.Version = from
		f.index.put(noted)
		f.OnHold(f.scope)
	}
}

// bringsBack reports whether a file has a word of an earlier version more often than its record's version has.
// What cannot be compared as text does.
func (f *folder) bringsBack(u *upload, earlier item.ID) bool {
	now, then, file := f.wordsOf(u.was.Resource, u.was.Version), f.wordsOf(u.was.Resource, earlier), countWords(u.data)
	if now == nil || then == nil || u.data == nil || file == nil {
		return true
	}
	for word, n := range then {
		if min(n, file[word]) > now[word] {
			return true
		}
	}
	return false
}

// wordsOf returns nil unless a version can be read, and is text of a size that is kept in memory.
func (f *folder) wordsOf(resource item.ResourceID, version item.ID) map[uint64]int {
	content, err := f.vault().Open(f.scope, resource, version)
	if err != nil || content.Entry.Size > maxBuffered {
		return nil
	}
	text, err := io.ReadAll(content)
	if err != nil {
		return nil
	}
	return countWords(text)
}

func countWords(content []byte) map[uint64]int {
	if bytes.IndexByte(content, 0) >= 0 {
		return nil
	}
	counts := map[uint64]int{}
	for _, word := range phrases(content, 1) {
		counts[word]++
	}
	return counts
}

// isTakenAway reports whether a new file has the name and the bytes that a document once had, which another
// device has since deleted, or renamed and changed. It has not if the folder still has those bytes, as it has a template's.
func (f *folder) isTakenAway(u *upload) bool {
	return slices.ContainsFunc(f.index.whoHad(u.sum, f.scope), func(doc vault.Doc) bool {
		now, err := f.vault().Stat(f.scope, doc.Resource, item.ID{})
		if err != nil || now.Author == f.device() || now.Action == document.MovedAway {
			return false
		}
		log, _ := f.vault().Log(f.scope, doc.Resource) // what cannot be read was not this file
		return slices.ContainsFunc(log, func(r vault.Revision) bool {
			return r.Path == u.name && r.Size == u.stamp.Size && f.hasContent(doc.Resource, r.Version, r.Size, u.sum)
		})
	}) && !slices.ContainsFunc(f.index.all(tracked), func(r *record) bool { return r.Sum == u.sum })
}

// undid returns what an upload's record is to say for rule 2. It says so until the file is written again.
func (u *upload) undid(allowed bool) *undone {
	switch {
	case u.undoes != nil && u.wrote != nil && !allowed:
		return &undone{Version: u.was.Version, Generation: u.was.Generation, Old: u.isBackdated()}
	case u.was != nil && u.was.Stamp == u.stamp && u.was.Sum == u.sum:
		return u.was.Undid
	}
	return nil
}

// putBackUndone applies rule 2 at the end of a restore. A copy writes each file once, so a file
// that it has written since the undoing, or has left alone for longer than a copy lasts, was the user's save.
func (f *folder) putBackUndone() error {
	for k, r := range f.index.records[tracked] {
		_, gone := f.missing[k]
		c, recent := f.changes[k], f.restore.began.Sub(time.Unix(0, r.Stamp.Changed)) < maxRestore
		if r.Undid == nil || r.Undid.Generation <= f.restore.generation || gone || c != nil && c.stamp != r.Stamp || !recent && !r.Undid.Old || f.level < authority.Write {
			continue
		}
		content, err := f.vault().Open(f.scope, r.Resource, r.Undid.Version)
		if errors.Is(err, vault.ErrNotFound) {
			continue // it has been erased
		} else if err != nil {
			return err
		}
		w := vault.Write{Resource: r.Resource, Parents: []item.ID{r.Version}, Time: content.Entry.Time, Action: document.Restored}
		if _, err := f.vault().Put(f.ctx, f.scope, w, content); err != nil && !errors.Is(err, vault.ErrMoved) {
			return err
		}
		mended := *r
		mended.Undid = nil
		f.index.put(mended)
		f.written, f.gaveWay[r.Name] = append(f.written, r.Resource), time.Now()
	}
	return nil
}
