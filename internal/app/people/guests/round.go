package guests

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/typing"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// round brings a document and its copy into step once. Versions of the two are
// twins if they have the same bytes, so a round that is repeated, here or on another device, writes nothing.
//
//  1. Each version that was written in the copy goes into the original, on the twins of its parents.
//     If the team has gone on meanwhile, the two are joined like any concurrent versions.
//     Without those twins it is never current: it becomes a conflict copy, or is left behind for review.
//  2. The original's current text goes into the copy, unless it has metadata or is an earlier draft, and nobody has agreed to that.
//     The copy of an ended share is deleted instead.
//  3. A version of the copy whose twin is gone has been erased by the team, and is erased too, with any conflict copy that was made of it.
//  4. What the guest has written in any other document of the group is kept for review.
//  5. The team's earlier texts are destroyed where no edit of the guest's can need them.
type round struct {
	*Service
	link
	ctx  context.Context
	sums *sums
	// ours is the original's history, and theirs the copy's, oldest first.
	ours, theirs []vault.Revision
	// oursAtFirst is the original's history as the round found it.
	oursAtFirst []vault.Revision
	// withheld is set if the original has more versions than ours.
	withheld bool
	// named are versions of the copy whose twins this device has just erased.
	named []item.ID
	// justChanged reports whether a version of the original or the copy has just come. It is nil in a round that a user waits for.
	justChanged func(item.ResourceID) bool
}

func (s *Service) newRound(ctx context.Context, l link, known *sums) *round {
	return &round{Service: s, link: l, ctx: ctx, sums: known}
}

// run applies the rules. agreed is a version of the original that the user has agreed to send, if any.
func (r *round) run(agreed item.ID) (err error) {
	for range maxAttempts {
		if err = r.attempt(agreed); !errors.Is(err, errOvertaken) {
			break
		}
	}
	return err
}

func (r *round) attempt(agreed item.ID) error {
	if err := r.load(); err != nil {
		return err
	}
	settled, err := r.settled()
	if err != nil {
		return err
	}
	if waits, err := r.awaitsPause(settled); err != nil {
		return err
	} else if waits {
		return errors.Join(errTyping, r.eraseConflictCopiesOf(r.erasedVersions()))
	}
	if err := r.takeIn(settled); err != nil { // 1
		return err
	}
	if len(r.grantsOf(r.link)) > 0 { // 2
		err = r.passOn(agreed, settled)
	} else {
		err = r.removeCopy(settled)
	}
	return errors.Join(err, r.eraseOrphans(settled), r.eraseConflictCopiesOf(r.erasedVersions()), r.keepStrays(r.team), r.dropSuperseded()) // 3, 4, 5
}

func (r *round) load() (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, historyWait)
	defer cancel()
	if err := errors.Join(r.Node.Latest.AwaitHistory(ctx, r.team.Space, r.Resource), r.Node.Latest.AwaitHistory(ctx, r.team.Space, r.copyID())); err != nil {
		return err
	}
	if err := r.loadOurs(); err != nil {
		return err
	}
	r.oursAtFirst = r.ours
	r.theirs, err = r.Vault.Log(r.group, r.copyID())
	return err
}

func (r *round) loadOurs() (err error) {
	r.ours, err = r.Vault.Log(r.team, r.Resource)
	r.withheld = len(r.ours) < len(r.Node.Reader.History(r.team.Space, r.Resource))
	return err
}

// settled returns the versions of the copy that came from the original, or have been taken into it.
func (r *round) settled() (map[item.ID]bool, error) {
	settled := r.taken(r.link)
	for _, v := range slices.Backward(r.theirs) {
		if v.Action == document.Mirrored && !settled[v.Version] {
			var err error
			if settled[v.Version], err = r.Vault.WrittenWith(r.group, v.Version, authority.Admin); err != nil {
				return nil, err
			}
		}
		if settled[v.Version] {
			for _, parent := range v.Parents {
				settled[parent] = true
			}
		}
	}
	return settled, r.unsettleLate(settled)
}

// unsettleLate takes out the guest's versions that were taken in only by an admin who had been removed by then.
func (r *round) unsettleLate(settled map[item.ID]bool) error {
	isLate := func(ours vault.Revision) bool { return ours.Standing.SetAside() && ours.Action == document.Mirrored }
	if !slices.ContainsFunc(r.ours, isLate) {
		return nil
	}
	for _, v := range r.theirs {
		if v.Action == document.Mirrored {
			continue
		}
		_, late, err := r.twin(v, isLate)
		_, inTime, other := r.twin(v, func(ours vault.Revision) bool { return !ours.Standing.SetAside() })
		if err = errors.Join(err, other); err != nil {
			return err
		} else if late && !inTime {
			delete(settled, v.Version)
		}
	}
	return nil
}

// heads returns the copy's concurrent versions as they were when the round began.
func (r *round) heads() (heads []vault.Revision) {
	followed := map[item.ID]bool{}
	for _, v := range slices.Backward(r.theirs) {
		if !v.Standing.Admitted() {
			continue
		}
		if !followed[v.Version] {
			heads = append(heads, v)
		}
		for _, parent := range v.Parents {
			followed[parent] = true
		}
	}
	return heads
}

func idsOf(versions []vault.Revision) (ids []item.ID) {
	for _, v := range versions {
		ids = append(ids, v.Version)
	}
	return ids
}

// awaitCuts finds out which of the copy's versions came after their guest's removal. Taking one in would make it the admin's own.
func (r *round) awaitCuts() error {
	ctx, cancel := context.WithTimeout(r.ctx, cutsWait)
	defer cancel()
	if r.Node.AwaitCuts(ctx, r.group.Space, r.group.ID) != nil {
		return errNotCurrent
	}
	standings := r.Vault.Standings(r.group, r.copyID())
	for i, v := range r.theirs {
		r.theirs[i].Standing = standings.Of(v.Version)
	}
	return r.loadOurs() // Another admin's device may have taken them in meanwhile.
}

func (r *round) hasUntaken(settled map[item.ID]bool) bool {
	return slices.ContainsFunc(r.theirs, func(v vault.Revision) bool { return !settled[v.Version] && v.Changes() })
}

func (r *round) takeIn(settled map[item.ID]bool) error {
	if !r.hasUntaken(settled) {
		return nil
	} else if err := r.awaitCuts(); err != nil {
		return err
	} else if r.Vault.Trail(r.original()).Fate == vault.FateErased { // That may have come during the wait.
		return nil
	}
	took := false
	for _, v := range r.theirs {
		if settled[v.Version] || !v.Changes() {
			continue
		} else if v.Locked {
			return vault.ErrNoKey
		}
		if took && r.anotherIsTakingIn() {
			return errNotCurrent
		}
		if took = true; v.Deleted { // A guest cannot delete the team's document.
			continue
		} else if err := r.take(v); err != nil {
			return err
		}
	}
	if !took {
		return nil
	} else if err := r.pauseIfTypedMeanwhile(settled); err != nil {
		return err
	}
	if err := r.join(r.team, r.Resource, r.settler().Heads(r.team, r.Resource)); err != nil {
		return err
	}
	return r.markTaken(r.link, idsOf(r.heads()))
}

// take gives the team one version of the copy.
func (r *round) take(v vault.Revision) error {
	var parents []item.ID
	lacks, err := r.lacksBase(v)
	if err == nil && !lacks {
		parents, err = r.twinsOf(v.Parents)
	}
	if err != nil {
		return err
	}
	return r.writeOn(parents, v)
}

// writeOn writes a version of the copy into the original, unless it is there. It keeps its date, by which the later of two edits wins.
func (r *round) writeOn(parents []item.ID, v vault.Revision) error {
	_, found, err := r.twin(v, func(ours vault.Revision) bool {
		return !ours.Standing.SetAside() && (len(parents) == 0 || slices.Contains(parents, ours.Version) || slices.Equal(ours.Parents, parents) && !r.onlyAlike(v, ours))
	})
	if found || err != nil {
		return err
	}
	content, err := r.Vault.Open(r.group, r.copyID(), v.Version)
	if err != nil {
		return err
	}
	w := vault.Write{Resource: r.Resource, Parents: parents, Unbased: len(parents) == 0, Time: v.Time, Lead: content.Entry.Lead, Action: document.Mirrored}
	w.Edits = typing.Passed(r.settler(), vault.Doc{Scope: r.group, Resource: r.copyID()}, v.Version, v.Parents)
	made, err := r.Vault.Put(r.ctx, r.team, w, content)
	if err == nil {
		r.ours = append(r.ours, vault.Revision{Version: made.Version, Parents: made.Parents, Size: made.Size, Time: made.Time, Action: made.Action, Standing: standing.Counts})
	}
	return err
}

func (s *Service) settler() resolve.Settler {
	return typing.Combining(resolve.Settler{Vault: s.Vault, Node: s.Node, Device: s.Device.ID()}, 0)
}

func (r *round) join(in vault.Scope, resource item.ResourceID, heads []item.ID) error {
	if len(heads) < 2 {
		return nil
	}
	return r.settler().Join(r.ctx, in, resource, heads)
}

// removeCopy leaves its history to the admins, so that an edit which comes late is still taken in.
func (r *round) removeCopy(settled map[item.ID]bool) error {
	heads := r.heads()
	if !slices.ContainsFunc(heads, func(head vault.Revision) bool { return !head.Deleted }) {
		return nil
	}
	if original, err := r.Vault.Stat(r.team, r.Resource, item.ID{}); err != nil {
		return err
	} else if original.Deleted && slices.ContainsFunc(heads, func(head vault.Revision) bool { return !settled[head.Version] }) {
		return nil // It has the guest's last edit, which is nowhere else.
	}
	_, err := r.Vault.TidyAway(r.ctx, r.group, r.copyID(), idsOf(heads))
	return err
}
