package publication

import (
	"encoding/binary"
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
)

// Some of an original's readers do not hold the public scope, so admins tell them of a withdrawal beside the link.

// downTopic, with a public document's ID, holds the serial of a withdrawal.
const downTopic = "down/"

// TellWithdrawals does that for some links of a space that this device administers.
func (r Register) TellWithdrawals(links []Link) (failed error) {
	for _, link := range links {
		if public, err := r.Current(link.Public); err == nil && public.Deleted && public.Serial > link.Serial && !r.saidToBeDown(link) {
			_, err := r.Vault.SetNote(link.Original.Scope, downTopic+link.Public.String(), binary.BigEndian.AppendUint64(nil, uint64(public.Serial)))
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

// saidToBeDown reports whether an admin has said that a link's copy was withdrawn after the link was made.
func (r Register) saidToBeDown(link Link) bool {
	notes, _ := r.Vault.Notes(link.Original.Scope, downTopic+link.Public.String()) // with none, it may be up
	return slices.ContainsFunc(notes, func(note vault.Note) bool {
		return len(note.Value) == 8 && document.Serial(binary.BigEndian.Uint64(note.Value)) > link.Serial &&
			r.Vault.NotedWith(link.Original.Scope, note, authority.Admin)
	})
}
