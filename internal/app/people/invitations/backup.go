package invitations

import "harborline/internal/app/local/home"

var _ home.Revocable[Invitation] = Invitation{}

// FromBackup pauses an invitation, which may have been withdrawn since.
func (i Invitation) FromBackup() Invitation {
	i.Store = "unknown"
	return i
}
