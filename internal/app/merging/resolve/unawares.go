package resolve

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// What a colleague built on a late edit, not knowing of its author's removal, is set aside with that edit.
// Each such version is made again without the late work. Every device comes to the same text, and writes none that is there.

// builtOnLateWork returns a document's history if any of it is dormant.
func (s Settler) builtOnLateWork(in vault.Scope, resource item.ResourceID) []vault.Revision {
	if doc, _ := s.Node.Reader.Document(in.Space, resource); doc.SetAside < 2 {
		return nil
	}
	log, _ := s.Vault.Log(in, resource) // A margin has none.
	if !slices.ContainsFunc(log, isOwnWork) {
		return nil
	}
	return log
}

func isOwnWork(r vault.Revision) bool {
	return r.Standing == standing.Dormant && !slices.Contains([]document.Action{document.Joined, document.Conflicted, document.Declined}, r.Action)
}

// redo makes the dormant versions of a history again, and returns those whose changes it could not keep whole.
// After an erasure it makes none, since that may have been of what it made before.
func (j *joiner) redo(log []vault.Revision) (unkept []item.ID, _ error) {
	erased := slices.ContainsFunc(j.Node.Eraser.ErasedItems(j.scope.Space, j.resource), func(id item.ID) bool {
		fate, _ := j.Node.Eraser.Fate(j.scope.Space, j.scope.ID, j.resource, id)
		return fate == replicate.Erased
	})
	clean := map[item.ID]item.ID{}
	for _, r := range log {
		if r.Standing.Admitted() {
			clean[r.Version] = r.Version
		} else if len(r.Parents) > 0 {
			clean[r.Version] = clean[r.Parents[0]]
		}
		whole := !isOwnWork(r)
		if onto := clean[r.Version]; !whole && onto != (item.ID{}) && (!erased || r.Deleted) {
			var err error
			if clean[r.Version], whole, err = j.redoOn(onto, r, log); err != nil {
				return nil, err
			}
		} else if !whole && r.Action == document.MovedAway {
			if err := j.reviewWhereMoved(r.Version); err != nil {
				return nil, err
			}
		}
		if !whole && !r.Deleted {
			unkept = append(unkept, r.Version)
		}
	}
	return unkept, nil
}

// redoOn returns the version that has one's own changes on top of another, and whether those are all of them.
func (j *joiner) redoOn(parent item.ID, r vault.Revision, log []vault.Revision) (_ item.ID, whole bool, _ error) {
	wanted, whole, err := j.ownChanges(parent, r)
	if wanted == nil {
		return parent, false, err
	} else if there, err := j.findOn(parent, wanted, log); there != (item.ID{}) || err != nil {
		return there, whole, err
	}
	if r.Action == document.MovedAway {
		if err := j.undoWhereMoved(wanted.Entry); err != nil {
			return parent, false, err
		}
	}
	made, err := j.writeOn(parent, wanted, r)
	return made.Version, whole, err
}

// ownChanges returns a version's own changes on top of another, or nil, and whether those are all of them.
func (j *joiner) ownChanges(parent item.ID, r vault.Revision) (_ *draft, whole bool, _ error) {
	onto, errOnto := j.load(parent)
	edit, errEdit := j.load(r.Version)
	if err := errors.Join(errOnto, errEdit); err != nil || onto.Deleted && (edit.Deleted || onto.Action == document.MovedAway) {
		return nil, false, err
	} else if edit.Deleted {
		return edit, true, nil
	}
	base, _, err := j.join(r.Parents, 0)
	if err == nil && onto.Deleted { // A restore goes on from the texts that the deletion and its repeat ended.
		before, errBefore := j.deletedTexts(r.Parents, nil)
		clean, errClean := j.deletedTexts([]item.ID{parent}, nil)
		if err := errors.Join(errBefore, errClean); err != nil || !base.Deleted || len(before) == 0 || len(clean) == 0 {
			return nil, false, err
		}
		base, onto = before[0], clean[0]
	}
	if err != nil || base.Deleted || !edit.Marks.Has(document.Mergeable) {
		return nil, false, err
	}
	wanted := &draft{Entry: onto.Entry, standsFor: r.Parents}
	wanted.takeName(base, edit)
	if whole, err = j.takeAs(repeating, wanted, base, edit, true); err == nil && !whole {
		err = j.holdBack(wanted, base, edit)
	}
	if err != nil {
		return nil, false, err
	}
	wanted.Path = renamedLike(onto.Path, base.Path, edit.Path)
	return wanted, whole, nil
}

// findOn returns a version, or a child of it, that equals a draft. It returns zero if there is none.
func (j *joiner) findOn(parent item.ID, wanted *draft, log []vault.Revision) (item.ID, error) {
	for _, other := range log {
		if other.Version != parent && (other.Standing.SetAside() || !slices.Equal(other.Parents, []item.ID{parent})) {
			continue
		} else if there, err := j.load(other.Version); err != nil {
			return item.ID{}, err
		} else if same, err := j.sameState(there, wanted); same || err != nil || there.Deleted && wanted.Deleted && there.Successor == wanted.Successor {
			return other.Version, err
		}
	}
	return item.ID{}, nil
}

// repeat is a version that has another's own changes without the late work. whole is set if it has them all.
type repeat struct {
	version item.ID
	whole   bool
}

// withRepeats adds to some versions those that repeat their ancestors without late work. Once that work has been approved, the
// original counts beside its repeat, and has all that is in it. A merge that knew nothing of that would make the change twice.
func (j *joiner) withRepeats(tips []item.ID) []item.ID {
	if j.repeats == nil {
		j.findRepeats()
	}
	all := slices.Clip(tips)
	for original, again := range j.repeats {
		if j.history.Includes(tips, []item.ID{original}) {
			all = append(all, again.version)
		}
	}
	return all
}

// findRepeats retraces [joiner.redo], and writes nothing.
func (j *joiner) findRepeats() {
	j.repeats = map[item.ID]repeat{}
	late := j.Node.Reader.RuledOut(j.scope.Space, j.resource)
	if len(late) == 0 {
		return
	}
	log, _ := j.Vault.Log(j.scope, j.resource) // Without it the merge fails too.
	clean, removed := map[item.ID]item.ID{}, map[identity.DeviceID]bool{}
	for _, r := range log {
		if len(r.Parents) == 0 {
			continue
		}
		onto, onLateWork := clean[r.Parents[0]]
		switch isMerge := r.Action == document.Joined || r.Action == document.Conflicted; {
		case slices.Contains(late, r.Version):
			clean[r.Version], removed[r.Author] = cmp.Or(onto, r.Parents[0]), true
		case isMerge && slices.ContainsFunc(r.Parents, func(id item.ID) bool { return clean[id] != item.ID{} }), onLateWork && removed[r.Author]:
			clean[r.Version] = cmp.Or(onto, r.Parents[0])
		case onLateWork:
			if wanted, whole, _ := j.ownChanges(onto, r); wanted != nil { // What cannot be read was not repeated.
				if again, err := j.findOn(onto, wanted, log); again != (item.ID{}) && err == nil {
					clean[r.Version], j.repeats[r.Version] = again, repeat{again, whole}
				}
			}
		}
	}
}

// undoWhereMoved takes the late work out of the text that a move took along.
func (j *joiner) undoWhereMoved(moved vault.Entry) error {
	if there, found := j.Vault.Successor(moved); found {
		return j.undoIn(there, moved.Version, j.lateWorkIn(moved.Version))
	}
	return nil
}

// cutWhereMovedFrom is for a document that a late move began. The original stands again, and must not undo what colleagues have cut here.
func (j *joiner) cutWhereMovedFrom(log []vault.Revision) error {
	if log[0].Action != document.MovedHere || log[0].Standing.Admitted() {
		return nil
	}
	first, err := j.load(log[0].Version)
	if err != nil {
		return err
	}
	origin, err := j.Vault.Origin(first.Entry)
	began, _, errBegan := j.wording(first)
	missed, err := Missed{cuts: merge.Cuts{}, sources: []string{began}}, cmp.Or(err, errBegan)
	for _, r := range log {
		if err != nil || !isOwnWork(r) || r.Deleted || len(r.Parents) == 0 {
			continue
		}
		edit, errEdit := j.load(r.Version)
		now, _, errNow := j.wording(edit)
		cuts, errCuts := j.cutsOfStep(step{r.Parents[0], r.Version})
		missed.cuts.Add(cuts)
		missed.cuts.Spare(now)
		err = cmp.Or(errEdit, errNow, errCuts)
	}
	for _, space := range j.Node.Spaces() {
		if old, held := j.Node.Reader.Document(space, origin); held && err == nil && missed.Any() {
			err = j.CutCopy(j.ctx, missed, vault.Doc{Scope: vault.Scope{Space: space, ID: old.Scope}, Resource: origin})
		}
	}
	return err
}

// movedOutOfReach reports whether a history has another's dormant move, which is left to a device that can take the late work out at its other end.
func (s Settler) movedOutOfReach(about subject, log []vault.Revision) bool {
	return slices.ContainsFunc(log, func(r vault.Revision) bool {
		if !isOwnWork(r) || r.Action != document.MovedAway || r.Author == s.Device {
			return false
		}
		end, err := s.Vault.Stat(about.scope, about.resource, r.Version)
		return err != nil || !s.Reaches(end)
	})
}

// reviewWhereMoved is for the move of a document that has nothing but late work. It waits at its new place only.
func (j *joiner) reviewWhereMoved(end item.ID) error {
	moved, err := j.load(end)
	if err != nil || !j.Reaches(moved.Entry) {
		return err
	} else if err := j.undoWhereMoved(moved.Entry); err != nil {
		return err
	}
	_, err = j.dismiss(j.ctx, moved.Entry, end)
	return err
}

func (j *joiner) showsNewReaders(there vault.Entry) bool {
	return j.Widens(j.scope, there.Scope) || j.widensToGuests(j.scope, there)
}

// followWhole is for a version that cannot be made again, in a document that has moved. No dispute reaches
// the new place, so it follows like any edit, or what it took out would stay there. The result has late work in it, and waits for review.
func (j *joiner) followWhole(moved vault.Entry, version item.ID) error {
	edit, err := j.load(version)
	there, found := j.Vault.Successor(moved)
	if err != nil || !found {
		return err
	} else if j.showsNewReaders(there) {
		return j.carryCuts(moved, edit)
	} else if _, err = j.carryThen(moved, edit, false, func(out Outcome) error { return j.holdChanges(there, out) }); errors.Is(err, vault.ErrOutOfReach) {
		return nil
	}
	return err
}

// writeOn gives a draft one parent only, since to follow the version that it repeats would approve the late work.
func (j *joiner) writeOn(parent item.ID, d *draft, repeats vault.Revision) (_ vault.Entry, err error) {
	parents := []item.ID{parent}
	var content io.Reader = bytes.NewReader(d.text)
	switch {
	case d.Action == document.MovedAway:
		return j.Vault.Supersede(j.ctx, j.scope, j.resource, parents, d.Successor)
	case d.Deleted:
		return j.Vault.RemoveSeen(j.ctx, j.scope, j.resource, parents)
	case !d.merged:
		if content, err = j.Vault.Open(j.scope, j.resource, d.Version); err != nil {
			return vault.Entry{}, err
		}
	}
	return j.Vault.Put(j.ctx, j.scope, vault.Write{Resource: j.resource, Parents: parents, Path: d.Path, Mode: d.Mode, Time: repeats.Time, Again: true, Ask: d.ask(d.Path)}, content)
}

// spareWorkOn comes before the decline of a version, which takes all that is dormant on it. What cannot be made again waits for a review of its own.
func (s Settler) spareWorkOn(ctx context.Context, in vault.Scope, resource item.ResourceID, declined item.ID) error {
	j, log := s.joiner(ctx, in, resource), s.builtOnLateWork(in, resource)
	unkept, err := j.redo(log)
	covers := func(tip item.ID) func(item.ID) bool {
		return func(id item.ID) bool { return j.history.Includes([]item.ID{tip}, []item.ID{id}) }
	}
	if slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Version == declined && isOwnWork(r) }) { // That is the review.
		unkept = slices.DeleteFunc(unkept, covers(declined))
	}
	for _, r := range slices.Backward(log) {
		if err != nil || !isOwnWork(r) || !slices.ContainsFunc(unkept, covers(r.Version)) || !covers(r.Version)(declined) && !covers(declined)(r.Version) {
			continue
		}
		if !r.Deleted {
			err = j.keepForReview(r.Version)
			unkept = slices.DeleteFunc(unkept, covers(r.Version))
		}
	}
	return err
}

// repeatedOn comes before the acceptance of a version, and returns the dormant work on it that the acceptance must follow too.
// That has been made again, and may have been cut since, so it must not wake. If an erasure hides whether it was, it waits for a review of its own.
func (j *joiner) repeatedOn(accepted item.ID) (latest []item.ID, _ error) {
	log := j.builtOnLateWork(j.scope, j.resource)
	j.findRepeats()
	unsure := j.Node.Reader.ErasedSinceRevocation(j.scope.Space, accepted)
	followed := map[item.ID]bool{}
	for _, r := range log {
		if !r.Standing.SetAside() || j.history.Includes([]item.ID{accepted}, []item.ID{r.Version}) {
			followed[r.Version] = true
		} else if r.Standing != standing.Dormant || slices.ContainsFunc(r.Parents, func(id item.ID) bool { return !followed[id] }) {
			continue
		} else if followed[r.Version] = !isOwnWork(r); isOwnWork(r) && (j.repeats[r.Version].whole || unsure && j.isText(r.Version)) {
			followed[r.Version] = true
			latest = append(slices.DeleteFunc(latest, func(id item.ID) bool { return j.history.Includes(r.Parents, []item.ID{id}) }), r.Version)
		}
	}
	latest = latest[:min(len(latest), MaxHeads)]
	for _, id := range latest {
		if !j.repeats[id].whole {
			if err := j.keepForReview(id); err != nil {
				return nil, err
			}
		}
	}
	return latest, nil
}

func (j *joiner) isText(version item.ID) bool {
	d, errLoad := j.load(version)
	text, err := j.text(d)
	return errLoad == nil && err == nil && merge.Mergeable(text)
}

func (j *joiner) keepForReview(version item.ID) error {
	d, err := j.load(version)
	if err == nil {
		_, err = j.KeepForReview(j.ctx, d.Entry, j.scope, vault.ConflictName(d.Path, version.String()[:8]))
	}
	return err
}

// ErrUnsure is work that is put off until the hosts have been heard.
var ErrUnsure = errors.New("its author may have been removed")

// isInTime reports whether all that others have put into an edit since a move is known to count. Carrying it makes it this device's own.
func (s Settler) isInTime(ctx context.Context, moved vault.Entry, edit item.ID) bool {
	in := moved.Scope
	var others []item.ID
	ancestry.Of(&s.Node.Reader, in.Space, moved.Resource).Walk([]item.ID{edit}, []item.ID{moved.Version}, func(r replicate.Revision) ancestry.Next {
		if r.Author != s.Device {
			others = append(others, r.ID)
		}
		return ancestry.Follow
	})
	if len(others) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, cutsWait)
	defer cancel()
	if s.Node.AwaitCuts(ctx, in.Space, in.ID) != nil {
		return false
	}
	standings := s.Vault.Standings(in, moved.Resource)
	return !slices.ContainsFunc(others, func(id item.ID) bool { return standings.Of(id).SetAside() || s.Node.Reader.Unapproved(in.Space, id) })
}
