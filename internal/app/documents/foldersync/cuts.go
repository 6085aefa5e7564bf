package foldersync

import (
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A version that has been erased or thinned away cannot be compared with. So the index keeps the lengths of the sentences that lost
// words while a document had a file here. If versions are gone, the user is asked about a save in which such a sentence is back.

// cuts are those of one document, the oldest first.
type cuts struct {
	Runs []revival.Run `cbor:"1,keyasint,omitempty"`
	// Erased is how many of them came before the last of some Erasures.
	Erased   int `cbor:"2,keyasint,omitzero"`
	Erasures int `cbor:"3,keyasint,omitzero"`
	// Dropped is set if there were too many to keep, until the user has answered for that.
	Dropped bool `cbor:"4,keyasint,omitzero"`
}

// with returns them with some more, of a document that has now had some erasures.
func (c cuts) with(more []revival.Run, erasures int) cuts {
	if c.Runs = slices.Concat(c.Runs, more); erasures > c.Erasures {
		c.Erased, c.Erasures = len(c.Runs), erasures
	}
	if len(c.Runs) > maxCuts {
		kept := min(c.Erased, maxCuts/2)
		c.Runs = slices.Concat(c.Runs[c.Erased-kept:c.Erased], c.Runs[max(c.Erased, len(c.Runs)-maxCuts/4):])
		c.Erased, c.Dropped = kept, true
	}
	return c
}

// cutsOf returns those that a document had in the folder of its scope.
func (f *folder) cutsOf(doc vault.Doc) cuts {
	holder := f
	for _, other := range f.neighbours() {
		if other.scope == doc.Scope {
			holder = other
		}
	}
	if r := holder.index.lookup(outlined, doc.Resource); r != nil {
		return r.Outlines.Cuts
	}
	return cuts{}
}

// askOfCuts compares an edit with those of its document, or of what that was before a move. With own, the user saved the file last, so only an erasure counts.
func (f *folder) askOfCuts(u *upload, file *revival.File, edit revival.Edit, of vault.Doc, own bool) *revival.Question {
	scope := f.revival()
	all := f.cutsOf(of).with(nil, f.revivalIn(of.Scope).Erasures(of.Resource))
	gone, reason := all.Runs[:all.Erased], revival.MayBeErased
	if !own && len(all.Runs) > all.Erased && f.hasGap(edit.Resource) {
		gone, reason = all.Runs, revival.Unreadable
	}
	if len(gone) == 0 || (!all.Dropped || of.Resource != edit.Resource) && !file.HasAgain(f.ctx, gone, f.shapeOf(u.was)()) || scope.AskErased(f.ctx, file, edit) == nil {
		return nil
	}
	return &revival.Question{Reason: reason, Resource: edit.Resource}
}

func (f *folder) hasGap(resource item.ResourceID) bool {
	for version := range ancestry.Of(&f.node().Reader, f.scope.Space, resource).NewestFirst() {
		if version.AfterGap {
			return true
		}
	}
	return false
}
