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
func (r Register) MayHaveHadOtherName(doc Doc, own string) bool {
	return slices.ContainsFunc(slices.Concat(r.copies(doc)), func(c Copy) bool {
		var said []string
		for _, link := range r.LinksTo(c.Link.Public) {
			notes, _ := r.Vault.Notes(link.Original.Scope, ownNameTopic+link.Public.String()) // with none, it is not known
			for _, note := range notes {
				if r.Vault.NotedWith(link.Original.Scope, note, authority.Admin) {
					said = append(said, string(note.Value))
				}
			}
		}
		return c.Public.Path != own && (len(said) == 0 || slices.Contains(said, strconv.FormatBool(false)))
	})
}
