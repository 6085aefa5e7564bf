package erasing

import (
	"slices"

	"harborline/internal/app/locate"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

// eraseGuestCopies carries an erasure into the guests' copies of a document, so that the request waits for that too.
// What this device cannot do now is left to whichever admin's device is next online.
func (j *job) eraseGuestCopies(at locate.Document) {
	groups := j.Guests.GroupsOf(at)
	if len(groups) == 0 {
		return
	}
	if level, _ := j.Catalog.LevelIn(at.Scope); level < authority.Admin || !j.dryRun && j.Guests.Tend(j.ctx, at) != nil {
		j.stays("a guest's copy, until the device of an admin is next online")
		return
	}
	for _, p := range j.Node.Eraser.Erasures(at.Scope.Space) {
		if !j.dryRun && !p.Refused && slices.Contains(groups, p.Scope) {
			j.made = slices.Insert(j.made, 0, made{vault.Scope{Space: at.Scope.Space, ID: p.Scope}, p.Erasure})
		}
	}
}
