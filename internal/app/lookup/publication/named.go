package publication

import (
	"slices"
	"strconv"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// ownNameTopic, with a public document's ID, says whether it went up under its original's name. That outlasts the erasure of the name itself.
const ownNameTopic = "own-name/"

// NoteName says so in the original's scope.
func (r Register) NoteName(in vault.Scope, public item.ResourceID, own bool) error {
	_, err := r.Vault.SetNote(in, ownNameTopic+public.String(), strconv.AppendBool(nil, own))
	return err
}

// MayHaveHadOtherName reports whether someone may have chosen a public name for a document, in place of its own.
// Every link counts, since nothing bears out that of a former admin once the copy has been withdrawn.
func (r Register) MayHaveHadOtherName(doc Doc, own string) bool {
	return slices.ContainsFunc(r.linksTo(doc), func(link Link) bool {
		public, _ := r.Current(link.Public) // one that is not here has no name
		return public.Path != own && !r.hadOwnName(link.Public)
	})
}

// hadOwnName reports whether an admin has said so with [Register.NoteName], and nobody has said otherwise.
func (r Register) hadOwnName(public item.ResourceID) (said bool) {
	for _, link := range r.LinksTo(public) {
		notes, _ := r.Vault.Notes(link.Original.Scope, ownNameTopic+public.String()) // with none, it is not known
		for _, note := range notes {
			if string(note.Value) != strconv.FormatBool(true) {
				return false
			}
			said = said || r.Vault.NotedWith(link.Original.Scope, note, authority.Admin)
		}
	}
	return said
}
