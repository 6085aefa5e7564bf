package resolve

import (
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// awaitsTeam reports whether the heads of a guest's copy differ, and build on texts that two admins passed on at once.
// Only the original's history shows how those are related. So they are joined there, and an admin passes the result on.
func (j *joiner) awaitsTeam(heads []item.ID) bool {
	if len(heads) < 2 || j.resource != vault.GuestCopyOf(j.scope) || len(j.crossed()) > 0 {
		return false
	}
	passedOn := 0
	j.history.Walk(heads, nil, func(r replicate.Revision) ancestry.Next {
		if d, err := j.load(r.ID); err != nil || d.Action != document.Mirrored {
			return ancestry.Follow
		}
		passedOn++
		return ancestry.Cover
	})
	first, _ := j.load(heads[0]) // One that does not open equals no other.
	return passedOn > 1 && slices.ContainsFunc(heads[1:], func(head item.ID) bool {
		other, _ := j.load(head)
		same, _ := j.same(first, other)
		return !same
	})
}
