package folder

import (
	"cmp"
	"errors"
	"math"
	"path"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A file that has the bytes of an earlier version, and a new date, may be the user's save or part of a backup
// whose marker is still to come, or came long before. Nothing on the disk tells which, so it goes by what it would do:
//
//  1. If it brings back words, or a file, that another device took out, it is held.
//  2. So it is if a backup that has been put back is known to have an older copy of it, and has not yet written that.
//  3. Otherwise it is sent. If the marker then shows that it came with a backup, what it undid is put back.
//     If the marker leaves that in doubt, both are kept.

const (
	lateCopy   = "it is like an earlier version, and may be a late part of the backup that was put back"
	keptBeside = "it is what the file beside it had before that went back to an earlier version, which may have been the work of a backup"
)

// undoing is what a file undoes by going back to an earlier version.
type undoing struct {
	reversal
	// others is set if another device's work is undone.
	others bool
}

// undone is what a version that was sent under rule 3 replaced.
type undone struct {
	_ struct{} `cbor:",toarray"`
	// Version is zero for a deletion.
	Version item.ID
	// Generation is the marker's from when the file had that, and Written the time at which the file was last written before.
	Generation uint64
	Written    int64
	// Old is set if the file came with an earlier date than the one that it replaced, which no save gives it.
	Old bool
	// File is the file as it was sent. Once that has been written again, this counts no more.
	File stamp
}

// findUndoing returns nil unless a file has the bytes of a version from before its record's.
func (f *folder) findUndoing(u *upload) *undoing {
	versions, budget := maxQuickVersions, int64(maxQuickBytes)
	if u.isBackdated() || slices.Contains(f.index.whoHad(u.sum, f.scope), vault.Doc{Scope: f.scope, Resource: u.was.Resource}) {
		versions, budget = maxOldVersions, max(maxBaseSearch, 2*u.stamp.Size)
	}
	past := set[item.ID]{u.was.Version: {}}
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
				back := reversal{Resource: u.was.Resource, Version: revision.ID}
				return &undoing{back, f.othersChanged(back, u.was.Version)}
			}
		}
		if versions--; versions == 0 {
			break
		}
	}
	return nil
}

// isBackdated reports whether a file has an earlier date than the one that it has replaced.
func (u *upload) isBackdated() bool { return u.stamp.Modified < u.was.Stamp.Modified }

// deletedAs returns what is remembered of a deleted document's file, if a new file has its name and its bytes.
func (f *folder) deletedAs(u *upload) *record {
	r := f.index.records[departed][key(u.sum[:])]
	if u.was != nil || u.stamp.Size == 0 || r == nil || r.Name != path.Base(u.name) || r.Resource == (item.ResourceID{}) || f.catalog.docs[r.Resource] != nil {
		return nil
	}
	return r
}

// undoneBy returns what sending an upload would undo, or nil.
func (f *folder) undoneBy(u *upload) *undone {
	if u.undoes != nil {
		return &undone{Version: u.was.Version, Generation: u.was.Generation, Written: u.was.Stamp.Changed, Old: u.isBackdated(), File: u.stamp}
	} else if r := f.deletedAs(u); r != nil {
		return &undone{Generation: r.Generation, Written: r.Stamp.Changed, File: u.stamp} // An old date shows nothing: the trash keeps it.
	}
	return nil
}

// judgeUndoing gives an upload what rules 1 and 2 need.
func (f *folder) judgeUndoing(u *upload) {
	if u.undoes != nil {
		u.reversals = append(u.reversals, &u.undoes.reversal)
	} else if u.was == nil {
		u.back = f.findTakenAway(u)
	}
	if undid := f.undoneBy(u); undid != nil && f.Restored.covers(undid.Generation) {
		if u.objection = lateCopy; u.undoes != nil {
			u.back = &u.undoes.reversal
		}
	}
}

// undidBefore returns what an upload's record says for rule 3, unless the file has been written again.
func (u *upload) undidBefore() *undone {
	if u.was != nil && u.was.Undid != nil && u.was.Undid.File == u.stamp {
		return u.was.Undid
	}
	return nil
}

// putBackUndone applies rule 3 at the end of a restore. A copy writes each file once, so a file that it has written
// since the undoing was the user's save. One with a new date is known to be the copy's only if that has written every file.
func (f *folder) putBackUndone() error {
	var undid []*record
	oldest := int64(math.MaxInt64) // of the files that the backup has as they are
	for k, r := range f.index.records[tracked] {
		now := r.Stamp
		if _, gone := f.missing[k]; gone {
			continue
		} else if c := f.changes[k]; c != nil {
			now = c.stamp
		}
		if r.Generation <= f.restore.generation {
			oldest = min(oldest, now.Changed)
		} else if r.Undid != nil && r.Undid.Generation > f.restore.generation && now == r.Undid.File && f.level >= authority.Write {
			// A crash may have come before its record, and before or after its version.
			u := &upload{was: r}
			if f.findSent(u); u.was.Version != r.Undid.Version {
				undid = append(undid, u.was)
			}
		}
	}
	for _, r := range undid {
		var err error
		if r.Undid.Old || oldest > r.Undid.Written {
			err = f.putBack(r)
		} else if r.Undid.Version != (item.ID{}) {
			err = f.keepBeside(r)
		}
		if err != nil && !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrMoved) { // It may have been erased.
			return err
		}
		mended := *r
		mended.Undid = nil
		f.index.put(mended)
	}
	return nil
}

// putBack gives a document what its file undid.
func (f *folder) putBack(r *record) (err error) {
	if r.Undid.Version == (item.ID{}) {
		_, err = f.vault().RemoveSeen(f.ctx, f.scope, r.Resource, []item.ID{r.Version})
	} else if content, unread := f.vault().Open(f.scope, r.Resource, r.Undid.Version); unread != nil {
		return unread
	} else {
		w := vault.Write{Resource: r.Resource, Parents: []item.ID{r.Version}, Time: content.Entry.Time, Action: document.Restored}
		_, err = f.vault().Put(f.ctx, f.scope, w, content)
	}
	if err == nil {
		f.written, f.gaveWay[r.Name] = append(f.written, r.Resource), time.Now()
	}
	return err
}

// keepBeside writes what a file undid next to it. That is held, since the user may have taken its words out on purpose.
func (f *folder) keepBeside(r *record) error {
	name := conflictName(r.Name, sum(r.Undid.Version))
	d := &download{task: task{name: name}, doc: listed{resource: r.Resource, version: r.Undid.Version}, temp: tempName()}
	if each(f.disk, []*download{d}, false, f.stage); d.err != nil {
		return d.err
	}
	f.index.put(record{Kind: held, Name: name, Sum: d.sum, Hold: &hold{Reason: keptBeside}})
	err := f.flush(unsynced{path.Join(path.Dir(name), d.temp): name})
	each(f.disk, []*download{d}, false, func(d *download, in dir, base string) error {
		defer in.discard(d.temp)
		if err != nil {
			return err
		}
		return place(d, in, base)
	})
	f.unsynced.entry(name)
	f.hint(name)
	if errors.Is(d.err, errOccupied) { // by an earlier try
		return nil
	}
	return cmp.Or(err, d.err)
}
