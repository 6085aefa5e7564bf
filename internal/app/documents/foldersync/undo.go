package foldersync

import (
	"errors"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A file that goes back to an earlier version and brings no word back may be a redaction, which must not wait.
// It may also be part of a backup, whose marker is missing or comes at another time:
//
//  1. It is held if it is dated before the file that it replaces, as no save is, or a backup that was put back has an older copy of it.
//  2. Otherwise it is sent.
//  3. If an older marker then comes, the user is asked. What it undid is put back unasked only if every file was written with the marker.

// undone is what a version that was sent under rule 2 replaced.
type undone struct {
	_ struct{} `cbor:",toarray"`
	// Version is zero for a deletion.
	Version item.ID
	// Generation is the marker's from when the file had that, and Written the time at which the file was last written before.
	Generation uint64
	Written    int64
	// Old is not read, and keeps the stored form.
	Old bool
	// File is the file as it was sent. Once that has been written again, this counts no more.
	File stamp
}

// goesBack reports whether a file has the bytes of a version from before its record's.
func (f *folder) goesBack(u *upload) (found bool) {
	if u.stamp.Size == 0 || !f.index.hadLength(u.was.Resource, u.stamp.Size) {
		return false
	}
	versions, budget := maxOldVersions, max(maxBaseSearch, 2*u.stamp.Size)
	ancestry.Of(&f.node().Reader, f.scope.Space, u.was.Resource).Walk([]item.ID{u.was.Version}, nil, func(r replicate.Revision) ancestry.Next {
		if r.ID != u.was.Version && f.hasSize(u.was.Resource, r.ID, u.stamp.Size) {
			budget -= u.stamp.Size
			found = f.hasContent(u.was.Resource, r.ID, u.stamp.Size, u.sum)
		}
		if versions--; found || versions == 0 || budget <= 0 {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return found
}

// undoneBy returns what sending an upload would undo, or nil.
func (f *folder) undoneBy(u *upload) *undone {
	if u.undoes {
		return &undone{Version: u.was.Version, Generation: u.was.Generation, Written: u.was.Stamp.Changed, File: u.stamp}
	}
	r := f.index.records[departed][key(u.sum[:])]
	if u.was != nil || u.stamp.Size == 0 || r == nil || r.Name != path.Base(u.name) || r.Resource == (item.ResourceID{}) || f.catalog.docs[r.Resource] != nil {
		return nil
	}
	return &undone{Generation: r.Generation, Written: r.Stamp.Changed, File: u.stamp}
}

// screen applies rule 1, once the folder has come to rest. The marker may be the last file to be copied.
func (f *folder) screen(batch []*upload) {
	for _, u := range batch {
		if u.err != nil || f.allowed.has(u.key) {
			continue
		}
		undid := f.undoneBy(u)
		if rewritten := u.was != nil && !u.was.Doubted && !u.renamed && u.stamp != u.was.Stamp && u.sum == u.was.Sum; (rewritten || u.undoes) && u.change.screened != u.stamp {
			u.change.screened, f.stirred = u.stamp, time.Now()
		}
		if undid == nil || u.isVersion() || u.was == nil && u.change.stray {
			continue
		}
		backdated := u.undoes && u.stamp.Modified < u.was.Stamp.Modified
		if backdated {
			f.askAboutMissing(u.change.since)
		}
		if at := f.restAt(u.change.since); time.Now().Before(at) {
			u.change.due, u.err = at, errLater
		} else if backdated || f.Restored.covers(undid.Generation) {
			u.asked = &revival.Question{Reason: revival.GoesBack, Resource: u.target().Resource}
		}
	}
}

// askAboutMissing holds the deletions that are under way while an old copy, which was noticed at some time, has yet to be judged.
func (f *folder) askAboutMissing(noticed time.Time) {
	for k, since := range f.missing {
		if r := f.index.at(k); r != nil && !r.Doubted && r.Asked == "" && !f.moving.has(k) && since.Sub(noticed).Abs() < maxWait {
			f.askAbout(r, goneWithCopy)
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

// reviewUndone applies rule 3 at the end of a restore. A copy writes each file once, so a file that it has written since the undoing was the user's save.
func (f *folder) reviewUndone() error {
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
		if oldest <= r.Undid.Written || f.mayBeCheckedOut() {
			f.askAbout(r, sentBeforeMarker)
			continue
		} else if err := f.putBack(r); errors.Is(err, errChangedApart) {
			f.askAbout(r, sentBeforeMarker)
			continue
		} else if err != nil && !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrMoved) { // It may have been erased.
			return err
		}
		mended := *r
		mended.Undid, mended.Dropped = nil, item.ID{}
		f.askAbout(&mended, "")
	}
	return nil
}

// mayBeCheckedOut reports whether the folder is under version control, which also writes older markers. One then proves no backup.
func (f *folder) mayBeCheckedOut() bool {
	for dir, last := f.location, ""; dir != last; dir, last = filepath.Dir(dir), dir {
		if slices.ContainsFunc(repositoryNames, func(name string) bool {
			_, err := os.Lstat(filepath.Join(dir, name))
			return err == nil
		}) {
			return true
		}
	}
	return false
}

// putBack gives a document what its file undid.
func (f *folder) putBack(r *record) (err error) {
	if r.Undid.Version == (item.ID{}) {
		_, err = f.vault().RemoveSeen(f.ctx, f.scope, r.Resource, []item.ID{r.Version})
	} else {
		err = f.takeBackSave(r.Resource, r.Version, r.Undid.Version)
	}
	if err == nil {
		f.written, f.gaveWay[r.Name] = append(f.written, r.Resource), time.Now()
	}
	return err
}
