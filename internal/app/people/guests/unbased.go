package guests

import (
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A guest's version can be merged only on the twins of its parents. An earlier version cannot stand in for one that has been erased,
// or that this device cannot read: what the team has cut since would look like the guest's addition, and come back.

// lacksBase reports whether a version of the copy was made from one that the original does not have.
func (r *round) lacksBase(v vault.Revision) (bool, error) {
	if v.AfterGap {
		written, err := r.Vault.Stat(r.group, r.copyID(), v.Version)
		if err != nil {
			return false, err
		} else if slices.ContainsFunc(written.Parents, func(parent item.ID) bool {
			fate, _ := r.Node.Eraser.Fate(r.group.Space, r.group.ID, r.copyID(), parent)
			return fate == replicate.Erased
		}) {
			return true, nil
		}
	}
	for _, parent := range r.theirs {
		if !slices.Contains(v.Parents, parent.Version) {
			continue
		} else if parent.Locked {
			return false, vault.ErrNoKey
		} else if parent.Deleted || !parent.Standing.Admitted() { // Its own parents stand in.
			if lacks, err := r.lacksBase(parent); lacks || err != nil {
				return lacks, err
			}
		} else if _, found, err := r.twin(parent, func(ours vault.Revision) bool { return ours.Standing.Admitted() }); !found || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// goesOn reports whether a later version of the guest's has the words of one in a log. One that ends a conflict may not.
func goesOn(v vault.Revision, log []vault.Revision) bool {
	return slices.ContainsFunc(log, func(later vault.Revision) bool {
		return slices.Contains(later.Parents, v.Version) && !later.Deleted && later.Changes() && later.Action != document.Mirrored && later.Action != document.Conflicted
	})
}
