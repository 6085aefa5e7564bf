package publication

import (
	"cmp"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

// Earlier releases numbered neither runs nor recalls. This file has what their links are judged by instead.

// askTopic, with a public document's ID, asks an admin to withdraw it. It holds the IDs of the original and of the public version meant.
const askTopic = "withdraw/"

// wasAsked reports whether a writer has asked for a copy's current version to be withdrawn.
func (r Register) wasAsked(link Link, c Copy, trail vault.Trail) bool {
	version := cmp.Or(c.Public.Version, link.Version)
	return slices.ContainsFunc(trail.Docs, func(doc Doc) bool {
		notes, _ := r.Vault.Notes(doc.Scope, askTopic+link.Public.String()) // with none, nobody has
		return slices.ContainsFunc(notes, func(note vault.Note) bool {
			return slices.Equal(note.Value, slices.Concat(doc.Resource[:], version[:])) && r.level(note.Author, doc.Scope) >= authority.Write
		})
	})
}

// withdrawnSince reports whether a copy has been withdrawn since a link was made, and so is up again on another's word.
func (r Register) withdrawnSince(link Link, public vault.Entry) bool {
	log, err := r.Vault.Log(public.Scope, public.Resource)
	since := slices.IndexFunc(log, func(v vault.Revision) bool { return v.Version == link.Version })
	return err != nil || slices.ContainsFunc(log[max(since, 0):], func(v vault.Revision) bool { return v.Deleted && !v.SetAside })
}
