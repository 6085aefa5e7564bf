package folder

import (
	"bytes"
	"io"
	"maps"
	"slices"

	"harborline/internal/app/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A file that goes back to an earlier version is held if it has words that another device has taken out since.
// The hold follows the content and not the name: whatever is made from a held file is asked the same question.

const bringsBack = "it is like an earlier version, and would bring back what someone has since taken out"

// reversal is the earlier version of a document that a file has gone back to.
type reversal struct {
	_        struct{} `cbor:",toarray"`
	Resource item.ResourceID
	Version  item.ID
}

// words counts each word of a text. It is nil for what cannot be compared as text.
type words map[uint64]int

func countWords(content []byte) words {
	if content == nil || bytes.IndexByte(content, 0) >= 0 {
		return nil
	}
	counts := words{}
	for _, word := range phrases(content, 1) {
		counts[word]++
	}
	return counts
}

// wordsOf returns nil unless a version can be read, and is text of a size that is kept in memory.
func (f *folder) wordsOf(resource item.ResourceID, version item.ID) words {
	content, err := f.vault().Open(f.scope, resource, version)
	if err != nil || content.Entry.Size > maxBuffered {
		return nil
	}
	text, err := io.ReadAll(content)
	if err != nil {
		return nil
	}
	return countWords(text)
}

// findRedaction returns the first of an upload's reversals by which it brings something back, or nil.
func (f *folder) findRedaction(u *upload) *reversal {
	if i := slices.IndexFunc(u.reversals, func(back *reversal) bool { return f.bringsBack(u, *back) }); i >= 0 {
		return u.reversals[i]
	}
	return nil
}

// bringsBack reports whether a file has a word of an earlier version that another device has taken out.
// Where there are no words to compare, any change of another device's counts.
func (f *folder) bringsBack(u *upload, back reversal) bool {
	var now item.ID
	if r := f.index.byResource[back.Resource]; r != nil {
		now = r.Version
	} else if doc := f.catalog.docs[back.Resource]; doc != nil {
		now = doc.version
	} else {
		return true // the whole document was taken out
	}
	returned, present, file := f.wordsOf(back.Resource, back.Version), f.wordsOf(back.Resource, now), countWords(u.data)
	if returned == nil || present == nil || file == nil {
		return f.othersChanged(back, now)
	}
	maps.DeleteFunc(returned, func(word uint64, n int) bool { return min(n, file[word]) <= present[word] })
	return len(returned) > 0 && f.othersSince(back, now, func(version, parent item.ID) bool {
		before, after := f.wordsOf(back.Resource, parent), f.wordsOf(back.Resource, version)
		return before == nil || after == nil || slices.ContainsFunc(keys(returned), func(word uint64) bool { return after[word] < before[word] })
	})
}

// othersChanged reports whether another device has changed a document's content between two versions.
func (f *folder) othersChanged(back reversal, now item.ID) bool {
	return f.othersSince(back, now, func(version, parent item.ID) bool {
		entry, err := f.vault().Stat(f.scope, back.Resource, version)
		if err != nil || !f.hasSize(back.Resource, parent, entry.Size) {
			return true
		}
		content, err := f.versionSum(back.Resource, version)
		return err != nil || !f.hasContent(back.Resource, parent, entry.Size, content)
	})
}

// othersSince reports whether counts accepts a step that another device took between two versions.
// A step that the history no longer has may have been anything.
func (f *folder) othersSince(back reversal, now item.ID, counts func(version, parent item.ID) bool) (found bool) {
	ancestry.Of(&f.node().Reader, f.scope.Space, back.Resource).Walk([]item.ID{now}, []item.ID{back.Version}, func(r replicate.Revision) ancestry.Next {
		if found = r.AfterGap || !f.wrote(back.Resource, r) && slices.ContainsFunc(r.Parents, func(parent item.ID) bool { return counts(r.ID, parent) }); found {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return found
}

// wrote reports whether a version is known to be this device's own work, and not a guest's edit that it passed on.
func (f *folder) wrote(resource item.ResourceID, r replicate.Revision) bool {
	if r.Author != f.device() {
		return false
	}
	entry, err := f.vault().Stat(f.scope, resource, r.ID)
	return err == nil && entry.Action != document.Mirrored
}

// findTakenAway returns the version that had a new file's name and bytes, if another device has since deleted its document,
// or renamed and changed it. There is none if the folder still has those bytes, as it has a template's.
func (f *folder) findTakenAway(u *upload) *reversal {
	for _, doc := range f.index.whoHad(u.sum, f.scope) {
		now, err := f.vault().Stat(f.scope, doc.Resource, item.ID{})
		if err != nil || now.Author == f.device() && now.Action != document.Mirrored || now.Action == document.MovedAway {
			continue
		}
		log, _ := f.vault().Log(f.scope, doc.Resource) // what cannot be read was not this file
		i := slices.IndexFunc(log, func(r vault.Revision) bool {
			return !r.SetAside && r.Path == u.name && r.Size == u.stamp.Size && f.hasContent(doc.Resource, r.Version, r.Size, u.sum)
		})
		if i >= 0 && !slices.ContainsFunc(f.index.all(tracked), func(r *record) bool { return r.Sum == u.sum }) {
			return &reversal{Resource: doc.Resource, Version: log[i].Version}
		}
	}
	return nil
}
