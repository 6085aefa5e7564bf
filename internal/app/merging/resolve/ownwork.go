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
//  1. If the document has moved to where fewer people read it, they are made again there. So are its remarks on the document, and what it has put in the document's place.
//  2. If they were made from a version that has been erased, they are made again without what the eraser took out, and merged with the present text.
//     Words that were redacted, or for which the eraser left a blank, go from all of them and from its remarks, even where they were typed anew.
//  3. If that version has been thinned, they are merged, or follow their document.
//  4. If they and the present text each have words that the other took out, and a member has no history by which to work out their join, they are merged.
//
// The first rule also covers an editor that saves after its device has heard of the move.
// Under the first two rules, the saves as they were written are dropped unless they have been sent already.

// errTooEarly is own work that is tried again in a moment. The node ends the wait if it lasts.
var errTooEarly = errors.New("it cannot be settled yet")

// settleOwnWork works until ctx ends. It has a goroutine to itself, since unsaved edits wait for it.
func (w *Watcher) settleOwnWork(ctx context.Context) {
	writes := &w.Node.Writes
	var absences []replicate.Absence
	for owed, again := writes.SettlingOwed(), (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-owed:
		case <-again:
		}
		again = nil
		unsettled := writes.Unsettled()
		absences = slices.DeleteFunc(append(absences, writes.TakeAbsences()...), func(away replicate.Absence) bool {
			return w.try(ctx, func(ctx context.Context) error { return w.askAboutPasted(ctx, away) })
		})
		if len(absences) > 0 {
			again = time.After(compareAgain)
		}
		for _, u := range unsettled {
			if !w.trySettling(ctx, u) {
				again = time.After(lookEvery)
			} else if !slices.ContainsFunc(absences, func(away replicate.Absence) bool { return away.Space == u.Space && away.Scope == u.Scope }) {
				writes.Settled(u)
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

// trySettling is [Watcher.try] for a document. A move of this device's rests on the saves as they are.
func (w *Watcher) trySettling(ctx context.Context, u replicate.Unsettled) bool {
	return w.leaving(u.Resource) || w.try(ctx, func(ctx context.Context) error { return w.settleOwn(ctx, u) })
}

// try reports whether there is no use in trying again. After a failure the edits go as they are.
func (w *Watcher) try(ctx context.Context, settle func(context.Context) error) bool {
	ctx = vault.WatchReads(ctx, w.Vault)
	err := settle(ctx)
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
	if subject, is := s.Vault.SubjectOf(in, u.Resource); is {
		return s.joiner(ctx, in, subject).settleRemarks()
	} else if !s.mayWrite(s.Device, in) {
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
		} else if err := j.remakeAfterMove(shown, u.Erased); err != nil {
			return err
		} else if err := s.joiner(ctx, in, u.Resource).blankUnsent(u); err != nil || !u.Thinned {
			return err
		}
		return s.Follow(ctx, in, u.Resource, func(edit vault.Entry) bool { return edit.Author == s.Device })
	case len(u.Erased) > 0:
		if err := j.remakeAfterErasure(u); err != nil {
			return err
		}
		err := s.joiner(ctx, in, u.Resource).blankUnsent(u)
		return errors.Join(err, s.joiner(ctx, in, u.Resource).tellOfLateWork(u))
	case shown.UndoesCuts && s.hidesHistory(in) && u.Resource != vault.GuestCopyOf(in), u.Thinned && !shown.Deleted && len(shown.Heads) > 1:
		return s.joinNow(ctx, in, u.Resource, s.Heads(in, u.Resource), true)
	}
	return nil
}

// remakeAfterMove applies rule 1. An edit that cannot go to the new place is saved at the old one, whose readers it was written for.
func (j *joiner) remakeAfterMove(moved vault.Entry, erased []item.ID) error {
	for _, tip := range moved.LeftBehind {
		run, spare, err := j.withheldWork(tip)
		if err != nil {
			return err
		} else if run == nil || len(run.unsent) == 0 {
			continue
		}
		there, narrower, err := j.narrowerPlace(moved, authority.Write)
		switch {
		case run.isBeingTyped():
			return errTooEarly
		case err != nil || !narrower:
			return err
		}
		first, err := j.load(run.unsent[0])
		if err != nil {
			return err
		} else if run.base, err = j.base([]item.ID{moved.Version}, first.Version, 0); err != nil {
			return err
		} else if len(first.Parents) == 1 && slices.Contains(erased, first.Parents[0]) {
			run.base, err = j.load(first.Parents[0])
		}
		if err != nil || run.base.Deleted { // This device has erased it, and [Settler.Follow] knows what that means for the move.
			return err
		} else if _, err := j.blankRedacted(run, erased, &draft{Entry: there}); err != nil {
			return err
		} else if there, err = j.carryName(moved, there, run.last().inOwnHistory()); err != nil {
			return err
		} else if err := j.leaveForReview(spare, there); err != nil {
			return err
		} else if err := j.remaking(run, &draft{Entry: there, standsFor: []item.ID{moved.Version}}).onTop(); err != nil {
			return err
		}
	}
	return nil
}

// Remarks is what settling needs of the comments. Each method comes before the versions that they may be pinned to are dropped.
type Remarks interface {
	// FollowMove makes this device's withheld remarks on a document again where that is now.
	FollowMove(ctx context.Context, from vault.Doc, there vault.Entry) error
	// FollowRedaction takes out of those remarks what has been redacted from the document since they were written.
	FollowRedaction(ctx context.Context, of vault.Doc) error
	// Outlast pins the threads that rest on some versions to one that stays.
	Outlast(ctx context.Context, in vault.Scope, resource item.ResourceID, doomed []item.ID) error
}

// settleRemarks applies rules 1 and 2 to the remarks on a document. A mover's own are from before the move, and stay behind like all others.
func (j *joiner) settleRemarks() error {
	if err := j.awaitHistory(j.scope.Space, j.resource); err != nil {
		return errors.Join(errTooEarly, err)
	}
	moved, err := j.Vault.Stat(j.scope, j.resource, item.ID{})
	switch {
	case err != nil:
		return err
	case moved.Locked:
		return vault.ErrNoKey
	}
	if err := j.Remarks.FollowRedaction(j.ctx, vault.Doc{Scope: j.scope, Resource: j.resource}); err != nil || moved.Action != document.MovedAway || moved.Author == j.Device {
		return err
	}
	there, narrower, err := j.narrowerPlace(moved, authority.Comment)
	if !narrower {
		return err
	}
	return j.Remarks.FollowMove(j.ctx, vault.Doc{Scope: j.scope, Resource: j.resource}, there)
}

// narrowerPlace returns where a moved document is now, and whether fewer people read it there and this device has some level there.
func (j *joiner) narrowerPlace(moved vault.Entry, level authority.Level) (there vault.Entry, is bool, _ error) {
	there, found := j.successor(j.ctx, moved)
	switch {
	case !found && j.mayYetArrive():
		return there, false, errTooEarly
	case !found || !j.has(level, j.Device, there.Scope) || !j.narrows(j.scope, there):
		return there, false, nil
	case there.Locked:
		return there, false, vault.ErrNoKey
	}
	return there, true, nil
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

// narrows reports whether fewer people read a moved document than its old scope, or the same people on fewer devices. In doubt they do not.
func (s Settler) narrows(from vault.Scope, to vault.Entry) bool {
	oldPeople, old := s.readers(from)
	people, now := s.readers(to.Scope)
	fewer := people < oldPeople || len(now) < len(old) && !slices.ContainsFunc(now, func(reader identity.DeviceID) bool { return !slices.Contains(old, reader) })
	return people > 0 && fewer && to.Scope.ID != to.Scope.Space.Public() && !s.widensToGuests(from, to)
}

func (s Settler) readers(in vault.Scope) (people int, devices []identity.DeviceID) {
	persons := map[identity.PersonID]bool{}
	_ = s.Node.Graph(in.Space, func(g *authority.Graph) { // A space without records has none.
		for _, reader := range g.Readers(in.ID) {
			devices, persons[reader.Person()] = append(devices, reader.Device()), true
		}
	})
	return len(persons), devices
}

// remakeAfterErasure applies rule 2. If the eraser has left no text, the edit waits for review, without the words that were redacted.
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
		fork := j.forkOf(run, func(id item.ID) bool {
			return tainted[id] && !slices.Contains(u.Erased, id) && !j.history.Includes(present, []item.ID{id})
		})
		onto, losers, err := j.join(present, 0)
		if err != nil || onto.Deleted || len(losers) > 0 {
			return err
		} else if run.base, _, err = j.join(fork, 0); err != nil {
			return err
		} else if _, err := j.blankRedacted(run, fork, onto); err != nil {
			return err
		}
		return j.remaking(run, onto).inPlace()
	}
	return nil
}

// forkOf returns the versions at which a run went apart from the present text. It may build on colleagues' saves that the eraser had not seen either.
func (j *joiner) forkOf(run *ownRun, unseen func(item.ID) bool) (fork []item.ID) {
	if !slices.ContainsFunc(run.saves[0].Parents, unseen) {
		return run.saves[0].Parents
	}
	j.history.Walk(run.saves[0].Parents, nil, func(r replicate.Revision) ancestry.Next {
		if unseen(r.ID) {
			return ancestry.Follow
		}
		fork = append(fork, r.ID)
		return ancestry.Cover
	})
	return fork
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
	// replacements are the runs of other documents, whose saves and unsent versions come last in this one's.
	replacements []replacement
	// unvouched has the words that each unsent save adds, if the story has been redacted meanwhile.
	unvouched map[item.ID][]string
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
func (j *joiner) ownRun(tip item.ID, belongs func(replicate.Revision) bool) (*ownRun, error) {
	run, err := j.ownRunOrDeletion(tip, belongs)
	if run == nil || run.isOnlyDeletion() {
		return nil, err
	}
	return run, nil
}

// isOnlyDeletion reports whether no unsent save comes before a run's end.
func (r *ownRun) isOnlyDeletion() bool { return r.end != nil && len(r.unsent) == 1 }

func (j *joiner) ownRunOrDeletion(tip item.ID, belongs func(replicate.Revision) bool) (_ *ownRun, err error) {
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
	if !plain || len(run.saves) == 0 && run.end == nil {
		return nil, err
	}
	slices.Reverse(run.saves)
	slices.Reverse(run.unsent)
	return run, nil
}
