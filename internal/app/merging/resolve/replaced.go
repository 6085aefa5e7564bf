package resolve

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// CheckReplacements keeps what was put in place of a document from undoing a removal that its author had not seen.
// A cut is merged into the replacement. If it does not merge, or the document was deleted, a replacement that is like
// the old text waits for review. So does any, if that text has been erased. Every writer's device comes to the same result.
func (s Settler) CheckReplacements(ctx context.Context, old vault.Doc) error {
	for _, resource := range s.Vault.Replacements(old) {
		now, listed := s.listedAs(ctx, vault.Doc{Scope: old.Scope, Resource: resource}, nil)
		if _, err := s.Vault.Stat(old.Scope, resource, item.ID{}); errors.Is(err, vault.ErrNoKey) {
			return err
		} else if !listed || !s.mayWrite(s.Device, now.Scope) {
			continue
		}
		undoes, err := s.joiner(ctx, old.Scope, old.Resource).checkReplacement(vault.Doc{Scope: old.Scope, Resource: resource}, now, true)
		if err == nil && undoes {
			err = s.Vault.HoldForReview(ctx, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckPossibleReplacement is [Settler.CheckReplacements] for a document, of any scope, that does not name the old one but may have been made from it.
// It counts only if its current version passes a test. Nothing is merged into it.
func (s Settler) CheckPossibleReplacement(ctx context.Context, old, begun vault.Doc, counts func(now vault.Entry) bool) error {
	if s.Node.Writes.IsUnsettled(old.Scope.Space, old.Resource) { // Settling may take it along to where the old one has moved.
		return errTooEarly
	}
	now, listed := s.listedAs(ctx, begun, nil)
	if !listed || !s.mayWrite(s.Device, now.Scope) || !counts(now) {
		return nil
	}
	undoes, err := s.joiner(ctx, old.Scope, old.Resource).checkReplacement(begun, now, false)
	if err == nil && undoes {
		err = s.Vault.HoldForReview(ctx, now)
	}
	return err
}

// MayHaveBeenCrossed is false for a document with a plain history, whose replacements need no check.
func (s Settler) MayHaveBeenCrossed(old vault.Doc) bool {
	in, heads := old.Scope, s.Heads(old.Scope, old.Resource)
	if len(heads) != 1 {
		return len(heads) > 1 || s.Node.Eraser.WasErased(in.Space, in.ID, old.Resource)
	}
	doc, _ := s.Node.Reader.Document(in.Space, old.Resource)
	return len(doc.Unseen) > 0 || slices.ContainsFunc(s.Node.Reader.Revisions(in.Space, old.Resource, heads[0]), func(r replicate.Revision) bool {
		return len(r.Parents) > 1 || r.AfterGap
	})
}

// awaitsCheck reports whether [Settler.CheckReplacements] has yet to change a document. In doubt it has.
func (s Settler) awaitsCheck(ctx context.Context, file vault.Entry) bool {
	return slices.ContainsFunc(s.Vault.Forerunners(vault.Doc{Scope: file.Scope, Resource: file.Resource}), func(old item.ResourceID) bool {
		j := s.joiner(ctx, file.Scope, old)
		undoes, err := j.checkReplacement(vault.Doc{Scope: file.Scope, Resource: file.Resource}, file, false)
		if !undoes && err == nil {
			undoes, err = j.mayUndoBeforeDeletion(file)
		}
		return undoes || err != nil && !isLost(err)
	})
}

// mayUndoBeforeDeletion is for a replacement that has come ahead of its author's deletion of the old document.
// Only that shows what the author had seen, so until then all that was ever taken out counts.
func (j *joiner) mayUndoBeforeDeletion(replacement vault.Entry) (bool, error) {
	old, err := j.load(item.ID{})
	if err != nil || old.Deleted {
		return false, err
	}
	first, open, err := j.firstReplacement(vault.Doc{Scope: replacement.Scope, Resource: replacement.Resource})
	if !open {
		return false, err
	} else if own, _, err := j.crossingOwnDeletion(first); err != nil || own != (item.ID{}) {
		return false, err
	}
	cuts, errCuts := j.cutsOfAllTime(old.Entry)
	kept, _, errKept := j.wording(old)
	words, known, err := j.wording(&draft{Entry: replacement})
	cuts.Spare(kept)
	return !known || cuts.In(words) > 0 || j.Node.Eraser.CountFor(j.scope.Space, j.scope.ID, j.resource) > 0, cmp.Or(errCuts, errKept, err)
}

// firstReplacement returns the version that began the row of replacements which ends with one.
// It reports false if a person has decided on one of them, by bringing it back after a deletion.
func (j *joiner) firstReplacement(last vault.Doc) (first vault.Revision, open bool, _ error) {
	for _, resource := range slices.Insert(j.Vault.Forerunners(last), 0, last.Resource) {
		if resource == j.resource {
			break
		}
		log, err := j.Vault.Log(last.Scope, resource)
		if err != nil {
			return first, false, err
		}
		if !lastRevival(log).IsZero() {
			return first, false, nil
		}
		first = log[0]
	}
	return first, true, nil
}

// lastRevival returns when someone last brought a document back after a deletion, or zero.
func lastRevival(log []vault.Revision) (at time.Time) {
	deletions := map[item.ID]bool{}
	for _, r := range log {
		if deletions[r.Version] = r.Deleted; !r.Deleted && slices.ContainsFunc(r.Parents, func(id item.ID) bool { return deletions[id] }) {
			at = r.Written
		}
	}
	return at
}

// checkReplacement reports whether a replacement, as it is now, undoes a removal. With mend, it first gives it the cuts that merge.
func (j *joiner) checkReplacement(replacement vault.Doc, now vault.Entry, mend bool) (undoes bool, _ error) {
	first, open, err := j.firstReplacement(replacement)
	if !open {
		return false, err
	}
	hasMoved := now.Resource != replacement.Resource
	if hasMoved {
		if log, err := j.Vault.Log(now.Scope, now.Resource); err != nil || !lastRevival(log).IsZero() {
			return false, err
		}
	}
	if j.Node.Eraser.WasErased(j.scope.Space, j.scope.ID, j.resource) {
		if notes, err := j.Vault.Notes(j.scope, UnmovedTopic+j.resource.String()); hasMoved && len(notes) == 0 {
			return false, err // Release 0.6.0 spared no replacement that had moved away.
		}
		spared, err := j.Vault.IsSpared(vault.Doc{Scope: j.scope, Resource: j.resource}, now.Resource)
		return !spared && j.Node.Eraser.ErasedWhole(j.scope.Space, j.scope.ID, j.resource) && j.Node.Eraser.ErasedIn(j.scope.Space, j.scope.ID)[j.resource], err
	}
	own, crossing, err := j.crossingOwnDeletion(first)
	ends, errEnds := j.Vault.CrossedEnds(vault.Doc{Scope: j.scope, Resource: j.resource})
	if err := cmp.Or(err, errEnds); err != nil {
		return false, err
	} else if slices.Contains(ends, own) || j.Node.Eraser.Unspared(j.scope.Space, j.scope.ID, j.resource, own) {
		return true, nil
	}
	for _, other := range crossing {
		if undoes = other.Action == document.MovedAway || other.Action == document.Saved && other.Marks.Has(document.Final); !other.Deleted {
			undoes, err = j.takeCut(&now, first.Path, own, other, mend)
		}
		if err == nil && undoes {
			undoes, err = j.mayBeMadeFrom(now, own)
			if began, unread := j.Vault.Stat(j.scope, item.ResourceID{}, first.Version); !undoes && err == nil && unread == nil && !other.Deleted { // It has been reworded since, and still has the cut.
				undoes, err = j.mayBeMadeFrom(began, own)
			}
		}
		if undoes || err != nil {
			return undoes, err
		}
	}
	return false, nil
}

// crossingOwnDeletion returns the last deletion by a replacement's author before that began, or else the first after that, as a folder's is,
// and the latest versions that neither follow it nor lead to any of that device's.
func (j *joiner) crossingOwnDeletion(first vault.Revision) (own item.ID, crossing []*draft, _ error) {
	log, err := j.Vault.Log(j.scope, j.resource)
	follows, covered := map[item.ID]bool{}, map[item.ID]bool{}
	for _, r := range log {
		if r.Deleted && r.Action != document.Declined && r.Author == first.Author && (own == item.ID{} || !r.Written.After(first.Written)) {
			own, follows = r.Version, map[item.ID]bool{r.Version: true}
		} else {
			follows[r.Version] = slices.ContainsFunc(r.Parents, func(id item.ID) bool { return follows[id] })
		}
	}
	if err != nil || own == (item.ID{}) {
		return own, nil, err
	}
	for _, r := range slices.Backward(log) {
		crosses := !covered[r.Version] && !follows[r.Version] && r.Author != first.Author && r.Changes()
		if crosses {
			d, err := j.load(r.Version)
			if err != nil {
				return own, nil, err
			}
			crossing = append(crossing, d)
		}
		for _, parent := range r.Parents {
			covered[parent] = covered[parent] || covered[r.Version] || crosses || r.Author == first.Author && r.Action != document.Declined
		}
	}
	return own, crossing, nil
}

// takeCut merges an edit of the old document into its replacement, if that has words which the edit took out. It reports whether those stay.
// One that began at another path is only like the old one, and may be about something else. So nothing is merged into it.
func (j *joiner) takeCut(now *vault.Entry, beganAt string, deletion item.ID, edit *draft, mend bool) (stay bool, _ error) {
	base, err := j.base([]item.ID{deletion}, edit.Version, 0)
	ended, errEnded := j.load(deletion)
	if err := cmp.Or(err, errEnded); err != nil {
		return false, err
	}
	joined := &draft{Entry: *now, standsFor: []item.ID{deletion}}
	if words, known, err := j.bringsBack(joined, base, edit); err != nil || known && words == 0 {
		return false, err
	} else if beganAt != ended.Path {
		return true, nil
	} else if kept, err := j.takeContent(joined, base, edit, false); err != nil || !kept || now.Scope != j.scope && j.Widens(j.scope, now.Scope) || j.widensToGuests(j.scope, *now) {
		return true, err
	} else if same, err := j.same(joined, &draft{Entry: *now}); err != nil || same {
		return false, err
	} else if !mend {
		return true, nil
	} else if *now, err = j.copyOnto(*now, joined, document.Accepted); err != nil {
		return false, err
	}
	_, err = j.Decline(j.ctx, j.scope, j.resource, edit.Version) // It has nothing left to review, and is not taken twice.
	return false, err
}

// mayBeMadeFrom reports whether a replacement is like the text that a deletion ended.
func (j *joiner) mayBeMadeFrom(now vault.Entry, deletion item.ID) (bool, error) {
	texts, err := j.deletedTexts([]item.ID{deletion}, nil)
	return slices.ContainsFunc(texts, func(text *draft) bool {
		return j.SameBytes(j.ctx, now, text.Entry) || revival.Scope{In: j.scope, Vault: j.Vault, Node: j.Node}.IsLike(j.ctx, now, text.Entry)
	}), err
}
