package resolve

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A device that returns settles its own edits before it sends them, since it alone is sure to have what they were made from:
//
//  1. If the document has moved to where fewer people read it, they are made again there.
//  2. If they were made from a version that has been erased, they are made again without what the eraser took out, and merged with the present text.
//  3. If that version has been thinned, they are merged, or follow their document.
//
// Under the first two rules, the saves as they were written are dropped unless they have been sent already.

// errTooEarly is own work that is tried again in a moment. The node ends the wait if it lasts.
var errTooEarly = errors.New("it cannot be settled yet")

// settleOwnWork works until ctx ends. It has a goroutine to itself, since unsaved edits wait for it.
func (w *Watcher) settleOwnWork(ctx context.Context) {
	writes := &w.Node.Writes
	for owed, again := writes.SettlingOwed(), (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-owed:
		case <-again:
		}
		again = nil
		for _, u := range writes.Unsettled() {
			if w.trySettling(ctx, u) {
				writes.Settled(u.Space, u.Resource)
			} else {
				again = time.After(lookEvery)
			}
		}
	}
}

// awaitOwnWork waits a while for this device's work on a document to be settled.
func (s Settler) awaitOwnWork(ctx context.Context, in vault.Scope, resource item.ResourceID) error {
	ctx, cancel := context.WithTimeout(ctx, typingPause+turn)
	defer cancel()
	if s.Node.Writes.AwaitSettled(ctx, in.Space, resource) != nil {
		return ErrJoinDue
	}
	return nil
}

// trySettling reports whether there is no use in trying again. After a failure the edits go as they are.
func (w *Watcher) trySettling(ctx context.Context, u replicate.Unsettled) bool {
	if w.leaving(u.Resource) { // The move rests on the saves as they are.
		return true
	}
	ctx = vault.WatchReads(ctx, w.Vault)
	err := w.settleOwn(ctx, u)
	if vault.Overlooked(ctx) != nil || ctx.Err() != nil || errors.Is(err, errTooEarly) || errors.Is(err, vault.ErrChanged) || vault.Unknown(err) {
		return false
	} else if err != nil && !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, document.ErrInvalid) {
		w.failed(err)
	}
	return true
}

func (s Settler) settleOwn(ctx context.Context, u replicate.Unsettled) error {
	in := vault.Scope{Space: u.Space, ID: u.Scope}
	j := s.joiner(ctx, in, u.Resource)
	if !s.mayWrite(s.Device, in) {
		return nil
	} else if err := j.awaitHistory(u.Space, u.Resource); err != nil {
		return errors.Join(errTooEarly, err)
	}
	shown, err := s.Vault.Stat(in, u.Resource, item.ID{})
	switch {
	case err != nil:
		return err
	case shown.Locked:
		return vault.ErrNoKey
	case shown.Action == document.MovedAway:
		if slices.Contains(u.Erased, s.Vault.TextOf(vault.Doc{Scope: in, Resource: u.Resource}, shown.Version)) && !slices.Contains(u.Seen, shown.Version) {
			return nil // The move has crossed the erasure too, and its copy is about to go.
		} else if err := j.remakeAfterMove(shown, u.Erased); err != nil || !u.Thinned {
			return err
		}
		return s.Follow(ctx, in, u.Resource, func(edit vault.Entry) bool { return edit.Author == s.Device })
	case len(u.Erased) > 0:
		return j.remakeAfterErasure(u)
	case u.Thinned && !shown.Deleted && len(shown.Heads) > 1:
		return s.joinNow(ctx, in, u.Resource, s.Heads(in, u.Resource), true)
	}
	return nil
}

// remakeAfterMove applies rule 1. An edit that cannot go to the new place is saved at the old one, whose readers it was written for.
func (j *joiner) remakeAfterMove(moved vault.Entry, erased []item.ID) error {
	unsent := func(r replicate.Revision) bool { return j.Node.Writes.Withheld(j.scope.Space, r.ID) }
	for _, tip := range moved.LeftBehind {
		run, err := j.ownRun(tip, unsent)
		if err != nil {
			return err
		} else if run == nil || len(run.unsent) == 0 {
			continue
		}
		there, found := j.successor(j.ctx, moved)
		switch {
		case !found && j.mayYetArrive(), run.isBeingTyped():
			return errTooEarly
		case !found || !j.mayWrite(j.Device, there.Scope) || !j.narrows(j.scope, there):
			return nil
		case there.Locked:
			return vault.ErrNoKey
		}
		if run.base, err = j.base([]item.ID{moved.Version}, run.unsent[0], 0); err != nil {
			return err
		} else if first := run.saves[0]; len(first.Parents) == 1 && slices.Contains(erased, first.Parents[0]) {
			run.base, err = j.load(first.Parents[0])
		}
		if err != nil || run.base.Deleted { // This device has erased it, and [Settler.Follow] knows what that means for the move.
			return err
		} else if there, err = j.carryName(moved, there, run.last()); err != nil {
			return err
		} else if err := (&remaking{j, run, &draft{Entry: there, standsFor: []item.ID{moved.Version}}}).onTop(); err != nil {
			return err
		}
	}
	return nil
}

// mayYetArrive reports whether this device may be about to get what a move has made, or its key.
func (j *joiner) mayYetArrive() bool {
	trail := j.Vault.Trail(vault.Doc{Scope: j.scope, Resource: j.resource})
	return trail.Fate == vault.FateUnseen && (trail.Current.Version == item.ID{} || slices.ContainsFunc(j.Node.Spaces(), func(space authority.SpaceID) bool {
		if doc, _ := j.Node.Latest.Document(space, trail.Current.Successor); doc.Previewed {
			_ = j.awaitHistory(space, doc.Resource) // The next try looks again.
			return true
		}
		return j.Node.SpaceFreshness(space).State.InProgress()
	}))
}

// awaitHistory has a document's history sent ahead of a backlog, and waits a moment for it.
func (j *joiner) awaitHistory(space authority.SpaceID, resource item.ResourceID) error {
	ctx, cancel := context.WithTimeout(j.ctx, lookEvery)
	defer cancel()
	return j.Node.Latest.AwaitHistory(ctx, space, resource)
}

// narrows reports whether a scope has all the readers of a moved document, and more. In doubt it has not.
func (s Settler) narrows(from vault.Scope, to vault.Entry) bool {
	old, now := s.readers(from), s.readers(to.Scope)
	return len(now) > 0 && len(now) < len(old) && to.Scope.ID != to.Scope.Space.Public() && !s.widensToGuests(from, to) &&
		!slices.ContainsFunc(now, func(reader identity.DeviceID) bool { return !slices.Contains(old, reader) })
}

func (s Settler) readers(in vault.Scope) (devices []identity.DeviceID) {
	_ = s.Node.Graph(in.Space, func(g *authority.Graph) { // A space without records has none.
		for _, reader := range g.Readers(in.ID) {
			devices = append(devices, reader.Device())
		}
	})
	return devices
}

// remakeAfterErasure applies rule 2. If the eraser has left no text, the edit waits for review like any that crossed an erasure.
func (j *joiner) remakeAfterErasure(u replicate.Unsettled) error {
	tainted, present := j.splitAtErasure(u)
	doc, _ := j.Node.Reader.Document(j.scope.Space, j.resource)
	for _, tip := range doc.Heads {
		run, err := j.ownRun(tip, func(r replicate.Revision) bool { return tainted[r.ID] && !slices.Contains(u.Erased, r.ID) })
		switch {
		case err != nil:
			return err
		case run == nil || len(present) == 0 || len(present) > MaxHeads:
			continue
		case run.isBeingTyped() && run.last().Written.Before(u.Since):
			return errTooEarly
		case run.isBeingTyped(): // Its editor goes on from the last save, so that must stay.
			run.unsent, run.sent = nil, tip
		}
		onto, losers, err := j.join(present, 0)
		if err != nil || onto.Deleted || len(losers) > 0 {
			return err
		} else if run.base, _, err = j.join(run.saves[0].Parents, 0); err != nil {
			return err
		}
		return (&remaking{j, run, onto}).inPlace()
	}
	return nil
}

// splitAtErasure returns the erased versions with all that was made from them unseen, and the latest of the others that count.
func (j *joiner) splitAtErasure(u replicate.Unsettled) (tainted map[item.ID]bool, present []item.ID) {
	tainted = map[item.ID]bool{}
	standings := j.Vault.Standings(j.scope, j.resource)
	for _, r := range slices.Backward(slices.Collect(j.history.NewestFirst())) {
		onErased := slices.ContainsFunc(r.Parents, func(id item.ID) bool { return slices.Contains(u.Erased, id) })
		inherits := len(r.Parents) > 0 && !slices.ContainsFunc(r.Parents, func(id item.ID) bool { return !tainted[id] })
		if slices.Contains(u.Erased, r.ID) || (onErased || inherits) && !slices.Contains(u.Seen, r.ID) {
			tainted[r.ID] = true
		} else if standings.Of(r.ID).Admitted() && !slices.Contains(j.crossed(), r.ID) {
			present = append(slices.DeleteFunc(present, func(id item.ID) bool { return j.history.Includes(r.Parents, []item.ID{id}) }), r.ID)
		}
	}
	return tainted, present
}

// ownRun is a row of this device's saves, the oldest first.
type ownRun struct {
	saves []*draft
	// base is the text from which they went apart.
	base *draft
	// unsent are the last of them, which can be dropped. sent is the one before those, or zero.
	unsent []item.ID
	sent   item.ID
	// end is the deletion that follows them, or nil. It is among the unsent.
	end *draft
}

func (r *ownRun) last() *draft { return r.saves[len(r.saves)-1] }

func (r *ownRun) isBeingTyped() bool {
	return r.end == nil && len(r.last().Edits) > 0 && time.Since(r.last().Written).Abs() < typingPause
}

func isPlainDeletion(d *draft) bool {
	return d.Deleted && d.Action == document.Saved && d.Marks.Has(document.Final)
}

// ownRun returns the row that ends with a version, as far back as its saves pass a test. It returns nil if there is none, or
// if it has more than whole files and a deletion after them: a restore, or chunks that an application cut, are not this package's to make again.
func (j *joiner) ownRun(tip item.ID, belongs func(replicate.Revision) bool) (_ *ownRun, err error) {
	run, plain := &ownRun{}, true
	j.history.Walk([]item.ID{tip}, nil, func(r replicate.Revision) ancestry.Next {
		if r.Author != j.Device || !belongs(r) {
			return ancestry.Stop
		}
		var d *draft
		if d, err = j.load(r.ID); err == nil && r.ID == tip && len(r.Parents) == 1 && isPlainDeletion(d) && j.Node.Writes.Withheld(j.scope.Space, r.ID) {
			run.end, run.unsent = d, []item.ID{tip}
			return ancestry.Follow
		} else if err != nil || d.Deleted || !d.Marks.Has(document.Mergeable) {
			plain = false
			return ancestry.Stop
		}
		if run.saves = append(run.saves, d); run.sent == (item.ID{}) && j.Node.Writes.Withheld(j.scope.Space, r.ID) && !j.hadCopy(j.scope, r.ID) {
			run.unsent = append(run.unsent, r.ID)
		} else if run.sent == (item.ID{}) {
			run.sent = r.ID
		}
		if len(r.Parents) != 1 {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	if !plain || len(run.saves) == 0 || run.end != nil && len(run.unsent) == 1 {
		return nil, err
	}
	slices.Reverse(run.saves)
	slices.Reverse(run.unsent)
	return run, nil
}
