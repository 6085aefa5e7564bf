package folder

import (
	"slices"

	"harborline/internal/sync/replicate"
)

// A crash can come between a transfer and its record. What a file was made from is never
// inferred from its text, since a wrong parent undoes a colleague's change without a conflict.
// So the index says beforehand what is about to happen:
//
//  1. A file that is about to be placed is doubted. If a crash leaves it with the bytes of
//     no version, it was edited, before or after the placing, and becomes a conflict copy.
//  2. An edit that is about to be sent has its sum noted. If this device's version with that sum
//     turns up, it was the file, and any later edit is its child.

// intendToPlace applies rule 1. The next flush makes it durable.
func (f *folder) intendToPlace(d *download) {
	r := record{Name: d.name, Resource: d.doc.resource, Version: d.doc.version, Anchor: d.doc.version, Sum: d.sum, Generation: f.index.generation}
	if d.was != nil {
		r = *f.index.byResource[d.doc.resource]
	}
	r.Doubted, r.Behind, r.Placing = true, true, d.sum
	f.index.put(r)
}

// withdrawIntent undoes intendToPlace for a download that was not placed.
func (f *folder) withdrawIntent(d *download) {
	if d.was != nil {
		f.index.put(*d.was)
	} else {
		f.index.forget(f.index.byResource[d.doc.resource])
	}
}

// intendToSend applies rule 2, durably. It leaves out the files that are too large to be merged.
func (f *folder) intendToSend(batch []*upload) error {
	noted := false
	for _, u := range batch {
		if u.err == nil && u.was != nil && u.data != nil && u.needsContent() {
			r := *u.was
			r.Sending, r.Fresh = u.sum, true
			f.index.put(r)
			f.unsynced[u.name], noted = u.name, true // or a power failure could put back a text that would undo the version
			f.unsynced.entry(u.name)
		}
	}
	if !noted {
		return nil
	}
	return f.flush(nil)
}

// findSent gives an upload the record that a crash kept from being written, if its last edit was sent.
func (f *folder) findSent(u *upload) {
	if u.was == nil || u.was.Sending == (sum{}) {
		return
	}
	for _, v := range slices.Backward(f.node().Reader.History(f.scope.Space, u.was.Resource)) {
		if size, sent := f.isSent(u.was, v); sent {
			r := *u.was
			r.Version, r.Sum, r.Stamp.Size, r.Sending = v.ID, r.Sending, size, sum{}
			u.was = &r
			return
		}
	}
}

func (f *folder) isSent(r *record, v replicate.Revision) (size int64, sent bool) {
	if v.Author != f.device() || v.SetAside || !slices.Contains(v.Parents, r.Version) {
		return 0, false
	}
	entry, err := f.vault().Stat(f.scope, r.Resource, v.ID)
	return entry.Size, err == nil && f.hasContent(r.Resource, v.ID, entry.Size, r.Sending)
}
