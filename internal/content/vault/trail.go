package vault

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Doc is a document in its scope.
type Doc struct {
	Scope    Scope
	Resource item.ResourceID
}

// Fate is what has become of a document, as far as this device can see.
type Fate uint8

// The fates.
const (
	// FateUnseen means that it has yet to arrive, waits for a key, or has moved to where this device cannot read.
	FateUnseen Fate = iota
	FateListed
	FateDeleted
	// FateErased means that it has been erased where it is, or in a scope that it passed through.
	FateErased
)

// Trail is the way that a document has taken through moves. It is how any copy finds its original:
// the copy keeps the [Doc] that it was made from. It rests on the versions that made the moves,
// so it holds whoever has left since, and tells nothing to someone who cannot read those.
type Trail struct {
	// Docs begins with the document that was asked about, and has one more for each move that can be followed.
	Docs []Doc
	Fate Fate
	// Current is the latest version of the last of Docs, if that can be read.
	Current Entry
}

// Ended reports whether the document is known to be deleted or erased.
func (t Trail) Ended() bool { return t.Fate == FateDeleted || t.Fate == FateErased }

// Last returns where the document was seen last.
func (t Trail) Last() Doc { return t.Docs[len(t.Docs)-1] }

// Resources returns those whose events can change the trail, with the one that it has moved to unseen.
func (t Trail) Resources() (resources []item.ResourceID) {
	for _, doc := range t.Docs {
		resources = append(resources, doc.Resource)
	}
	if t.Current.Action == document.MovedAway {
		resources = append(resources, t.Current.Successor)
	}
	return resources
}

// Trail follows a document through all its moves.
func (v *Vault) Trail(doc Doc) (t Trail) {
	for found := true; found && !slices.Contains(t.Docs, doc); doc, found = v.MovedTo(t.Current) {
		t.Docs, t.Current = append(t.Docs, doc), Entry{}
		if v.node.Eraser.WasErased(doc.Scope.Space, doc.Scope.ID, doc.Resource) {
			t.Fate = FateErased
			break
		}
		current, err := v.Stat(doc.Scope, doc.Resource, item.ID{})
		if err != nil {
			break
		}
		if t.Current = current; !current.Deleted {
			t.Fate = FateListed
			break
		} else if current.Action != document.MovedAway {
			t.Fate = FateDeleted
			break
		}
	}
	return t
}

// TextOf returns the version that first had another's text, looking back through renames and the ends of moves.
func (v *Vault) TextOf(doc Doc, version item.ID) item.ID {
	for {
		entry, err := v.Stat(doc.Scope, doc.Resource, version)
		if err != nil || len(entry.Parents) == 0 || entry.Action != document.Renamed && entry.Action != document.MovedAway {
			return version
		}
		version = entry.Parents[0]
	}
}

// FirstErased reports whether a document goes on without its first version, which someone has erased.
func (v *Vault) FirstErased(doc Doc) bool {
	history := v.node.Reader.History(doc.Scope.Space, doc.Resource)
	return len(history) > 0 && history[0].AfterGap && v.node.Eraser.RootErased(doc.Scope.Space, doc.Scope.ID, doc.Resource, history[0].ID)
}

// ErasedAlong reports whether someone has erased a version of a trail's first document, or a copy that its moves made of that text.
func (v *Vault) ErasedAlong(t Trail, version item.ID) bool {
	if fate, _ := v.node.Eraser.Fate(t.Docs[0].Scope.Space, t.Docs[0].Scope.ID, t.Docs[0].Resource, version); fate == replicate.Erased {
		return true
	}
	for i, to := range t.Docs[1:] {
		from := t.Docs[i]
		end, err := v.Stat(from.Scope, from.Resource, item.ID{})
		if err != nil || v.TextOf(from, end.Version) != v.TextOf(from, version) {
			return false
		}
		there := v.node.Reader.History(to.Scope.Space, to.Resource)
		if len(there) == 0 || there[0].AfterGap {
			return v.FirstErased(to)
		}
		version = there[0].ID
	}
	return false
}

// Successor describes a document that moved away as it is now. It reports false if this device cannot read it there.
func (v *Vault) Successor(moved Entry) (Entry, bool) {
	next, found := v.MovedTo(moved)
	if !found {
		return Entry{}, false
	}
	t := v.Trail(next)
	return t.Current, t.Fate == FateListed || t.Fate == FateDeleted
}

// MovedTo finds the document that a move made. A move names no scope, since its readers may not know of that.
func (v *Vault) MovedTo(moved Entry) (Doc, bool) {
	to, counts := v.madeBy(moved)
	return to, counts || to != Doc{} && v.GaveWay(Doc{moved.Scope, moved.Resource}, to)
}

// GaveWay reports whether two documents were made by rival moves of a third. The first may have been moved on since.
func (v *Vault) GaveWay(lost, stands Doc) bool {
	return slices.ContainsFunc([]Doc{stands, lost}, func(copied Doc) bool {
		original, found := v.originalOf(copied)
		reached := []Doc{original}
		for i := 0; found && i < min(len(reached), maxMovesFollowed); i++ {
			if reached[i] == lost { // Its own word proves nothing.
				continue
			}
			doc, _ := v.node.Reader.Document(reached[i].Scope.Space, reached[i].Resource)
			for _, head := range doc.Heads {
				if end, err := v.Stat(reached[i].Scope, doc.Resource, head); err == nil && end.Action == document.MovedAway {
					if next, counts := v.madeBy(end); counts && !slices.Contains(reached, next) {
						reached = append(reached, next)
					}
				}
			}
		}
		return slices.Contains(reached[1:], lost) && slices.Contains(reached[1:], stands)
	})
}

// originalOf finds the document that another says it was moved from.
func (v *Vault) originalOf(copied Doc) (Doc, bool) {
	history := v.node.Reader.History(copied.Scope.Space, copied.Resource)
	if len(history) == 0 {
		return Doc{}, false
	}
	first, err := v.Stat(copied.Scope, copied.Resource, history[0].ID)
	if err != nil {
		return Doc{}, false
	}
	origin, err := v.Origin(first)
	for _, space := range v.node.Spaces() {
		if doc, held := v.node.Reader.Document(space, origin); held && err == nil {
			return Doc{Scope{space, doc.Scope}, origin}, true
		}
	}
	return Doc{}, false
}

// madeBy returns the document that a move names, and whether that move can have made it.
func (v *Vault) madeBy(moved Entry) (Doc, bool) {
	for _, space := range v.node.Spaces() {
		doc, _ := v.node.Reader.Document(space, moved.Successor)
		if there := v.node.Reader.History(space, moved.Successor); len(there) > 0 {
			in := Scope{space, doc.Scope}
			// Any writer can name any resource. In another scope it counts only if one of the document's own writers may have begun it.
			return Doc{in, moved.Successor}, in == moved.Scope ||
				slices.ContainsFunc(v.node.Reader.History(moved.Scope.Space, moved.Resource), func(r replicate.Revision) bool { return MayHaveBegun(r.Author, there) })
		}
		if scope, erased := v.erasedFrom(space, moved.Successor); erased {
			return Doc{Scope{space, scope}, moved.Successor}, true
		}
	}
	return Doc{}, false
}

// Origin returns the resource that a document's first version says it was moved from. It is zero if that names none.
func (v *Vault) Origin(first Entry) (item.ResourceID, error) {
	if first.Action != document.MovedHere {
		return item.ResourceID{}, nil
	}
	copied, err := v.scope(first.Scope)
	if err != nil {
		return item.ResourceID{}, err
	}
	ver, err := copied.version(first.Resource, first.Version)
	if err != nil {
		return item.ResourceID{}, err
	}
	return ver.Origin, nil
}

// WithheldOrigins returns the documents of a scope that moved away to become another before this device was let in.
// Any reader can write an inventory. So one counts only if all agree on where it went, and the same device began the other.
func (v *Vault) WithheldOrigins(in Scope, of Doc) (origins []Doc) {
	s, err := v.scope(in)
	if err != nil || !s.needsInventory() {
		return nil
	}
	var withheld []listing
	s.withInventory(func(x *inventory) { withheld = slices.Clone(x.withheld) })
	for _, l := range withheld {
		if l.Listing != seal.Withhold(l.Item, of.Resource, seal.Onward) || len(s.onwardOf(l.Item)) > 1 {
			continue
		}
		end, err := s.item(item.Version, l.Item)
		if err != nil || !MayHaveBegun(end.Author, v.node.Reader.History(of.Scope.Space, of.Resource)) {
			continue
		}
		// With another head, it may have been moved to a second place, or hold an edit that waits.
		doc, _ := v.node.Reader.Document(in.Space, end.Resource)
		why, _ := s.whyWithheld(l.Item)
		if origin := (Doc{in, end.Resource}); why == seal.Departure && slices.Equal(doc.Heads, []item.ID{l.Item}) && !slices.Contains(origins, origin) {
			if _, err := s.show(doc); errors.Is(err, ErrWithheld) {
				origins = append(origins, origin)
			}
		}
	}
	return origins
}

// MayHaveBegun reports whether a device wrote a first version of a history or, if that has been erased, any. [Vault.HoldForReview] adds a second one.
func MayHaveBegun(device identity.DeviceID, history []replicate.Revision) bool {
	rootless := slices.ContainsFunc(history, func(r replicate.Revision) bool { return r.AfterGap && len(r.Parents) == 0 })
	return slices.ContainsFunc(history, func(r replicate.Revision) bool { return r.Author == device && (rootless || len(r.Parents) == 0) })
}

// erasedFrom finds the scope that an erased document was in. The erasure of a whole scope names no document, so it does not count.
func (v *Vault) erasedFrom(space authority.SpaceID, resource item.ResourceID) (authority.ScopeID, bool) {
	var scopes []authority.ScopeID
	_ = v.node.Graph(space, func(g *authority.Graph) { scopes = slices.Clone(g.Scopes()) }) // an unknown space has none
	for _, scope := range scopes {
		if v.node.Eraser.WasErased(space, scope, resource) && v.node.Eraser.ErasedIn(space, scope)[resource] {
			return scope, true
		}
	}
	return authority.ScopeID{}, false
}
