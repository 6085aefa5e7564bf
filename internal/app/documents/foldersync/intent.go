package foldersync

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A crash can come between a transfer and its record. What a file was made from is never
// inferred from its text, since a wrong parent undoes a colleague's change without a conflict.
// So the index says beforehand what is about to happen:
//
//  1. A file that is about to be placed is doubted. If a crash leaves it with the bytes of
//     no version, it was edited, before or after the placing, and becomes a conflict copy.
//  2. An edit or a rename that is about to be sent has its sum noted. If this device's version with that sum
//     turns up, it was the file, and any later edit is its child.
//  3. A file that is about to be removed or renamed is doubted, and has its new name noted. If it turns up there, it is its document's.
//  4. A new file that is about to be sent has the ID of its document noted. If that turns up, its first version was the file.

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
		if f.index.put(*d.was); errors.Is(d.err, errDisplaced) {
			f.index.doubt(d.was)
		}
	} else {
		f.index.forget(f.index.byResource[d.doc.resource])
	}
}

// intendToSend applies rules 2 and 4, durably.
func (f *folder) intendToSend(batch []*upload) error {
	noted := false
	var span *succession
	for _, u := range batch {
		if u.err != nil || u.isVersion() {
			continue
		}
		if !f.allowed.has(u.key) {
			u.undid = f.undoneBy(u)
		}
		if u.was != nil {
			r := *u.was
			r.Sending, r.Fresh, r.Undid, r.Dropped = u.sum, true, u.undid, cmp.Or(u.dropped, r.Dropped)
			r.ExcerptOf = cmp.Or(u.excerptOf, r.ExcerptOf)
			f.index.put(r)
			f.noteArrival(u, r.Resource)
		} else {
			if rand.Read(u.seed[:]); u.replaces != nil && !f.mayBringBack(u) {
				u.seed = item.ReplacementNonce(u.replaces.Resource)
			} else {
				u.seed = cmp.Or(f.vault().SequelSeed(f.scope, u.name), u.seed)
			}
			resource := item.AnchorOf(f.scope.Space, f.scope.ID).Resource(u.seed)
			f.index.put(record{Kind: adding, Name: u.name, Resource: resource, Sum: u.sum, Head: u.head, Stamp: u.stamp, File: u.id, Dir: u.dir, Undid: u.undid})
			f.noteArrival(u, resource)
			if len(u.gone.all) > 0 && u.original.record == nil && !f.mayBringBack(u) {
				if span == nil { // All of a batch have the same.
					span = f.noteVanished(u.gone.all)
				}
				if span != nil {
					f.index.put(record{Kind: successor, Resource: resource, Succession: span})
				}
			}
		}
		if noted = true; u.needsContent() && !isLarge(u.stamp.Size) { // A large one is synced in the background.
			f.unsynced[u.name] = u.name // or a power failure could put back a text that would undo the version
		}
		f.unsynced.entry(u.name)
	}
	if !noted {
		return nil
	}
	return f.flush(nil)
}

// mayBringBack reports whether the user has allowed a file, other than for its new readers alone.
func (f *folder) mayBringBack(u *upload) bool {
	r := f.index.records[held][u.key]
	return f.allowed.has(u.key) && (r == nil || !r.hasNewReaders() || strings.Contains(r.Hold.Reason, also))
}

// intendToRemove applies rule 3. The next flush makes it durable.
func (f *folder) intendToRemove(j *removal) {
	r := *j.was
	r.Doubted, r.Renaming = true, j.to
	f.index.put(r)
}

// findRenamings gives records the names that a crash kept from being written.
func (f *folder) findRenamings() {
	for from := range f.missing {
		r := f.index.at(from)
		if r == nil || r.Renaming == "" {
			continue
		}
		if k := f.Naming.key(r.Renaming); f.changes[k] != nil && f.index.at(k) == nil {
			moved := *r
			moved.Name, moved.Renaming, moved.Dir, moved.Generation = r.Renaming, "", fileID{}, 0
			f.index.put(moved)
			delete(f.missing, from)
		}
	}
}

// findAdded gives new files the records that a crash kept from being written. A document is awaited until the folder has caught up.
func (f *folder) findAdded(m *mail) {
	for _, noted := range f.index.all(adding) {
		r, history := *noted, f.node().Reader.History(f.scope.Space, noted.Resource)
		switch {
		case f.index.byResource[r.Resource] != nil || f.index.at(f.Naming.key(r.Name)) != nil:
		case len(history) > 0 && f.hasContent(r.Resource, history[0].ID, r.Stamp.Size, r.Sum):
			r.Kind, r.Version, r.Fresh = tracked, history[0].ID, true
			f.track(r)
			f.queue(r.Resource)
			m.hint(r.Name)
		case !f.caughtUp:
			continue
		case f.node().Eraser.ErasedIn(f.scope.Space, f.scope.ID)[r.Resource]:
			f.index.put(record{Kind: held, Name: r.Name, Sum: r.Sum, Stamp: r.Stamp, File: r.File, From: f.elsewhere(), Hold: &hold{Reason: errMadeFromErased.Error()}})
		}
		f.index.forget(noted)
	}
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
	if v.Author != f.device() || !slices.Contains(v.Parents, r.Version) || !f.vault().Standings(f.scope, r.Resource).Of(v.ID).Admitted() {
		return 0, false
	}
	entry, err := f.vault().Stat(f.scope, r.Resource, v.ID)
	return entry.Size, err == nil && f.hasContent(r.Resource, v.ID, entry.Size, r.Sending)
}
