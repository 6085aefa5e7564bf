package folder

import (
	"bytes"
	"slices"

	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/sync/item"
)

// recognise finds out whether a file is a version that exists already, as it
// is after a crash between writing the file and the index.
func (f *folder) recognise(u *upload) {
	was := u.was
	switch {
	case f.rebase(u):
	case was == nil:
		if rival := f.catalog.holder(u.name); !f.isLeaving(rival) {
			u.rival = rival
		}
		if u.rival != nil && f.index.byResource[u.rival.resource] == nil {
			u.resource, u.version = u.rival.resource, f.findVersion(u.rival.resource, item.ID{}, u.snapshot, maxOldVersions)
		}
		if !u.isVersion() && u.change.restored && f.isSuperseded(u) {
			u.err = errSuperseded
		}
	case u.renamed:
		if doc := f.catalog.docs[was.Resource]; doc != nil && doc.path == u.name && f.hasContent(doc.resource, doc.version, u.stamp.Size, u.sum) {
			u.resource, u.version = doc.resource, doc.version
		}
	case was.Sum == u.sum:
		if was.Stamp.Executable == u.stamp.Executable || was.Doubted {
			u.resource, u.version = was.Resource, was.Version
		}
	case was.Doubted:
		u.resource, u.version = was.Resource, f.findVersion(was.Resource, item.ID{}, u.snapshot, maxOldVersions)
		if !u.isVersion() && was.Behind {
			u.err = errDoubtful
		}
	default:
		if doc := f.catalog.docs[was.Resource]; doc == nil || doc.forked || doc.version != was.Version {
			u.resource, u.version = was.Resource, f.findVersion(was.Resource, was.Version, u.snapshot, maxCandidates)
			if !u.isVersion() && f.inherited.has(was.Resource) {
				u.madeFrom = f.findBase(u)
			}
		}
		if !u.isVersion() {
			u.undoes = f.findUndoing(u)
		}
	}
}

// findVersion returns one of the last versions with a file's bytes, or zero. The past
// of known does not count, since going back to an earlier text is an edit.
func (f *folder) findVersion(resource item.ResourceID, known item.ID, file snapshot, limit int) item.ID {
	past, tried := set[item.ID]{known: {}}, 0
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
		if !revision.SetAside && f.hasContent(resource, revision.ID, file.stamp.Size, file.sum) {
			return revision.ID
		}
	}
	return item.ID{}
}

// findBase returns the latest version after a file's record whose changes the
// file has all of, or zero. There is one if a crash came between a transfer and
// its record, and the user then edited the text. As a child of the record's
// version, the file would claim those changes as its own, and a merge could repeat them.
func (f *folder) findBase(u *upload) item.ID {
	if u.data == nil || !merge.Mergeable(u.data) {
		return item.ID{}
	}
	read := func(version item.ID) ([]byte, bool) {
		entry, err := f.vault().Stat(f.scope, u.was.Resource, version)
		if err != nil || entry.Deleted || entry.Size > maxBuffered {
			return nil, false
		}
		var text bytes.Buffer
		_, err = f.copyVersion(&text, u.was.Resource, version)
		return text.Bytes(), err == nil
	}
	recorded, ok := read(u.was.Version)
	if !ok {
		return item.ID{}
	}
	var later []item.ID
	descends := set[item.ID]{u.was.Version: {}}
	for _, revision := range f.node().Reader.History(f.scope.Space, u.was.Resource) {
		if !revision.SetAside && slices.ContainsFunc(revision.Parents, descends.has) {
			descends.add(revision.ID)
			later = append(later, revision.ID)
		}
	}
	work := 0
	for _, version := range slices.Backward(later) {
		text, ok := read(version)
		if work += len(text) + len(u.data); work > maxBaseSearch {
			break
		}
		if ok && !bytes.Equal(text, recorded) && confined.Between(f.ctx, recorded, text, u.data) {
			return version
		}
	}
	return item.ID{}
}

func (f *folder) hasSize(resource item.ResourceID, version item.ID, size int64) bool {
	entry, err := f.vault().Stat(f.scope, resource, version)
	return err == nil && !entry.Deleted && entry.Size == size
}

func (f *folder) hasContent(resource item.ResourceID, version item.ID, size int64, want sum) bool {
	if !f.hasSize(resource, version, size) {
		return false
	}
	got, err := f.versionSum(resource, version)
	return err == nil && got == want
}
