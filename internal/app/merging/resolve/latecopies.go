package resolve

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A copy or a move makes a new document, which no verdict reaches. If its text turns out to have had late work in it,
// that is taken out again. Where it cannot be, the new document is deleted, and its text waits for review.

// lateRun is some late versions in a row: the last of them, and the one that the first was made on, or zero.
type lateRun struct{ last, before item.ID }

// lateWorkIn returns the runs that lead to a version, the latest first.
func (j *joiner) lateWorkIn(version item.ID) (runs []lateRun) {
	standings := j.Vault.Standings(j.scope, j.resource)
	j.history.Walk([]item.ID{version}, nil, func(r replicate.Revision) ancestry.Next {
		is := standings.Of(r.ID)
		if !is.SetAside() && is != standing.Declined {
			return ancestry.Prune
		} else if is == standing.Dormant || is == standing.Declined && j.mayWrite(r.Author, j.scope) {
			return ancestry.Follow
		}
		i := slices.IndexFunc(runs, func(run lateRun) bool { return run.before == r.ID })
		if i < 0 {
			i, runs = len(runs), append(runs, lateRun{last: r.ID})
		}
		if runs[i].before = (item.ID{}); len(r.Parents) > 0 {
			runs[i].before = r.Parents[0]
		}
		return ancestry.Follow
	})
	return runs
}

// Lateness says whether a text has a removed writer's work in it that does not count.
type Lateness uint8

// The degrees of lateness.
const (
	NoLateWork Lateness = iota
	// Doubted is disputed, though by no judge, so a vouch may be on its way.
	Doubted
	// RuledDisputed waits for a writer to choose.
	RuledDisputed
	// RuledLate has been found late, or been declined.
	RuledLate
)

// LateWork returns that of a version.
func (s Settler) LateWork(ctx context.Context, doc vault.Doc, version item.ID) Lateness {
	runs, standings := s.joiner(ctx, doc.Scope, doc.Resource).lateWorkIn(version), s.Vault.Standings(doc.Scope, doc.Resource)
	some := func(is standing.Standing) bool {
		return slices.ContainsFunc(runs, func(run lateRun) bool { return standings.Of(run.last) == is })
	}
	switch ruled := len(runs) > 0 && len(s.Node.Reader.RuledOut(doc.Scope.Space, doc.Resource)) > 0; {
	case some(standing.Declined), ruled && some(standing.Late):
		return RuledLate
	case !some(standing.Disputed):
		return NoLateWork
	case ruled:
		return RuledDisputed
	}
	return Doubted
}

// MendCopy takes that work out of a document that began as a copy of the version. The earlier text must not take the place of disputed work, so such a copy waits whole.
func (s Settler) MendCopy(ctx context.Context, original vault.Doc, version item.ID, copied vault.Doc) error {
	j, trail := s.joiner(ctx, original.Scope, original.Resource), s.Vault.Trail(copied)
	runs, standings := j.lateWorkIn(version), s.Vault.Standings(original.Scope, original.Resource)
	if trail.Fate != vault.FateListed {
		return nil
	} else if slices.ContainsFunc(runs, func(run lateRun) bool { return standings.Of(run.last) == standing.Disputed }) {
		runs = []lateRun{{last: version}}
	}
	return j.undoIn(trail.Current, version, runs)
}

// mayMend reports whether this device may change a document unasked. Only a person publishes a text.
func (s Settler) mayMend(there vault.Entry) bool {
	return !there.Deleted && s.mayWrite(s.Device, there.Scope) && there.Scope.ID != there.Scope.Space.Public()
}

// undoIn takes some runs out of another document, which was made from a version of this one.
func (j *joiner) undoIn(there vault.Entry, from item.ID, runs []lateRun) error {
	if !j.mayMend(there) {
		return nil
	}
	text := &draft{Entry: there, standsFor: []item.ID{from}}
	for _, run := range runs {
		if gone, err := j.undo(there, text, run); err != nil {
			return err
		} else if !gone {
			end, err := j.deleteForReview(there)
			if err != nil {
				return err
			}
			return j.noteRepair(there, end)
		}
	}
	mended, err := j.update(there, text)
	if err != nil {
		return err
	}
	return j.noteRepair(there, mended)
}

// undo takes one run out of a text, and reports whether it could. Where there are new readers it only blanks
// the late words, since those readers were never given the ones that these replaced.
func (j *joiner) undo(there vault.Entry, text *draft, run lateRun) (gone bool, _ error) {
	if run.before == (item.ID{}) {
		return false, nil
	}
	late, errLate := j.load(run.last)
	clean, err := j.load(run.before)
	if isClosed(err) {
		return false, nil
	} else if err := errors.Join(errLate, err); err != nil || clean.Deleted {
		return false, err
	} else if same, err := j.same(late, clean); same || err != nil {
		return same, err
	} else if !j.showsNewReaders(there) {
		return j.putBack(text, late, clean)
	} else if !j.isText(run.last) || !j.isText(run.before) {
		return false, nil
	}
	words, err := j.cuts(clean, late, text)
	if err != nil {
		return false, err
	}
	return j.blankFrom(late, text, words)
}

// putBack gives a text the changes from a late version to the one before, and reports whether it could give it all. Only what has been
// cut since stays out: a history that went along shows the late edit's cuts too, and those are to be undone.
func (j *joiner) putBack(text, late, clean *draft) (bool, error) {
	taken, _, errTaken := j.wording(late)
	now, _, errNow := j.wording(text)
	merged, err := j.mergeContent(text, late, clean)
	if err := errors.Join(errTaken, errNow, err); err != nil || !merged {
		return false, err
	}
	return j.blankFrom(clean, text, merge.CutsOf(taken, now, false))
}

// hold deletes a document, and leaves its text behind for review.
func (j *joiner) hold(there vault.Entry) error {
	_, err := j.deleteForReview(there)
	return err
}

// deleteForReview is hold, and returns the deletion.
func (j *joiner) deleteForReview(there vault.Entry) (vault.Entry, error) {
	if there.Deleted {
		return there, nil
	} else if _, err := j.copyOnto(there, &draft{Entry: there}, document.Saved); err != nil {
		return there, err
	}
	return j.Vault.RemoveSeen(j.ctx, there.Scope, there.Resource, []item.ID{there.Version})
}

// holdChanges holds what an edit has come to in a document, unless that is as it was before.
func (j *joiner) holdChanges(before vault.Entry, out Outcome) (err error) {
	if out.Copy != nil {
		err = j.hold(*out.Copy)
	}
	if err == nil && out.Version != before.Version {
		err = j.hold(out.Entry)
	}
	return err
}
