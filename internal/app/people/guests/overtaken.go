package guests

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A text that is passed on must follow every version of the copy whose changes it has. Beside one of those,
// the changes would seem to have been made twice, and a merge could keep both.

var errOvertaken = fmt.Errorf("another device is tending the share: %w", errNotCurrent)

// checkNotOvertaken fails if another device may have carried a version to or from the copy since the round read that.
// next is the version to pass on, and sent are the twins of those that it would follow.
// An erasure waits for nobody, so a round that has one to make does that first, and begins again.
func (r *round) checkNotOvertaken(next item.ID, sent []item.ID, settled map[item.ID]bool) error {
	if r.hasUnknownGuestWork(next, sent) { // What was taken in can arrive before the version that it was taken from.
		if orphans, err := r.orphans(settled); len(orphans) > 0 || err != nil {
			return cmp.Or(err, errOvertaken)
		}
		ctx, cancel := context.WithTimeout(r.ctx, cutsWait)
		defer cancel()
		if r.Node.AwaitNews(ctx, r.group.Space, r.group.ID, 0) != nil {
			return errNotCurrent
		}
	}
	now, err := r.Vault.Log(r.group, r.copyID())
	if err != nil {
		return err
	}
	seen := setOf(r.theirs)
	if slices.ContainsFunc(now, func(v vault.Revision) bool { return !seen[v.Version] && r.wasCarried(v) }) {
		return errOvertaken
	}
	return nil
}

// hasUnknownGuestWork reports whether something was taken in between some versions of the original and a later one, and not from the copy as the round knows it.
func (r *round) hasUnknownGuestWork(later item.ID, earlier []item.ID) bool {
	between := map[item.ID]bool{}
	ancestry.Of(&r.Node.Reader, r.team.Space, r.Resource).Walk([]item.ID{later}, earlier, func(v replicate.Revision) ancestry.Next {
		between[v.ID] = true
		return ancestry.Follow
	})
	return slices.ContainsFunc(r.ours, func(v vault.Revision) bool { return between[v.Version] && r.isOtherGuests(v) })
}

// wasCarried reports whether a version of the copy was passed on, or has been taken in. It has then kept its date.
func (r *round) wasCarried(theirs vault.Revision) bool {
	return theirs.Action == document.Mirrored ||
		slices.ContainsFunc(r.ours, func(v vault.Revision) bool { return v.Action == document.Mirrored && v.Time.Equal(theirs.Time) })
}

// anotherIsTakingIn reports whether a round in the background should stop, and go on from another device's work once that has paused.
// Otherwise each would repeat a long backlog on a branch of its own, and every write would compare all those.
func (r *round) anotherIsTakingIn() bool {
	if r.justChanged == nil || !r.justChanged(r.Resource) {
		return false
	}
	known := setOf(r.ours)
	return slices.ContainsFunc(r.settler().Heads(r.team, r.Resource), func(head item.ID) bool {
		version, err := r.Vault.Stat(r.team, r.Resource, head)
		return err == nil && !known[head] && version.Action == document.Mirrored
	})
}
