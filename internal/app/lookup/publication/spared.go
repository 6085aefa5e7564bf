package publication

import (
	"bytes"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// sparingTopic, with a public document's ID, holds the version that an erasure withdraws, and the later texts that the eraser had.
const sparingTopic = "withdrawal-spares/"

// NoteSparing comes before a withdrawal that is not meant for what is published from some clean versions.
// One that follows those does not count: it may have the erased text again, and nothing is left to compare it with.
func (r Register) NoteSparing(original Doc, public vault.Entry, clean []item.ID) error {
	_, err := r.Vault.SetNote(original.Scope, sparingTopic+public.Resource.String(), appendIDs(slices.Clone(public.Version[:]), clean))
	return err
}

// IsSpared reports whether a withdrawal was not meant for a link's publication. That is unknown until the withdrawal's note has come.
func (r Register) IsSpared(withdrawal vault.Entry, link Link) (spared, known bool, _ error) {
	places := r.Vault.Trail(link.Original).Docs
	for _, earlier := range r.LinksTo(withdrawal.Resource) {
		places = append(places, earlier.Original)
	}
	for _, place := range places {
		notes, err := r.Vault.Notes(place.Scope, sparingTopic+withdrawal.Resource.String())
		if err != nil {
			return false, false, err
		}
		for _, note := range notes {
			if note.Author == withdrawal.Author && len(note.Value) >= idSize { // One for another version spares nothing.
				return slices.Contains(withdrawal.Parents, item.ID(note.Value)) && lists(note.Value[idSize:], link.Source), true, nil
			}
		}
	}
	return false, false, nil
}

// MayStand reports whether nothing has happened to a link's original that would take a public version down.
func (r Register) MayStand(link Link, public vault.Entry) bool {
	trail := r.Vault.Trail(link.Original)
	return trail.Fate == vault.FateListed && !r.isDue(link, Copy{Link: link, Public: public}, trail)
}

func appendIDs(to []byte, versions []item.ID) []byte {
	for _, version := range versions[:min(len(versions), maxCopies)] {
		to = append(to, version[:]...)
	}
	return to
}

func lists(versions []byte, version item.ID) bool {
	return slices.ContainsFunc(slices.Collect(slices.Chunk(versions, idSize)), func(id []byte) bool { return bytes.Equal(id, version[:]) })
}

// isMadeFrom reports whether what a link published is one of some versions, as [appendIDs] lists them, or follows one.
func (r Register) isMadeFrom(link Link, versions []byte) bool {
	if len(versions)%idSize != 0 {
		return false
	}
	follows := map[item.ID]bool{}
	for _, version := range r.Node.Reader.History(link.Original.Scope.Space, link.Original.Resource) {
		follows[version.ID] = slices.ContainsFunc(version.Parents, func(id item.ID) bool { return follows[id] })
		for id := range slices.Chunk(versions, idSize) {
			follows[version.ID] = follows[version.ID] || item.ID(id) == version.ID
		}
	}
	return follows[link.Source]
}
