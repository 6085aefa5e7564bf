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
	"sync"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

const (
	// copyTopic, with a document's ID, holds the [Terms] of its links.
	copyTopic = note.CopyTopic
	// recallTopic, with a document's ID, holds the number of a recall.
	recallTopic = "recalled/"
	// copiedTopic, with a public version's ID, says that it has an original. It is kept in the
	// space's own scope, where every admin finds it, and names no private document.
	copiedTopic = "copied/"
	idSize      = len(item.ResourceID{})
	// maxMoves bounds the moves that are followed back to an admin's word.
	maxMoves = 32
	// maxCopies is how many links of one document fit a note.
	maxCopies = 24
)

// Doc is a document in its scope.
type Doc = vault.Doc

// ScopeOf returns a space's public scope.
func ScopeOf(space authority.SpaceID) vault.Scope {
	return vault.Scope{Space: space, ID: space.Public()}
}

// Register reads and writes the notes. It is for one request or one look, since it remembers the links that it has read.
type Register struct {
	Node    *replicate.Node
	Vault   *vault.Vault
	Catalog *catalog.Catalog

	byCopy func() map[item.ResourceID][]Link
}

// NewRegister returns a register.
func NewRegister(c *catalog.Catalog) Register {
	r := Register{Node: c.Node, Vault: c.Vault, Catalog: c}
	r.byCopy = sync.OnceValue(r.indexByCopy)
	return r
}

// Record notes that a public version is the copy of a version of a document. Only an admin's is believed.
func (r Register) Record(of Doc, source item.ID, public vault.Entry) error {
	_, recalls := r.recalls(Link{Original: of})
	return r.write(of, Terms{Public: public.Resource, Version: public.Version, Serial: public.Serial, Source: source, Recalls: recalls})
}

// Renew moves a link on to a public version that repeats the one it was made for.
func (r Register) Renew(link Link, public vault.Entry) error {
	link.Version, link.Serial = public.Version, public.Serial
	return r.write(link.Original, link.Terms)
}

// MarkCopy notes that a public version has an original, so that erasing it loses nothing, and which edition of the cleaner it went through.
func (r Register) MarkCopy(space authority.SpaceID, version item.ID, cleaner byte) error {
	_, err := r.Vault.SetNote(vault.Scope{Space: space, ID: space.Root()}, copiedTopic+version.String(), []byte{cleaner, checked})
	return err
}

// checked ends the mark of a copy. Releases up to 0.6.0, which had no door, did not write it.
const checked = 1

// IsUnchecked reports whether this device made a copy under such a release.
func (r Register) IsUnchecked(space authority.SpaceID, version item.ID) (bool, error) {
	notes, err := r.Vault.Notes(vault.Scope{Space: space, ID: space.Root()}, copiedTopic+version.String())
	return slices.ContainsFunc(notes, func(n vault.Note) bool { return n.Author == r.Catalog.Device.ID() && len(n.Value) == 1 }), err
}

// IsCopy reports whether an admin, or the version's own author, has called [Register.MarkCopy].
func (r Register) IsCopy(space authority.SpaceID, version item.ID) bool {
	return r.CleanerOf(space, version) != 0
}

// CleanerOf returns the edition that a copy was marked with, or zero if it is no copy.
func (r Register) CleanerOf(space authority.SpaceID, version item.ID) byte {
	root := vault.Scope{Space: space, ID: space.Root()}
	notes, _ := r.Vault.Notes(root, copiedTopic+version.String()) // with none, it is not
	for _, note := range notes {
		it, err := r.Node.Latest.Item(space, version)
		if len(note.Value) > 0 && (err == nil && it.Author == note.Author || r.level(note.Author, root) == authority.Admin) {
			return note.Value[0]
		}
	}
	return 0
}

// Carry passes a copy to the document that a move made of its original.
func (r Register) Carry(c Copy, to Doc) error {
	terms := Terms{Public: c.Link.Public, From: c.Link.Original.Resource, Serial: c.Link.Serial}
	if c.Up() {
		terms.Version = cmp.Or(c.Link.Version, c.Public.Version)
	}
	return r.write(to, terms)
}

// OriginalOf returns the link by which a public document was last published, if that is fit to act on.
func (r Register) OriginalOf(public item.ResourceID) (Link, bool) {
	latest, _ := r.latest(public)
	return latest.root, latest.proven
}

// LinksTo returns every link to a public document, whether or not it is to be believed.
func (r Register) LinksTo(public item.ResourceID) []Link { return r.byCopy()[public] }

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
	standings := r.Vault.Standings(doc.Scope, doc.Resource)
	return slices.ContainsFunc(r.Node.Reader.History(doc.Scope.Space, doc.Resource), func(v replicate.Revision) bool {
		return v.Author == device && standings.Of(v.ID).Admitted()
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
