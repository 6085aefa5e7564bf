package resolve

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A document moves to one place. Of several moves that were made apart, the one that is its current version stands.
// The copy of any other ends as if it had moved there too, so what was done to it follows like any edit that crosses a move.

// MoversPatience is the head start of a move's own device in [Settler.GiveWay]. Two devices would each leave its edits for review.
const MoversPatience = moversPatience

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

// GiveWay takes off the copy of a move that has lost to another. Both are given by their ends. It can be repeated.
func (s Settler) GiveWay(ctx context.Context, lost, stands vault.Entry) error {
	if !s.isInTime(ctx, lost, stands.Version) {
		return ErrUnsure
	} else if err := s.uncoverEdits(ctx, lost, stands); err != nil && !isLost(err) {
		return err
	}
	began, _ := s.Vault.MovedTo(lost) // One that leads nowhere has no successor.
	there, found := s.successor(ctx, lost)
	ours := vault.Doc{Scope: there.Scope, Resource: there.Resource}
	switch {
	case !found, !s.mayWrite(s.Device, there.Scope), there.Scope.ID == there.Scope.Space.Public(),
		slices.Contains(s.Vault.Trail(vault.Doc{Scope: stands.Scope, Resource: stands.Resource}).Docs, ours):
		return nil
	case there.Locked:
		return vault.ErrNoKey
	case there.Deleted:
		return s.passDeletion(ctx, there, lost, stands)
	}
	first := s.Node.Reader.History(there.Scope.Space, there.Resource)[0]
	taken, _ := s.Vault.Stat(lost.Scope, lost.Resource, s.Vault.TextOf(vault.Doc{Scope: lost.Scope, Resource: lost.Resource}, lost.Version)) // An erased text has no bytes.
	var err error
	switch {
	case s.hasAttachments(ours):
	case ours == began && !first.AfterGap && !s.beganEdited(ctx, ours):
		_, err = s.Vault.Supersede(ctx, ours.Scope, ours.Resource, []item.ID{first.ID}, stands.Successor)
		return errors.Join(err, s.Follow(ctx, ours.Scope, ours.Resource, func(vault.Entry) bool { return true }))
	case s.SameBytes(ctx, taken, there):
		_, err = s.Vault.Supersede(ctx, ours.Scope, ours.Resource, []item.ID{there.Version}, stands.Successor)
		return err
	}
	return s.holdRival(ctx, taken, there, stands)
}

// beganEdited reports whether a copy's first version has an edit of its own. A synced folder says so by repeating it as a save.
func (s Settler) beganEdited(ctx context.Context, copied vault.Doc) bool {
	history := s.Node.Reader.History(copied.Scope.Space, copied.Resource)
	if len(history) < 2 {
		return false
	}
	first, err := s.Vault.Stat(copied.Scope, copied.Resource, history[0].ID)
	return err == nil && slices.ContainsFunc(history[1:], func(r replicate.Revision) bool {
		if r.Author != first.Author || !slices.Equal(r.Parents, []item.ID{first.Version}) {
			return false
		}
		next, err := s.Vault.Stat(copied.Scope, copied.Resource, r.ID)
		return err == nil && next.Action == document.Saved && !next.Deleted && s.SameBytes(ctx, first, next)
	})
}

// uncoverEdits has the edits that only a lost move took along follow the move that stands.
func (s Settler) uncoverEdits(ctx context.Context, lost, stands vault.Entry) (err error) {
	j, text := s.joiner(ctx, lost.Scope, lost.Resource), &draft{Entry: lost}
	for text.Action == document.MovedAway && len(text.Parents) > 0 {
		if text, err = j.load(text.Parents[0]); err != nil {
			return err
		}
	}
	others := slices.DeleteFunc(slices.Clone(s.Heads(j.scope, j.resource)), func(head item.ID) bool { return head == lost.Version })
	if text.Deleted || j.history.Includes(others, []item.ID{text.Version}) {
		return nil
	}
	return j.leaveBehind(text)
}

// leaveBehind repeats an earlier text of a document that has moved away, as an edit that has crossed the move.
func (j *joiner) leaveBehind(text *draft) error {
	if !j.mayWrite(j.Device, j.scope) || j.scope.ID == j.scope.Space.Public() {
		return nil
	}
	content, err := j.Vault.Open(j.scope, j.resource, text.Version)
	if err != nil {
		return err
	}
	repeated, err := j.Vault.Put(j.ctx, j.scope, vault.Write{Resource: j.resource, Parents: []item.ID{text.Version}, Mode: text.Mode, Time: text.Time, Again: true}, content)
	if err != nil {
		return err
	}
	return j.Follow(j.ctx, j.scope, j.resource, func(edit vault.Entry) bool { return edit.Version == repeated.Version })
}

// passDeletion is for a lost move whose copy a person has deleted. They meant the story to go. One that waits for review is left to that.
func (s Settler) passDeletion(ctx context.Context, deletion, lost, stands vault.Entry) (err error) {
	theirs, found := s.Vault.MovedTo(stands)
	switch {
	case !deletion.Marks.Has(document.Final) || len(deletion.LeftBehind) > 0:
		return nil
	case found && s.Reaches(stands):
		_, err = s.removeCopy(ctx, s.Vault.Trail(theirs).Last())
	case s.mayWrite(s.Device, lost.Scope):
		_, err = s.Vault.RemoveSeen(ctx, lost.Scope, lost.Resource, lost.Parents)
	default:
		return nil
	}
	if err == nil {
		_, err = s.Vault.Supersede(ctx, deletion.Scope, deletion.Resource, []item.ID{deletion.Version}, stands.Successor)
	}
	return err
}

// holdRival is for a copy whose changes cannot follow: it has been moved on or replaced, has lost its first version, began with an edit, or has comments,
// guests or a public copy. It waits for review, and the move that stands loses what the copy has lost of the text that was taken.
func (s Settler) holdRival(ctx context.Context, taken, there, stands vault.Entry) error {
	if reviewed, err := s.wasReviewed(vault.Doc{Scope: there.Scope, Resource: there.Resource}); reviewed || err != nil {
		return err
	}
	j := s.joiner(ctx, stands.Scope, stands.Resource)
	if theirs, found := s.successor(ctx, stands); found && s.mayMend(theirs) && taken.Version != (item.ID{}) {
		before, _, errBefore := j.wording(&draft{Entry: taken})
		after, known, errAfter := j.wording(&draft{Entry: there})
		if err := errors.Join(errBefore, errAfter); err != nil {
			return err
		} else if known {
			if err := s.CutCopy(ctx, missedBetween(before, after), vault.Doc{Scope: theirs.Scope, Resource: theirs.Resource}); err != nil {
				return err
			}
		}
	}
	return j.hold(there)
}

// HoldSecond has a copy wait for review if its original is listed too, unless a person has brought it back.
func (s Settler) HoldSecond(ctx context.Context, original, copied vault.Doc) error {
	here, there := s.Vault.Trail(original), s.Vault.Trail(copied)
	if here.Fate != vault.FateListed || there.Fate != vault.FateListed || slices.ContainsFunc(here.Docs, func(doc vault.Doc) bool { return slices.Contains(there.Docs, doc) }) || !s.mayMend(there.Current) {
		return nil
	} else if reviewed, err := s.wasReviewed(there.Last()); reviewed || err != nil {
		return err
	}
	return s.joiner(ctx, copied.Scope, copied.Resource).hold(there.Current)
}

// wasReviewed reports whether a person has accepted or restored a document after its deletion. An edit wins over one that only tidied it away, and
// any device may then write on both. That is no review.
func (s Settler) wasReviewed(doc vault.Doc) (bool, error) {
	log, err := s.Vault.Log(doc.Scope, doc.Resource)
	if err != nil {
		return false, err
	}
	final := map[item.ID]bool{}
	for _, r := range log {
		if r.Deleted {
			end, err := s.Vault.Stat(doc.Scope, doc.Resource, r.Version)
			if err != nil {
				return false, err
			}
			final[r.Version] = end.Marks.Has(document.Final)
		} else if slices.ContainsFunc(r.Parents, func(id item.ID) bool {
			isFinal, isEnd := final[id]
			return isFinal || isEnd && r.Action == document.Restored
		}) {
			return true, nil
		}
	}
	return false, nil
}

// ReturnToErasersText is for a move whose text has been erased meanwhile. The version that the eraser left follows it, unless they have written another.
func (s Settler) ReturnToErasersText(ctx context.Context, end vault.Entry) error {
	j := s.joiner(ctx, end.Scope, end.Resource)
	if !slices.Equal(s.Heads(j.scope, j.resource), []item.ID{end.Version}) {
		return nil
	}
	for r, held := j.history.Find(end.Version); held && len(r.Parents) == 1; r, held = j.history.Find(r.Parents[0]) {
		if step, err := j.load(r.ID); err != nil || step.Action != document.MovedAway && step.Action != document.Renamed {
			return err // An edit of the erased text waits for review.
		} else if !r.AfterGap {
			continue
		}
		left, err := j.load(r.Parents[0])
		if err != nil || left.Deleted || !s.Node.Eraser.FollowsErased(j.scope.Space, j.scope.ID, j.resource, r.ID) {
			return err
		}
		return j.leaveBehind(left)
	}
	return nil
}

// Reaches reports whether this device may write where a document has moved to.
func (s Settler) Reaches(moved vault.Entry) bool {
	there, found := s.Vault.Successor(moved)
	return found && s.mayWrite(s.Device, there.Scope)
}

func (s Settler) oldest(doc vault.Doc) item.ID {
	return ancestry.Of(&s.Node.Reader, doc.Scope.Space, doc.Resource).Oldest()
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
