package resolve

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Two people who move a document apart may never learn of each other's copy. So for as long as both are listed, each loses
// what the other loses of the text that was moved. Any device that reads the one and writes the other sees to that.

// EndsOf returns the heads by which a document has moved away, by what it became.
func (s Settler) EndsOf(doc vault.Doc) map[item.ResourceID]vault.Entry {
	ends := map[item.ResourceID]vault.Entry{}
	for _, head := range s.Heads(doc.Scope, doc.Resource) {
		if end, err := s.Vault.Stat(doc.Scope, doc.Resource, head); err == nil && end.Action == document.MovedAway {
			ends[end.Successor] = end
		}
	}
	return ends
}

// keepRivalsCut does so for a document with several ends, or returns how long it is too early.
// The movers have a head start, since [Settler.JoinRivals] carries new wordings too.
func (w *Watcher) keepRivalsCut(ctx context.Context, about subject, state watched) (wait time.Duration, failed error) {
	if doc, _ := w.Node.Reader.Document(about.scope.Space, about.resource); len(doc.Heads) < 2 {
		return 0, nil
	}
	ends := w.EndsOf(vault.Doc{Scope: about.scope, Resource: about.resource})
	if len(ends) < 2 {
		return 0, nil
	}
	var met time.Time
	copies := map[item.ResourceID]vault.Entry{}
	for became, end := range ends {
		met = w.watchCopies(about, became)
		if to, found := w.Vault.MovedTo(end); found && (w.mayComeFrom(to, about.resource) || w.wasDragged(to, end)) {
			w.watchCopies(about, w.Vault.Trail(to).Resources()...)
			if there, found := w.successor(ctx, end); found && !there.Deleted {
				copies[became] = there
			}
		}
	}
	if wait = max(w.othersDelay()-time.Since(state.changed), moversPatience-time.Since(met)); wait > 0 {
		return wait, nil
	}
	for ours, there := range copies {
		for other, theirs := range copies {
			if there.Resource == theirs.Resource || !w.mayWrite(w.Device, there.Scope) || there.Scope.ID == there.Scope.Space.Public() {
				continue
			} else if !w.current(there.Scope) || !w.current(theirs.Scope) {
				return turn, failed
			}
			failed = errors.Join(failed, w.joiner(ctx, about.scope, about.resource).carryRivalsCuts(ends[ours], there, ends[other], theirs))
		}
	}
	return 0, failed
}

// watchCopies has an original looked at whenever one of its copies changes. It returns when that began.
func (w *Watcher) watchCopies(original subject, copies ...item.ResourceID) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, copied := range copies {
		if !slices.Contains(w.originals[copied], original) {
			w.originals[copied] = append(w.originals[copied], original)
		}
	}
	if w.rivalsMet[original].IsZero() {
		w.rivalsMet[original] = time.Now()
	}
	return w.rivalsMet[original]
}

// wasDragged reports whether a copy came by a synced folder, and so names no origin, on the device that ended its original.
func (s Settler) wasDragged(copied vault.Doc, end vault.Entry) bool {
	first, err := s.Vault.Stat(copied.Scope, copied.Resource, s.oldest(copied))
	return err == nil && first.Action == document.MovedHere && first.Author == end.Author && s.mayComeFrom(copied, item.ResourceID{})
}

// mayComeFrom reports whether a copy names an original as its origin, or has lost the version that would. Any writer can name any document as a copy.
func (s Settler) mayComeFrom(copied vault.Doc, original item.ResourceID) bool {
	history := s.Node.Reader.History(copied.Scope.Space, copied.Resource)
	if len(history) == 0 || history[0].AfterGap {
		return len(history) > 0
	}
	first, _ := s.Vault.Stat(copied.Scope, copied.Resource, history[0].ID) // zero has no origin
	origin, _ := s.Vault.Origin(first)
	return origin == original
}

// carryRivalsCuts takes out of one move's copy what the rival's has lost, unless it has been cut there and put back.
// A file that cannot be blanked waits for review if it has such a name.
func (j *joiner) carryRivalsCuts(moved, there, rival, theirs vault.Entry) error {
	if there.Locked || theirs.Locked {
		return vault.ErrNoKey
	}
	blanked := &draft{Entry: there}
	cuts, shared, errCuts := j.rivalsCuts(moved, rival, theirs)
	now, _, err := j.wording(blanked)
	if err := errors.Join(errCuts, err); err != nil || cuts.In(now) == 0 {
		return err
	}
	made, err := j.cutsOfAllTime(there)
	if err != nil {
		return err
	}
	cuts.SpareReturned(now, made)
	if gone, err := j.blankInPlace(blanked, cuts, shared); err != nil {
		return err
	} else if gone {
		_, err = j.update(there, blanked)
		return err
	}
	if then, reviewed := j.atLastReview(there, theirs); reviewed {
		accepted, _, err := j.rivalsCuts(moved, rival, then)
		if err != nil {
			return err
		}
		cuts.Drop(accepted)
	}
	if cuts.ExposureIn(now) == merge.NoName {
		return nil
	}
	return j.Vault.HoldForReview(j.ctx, there)
}

// rivalsCuts returns what a version of the rival's copy lacks of the text that the two moves share, and that text.
func (j *joiner) rivalsCuts(moved, rival, theirs vault.Entry) (merge.Cuts, string, error) {
	shared, err := j.base([]item.ID{moved.Version}, rival.Version, 0)
	if isLost(err) || err == nil && shared.Deleted {
		copied := j.joiner(j.ctx, theirs.Scope, theirs.Resource)
		shared, err = copied.load(copied.history.Oldest())
	}
	if isLost(err) {
		return merge.Cuts{}, "", nil
	} else if err != nil {
		return nil, "", err
	}
	before, _, errBefore := j.wording(shared)
	after, known, errAfter := j.wording(&draft{Entry: theirs})
	if err := errors.Join(errBefore, errAfter); err != nil || !known || merge.IsAnotherText(before, after) {
		return nil, "", err
	}
	return merge.CutsOf(before, after, len(theirs.Edits) > 0), before, nil
}

// atLastReview returns the version that a rival's copy had when someone last brought the other back from a deletion.
func (j *joiner) atLastReview(there, theirs vault.Entry) (then vault.Entry, reviewed bool) {
	log, _ := j.Vault.Log(there.Scope, there.Resource) // In doubt, nobody has.
	at := lastRevival(log)
	log, _ = j.Vault.Log(theirs.Scope, theirs.Resource)
	for _, r := range slices.Backward(log) {
		if r.Written.Before(at) && !r.Locked {
			then, err := j.Vault.Stat(theirs.Scope, theirs.Resource, r.Version)
			return then, err == nil
		}
	}
	return then, false
}
