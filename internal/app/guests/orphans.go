package guests

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/locate"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Twins returns the versions of a document's copies that have the bytes of some of its own. Pass them to [Service.Tend] once those are erased.
// A device that reads the whole history finds them by itself, and gets none.
func (s *Service) Twins(ctx context.Context, at locate.Document, versions []item.ID) (twins []item.ID, _ error) {
	if len(versions) == 0 || !s.mayTend(at.Scope) {
		return nil, nil
	}
	for _, l := range s.linksOf(at) {
		r := s.newRound(ctx, l, new(sums))
		if err := r.loadOurs(); err != nil || !r.unsure() {
			return nil, err
		} else if err := r.load(); errors.Is(err, vault.ErrNotFound) { // The copy is erased, or from before this admin came.
			continue
		} else if err != nil {
			return nil, err
		}
		for _, v := range r.theirs {
			if _, found, err := r.twin(v, func(ours vault.Revision) bool { return slices.Contains(versions, ours.Version) }); err != nil {
				return nil, err
			} else if found {
				twins = append(twins, v.Version)
			}
		}
	}
	return twins, nil
}

// unsure reports whether a twin may be among versions that this device cannot read.
func (r *round) unsure() bool {
	return r.withheld || slices.ContainsFunc(r.ours, func(v vault.Revision) bool { return v.Locked })
}

// eraseOrphans erases the versions of the copy whose twins are gone.
func (r *round) eraseOrphans(settled map[item.ID]bool) error {
	unsure := r.unsure()
	var orphans []item.ID
	for _, v := range r.theirs {
		if !settled[v.Version] || v.Deleted || v.Locked || unsure && !slices.Contains(r.named, v.Version) {
			continue
		}
		if _, found, err := r.twin(v, func(vault.Revision) bool { return true }); err != nil {
			return err
		} else if !found {
			orphans = append(orphans, v.Version)
		}
	}
	if len(orphans) > 0 {
		kept := r.keptBeside()
		orphans = slices.DeleteFunc(orphans, func(version item.ID) bool { return kept[version] })
	}
	if len(orphans) == 0 {
		return nil
	}
	// While the next text is held, the copy goes on as a deletion, or an older text would be current, or nothing would be left to follow.
	heads := idsOf(r.heads())
	if _, held := r.held.Load(r.group); held && slices.ContainsFunc(heads, func(head item.ID) bool { return slices.Contains(orphans, head) }) {
		if _, err := r.Vault.RemoveSeen(r.ctx, r.group, r.copyID(), heads); err != nil {
			return err
		}
	}
	_, err := r.Vault.EraseVersions(r.ctx, r.group, r.copyID(), orphans)
	return err
}
