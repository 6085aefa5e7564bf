package folder

import (
	"errors"
	"slices"
	"strings"

	"harborline/internal/app/disclosure/revival"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A file from another scope can wait for long. Meanwhile its document may be cut or erased, and readers may join. So:
//
//  1. Its question is worked out anew when that document or the readers change.
//  2. So it is when the user answers, and the answer counts only if the question is still the same.
//  3. Only an answer ends the question.

// also joins the guard's reason to another.
const also = ". Also, "

// hasNewReaders reports whether a held file comes from a scope that is known.
func (r *record) hasNewReaders() bool { return r.From.ID != authority.ScopeID{} }

// standingHold returns the hold of an upload that has not changed since, or nil.
func (f *folder) standingHold(u *upload) *record {
	if r := f.index.records[held][u.key]; r != nil && r.Sum == u.sum && r.Hold.Reason != "" {
		return r
	}
	return nil
}

// askAnew applies rule 1 to the holds that an event concerns. Any goroutine may call it.
func (f *folder) askAnew(concerns func(*record) bool) {
	due := func(r *record) bool { return r.hasNewReaders() && concerns(r) }
	if !f.index.anyHold(due) {
		return
	}
	f.call(func() {
		if f.view == nil {
			return
		}
		for k, r := range f.index.records[held] {
			if c := f.changes[k]; c != nil && due(r) {
				c.err = nil
			}
		}
	})
}

// isHeld reports whether a change waits for the user, though its question may be being worked out anew.
func (f *folder) isHeld(k key, c *change) bool {
	_, isHeld := errors.AsType[heldError](c.err)
	r := f.index.records[held][k]
	return isHeld || c.err == nil && !f.allowed.has(k) && r != nil && r.hasNewReaders() && r.Stamp == c.stamp
}

// checkAnswers applies rule 2.
func (f *folder) checkAnswers(batch []*upload) {
	var answered, trials []*upload
	for _, u := range batch {
		if r := f.index.records[held][u.key]; r != nil && r.hasNewReaders() && f.allowed.has(u.key) {
			answered, trials = append(answered, u), append(trials, new(*u))
		}
	}
	if len(trials) == 0 {
		return
	}
	f.judge(trials)
	for i, u := range answered {
		if now, isHeld := errors.AsType[heldError](trials[i].err); !isHeld {
			u.err = trials[i].err
		} else if now.terms != f.index.records[held][u.key].Hold.Terms {
			delete(f.allowed, u.key)
		}
	}
}

// keepQuestion applies rule 3 to an upload that has been judged.
func (f *folder) keepQuestion(u *upload) {
	r := f.standingHold(u)
	if r == nil {
		return
	}
	guards, other, both := strings.Cut(r.Hold.Reason, also)
	if u.back = r.Hold.Back; u.asked == nil && both {
		u.asked = &revival.Question{Reason: other}
	}
	if u.err == nil {
		u.err = heldError{from: r.From, reason: guards}
	}
}

// comesFromErased reports whether the document of a held file has been erased, so that its folder knows no more of it.
func (f *folder) comesFromErased(u *upload) bool {
	return u.heldOf != item.ResourceID{} && slices.ContainsFunc(u.from, func(from vault.Scope) bool {
		return from.ID != authority.ScopeID{} && f.Holder(from.Space).Node.Eraser.WasErased(from.Space, from.ID, u.heldOf)
	})
}
