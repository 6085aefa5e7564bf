package foldersync

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// A held file changes nothing, however it is then renamed, dragged or edited:
//
//  1. The record of the document that it was saved over says so. Its absence then deletes nothing, and the document gets a file again.
//  2. If it is a text of that document, the record follows it, to another name or as a leaving one.
//  3. In another folder it is asked about for the same reasons.
//  4. If it comes back to the folder that it was dragged from, it is its document's file again.

// heldFile is the one that has taken the place of a record's. It is zero if that is no text of the record's document.
type heldFile struct {
	Stamp stamp  `cbor:"1,keyasint,omitzero"`
	File  fileID `cbor:"2,keyasint,omitzero"`
}

// markHeld applies rule 1.
func (f *folder) markHeld(u *upload, why heldError) {
	r, file := f.index.at(u.key), heldFile{u.stamp, u.id}
	if why.from.ID != (authority.ScopeID{}) || strings.HasPrefix(why.reason, mayBeAnother) {
		file = heldFile{}
	}
	if r != nil && (r.Held == nil || *r.Held != file) {
		marked := *r
		marked.Held = &file
		f.index.put(marked)
	}
}

// hasStranger reports whether a record's name has a held file that is no text of its document.
func (r *record) hasStranger() bool { return r.Held != nil && *r.Held == heldFile{} }

// lastSeen returns the file that last stood for a record's document, if any. An editor's save is often another file than the one that was synced.
func (r *record) lastSeen() (stamp, fileID) {
	if r.Held != nil {
		return r.Held.Stamp, r.Held.File
	}
	return r.Stamp, r.File
}

// matchHeld applies rule 2 within the folder.
func (s *shuffle) matchHeld() {
	byInode := unmatched(s, func(r *record, there *change) (uint64, bool) {
		at, _ := r.lastSeen()
		return at.Inode, r.Held != nil && at.Inode != 0 && (there == nil || there.stamp.Inode != at.Inode)
	})
	for k, c := range s.arrivals {
		for _, r := range byInode[c.stamp.Inode] {
			if at, id := r.lastSeen(); c.stamp.sameButMoved(at) || id.certain() && s.disk.identify(c.name) == id {
				s.link(r, k)
			}
		}
	}
}

// holdsElsewhere finds the files that are held in other folders, or were.
type holdsElsewhere struct {
	byID  map[fileID][]*record
	bySum map[sum][]*record
	// Those that have just left their folders may have been saved anew on the way, so their names and words count too.
	byBase  map[string][]*record
	byWords sketches
}

func (f *folder) findHoldsElsewhere() holdsElsewhere {
	found := holdsElsewhere{map[fileID][]*record{}, map[sum][]*record{}, map[string][]*record{}, sketches{}}
	for _, other := range f.neighbours() {
		for _, r := range other.index.allHolds() {
			if r.File.certain() {
				found.byID[r.File] = append(found.byID[r.File], r)
			}
			if r.Stamp.Size > 0 {
				found.bySum[r.Sum] = append(found.bySum[r.Sum], r)
			}
			if other.hasJustLost(r) {
				found.byBase[path.Base(r.Name)] = append(found.byBase[path.Base(r.Name)], r)
				found.byWords.add(r)
			}
		}
	}
	return found
}

// hasJustLost reports whether a held file has just left its name, though its folder may not have noticed. Any goroutine may call it.
func (f *folder) hasJustLost(hold *record) bool {
	if hold.Hold.Gone != 0 {
		return hold.File != fileID{} && time.Since(time.Unix(hold.Hold.Gone, 0)) < likeFor
	}
	_, err := os.Lstat(filepath.Join(f.location, filepath.FromSlash(hold.Name)))
	return absent(err)
}

// of returns those that an upload may be, by the surest sign that any has.
func (h holdsElsewhere) of(u *upload) []*record {
	if same := slices.Concat(h.byID[u.id], h.bySum[u.sum]); len(same) > 0 {
		return same
	} else if alike := h.byWords.like(u.data); len(alike) > 0 || u.was != nil {
		return alike
	}
	return slices.DeleteFunc(slices.Clone(h.byBase[path.Base(u.name)]), func(r *record) bool { return r.Hold.Words != nil })
}

// allHolds returns the records of held files, and of those that have lately gone. Any goroutine may call it.
func (x *index) allHolds() []*record {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.all(held)
}

// traceHoldsElsewhere applies rule 3.
func (f *folder) traceHoldsElsewhere(batch []*upload) {
	if !slices.ContainsFunc(batch, (*upload).isAnotherFile) {
		return
	}
	holds := f.findHoldsElsewhere()
	for _, u := range batch {
		if u.isAnotherFile() {
			for _, r := range holds.of(u) {
				u.comesFrom(r)
			}
		}
	}
}

// askOfHeldOriginal applies rule 3 to what a held save lacks. Only its own folder can tell a colleague's words from the user's, so any count.
func (f *folder) askOfHeldOriginal(of original, file *revival.File) *revival.Question {
	if of.Held != nil && !of.hasStranger() && f.revivalIn(of.scope).Lacks(f.ctx, file, of.Resource, of.Version) {
		return &revival.Question{Reason: revival.Drops}
	}
	return nil
}

// takeBackDragged applies rule 4, and does the same for a file that comes back before another folder has dealt with it.
func (f *folder) takeBackDragged(batch []*upload) {
	if len(f.index.records[leaving]) == 0 {
		return
	}
	byID, holds := map[fileID]item.ResourceID{}, f.findHoldsElsewhere()
	for _, r := range f.index.records[leaving] {
		if _, id := r.lastSeen(); id.certain() {
			byID[id] = r.Resource
		}
	}
	for _, u := range batch {
		if u.err != nil || u.was != nil {
			continue
		}
		documents := set[item.ResourceID]{}
		if resource, same := byID[u.id]; same {
			documents.add(resource)
		} else {
			for _, hold := range holds.of(u) {
				if f.index.leaving(hold.Hold.Of) != nil {
					documents.add(hold.Hold.Of)
				}
			}
		}
		if len(documents) == 1 {
			f.takeBack(u, f.index.leaving(keys(documents)[0]))
		}
	}
}

// takeBack makes an upload the file of a leaving record, which may be nil, unless its document has ended or goes on in another folder.
func (f *folder) takeBack(u *upload, left *record) {
	if left == nil || f.catalog.docs[left.Resource] == nil || f.index.byResource[left.Resource] != nil || f.hasArrived(left) {
		return
	}
	r := *left
	r.Kind, r.Name, r.Moved, r.Fresh, r.Generation = tracked, u.name, left.Moved || left.Name != u.name, true, 0
	f.index.put(r)
	f.index.forget(left)
	u.was, u.renamed, u.cameBack = f.index.at(u.key), r.Moved, true
}

// hasArrived reports whether the file of a leaving record has begun a document in another folder.
func (f *folder) hasArrived(left *record) bool {
	return slices.ContainsFunc(f.neighbours(), func(other *folder) bool {
		a := other.index.arrivalOf(left.Resource)
		return a != nil && a.New
	})
}

// holdGoneAt returns when the file of a leaving record last left a folder that held it, if it has.
func (f *folder) holdGoneAt(left *record, others []*folder) (at time.Time, wasHeld bool) {
	var last int64
	for _, other := range others {
		for _, r := range other.index.allHolds() {
			if r.mayBe(left, f.scope) {
				last = max(last, r.Hold.Gone)
			}
		}
	}
	return time.Unix(last, 0), last != 0
}

// haveReadNewFiles reports whether every folder has looked since some time, and has read the new files that it found.
func (f *folder) haveReadNewFiles(since time.Time) bool {
	all := true
	for _, other := range f.siblings() {
		in := other.incoming.Load()
		if !in.isFrom(since) && other != f {
			other.inbox.wake.Ring()
		}
		all = all && in.isFrom(since) && !in.unread
	}
	return all
}
