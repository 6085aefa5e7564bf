package folder

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// An erased version may be put back at any time, under any name and date. By then no peer has anything to
// compare it with, so the index keeps a fingerprint of each content that a document's file has had.

// fingerprint is the start of a sum. It is short, so that a search over many guesses at an erased text finds wrong ones too.
type fingerprint uint32

func fingerprintOf(of sum) fingerprint { return fingerprint(binary.BigEndian.Uint32(of[:])) }

// earlierContent is what a file once held.
type earlierContent struct {
	_           struct{} `cbor:",toarray"`
	Fingerprint fingerprint
	// Lasted is for how many seconds. What lasted longest is likeliest to be in a backup.
	Lasted int64
}

// keepEarlier notes the content of a record that is going. Its document is in the given scope, or with zero in the folder's.
func (x *index) keepEarlier(r *record, in vault.Scope) {
	if r.Kind == earlier || r.Kind == adding || r.Resource == (item.ResourceID{}) || r.Stamp.Size == 0 {
		return
	}
	latest := earlierContent{Fingerprint: fingerprintOf(r.Sum), Lasted: int64(time.Since(time.Unix(0, r.Stamp.Changed)).Seconds())}
	x.addEarlier(vault.Doc{Scope: in, Resource: r.Resource}, latest)
}

func (x *index) addEarlier(doc vault.Doc, latest earlierContent) {
	var kept []earlierContent
	if old := x.records[earlier][key(doc.Resource[:])]; old != nil {
		kept = slices.Clone(*old.Earlier)
	}
	if i := slices.IndexFunc(kept, func(c earlierContent) bool { return c.Fingerprint == latest.Fingerprint }); i >= 0 {
		latest.Lasted, kept = max(latest.Lasted, kept[i].Lasted), slices.Delete(kept, i, i+1)
	}
	slices.SortStableFunc(kept, func(a, b earlierContent) int { return cmp.Compare(b.Lasted, a.Lasted) })
	kept = slices.Insert(kept[:min(len(kept), maxEarlier-1)], 0, latest)
	x.put(record{Kind: earlier, Resource: doc.Resource, From: doc.Scope, Earlier: &kept})
}

// copyEarlier takes over what another index knows of the contents of a scope's files, the present ones too.
func (x *index) copyEarlier(from *index, scope vault.Scope) {
	from.mu.RLock()
	defer from.mu.RUnlock()
	for _, r := range from.records[earlier] {
		for _, content := range slices.Backward(*r.Earlier) {
			x.addEarlier(vault.Doc{Scope: scope, Resource: r.Resource}, content)
		}
	}
	for _, r := range from.records[tracked] {
		x.keepEarlier(r, scope)
	}
}

// listEarlier keeps byFingerprint in step with a record that comes or goes. It needs the lock.
func (x *index) listEarlier(r *record, comes bool) {
	for _, content := range *r.Earlier {
		list := slices.DeleteFunc(x.byFingerprint[content.Fingerprint], func(other *record) bool { return other == r })
		if comes {
			list = append(list, r)
		}
		if x.byFingerprint[content.Fingerprint] = list; len(list) == 0 {
			delete(x.byFingerprint, content.Fingerprint)
		}
	}
}

// whoHad returns the documents whose files have had some content. Any goroutine may call it.
func (x *index) whoHad(content sum, own vault.Scope) (docs []vault.Doc) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, r := range x.byFingerprint[fingerprintOf(content)] {
		docs = append(docs, vault.Doc{Scope: cmp.Or(r.From, own), Resource: r.Resource})
	}
	return docs
}

// mayBeErased reports whether a file that is no version may be the copy of an erased one.
func (f *folder) mayBeErased(u *upload) bool {
	putBack := u.was != nil && (u.was.Doubted || u.stamp.Modified < u.was.Stamp.Modified)
	return putBack && f.node().Eraser.ErasedIn(f.scope.Space, f.scope.ID)[u.was.Resource] || f.hasErasedContent(u)
}

// hasErasedContent reports whether a file holds what that of an erased version once did, in any folder of this device.
// It does not if the scope still has those bytes, as it has a template that the erased document began as.
func (f *folder) hasErasedContent(u *upload) bool {
	var docs []vault.Doc
	for _, other := range f.siblings() {
		docs = append(docs, other.index.whoHad(u.sum, other.scope)...)
	}
	if former := f.former.Load(); former != nil {
		docs = append(docs, former.whoHad(u.sum, vault.Scope{})...)
	}
	erased := func(doc vault.Doc) bool {
		eraser := f.Holder(doc.Scope.Space).Node.Eraser
		return eraser.WasErased(doc.Scope.Space, doc.Scope.ID, doc.Resource) || eraser.ErasedIn(doc.Scope.Space, doc.Scope.ID)[doc.Resource]
	}
	if !slices.ContainsFunc(docs, erased) {
		return false
	}
	for _, r := range f.index.records[tracked] {
		if r.Sum == u.sum {
			docs = append(docs, vault.Doc{Scope: f.scope, Resource: r.Resource})
		}
	}
	return !slices.ContainsFunc(docs, func(doc vault.Doc) bool {
		return doc.Scope == f.scope && f.findVersion(doc.Resource, item.ID{}, u.snapshot, maxOldVersions) != item.ID{}
	})
}
