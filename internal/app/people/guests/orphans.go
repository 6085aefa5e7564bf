package guests

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/document"
	"harborline/internal/content/standing"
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

// orphans returns the versions of the copy whose twins or titles are gone.
func (r *round) orphans(settled map[item.ID]bool) (orphans []item.ID, _ error) {
	unsure := r.unsure()
	for _, v := range r.theirs {
		if v.Standing == standing.Declined { // It never had a twin, and goes with the text that it was made from.
			if v.AfterGap || slices.ContainsFunc(v.Parents, func(parent item.ID) bool { return slices.Contains(orphans, parent) }) {
				orphans = append(orphans, v.Version)
			}
			continue
		}
		if settled[v.Version] && r.hasErasedTitle(v) {
			orphans = append(orphans, v.Version)
			continue
		} else if !settled[v.Version] || v.Deleted || v.Locked || unsure && !slices.Contains(r.named, v.Version) {
			continue
		}
		if _, found, err := r.twin(v, func(ours vault.Revision) bool { return v.Action != document.Mirrored || !r.crossedErasure(ours) }); err != nil {
			return nil, err
		} else if !found {
			orphans = append(orphans, v.Version)
		}
	}
	return orphans, nil
}

// crossedErasure reports whether a version of the original may have taken its text from an erased one.
func (r *round) crossedErasure(ours vault.Revision) bool {
	crossed, _ := r.Vault.AllCrossed(r.original(), []item.ID{ours.Version}) // In doubt, nothing is erased.
	return crossed
}

func (r *round) eraseOrphans(settled map[item.ID]bool) error {
	orphans, err := r.orphans(settled)
	if len(orphans) == 0 {
		return err
	}
	// If the next text has not been passed on, for whatever reason, the copy goes on as a deletion. Otherwise an older text would be current, or nothing would be left to follow.
	doomed := slices.DeleteFunc(r.settler().Heads(r.group, r.copyID()), func(head item.ID) bool { return !slices.Contains(orphans, head) })
	if len(doomed) > 0 && len(r.grantsOf(r.link)) > 0 {
		if _, err := r.Vault.TidyAway(r.ctx, r.group, r.copyID(), doomed); err != nil {
			return err
		}
	}
	if err := r.Outlast(r.ctx, r.group, r.copyID(), orphans); err != nil {
		return err
	}
	_, err = r.Vault.EraseVersions(r.ctx, r.group, r.copyID(), orphans)
	return err
}

// conflictCopies returns those in the share's group that were made of some versions. Only the guest is shown them.
func (r *round) conflictCopies(of []item.ID) (unchanged, edited []vault.Entry, _ error) {
	for _, version := range of {
		made, err := r.settler().ConflictCopy(r.group, version)
		if errors.Is(err, vault.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		log, err := r.Vault.Log(r.group, made.Resource)
		if err != nil {
			return nil, nil, err
		}
		if slices.ContainsFunc(log, isWritten) {
			edited = append(edited, made)
		} else {
			unchanged = append(unchanged, made)
		}
	}
	return unchanged, edited, nil
}

func (r *round) erasedVersions() []item.ID {
	return r.Node.Eraser.ErasedItems(r.group.Space, r.copyID())
}

// eraseConflictCopiesOf spares those that the guest has edited, since the team does not have that work.
func (r *round) eraseConflictCopiesOf(versions []item.ID) error {
	unchanged, _, err := r.conflictCopies(versions)
	for _, made := range unchanged {
		if _, err := r.Vault.EraseDocument(r.ctx, r.group, made.Resource); err != nil {
			return err
		}
	}
	return err
}

// EditedCopies returns the conflict copies of a document's erased versions that its guests have edited, and that stay.
func (s *Service) EditedCopies(ctx context.Context, at locate.Document) (all []vault.Entry, _ error) {
	for _, l := range s.linksOf(at) {
		r := s.newRound(ctx, l, new(sums))
		_, edited, err := r.conflictCopies(r.erasedVersions())
		if err != nil {
			return nil, err
		}
		all = append(all, edited...)
	}
	return all, nil
}
