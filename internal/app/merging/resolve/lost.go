package resolve

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// If every disk has lost a version, the next one is taken to follow all that was there by then.
// One of those may be a colleague's edit that crossed the lost version.

// Recover makes a conflict copy of each such edit whose changes the next version lacks.
// If that has words which the edit took out, the edit's changes also go into the document.
func (s Settler) Recover(ctx context.Context, in vault.Scope, resource item.ResourceID) error {
	guessed := s.Node.Eraser.Guessed(in.Space, resource)
	if len(guessed) == 0 || in.ID == in.Space.Public() || !s.mayWrite(s.Device, in) {
		return nil
	}
	j, standings := s.joiner(ctx, in, resource), s.Vault.Standings(in, resource)
	for next := range j.history.NewestFirst() {
		for _, parent := range next.Parents {
			if next.AfterGap && slices.Contains(guessed, parent) && standings.Of(next.ID).Admitted() {
				if err := j.recover(parent, next.ID); err != nil && !errors.Is(err, vault.ErrNotFound) { // It may be withheld from this device.
					return err
				}
			}
		}
	}
	return nil
}

func (j *joiner) recover(version, after item.ID) error {
	edit, errEdit := j.load(version)
	next, errNext := j.load(after)
	if err := errors.Join(errEdit, errNext); err != nil || edit.Author == next.Author || edit.Deleted || len(edit.Parents) == 0 {
		return err
	}
	origin, err := j.origin(edit)
	if err != nil || j.hadCopy(j.scope, origin) {
		return err
	}
	base, errBase := j.load(edit.Parents[0])
	now, errNow := j.load(item.ID{})
	if err := errors.Join(errBase, errNow); err != nil || now.Deleted {
		return err
	}
	with := *next
	if clean, err := j.takeContent(&with, base, edit, false); err != nil {
		return err
	} else if has, err := j.same(&with, next); clean && has || err != nil {
		return err
	}
	if err := j.repeatCuts(now, base, edit); err != nil {
		return err
	}
	_, err = j.saveCopy(edit, j.scope, now.Path)
	return err
}

// repeatCuts takes an edit's changes into the current text, if that has words which the edit took out.
func (j *joiner) repeatCuts(now, base, edit *draft) error {
	c, err := j.claim(now, base, edit, false)
	if err != nil {
		return err
	} else if same, err := j.same(&c.draft, now); same || err != nil {
		return err
	}
	_, err = j.write(&c.draft, []item.ID{now.Version}, document.Accepted)
	return err
}
