package foldersync

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// pushDeletions deletes the documents of files that have stayed away. It waits
// for a run of deletions to end, since that may be the whole folder going.
func (f *folder) pushDeletions() error {
	var b batcher[*task]
	for k, since := range f.missing {
		switch r, at := cmp.Or(f.index.at(k), f.index.records[held][k]), f.restAt(since); {
		case r == nil:
			delete(f.missing, k)
			f.settled(k)
		case f.moving.has(k) || !f.caughtUp || f.isHeldAway(k):
		case f.graceLasts(at) && !r.Doubted:
			f.wakeAt(at)
		default:
			b.offer(rank{edit, r.Name}, 0, &task{name: r.Name})
		}
	}
	due, more := b.take()
	if f.more = f.more || more; len(due) == 0 {
		return nil
	}
	each(f.disk, due, false, func(_ *task, in dir, base string) error {
		_, err := in.stat(base)
		return err
	})
	// The files were absent from the real folder only if its marker is still there.
	if original, err := f.isOriginal(); !original {
		return err
	}
	hidden := f.hiddenFiles()
	for _, t := range due {
		k := f.Naming.key(t.name)
		if !absent(t.err) {
			delete(f.missing, k)
			f.hint(t.name)
			continue
		}
		hold := f.index.records[held][k]
		if hold != nil {
			f.holdGone(hold)
			f.settled(k)
		}
		if r := f.index.at(k); r != nil {
			// Earlier releases noted a hold only under the file's name.
			if r.Held == nil && hold != nil && hold.Hold.Back != nil || hidden.stamps.has(r.Stamp.unmoved()) || hidden.ids.has(r.File) {
				f.index.doubt(r)
				r = f.index.at(k)
			}
			if err := f.pushDeletion(r); err != nil {
				return err
			}
		}
		delete(f.missing, k)
	}
	return nil
}

// hidden are the files that are in the folder under names that it leaves out.
// To give a file such a name is not to delete its document: the file comes back.
type hidden struct {
	stamps set[stamp]
	ids    set[fileID]
}

func (f *folder) hiddenFiles() hidden {
	found := hidden{set[stamp]{}, set[fileID]{}}
	var visit func(in dir, base string, identify bool)
	visit = func(in dir, base string, identify bool) {
		if info, err := in.stat(base); err == nil {
			if found.stamps.add(stampOf(info).unmoved()); identify {
				if id := in.identify(base); id.certain() {
					found.ids.add(id)
				}
			}
		} else if below, err := in.child(base, false); err == nil {
			defer below.close()
			names, _ := below.list() // what cannot be listed shows nothing
			for _, name := range names {
				visit(below, name, identify)
			}
		}
	}
	for _, s := range f.skipped {
		if in, err := f.disk.open(path.Dir(s.name), false); err == nil {
			visit(in, path.Base(s.name), !errors.Is(s.err, errRepository))
			in.close()
		}
	}
	return found
}

// pushDeletion deletes a missing file's document, unless the file was held or may be on its way to another folder.
func (f *folder) pushDeletion(r *record) error {
	doc := f.catalog.docs[r.Resource]
	if !r.Doubted && r.Cut == (sum{}) && f.level >= authority.Write {
		switch mayBeDrag := len(f.neighbours()) > 0; {
		case mayBeDrag && doc != nil && f.hasSeen(r, doc):
			f.intendToEnd(r, doc.version)
		case mayBeDrag:
			f.intendToEnd(r, r.Version)
		case doc != nil && r.Held == nil:
			if err := f.end(r, doc); err != nil {
				return err
			}
		}
	}
	f.noteGone(r)
	f.toOutline = append(f.toOutline, r)
	f.index.depart(r)
	f.unsynced.entry(r.Name)
	f.queue(r.Resource)
	return nil
}

// end deletes a document, and takes its public copy down. What its file lacked waits for review.
// But a colleague's cut stays listed while it holds up a file that may be this one under another name.
func (f *folder) end(r *record, doc *listed) error {
	seen := doc.version
	if !f.hasSeen(r, doc) {
		if f.holdsUpAFile(r.Resource) {
			return nil
		} else if fate, _ := f.fate(r); fate != replicate.Untouched {
			seen = item.ID{}
		} else if _, err := f.vault().Stat(f.scope, r.Resource, r.Version); vault.Unknown(err) {
			return err
		} else if err != nil {
			return nil //nolint:nilerr // The store has lost that version, so the folder may have lost the file in the same way.
		} else {
			seen = r.Version
		}
	}
	if err := f.disk.step(OpSend, r.Name); err != nil {
		return err
	}
	if f.OnDelete(f.scope, r.Resource) {
		f.withdrawn[r.Name] = time.Now()
	}
	f.written = append(f.written, r.Resource)
	if seen == (item.ID{}) { // Any other parent would cover work that the file lacked, or pass an older text off as the last.
		return f.vault().HoldForReview(f.ctx, vault.Entry{Scope: f.scope, Version: doc.version, Path: doc.path})
	}
	_, err := f.vault().RemoveSeen(f.ctx, f.scope, r.Resource, []item.ID{seen})
	return err
}

// holdsUpAFile reports whether some folder holds a file that would bring something back from a document.
func (f *folder) holdsUpAFile(resource item.ResourceID) bool {
	return slices.ContainsFunc(f.siblings(), func(other *folder) bool {
		return other.index.anyHold(func(h *record) bool { return h.Hold.Back != nil && h.Hold.Back.Resource == resource })
	})
}

// hasSeen reports whether a document's current version has nothing that its file lacked.
func (f *folder) hasSeen(r *record, doc *listed) bool {
	if doc.version == r.Version {
		return true
	}
	seen, err := f.vault().Stat(f.scope, r.Resource, r.Version)
	return err == nil && seen.Path == doc.path && f.hasContent(r.Resource, doc.version, r.Stamp.Size, r.Sum)
}

// isHeldAway reports whether the deletion of a missing file waits for the user.
func (f *folder) isHeldAway(k key) bool {
	r := f.index.at(k)
	return r != nil && r.Asked != "" && r.Asked != sentBeforeMarker
}
