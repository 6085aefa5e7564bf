package guests

import (
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Only texts pass between a document and its copy, and no editing state. Sent to a side where someone is typing, each would
// cross their next save, and each merge of those the next merge. So when both sides write, they are joined once, at a pause.

var errTyping = errors.New("the share waits for a pause in the typing")

// awaitsPause reports whether one side has something new for the other while someone is typing there.
// The end of a share and an erasure wait for nobody.
func (r *round) awaitsPause(settled map[item.ID]bool) (bool, error) {
	if r.justChanged == nil || len(r.grantsOf(r.link)) == 0 {
		return false, nil
	}
	heads := r.settler().Heads(r.team, r.Resource)
	ours := slices.DeleteFunc(slices.Clone(r.ours), func(v vault.Revision) bool { return !slices.Contains(heads, v.Version) })
	waits := r.hasUntaken(settled) && (r.isBeingTyped(r.Resource, ours) || r.justChanged(r.Resource) && slices.ContainsFunc(ours, r.isOtherGuests))
	waits = waits || haveMet(ours) && r.isBeingTyped(r.Resource, ours) || (haveMet(ours) || haveMet(r.heads())) && r.isBeingTyped(r.copyID(), r.heads())
	if !waits && r.isBeingTyped(r.copyID(), r.heads()) {
		for _, head := range ours {
			sent, err := r.wasInCopy(head)
			if err != nil {
				return false, err
			}
			waits = waits || !sent
		}
	}
	if !waits {
		return false, nil
	}
	orphans, err := r.orphans(settled)
	return len(orphans) == 0, err
}

// haveMet reports whether a version from the other side lies beside another head.
func haveMet(heads []vault.Revision) bool {
	return len(heads) > 1 && slices.ContainsFunc(heads, func(head vault.Revision) bool { return head.Action == document.Mirrored })
}

// pauseIfTypedMeanwhile asks [round.awaitsPause] again if a colleague's editor has saved since the round began.
func (r *round) pauseIfTypedMeanwhile(settled map[item.ID]bool) error {
	err, seen := r.loadOurs(), setOf(r.oursAtFirst)
	if err != nil || !slices.ContainsFunc(r.ours, func(v vault.Revision) bool { return v.Typed && !seen[v.Version] }) {
		return err
	}
	waits, err := r.awaitsPause(settled)
	if waits && err == nil {
		return errTyping
	}
	return err
}

func setOf(versions []vault.Revision) map[item.ID]bool {
	set := map[item.ID]bool{}
	for _, v := range versions {
		set[v.Version] = true
	}
	return set
}

// lateEditAwaitsPause reports whether the team has edited the original since the round began, while a guest is typing.
// [round.awaitsPause] has not seen that edit, so it is left to the next round. The round's own versions are mirrored or joins.
func (r *round) lateEditAwaitsPause(settled map[item.ID]bool) (bool, error) {
	if r.justChanged == nil || !r.isBeingTyped(r.copyID(), r.heads()) {
		return false, nil
	}
	seen := setOf(r.oursAtFirst)
	if !slices.ContainsFunc(r.ours, func(v vault.Revision) bool {
		return !seen[v.Version] && v.Action != document.Mirrored && len(v.Parents) < 2
	}) {
		return false, nil
	}
	orphans, err := r.orphans(settled)
	return len(orphans) == 0, err
}

func (r *round) isBeingTyped(resource item.ResourceID, heads []vault.Revision) bool {
	return r.justChanged(resource) && slices.ContainsFunc(heads, func(head vault.Revision) bool { return head.Typed })
}
