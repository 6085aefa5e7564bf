package resolve

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/merging/redacted"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// erasersTexts is how many of the latest versions that follow an erased one are searched for blanks.
const erasersTexts = 8

// Redacted returns the words of an erased text and its path that have since been replaced by blanks.
func (s Settler) Redacted(ctx context.Context, text, path string, now vault.Entry) (phrases.List, error) {
	gone, err := s.joiner(ctx, now.Scope, now.Resource).redacted(text, path, nil, &draft{Entry: now})
	return gone, unlessUnmergeable(err)
}

// redacted also looks at what each eraser left, since the blanks may have been reworded or deleted since.
// kept are erased versions that this device still has for its own edits.
func (j *joiner) redacted(text, path string, kept []item.ID, now *draft) (phrases.List, error) {
	present, err := j.text(now)
	if err != nil {
		return nil, err
	}
	var left []string
	for r := range j.history.NewestFirst() {
		if len(left) == erasersTexts {
			break
		} else if r.ID == now.Version || !j.isErasersText(r, kept) {
			continue
		}
		version, err := j.load(r.ID)
		if err != nil || version.Deleted { // One that is closed to this device tells it nothing.
			continue
		}
		then, err := j.text(version)
		if err = unlessUnmergeable(err); err != nil {
			return nil, err
		}
		left = append(left, string(then))
	}
	return append(phrases.Lost(text, string(present), left...), phrases.Redacted(path, now.Path)...), nil
}

// isErasersText reports whether a version was made from an erased one.
func (j *joiner) isErasersText(r replicate.Revision, kept []item.ID) bool {
	return r.AfterGap && j.Node.Eraser.FollowsErased(j.scope.Space, j.scope.ID, j.resource, r.ID) ||
		slices.ContainsFunc(r.Parents, func(parent item.ID) bool { return slices.Contains(kept, parent) })
}

func (j *joiner) notes() redacted.Notes {
	return redacted.Notes{Vault: j.Vault, Node: j.Node, Doc: vault.Doc{Scope: j.scope, Resource: j.resource}}
}

// told returns the words that redactors have named in some versions, and reports whether any has.
func (j *joiner) told(versions []item.ID) (_ phrases.List, said bool, _ error) {
	var bases []redacted.Held
	for _, id := range versions {
		if held, err := j.notes().Hold(id); err == nil {
			bases = append(bases, held)
		} else if !isLost(err) {
			return nil, false, err
		}
	}
	return j.notes().Words(bases...)
}

// redactedSince returns the words that have been redacted from the text at a fork. The blanks tell those of an eraser who has named none,
// and of a later redaction, which never saw the fork.
func (j *joiner) redactedSince(fork []item.ID, base, onto *draft) (_ phrases.List, said bool, _ error) {
	gone, said, err := j.told(fork)
	if err != nil || onto.Deleted || len(fork) == 0 {
		return gone, said, err
	}
	before, err := j.text(base)
	if err != nil {
		return gone, said, unlessUnmergeable(err)
	}
	atBlanks, err := j.redacted(string(before), base.Path, fork, onto)
	return append(gone, atBlanks...), said, unlessUnmergeable(err)
}

// blankRedacted takes those words out of a run's unsent saves, wherever their texts or titles have them. It reports whether any had.
func (j *joiner) blankRedacted(run *ownRun, fork []item.ID, onto *draft) (changed bool, _ error) {
	gone, said, err := j.redactedSince(fork, run.base, onto)
	if err != nil || len(gone) == 0 {
		return false, err
	}
	for _, save := range run.kept() {
		if save.Version == run.sent {
			continue
		} else if text, err := j.text(save); unlessUnmergeable(err) != nil {
			return false, err
		} else if merge.Mergeable(text) && gone.In(string(text)) {
			save.setText([]byte(gone.Blanked(string(text))))
		}
		changed = changed || save.merged || gone.In(save.Path)
		if save.Path = gone.Blanked(save.Path); document.CheckPath(save.Path) != nil { // A blank can be longer than a name.
			save.Path = onto.Path
		}
	}
	if said && !onto.Deleted && j.resource != vault.GuestCopyOf(j.scope) { // A guest's copy has nobody to ask.
		err = unlessUnmergeable(j.findUnvouched(run))
	}
	return changed, err
}

// findUnvouched notes what a run's unsent saves add. Nothing can show that a word is no nickname of someone whose name was redacted, so the writers are asked.
func (j *joiner) findUnvouched(run *ownRun) error {
	before, err := j.text(run.base)
	run.unvouched = map[item.ID][]string{}
	for _, save := range run.kept() {
		text, unread := j.text(save)
		if err := cmp.Or(err, unread); err != nil || !merge.IsProse(save.Path) || !merge.Mergeable(text) {
			return err
		} else if save.Version == run.sent {
			before = text
		} else {
			run.unvouched[save.Version] = merge.AddedWords(string(before), string(text))
		}
	}
	return nil
}

// askAbout has a draft ask about some words, which no version shows its readers to have.
func (j *joiner) askAbout(d *draft, words []string) error {
	if len(words) == 0 || d.Deleted {
		return nil
	}
	text, err := j.text(d)
	if err != nil {
		return unlessUnmergeable(err)
	}
	d.asked.words, d.asked.unshown = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.asked.words, words)))), true
	d.setText(text)
	return nil
}

// tellOfLateWork notes where the versions that had not seen a redaction have its words, or that they have none.
// The redactor's device is to clear them, and no longer has the base by which to tell the words from what a colleague put in their place.
func (j *joiner) tellOfLateWork(u replicate.Unsettled) error {
	tainted, present := j.splitAtErasure(u)
	var late []item.ID
	var bases []item.ID
	for r := range j.history.NewestFirst() {
		if tainted[r.ID] && !slices.Contains(u.Erased, r.ID) {
			late = append(late, r.ID)
			bases = append(bases, slices.DeleteFunc(slices.Clone(r.Parents), func(id item.ID) bool { return !slices.Contains(u.Erased, id) || slices.Contains(bases, id) })...)
		}
	}
	if len(bases) == 0 || len(present) == 0 {
		return nil
	}
	base, err := j.load(bases[0])
	if err != nil {
		return err
	}
	onto, err := j.load(present[len(present)-1])
	if err != nil {
		return err
	}
	gone, said, err := j.redactedSince(bases, base, onto)
	if err != nil || !said {
		return err
	}
	var boxes []redacted.Box
	for _, id := range late[max(0, len(late)-redacted.MaxVersions):] {
		if held, err := j.notes().Hold(id); err == nil {
			boxes = append(boxes, held.Seal(gone))
		} else if !isLost(err) {
			return err
		}
	}
	_, err = j.notes().Write(boxes)
	return err
}
