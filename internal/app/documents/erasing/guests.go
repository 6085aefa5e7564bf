package erasing

import (
	"cmp"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// checkNotGuestCopy refuses to erase from a guest's copy what the team's document has too, and would send back. An admin can erase the whole copy, which ends the share.
func (s *Service) checkNotGuestCopy(at locate.Document, only []item.ID) error {
	group := s.Catalog.GuestGroup(at.Scope)
	if group == nil || at.Resource != vault.GuestCopyOf(at.Scope) || group.Hidden && len(only) == 0 {
		return nil
	}
	return schema.Errorf(schema.CodeForbidden, "nothing was erased: this is a guest's copy, and all that is written in it is passed on to the team's document").
		WithHint("save the text without those words, and have an admin of the team erase the version there; that erases it here too")
}

// findGuestCopies comes before an erasure, and returns the guests' versions that it will have to reach. It fails if a failed read may have hidden one.
func (j *job) findGuestCopies(at locate.Document, only []item.ID) (twins []item.ID, err error) {
	unread := j.Vault.WithEveryRead(func() {
		if err = j.checkNotGuestCopy(at, only); err == nil && len(j.Guests.GroupsOf(at)) > 0 {
			twins, err = j.Guests.Twins(j.ctx, at, only)
		}
	})
	return twins, cmp.Or(err, unread)
}

// eraseGuestCopies carries an erasure into the guests' copies of a document, so that the request waits for that too.
// What this device cannot do now is left to whichever admin's device is next online.
func (j *job) eraseGuestCopies(at locate.Document, twins ...item.ID) {
	groups := j.Guests.GroupsOf(at)
	if len(groups) == 0 {
		return
	}
	if level, _ := j.Catalog.LevelIn(at.Scope); level < authority.Admin || !j.dryRun && j.Guests.Tend(j.ctx, at, twins...) != nil {
		edits := ""
		if level < authority.Admin && j.Guests.MayHaveEdits(at) {
			edits = "; an edit of the guest's that has yet to reach the team may then become a conflict copy"
		}
		j.stays("a guest's copy, until the device of an admin is next online%s", edits)
		return
	}
	if j.out.Version == "" { // The share ends, so the guest is not among those whom the erasure waits for.
		j.stays("a guest's copy on a device that is offline, until that is next online")
	}
	edited, err := j.Guests.EditedCopies(j.ctx, at)
	if err != nil {
		j.stays("any conflict copies that a guest has, which could not be looked for")
	}
	for _, made := range edited {
		j.stays("the conflict copy %q, which a guest has edited", made.Scope.ID.String()+":"+made.Path)
	}
	for _, p := range j.Node.Eraser.Erasures(at.Scope.Space) {
		if !j.dryRun && !p.Refused && slices.Contains(groups, p.Scope) {
			j.made = slices.Insert(j.made, 0, made{vault.Scope{Space: at.Scope.Space, ID: p.Scope}, p.Erasure})
		}
	}
}
