package resolve

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"harborline/internal/app/local/input"
	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Undecided reports whether a version may have what a colleague took out, and so is kept from new readers until a writer has decided.
func (s Settler) Undecided(ctx context.Context, file vault.Entry) bool {
	_, held := s.heldWords(ctx, file)
	return held || file.Unwritten == nil && s.mayUndoRival(ctx, file)
}

// mayUndoRival reports whether a file may have what was taken out in a version that it clashed with. That lasts until a person
// has dealt with the conflict copy, or has written on both versions. Prose never does, since its merge asks instead.
// Any file does, while it undoes a removal from the document that it has replaced, or a cut that is set aside with late work.
func (s Settler) mayUndoRival(ctx context.Context, file vault.Entry) bool {
	if !file.Deleted && (s.awaitsCheck(ctx, file) || s.awaitsRepeat(ctx, file)) {
		return true
	}
	rivals := s.Vault.Rivals(vault.Doc{Scope: file.Scope, Resource: file.Resource})
	if len(rivals) == 0 || file.Deleted || !file.Marks.Has(document.Mergeable) || file.Scope.ID == file.Scope.Space.Public() {
		return false
	}
	j, d := s.joiner(ctx, file.Scope, file.Resource), &draft{Entry: file}
	text, err := j.text(d)
	isText := err == nil && merge.Mergeable(text)
	if isText && (merge.IsProse(file.Path) || len(file.Edits) > 0 && slices.Equal(rivals, s.Heads(file.Scope, file.Resource))) { // People who type cross all the time.
		return false
	}
	return slices.ContainsFunc(rivals, func(rival item.ID) bool {
		undoes, err := j.mayUndo(d, rival, isText)
		return undoes || err != nil && !isClosed(err)
	})
}

// awaitsRepeat reports whether a file has words that were taken out in work on a late edit, which has yet to be made again. In doubt it has.
func (s Settler) awaitsRepeat(ctx context.Context, file vault.Entry) bool {
	log := s.builtOnLateWork(file.Scope, file.Resource)
	if log == nil {
		return false
	}
	j, cuts := s.joiner(ctx, file.Scope, file.Resource), merge.Cuts{}
	j.findRepeats()
	for _, r := range log {
		if _, repeated := j.repeats[r.Version]; isOwnWork(r) && !repeated && len(r.Parents) > 0 {
			edit, errEdit := j.load(r.Version)
			more, errCuts := j.cutsOfStep(step{r.Parents[0], r.Version})
			now, _, errNow := j.wording(edit)
			if err := cmp.Or(errEdit, errCuts, errNow); err != nil && !isLost(err) {
				return true
			}
			cuts.Add(more)
			cuts.Spare(now)
		}
	}
	words, _, err := j.wording(&draft{Entry: file})
	return err != nil || cuts.In(words) > 0
}

// Doubts returns a warning for a file that is [Settler.Undecided] or the side that lost, which is to be shown before it reaches new readers.
func (s Settler) Doubts(ctx context.Context, file vault.Entry) []schema.Warning {
	if words, held := s.heldWords(ctx, file); held {
		return []schema.Warning{{Kind: schema.WarnHidden, Field: "a merge", Value: "it has words that a colleague took out, or names that may stand for them, and no writer has said that they may stay" + listed(words)}}
	} else if words, has := s.undoneByCopy(ctx, file); has {
		return []schema.Warning{{Kind: schema.WarnHidden, Field: "a conflict copy", Value: "it may have what a colleague took out of the document" + listed(words)}}
	} else if !s.mayUndoRival(ctx, file) {
		return nil
	}
	return []schema.Warning{{Kind: schema.WarnHidden, Field: "a clash", Value: "it may have what a colleague took out of another version, and nobody has decided between the two"}}
}

func listed(words []string) string {
	if len(words) == 0 {
		return ""
	}
	return ": " + input.Clip(strings.Join(words, ", "))
}

// mayUndo reports whether a file may have something that a rival took out. Only words can be shown to be gone.
func (j *joiner) mayUndo(file *draft, id item.ID, isText bool) (bool, error) {
	rival, err := j.load(id)
	if err != nil || rival.Deleted || slices.Contains(j.crossed(), id) || j.history.Includes([]item.ID{id}, []item.ID{file.Version}) {
		return false, err
	}
	base, err := j.base(j.opponents(file.Version, id), id, 0)
	if err != nil {
		return false, err
	}
	for _, other := range []*draft{file, base} {
		if same, err := j.same(other, rival); same || err != nil {
			return false, err
		}
	}
	if !isText {
		return true, nil
	}
	words, known, err := j.bringsBack(file, base, rival)
	return words > 0 || !known, err
}

// opponents returns the latest versions in a file's past that had not seen a rival.
func (j *joiner) opponents(file, rival item.ID) (unaware []item.ID) {
	j.history.Walk([]item.ID{file}, []item.ID{rival}, func(r replicate.Revision) ancestry.Next {
		if j.history.Includes([]item.ID{r.ID}, []item.ID{rival}) {
			return ancestry.Follow
		}
		unaware = append(unaware, r.ID)
		return ancestry.Cover
	})
	return unaware
}

// isClosed reports whether a version is one that this device will never read.
func isClosed(err error) bool {
	return errors.Is(err, vault.ErrWithheld) || errors.Is(err, document.ErrInvalid)
}
