package folder

import (
	"time"

	"harborline/internal/authority"
	"harborline/internal/item"
)

// pushDeletions deletes the documents of files that have stayed away. It waits
// for a run of deletions to end, since that may be the whole folder going, and
// for new files, since they may be the same ones under new names.
func (f *folder) pushDeletions() error {
	if len(f.missing) == 0 {
		return nil
	}
	renaming := false
	for k, c := range f.changes {
		renaming = renaming || c.err == nil && !c.sending && f.index.at(k) == nil
	}
	var due []*task
	for k, since := range f.missing {
		r, at := f.index.at(k), f.lastMissing.Add(grace)
		if r == nil {
			r = f.index.records[held][k]
		}
		if limit := since.Add(maxWait); renaming || limit.Before(at) {
			at = limit
		}
		switch {
		case r == nil:
			delete(f.missing, k)
		case time.Now().Before(at) && !r.Doubted:
			f.wakeAt(at)
		default:
			due = append(due, &task{name: r.Name})
		}
	}
	due = firstBatch(f, due, func(*task) (bool, int64) { return false, 0 })
	each(f.disk, due, false, func(_ *task, in dir, base string) error {
		_, err := in.stat(base)
		return err
	})
	// The files were absent from the real folder only if its marker is still there.
	if _, err := f.disk.checkMarker(f.ID); err != nil {
		return err
	}
	for _, t := range due {
		k := f.Naming.key(t.name)
		if !absent(t.err) {
			delete(f.missing, k)
			f.hint(t.name)
			continue
		}
		if hold := f.index.records[held][k]; hold != nil {
			f.index.forget(hold)
		}
		if r := f.index.at(k); r != nil {
			if err := f.pushDeletion(r); err != nil {
				return err
			}
		}
		delete(f.missing, k)
	}
	return nil
}

// pushDeletion deletes a document only if the file was its current version.
// Otherwise the file comes back, with the changes that the user has not seen.
func (f *folder) pushDeletion(r *record) error {
	doc := f.catalog.docs[r.Resource]
	if doc != nil && !r.Doubted && f.level >= authority.Write && f.hasSeen(r, doc) {
		if _, err := f.vault().RemoveSeen(f.ctx, f.scope, r.Resource, []item.ID{doc.version}); err != nil {
			return err
		}
		if f.written = append(f.written, r.Resource); f.OnDelete != nil {
			f.OnDelete(f.scope, r.Resource)
		}
	}
	f.index.depart(r)
	f.unsynced.entry(r.Name)
	f.queue(r.Resource)
	return nil
}

// hasSeen reports whether a document's current version has nothing that its file lacked.
func (f *folder) hasSeen(r *record, doc *listed) bool {
	if doc.version == r.Version {
		return true
	}
	seen, err := f.vault().Stat(f.scope, r.Resource, r.Version)
	return err == nil && seen.Path == doc.path && f.hasContent(r.Resource, doc.version, r.Stamp.Size, r.Sum)
}
