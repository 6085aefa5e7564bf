// Package publication remembers which public document is the copy of which
// private one, through moves and up to a deletion. It keeps that in notes of the
// private document's scope, so only its readers can connect the two.
//
// Any reader can write a note, so each is believed only as far as its author's rights go.
package publication

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

const (
	// copyTopic, with a document's ID, holds its public copy's ID. After a move to
	// another scope the ID of the document that it came from follows.
	copyTopic = "published/"
	// withdrawTopic, with a public document's ID, asks an admin to withdraw it. It holds
	// the ID of the document that was deleted, and of the public version meant.
	withdrawTopic = "withdraw/"
	// copiedTopic, with a public version's ID, says that it has an original. It is kept in the
	// space's own scope, where every admin finds it, and names no private document.
	copiedTopic = "copied/"
	idSize      = len(item.ResourceID{})
	// maxMoves bounds the moves that are followed back to an admin's word.
	maxMoves = 32
)

// Doc is a document in its scope.
type Doc struct {
	Scope    vault.Scope
	Resource item.ResourceID
}

// ScopeOf returns a space's public scope.
func ScopeOf(space authority.SpaceID) vault.Scope {
	return vault.Scope{Space: space, ID: space.Public()}
}

// Register reads and writes the notes. It keeps no state.
type Register struct {
	Node  *replicate.Node
	Vault *vault.Vault
}

// Record notes that a public document is the copy of another. Only an admin's is believed.
func (r Register) Record(of Doc, public item.ResourceID) error {
	_, err := r.Vault.SetNote(of.Scope, copyTopic+of.Resource.String(), public[:])
	return err
}

// MarkCopy notes that a public version has an original, so that erasing it loses nothing.
func (r Register) MarkCopy(space authority.SpaceID, version item.ID) error {
	_, err := r.Vault.SetNote(vault.Scope{Space: space, ID: space.Root()}, copiedTopic+version.String(), []byte{1})
	return err
}

// IsCopy reports whether an admin has called [Register.MarkCopy].
func (r Register) IsCopy(space authority.SpaceID, version item.ID) bool {
	root := vault.Scope{Space: space, ID: space.Root()}
	notes, _ := r.Vault.Notes(root, copiedTopic+version.String()) // with none, it is not
	return slices.ContainsFunc(notes, func(note vault.Note) bool { return r.level(note.Author, root) == authority.Admin })
}

// Carry passes a document's public copy, if it has one, to the document that a move made of it.
func (r Register) Carry(from, to Doc) error {
	public, ok := r.CopyOf(from)
	if !ok || from.Scope == public.Scope || to.Scope == ScopeOf(to.Scope.Space) || from == to {
		return nil
	}
	_, err := r.Vault.SetNote(to.Scope, copyTopic+to.Resource.String(), slices.Concat(public.Resource[:], from.Resource[:]))
	return err
}

// CopyOf returns the public copy of a document, even a withdrawn one. A public document is its own.
func (r Register) CopyOf(doc Doc) (vault.Entry, bool) { return r.copyOf(doc, maxMoves, false) }

// Claimed is CopyOf on any writer's word, for a reader who cannot see the scope that
// a document was moved from. It is fit to show, and not to act on.
func (r Register) Claimed(doc Doc) (vault.Entry, bool) { return r.copyOf(doc, maxMoves, true) }

func (r Register) copyOf(doc Doc, moves int, trusting bool) (vault.Entry, bool) {
	if doc.Scope == ScopeOf(doc.Scope.Space) {
		entry, err := r.Vault.Stat(doc.Scope, doc.Resource, item.ID{})
		return entry, err == nil
	}
	notes, _ := r.Vault.Notes(doc.Scope, copyTopic+doc.Resource.String()) // with none, it was never published
	followed := false
	for _, note := range notes {
		if len(note.Value) != idSize && len(note.Value) != 2*idSize {
			continue
		}
		public, ok := r.find(item.ResourceID(note.Value), doc.Scope.Space)
		if !ok || public.Scope != ScopeOf(public.Scope.Space) {
			continue
		}
		believed := r.level(note.Author, public.Scope) == authority.Admin || trusting && r.level(note.Author, doc.Scope) >= authority.Write
		if !believed && len(note.Value) == 2*idSize && moves > 0 && !followed {
			// Whoever moved it could as well have edited it, so their word lets them do nothing new.
			origin, ok := r.find(item.ResourceID(note.Value[idSize:]), doc.Scope.Space)
			if followed = ok && r.wrote(note.Author, origin); followed {
				earlier, ok := r.copyOf(origin, moves-1, false)
				believed = ok && earlier.Resource == public.Resource
			}
		}
		if believed {
			return r.copyOf(public, 0, false)
		}
	}
	return vault.Entry{}, false
}

// find looks for a document in all spaces, the likely one first. A note names no space, since its readers may not know of it.
func (r Register) find(resource item.ResourceID, likely authority.SpaceID) (Doc, bool) {
	for _, space := range append([]authority.SpaceID{likely}, r.Node.Spaces()...) {
		if doc, ok := r.Node.Reader.Document(space, resource); ok {
			return Doc{vault.Scope{Space: space, ID: doc.Scope}, resource}, true
		}
	}
	return Doc{}, false
}

func (r Register) wrote(device identity.DeviceID, doc Doc) bool {
	return slices.ContainsFunc(r.Node.Reader.History(doc.Scope.Space, doc.Resource), func(v replicate.Revision) bool {
		return v.Author == device && !v.SetAside
	})
}

// level is that of the device's person, so that a note outlives the device that wrote it.
func (r Register) level(device identity.DeviceID, in vault.Scope) (level authority.Level) {
	_ = r.Node.Graph(in.Space, func(g *authority.Graph) { // an unknown space gives no rights
		if person, ok := g.PersonOf(device); ok {
			level = g.Level(person, in.ID)
		}
	})
	return level
}

// AskToWithdraw leaves word for the admins that a document is deleted, and that this version of its copy must come down.
func (r Register) AskToWithdraw(doc Doc, public vault.Entry) error {
	_, err := r.Vault.SetNote(doc.Scope, withdrawTopic+public.Resource.String(), slices.Concat(doc.Resource[:], public.Version[:]))
	return err
}

// Due returns the public documents whose withdrawal a writer of one of these scopes has asked for.
func (r Register) Due(in []vault.Scope) (due []Doc) {
	for _, scope := range in {
		for _, topic := range r.Vault.Topics(scope, withdrawTopic) {
			notes, _ := r.Vault.Notes(scope, topic) // the scope has just been read
			for _, note := range notes {
				if len(note.Value) != 2*idSize || r.level(note.Author, scope) < authority.Write {
					continue
				}
				public, ok := r.CopyOf(Doc{scope, item.ResourceID(note.Value)})
				if ok && !public.Deleted && public.Version == item.ID(note.Value[idSize:]) {
					due = append(due, Doc{public.Scope, public.Resource})
					break
				}
			}
		}
	}
	return due
}
