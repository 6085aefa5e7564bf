package foldersync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// A file from another scope can wait for long. Meanwhile its document may be cut or erased, and readers may join. So:
//
//  1. Its question is worked out anew when that document or the readers change.
//  2. So it is when the user answers, and the answer counts only if the question is still the same.
//  3. Only an answer ends the question.
//  4. Before an answer counts, the document is settled as for any other way to new readers.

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

// passages are the texts that an answer has noted, by the door that each went through.
type passages map[*door.Door][]copyredact.Sent

// passDoor applies rule 4 to the held files under some roots. It fails if that brings news which the user has not been shown. Any goroutine may call it.
func (f *folder) passDoor(ctx context.Context, roots set[key]) (passages, error) {
	shown := map[*record]string{}
	f.index.anyHold(func(r *record) bool {
		if r.hasNewReaders() && r.Hold.Of != (item.ResourceID{}) && within(roots, f.Naming.key(r.Name)) {
			shown[r] = ""
		}
		return false
	})
	state := func(r *record) (_ string, isHere bool) {
		now, err := f.Holder(r.From.Space).Vault.Stat(r.From, r.Hold.Of, item.ID{})
		return fmt.Sprint(now.Heads, f.gainFrom(audience.Target{}, r.From)), !errors.Is(err, vault.ErrNotFound)
	}
	for r := range shown {
		var isHere bool
		if shown[r], isHere = state(r); !isHere { // It is erased, or its scope is lost. Nothing more can be heard of it.
			delete(shown, r)
		}
	}
	ctx = door.Begin(ctx, 0)
	sent := passages{}
	for r, before := range shown {
		if err := f.Holder(f.scope.Space).Door.Hear(ctx, f.scope); err != nil {
			return nil, err
		}
		// Any other refusal is of a document that has ended or is in dispute. The file is the user's own all the same.
		way := f.Holder(r.From.Space).Door
		if text, err := way.Settle(ctx, vault.Doc{Scope: r.From, Resource: r.Hold.Of}); door.IsUnheard(err) || schema.CodeOf(err) == schema.CodeUnavailable {
			return nil, err
		} else if now, _ := state(r); now != before {
			return nil, door.ErrChanged(r.Name)
		} else if err == nil {
			file := way.Sending(text)
			if file.Dragged = true; way == f.Holder(f.scope.Space).Door {
				file.To, file.Path = f.scope, r.Name
			}
			sent[way] = append(sent[way], file)
		}
	}
	for way, texts := range sent {
		if err := way.LateCuts.Expect(texts...); err != nil {
			return nil, err
		}
	}
	return sent, ctx.Err()
}

// endLatePassages is for an answer that came while an earlier one was sending its files, and so missed [folder.endPassage].
// Left open, they would have all that the other identity writes next taken for their copies.
func (f *folder) endLatePassages(sent passages) {
	waiting := set[item.ResourceID]{}
	for _, r := range f.index.all(held) {
		waiting.add(r.Hold.Of)
	}
	for way, texts := range sent {
		late := slices.DeleteFunc(texts, func(text copyredact.Sent) bool {
			return text.To != vault.Scope{} || waiting.has(text.Original.Resource)
		})
		way.LateCuts.Life.LogFailure("noting a dragged file", way.LateCuts.Arrived(late...))
	}
}

// gainFrom returns the IDs of those who could newly read a file from some scopes, in order.
func (f *folder) gainFrom(over audience.Target, from ...vault.Scope) (readers []string) {
	for _, scope := range from {
		for _, person := range f.Guard.GainOver(vault.Doc{Scope: scope}, f.scope, over).People {
			readers = append(readers, person.String())
		}
	}
	slices.Sort(readers)
	return slices.Compact(readers)
}

// subjectOf returns what a question is about. One document may give several reasons, and which is shown depends on the order of the checks.
func subjectOf(q *revival.Question) []byte {
	if q.Resource == (item.ResourceID{}) || q.Reason == revival.MayBeErased {
		return []byte(q.Reason)
	}
	return q.Resource[:]
}

// textOfOriginal names the present text of the document that a file comes from, since each further cut there makes another question.
func (f *folder) textOfOriginal(u *upload, from vault.Scope) []byte {
	of := u.heldOf
	if u.original.record != nil {
		of = cmp.Or(of, u.original.Resource)
	}
	if from.ID == (authority.ScopeID{}) {
		return nil
	}
	now, _ := f.Holder(from.Space).Vault.Stat(from, of, item.ID{}) // one that is gone changes no more
	return now.Version[:]
}
