// Package publication remembers which public document is the copy of which
// private one, through moves and up to a deletion. It keeps that in notes of the
// private document's scope, so only its readers can connect the two.
//
// Any reader can write a note, so each is believed only as far as its author's rights go,
// or as far as the versions that its author wrote bear it out. Those outlast the rights.
package publication

import (
	"cmp"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

const (
	// copyTopic, with a document's ID, holds a [Link].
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
type Doc = vault.Doc

// ScopeOf returns a space's public scope.
func ScopeOf(space authority.SpaceID) vault.Scope {
	return vault.Scope{Space: space, ID: space.Public()}
}

// Register reads and writes the notes. It keeps no state.
type Register struct {
	Node  *replicate.Node
	Vault *vault.Vault
}

// Record notes that a public version is the copy of a document. Only an admin's is believed.
func (r Register) Record(of Doc, public vault.Entry) error {
	return r.write(Link{Original: of, Public: public.Resource, Version: public.Version})
}

// MarkCopy notes that a public version has an original, so that erasing it loses nothing.
func (r Register) MarkCopy(space authority.SpaceID, version item.ID) error {
	_, err := r.Vault.SetNote(vault.Scope{Space: space, ID: space.Root()}, copiedTopic+version.String(), []byte{1})
	return err
}

// IsCopy reports whether an admin, or the version's own author, has called [Register.MarkCopy].
func (r Register) IsCopy(space authority.SpaceID, version item.ID) bool {
	root := vault.Scope{Space: space, ID: space.Root()}
	notes, _ := r.Vault.Notes(root, copiedTopic+version.String()) // with none, it is not
	return slices.ContainsFunc(notes, func(note vault.Note) bool {
		it, err := r.Node.Latest.Item(space, version)
		return err == nil && it.Author == note.Author || r.level(note.Author, root) == authority.Admin
	})
}

// Carry passes a document's public copy, if it has one, to the document that a move made of it.
func (r Register) Carry(from, to Doc) error {
	if from == to || from.Scope == ScopeOf(from.Scope.Space) || to.Scope == ScopeOf(to.Scope.Space) {
		return nil
	}
	link := Link{Original: to, from: from.Resource}
	if public, ok := r.Claimed(from); ok {
		if link.Public = public.Resource; !public.Deleted {
			link.Version = public.Version
		}
	} else if remote, ok := r.Remote(from); ok {
		link.Public, link.Version = remote.Public, cmp.Or(remote.Version, item.ID(remote.Public)) // An old link names none, and any will do.
	} else {
		return nil
	}
	return r.write(link)
}

// CopyOf returns the public copy of a document, even a withdrawn one. A public document is its own.
func (r Register) CopyOf(doc Doc) (vault.Entry, bool) {
	return r.copyOf(doc, r.Proves)
}

// Claimed is CopyOf on any writer's word, for a reader who cannot see the scope that
// a document was moved from. It is fit to show, and not to act on.
func (r Register) Claimed(doc Doc) (vault.Entry, bool) { return r.copyOf(doc, r.plausible) }

// Remote returns a document's link to a public copy in a space that this device is not in. It cannot tell whether that is still up.
func (r Register) Remote(doc Doc) (Link, bool) {
	for _, link := range r.linksOf(doc) {
		if _, here := r.find(link.Public, doc.Scope.Space); !here && r.plausible(link) {
			return link, !link.Withdrawn
		}
	}
	return Link{}, false
}

// IsPublicElsewhere reports whether a document may have a public copy in a space that it was moved from.
func (r Register) IsPublicElsewhere(doc Doc) bool {
	public, claimed := r.Claimed(doc)
	_, remote := r.Remote(doc)
	return remote || claimed && public.Scope.Space != doc.Scope.Space
}

func (r Register) copyOf(doc Doc, believed func(Link) bool) (vault.Entry, bool) {
	if doc.Scope == ScopeOf(doc.Scope.Space) {
		entry, err := r.Vault.Stat(doc.Scope, doc.Resource, item.ID{})
		return entry, err == nil
	}
	for _, link := range r.linksOf(doc) {
		if public, ok := r.Copy(link); ok && believed(link) {
			return public, true
		}
	}
	return vault.Entry{}, false
}

// Copy returns the current version of the public document that a link names.
func (r Register) Copy(link Link) (vault.Entry, bool) {
	public, ok := r.find(link.Public, link.Original.Scope.Space)
	if !ok || public.Scope != ScopeOf(public.Scope.Space) {
		return vault.Entry{}, false
	}
	return r.copyOf(public, nil)
}

// Proves reports whether a link goes back to an admin's word, or to that of someone who published the copy when they were one.
func (r Register) Proves(link Link) bool {
	public, ok := r.find(link.Public, link.Original.Scope.Space)
	links, seen := []Link{link}, map[Doc]bool{}
	for ; ok && len(links) > 0; links = links[1:] {
		link := links[0]
		if link.Public != public.Resource {
			continue
		} else if r.level(link.author, public.Scope) == authority.Admin || r.wrote(link.author, public) {
			return true
		}
		// Whoever moved it could as well have edited it, so their word lets them do nothing new.
		if origin, ok := r.find(link.from, link.Original.Scope.Space); ok && !seen[origin] && len(seen) < maxMoves && r.wrote(link.author, origin) {
			seen[origin], links = true, append(links, r.linksOf(origin)...)
		}
	}
	return false
}

func (r Register) plausible(link Link) bool {
	return r.level(link.author, link.Original.Scope) >= authority.Write || r.wrote(link.author, link.Original) || r.Proves(link)
}

// find looks for a document in all spaces, the likely one first. A note names no space, since its readers may not know of it.
func (r Register) find(resource item.ResourceID, likely authority.SpaceID) (Doc, bool) {
	for _, space := range append([]authority.SpaceID{likely}, r.Node.Spaces()...) {
		if doc, ok := r.Node.Reader.Document(space, resource); ok {
			return Doc{Scope: vault.Scope{Space: space, ID: doc.Scope}, Resource: resource}, true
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
func (r Register) AskToWithdraw(doc Doc, public item.ResourceID, version item.ID) error {
	_, err := r.Vault.SetNote(doc.Scope, withdrawTopic+public.String(), slices.Concat(doc.Resource[:], version[:]))
	return err
}

// Asked reports whether a writer has called [Register.AskToWithdraw] with these arguments.
func (r Register) Asked(doc Doc, public item.ResourceID, version item.ID) bool {
	notes, _ := r.Vault.Notes(doc.Scope, withdrawTopic+public.String()) // with none, nobody has
	return slices.ContainsFunc(notes, func(note vault.Note) bool {
		return slices.Equal(note.Value, slices.Concat(doc.Resource[:], version[:])) && r.level(note.Author, doc.Scope) >= authority.Write
	})
}
