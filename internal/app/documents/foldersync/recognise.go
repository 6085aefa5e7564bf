package foldersync

import (
	"io"
	"slices"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/sync/item"
)

// recognise finds out whether a file is a version that exists already, as it
// is after a crash between writing the file and the index.
func (f *folder) recognise(u *upload) {
	f.findSent(u)
	was := u.was
	switch {
	case f.rebase(u):
	case was == nil:
		if rival := f.catalog.holder(u.name); !f.isLeaving(rival) && !f.hasJustMoved(rival) || f.isBack(u, rival) {
			u.rival = rival
		}
		if u.rival != nil && f.index.byResource[u.rival.resource] == nil && !f.wentBackForgotten(u) {
			u.resource, u.version = u.rival.resource, f.findVersion(u.rival.resource, item.ID{}, u.snapshot, maxOldVersions)
		}
	case u.renamed:
		if doc := f.catalog.docs[was.Resource]; doc != nil && doc.path == u.name && f.hasContent(doc.resource, doc.version, u.stamp.Size, u.sum) {
			u.resource, u.version = doc.resource, doc.version
		} else if was.Sum != u.sum {
			u.undoes = f.goesBack(u)
		}
	case was.Outdated && f.wentBackUnrecorded(u, was):
	case was.Sum == u.sum:
		if was.Stamp.Executable == u.stamp.Executable || was.Doubted {
			u.resource, u.version = was.Resource, was.Version
		}
	case was.Doubted:
		u.resource, u.version = was.Resource, f.findVersion(was.Resource, item.ID{}, u.snapshot, maxOldVersions)
		if u.doubtful = !u.isVersion() && was.Behind; u.isVersion() && was.Placing != u.sum && (f.allowed.has(u.key) || f.mayBeCheckedOut()) && !f.isCurrent(u) {
			u.version, u.asked = item.ID{}, &revival.Question{Reason: revival.GoesBack, Resource: was.Resource}
		}
	default:
		if doc := f.catalog.docs[was.Resource]; doc == nil || doc.forked || doc.version != was.Version {
			u.resource, u.version = was.Resource, f.findVersion(was.Resource, was.Version, u.snapshot, maxCandidates)
		}
		if !u.isVersion() {
			u.undoes = f.goesBack(u)
		}
	}
}

// wentBackForgotten is wentBackUnrecorded for a file whose record the index may have lost.
func (f *folder) wentBackForgotten(u *upload) bool {
	return (f.index.log.HasLoss() || f.standingHold(u) != nil) &&
		f.wentBackUnrecorded(u, &record{Name: u.name, Resource: u.rival.resource, Stamp: stamp{Executable: u.stamp.Executable}})
}

// wentBackUnrecorded reports whether a file has an earlier version's bytes, and was written after that version.
// It may be a cut that was never sent, so it becomes an edit of the current one, about which the user is asked.
func (f *folder) wentBackUnrecorded(u *upload, was *record) bool {
	doc := f.catalog.docs[was.Resource]
	if doc == nil || u.stamp.Modified == was.Stamp.Modified || f.hasContent(doc.resource, doc.version, u.stamp.Size, u.sum) {
		return false
	}
	version := f.findVersion(doc.resource, item.ID{}, u.snapshot, maxOldVersions)
	if earlier, err := f.vault().Stat(f.scope, doc.resource, version); err != nil || version == (item.ID{}) || time.Unix(0, u.stamp.Modified).Sub(earlier.Time) < time.Millisecond {
		return false
	}
	current := *was
	current.Version, current.Sum, current.Saved = doc.version, sum{}, false
	u.was, u.asked = &current, &revival.Question{Reason: revival.GoesBack, Resource: doc.resource}
	return true
}

func (f *folder) isCurrent(u *upload) bool {
	doc := f.catalog.docs[u.resource]
	return doc != nil && doc.version == u.version
}

// findVersion returns one of the last versions with a file's bytes, or zero. The past
// of known does not count, since going back to an earlier text is an edit.
func (f *folder) findVersion(resource item.ResourceID, known item.ID, file snapshot, limit int) item.ID {
	past, tried, standings := set[item.ID]{known: {}}, 0, f.vault().Standings(f.scope, resource)
	for _, revision := range slices.Backward(f.node().Reader.History(f.scope.Space, resource)) {
		if past.has(revision.ID) {
			for _, parent := range revision.Parents {
				past.add(parent)
			}
			continue
		}
		if tried++; tried > limit {
			break
		}
		if standings.Of(revision.ID).Admitted() && f.hasContent(resource, revision.ID, file.stamp.Size, file.sum) {
			return revision.ID
		}
	}
	return item.ID{}
}

func (f *folder) hasSize(resource item.ResourceID, version item.ID, size int64) bool {
	entry, err := f.vault().Stat(f.scope, resource, version)
	return err == nil && !entry.Deleted && entry.Size == size
}

func (f *folder) hasContent(resource item.ResourceID, version item.ID, size int64, want sum) bool {
	return f.revival().Equals(&revival.File{Size: size, Is: f.hashesTo(want)}, resource, version)
}

func (f *folder) hashesTo(want sum) func(io.Reader) bool {
	return func(content io.Reader) bool {
		got, err := copySum(f.ctx, io.Discard, content)
		return err == nil && got == want
	}
}
