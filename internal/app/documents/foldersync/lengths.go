package foldersync

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An erased version may be put back at any time, under any name and date, and by then no peer has anything to compare it with.
// Even a short hash of it would let whoever has this disk test guesses at its words. So the index keeps only how long each
// document's file has been, and the user is asked about a file that is as long as an erased one.

// length is one that a file has had.
type length struct {
	_     struct{} `cbor:",toarray"`
	Bytes int64
	// Lasted is for how many seconds. What lasted longest is likeliest to be in a backup.
	Lasted int64
}

// keepLength notes that of a record that is going. Its document is in the given scope, or with zero in the folder's.
func (x *index) keepLength(r *record, in vault.Scope) {
	if r.Kind != earlier && r.Kind != adding && r.Resource != (item.ResourceID{}) && (r.Stamp.Size > 0 || r.Kind == tracked && r.Sum == sumOf()) {
		x.addLength(vault.Doc{Scope: in, Resource: r.Resource}, length{Bytes: r.Stamp.Size, Lasted: int64(time.Since(time.Unix(0, r.Stamp.Changed)).Seconds())})
	}
}

func (x *index) lengths(resource item.ResourceID) []length {
	if r := x.records[earlier][key(resource[:])]; r != nil && r.Lengths != nil {
		return *r.Lengths
	}
	return nil
}

func (x *index) hadLength(resource item.ResourceID, size int64) bool {
	return slices.ContainsFunc(x.lengths(resource), func(l length) bool { return l.Bytes == size })
}

func (x *index) addLength(doc vault.Doc, latest length) {
	kept := slices.Clone(x.lengths(doc.Resource))
	if i := slices.IndexFunc(kept, func(l length) bool { return l.Bytes == latest.Bytes }); i >= 0 {
		latest.Lasted, kept = max(latest.Lasted, kept[i].Lasted), slices.Delete(kept, i, i+1)
	}
	slices.SortStableFunc(kept, func(a, b length) int { return cmp.Compare(b.Lasted, a.Lasted) })
	kept = slices.Insert(kept[:min(len(kept), maxLengths-1)], 0, latest)
	r := record{Kind: earlier, Resource: doc.Resource, From: doc.Scope, Lengths: &kept}
	if old := x.records[earlier][key(doc.Resource[:])]; old != nil {
		r.Hashes = old.Hashes
	}
	x.put(r)
}

// copyLengths takes over what another index knows of the lengths and outlines of a scope's files, the present ones too.
func (x *index) copyLengths(from *index, scope vault.Scope) {
	from.mu.RLock()
	defer from.mu.RUnlock()
	for _, r := range from.records[earlier] {
		for _, l := range slices.Backward(from.lengths(r.Resource)) {
			x.addLength(vault.Doc{Scope: scope, Resource: r.Resource}, l)
		}
	}
	for _, r := range from.records[outlined] {
		if kept := x.outlinesOf(r.Resource); len(r.Outlines.All) > 0 {
			x.put(record{Kind: outlined, Resource: r.Resource, From: scope, Outlines: &outlines{
				All: slices.Concat(kept.All, r.Outlines.All), At: max(kept.At, r.Outlines.At), Taken: kept.Taken || r.Outlines.Taken,
				Unread: max(kept.Unread, r.Outlines.Unread),
			}})
		}
	}
	for _, r := range from.records[tracked] {
		x.keepLength(r, scope)
	}
}

// dropHashes replaces the hashes that earlier releases kept with the lengths of the versions that log returns.
// Where that fails they stay, for the next call, and it reports false.
func (x *index) dropHashes(log func(*record) ([]vault.Revision, error)) (all bool) {
	all = true
	for _, r := range x.all(earlier) {
		if r.Hashes == nil {
			continue
		}
		versions, err := log(r)
		if err != nil {
			all = false
			continue
		}
		doc, since := vault.Doc{Scope: r.From, Resource: r.Resource}, x.lengths(r.Resource)
		x.forget(r)
		for _, v := range versions[max(0, len(versions)-maxLengths):] {
			x.addLength(doc, length{Bytes: v.Size})
		}
		for _, l := range slices.Backward(since) {
			x.addLength(doc, l)
		}
	}
	return all
}

// wholeLog fails unless every version that is here could be read.
func wholeLog(v *vault.Vault, in vault.Scope, resource item.ResourceID) (log []vault.Revision, _ error) {
	err := v.WithEveryRead(func() { log, _ = v.Log(in, resource) }) // what is gone has no lengths
	return log, err
}

// listLengths keeps byLength in step with a record that comes or goes. It needs the lock.
func (x *index) listLengths(r *record, comes bool) {
	if r.Lengths == nil {
		return
	}
	for _, l := range *r.Lengths {
		if comes && x.byLength[l.Bytes] == nil {
			x.byLength[l.Bytes] = set[*record]{}
		}
		if comes {
			x.byLength[l.Bytes].add(r)
		} else if delete(x.byLength[l.Bytes], r); len(x.byLength[l.Bytes]) == 0 {
			delete(x.byLength, l.Bytes)
		}
	}
}

// whoHad returns the documents whose files have had some length. Any goroutine may call it.
func (x *index) whoHad(size int64, own vault.Scope) (docs []vault.Doc) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for r := range x.byLength[size] {
		docs = append(docs, vault.Doc{Scope: cmp.Or(r.From, own), Resource: r.Resource})
	}
	return docs
}

// erasedByLength returns, for the length of each upload, the documents with an erasure whose files have had it in any folder of this device.
func (f *folder) erasedByLength(batch []*upload) map[int64][]vault.Doc {
	found := map[int64][]vault.Doc{}
	for _, u := range batch {
		docs, done := found[u.stamp.Size]
		if done || u.stamp.Size == 0 {
			continue
		}
		for _, other := range f.siblings() {
			docs = append(docs, other.index.whoHad(u.stamp.Size, other.scope)...)
		}
		if former := f.former.Load(); former != nil {
			docs = append(docs, former.whoHad(u.stamp.Size, vault.Scope{})...)
		}
		found[u.stamp.Size] = slices.DeleteFunc(docs, func(doc vault.Doc) bool { return !f.hasErasure(doc) })
	}
	return found
}

func (f *folder) hasErasure(doc vault.Doc) bool {
	eraser := f.Holder(doc.Scope.Space).Node.Eraser
	return eraser.CountFor(doc.Scope.Space, doc.Scope.ID, doc.Resource) > 0 || eraser.WasErased(doc.Scope.Space, doc.Scope.ID, doc.Resource)
}

// isLikeErased reports whether a file may be an erased version of one of the documents that had its length, or has the words of a
// file that an erasure has just taken from under an editor. An edit is compared only with its own document, since one that grows has many lengths.
func (f *folder) isLikeErased(u *upload, asLong []vault.Doc) bool {
	like := slices.ContainsFunc(asLong, func(doc vault.Doc) bool {
		if of := u.original; of.record != nil && of.Resource == doc.Resource &&
			f.revivalIn(of.scope).Equals(&revival.File{Size: u.stamp.Size, Is: f.hashesTo(u.sum)}, of.Resource, item.ID{}) {
			return false // It is that document's current text, whose length was noted when it left its folder.
		}
		return (u.was == nil || u.was.Resource == doc.Resource) &&
			(doc.Scope != f.scope || f.findVersion(doc.Resource, item.ID{}, u.snapshot, maxOldVersions) == item.ID{})
	})
	return like || u.was == nil && f.wasJustErased(u)
}

// syncedAmong returns those of some uploads' contents that a synced file has.
func (x *index) syncedAmong(batch []*upload) set[sum] {
	wanted, found := set[sum]{}, set[sum]{}
	for _, u := range batch {
		wanted.add(u.sum)
	}
	for _, r := range x.records[tracked] {
		if wanted.has(r.Sum) {
			found.add(r.Sum)
		}
	}
	return found
}
