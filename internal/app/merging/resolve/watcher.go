package resolve

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Watcher settles in the background what no person is there to: typed versions
// that no open editor has joined, an edit that crossed a rename or the removal of words, versions whose base was erased,
// this device's edits that a move left behind, and its puts of a file that turned out to be there already. It merges other whole files
// if all of them merges. Chunks that an application cut are its own to merge.
type Watcher struct {
	Settler
	// leaving reports whether this device is moving a document to another scope.
	leaving func(item.ResourceID) bool
	// current reports whether a scope has all that its peers have.
	current func(vault.Scope) bool
	failed  func(error)
	wake    await.Bell

	mu      sync.Mutex
	waiting map[subject]*watched
	// searched are the scopes that have been searched since the start.
	searched map[vault.Scope]bool
	// leftBehind are the documents whose deletion or move has left an edit behind.
	leftBehind map[subject]bool
	// surveyed are the scopes in which those from before the start have been found.
	surveyed map[vault.Scope]bool
}

// subject is a document or, with no resource, all of a scope.
type subject struct {
	scope    vault.Scope
	resource item.ResourceID
}

type watched struct {
	changed, due time.Time
	contested    bool
}

// NewWatcher returns a watcher. Pass it every event of the vault through Handle, and call Run.
func NewWatcher(s Settler, current func(vault.Scope) bool, leaving func(item.ResourceID) bool, failed func(error)) *Watcher {
	return &Watcher{Settler: s, current: current, leaving: leaving, failed: failed, wake: await.NewBell(), waiting: map[subject]*watched{}, searched: map[vault.Scope]bool{},
		leftBehind: map[subject]bool{}, surveyed: map[vault.Scope]bool{}}
}

// Handle takes one event of the vault. It never waits.
func (w *Watcher) Handle(e vault.Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	about := subject{e.Scope, e.Resource}
	switch {
	case e.Kind == vault.Compared && !w.searched[e.Scope]:
		w.searched[e.Scope] = true
	case e.Kind == vault.Contested:
	case e.Kind != vault.Readable && e.Kind != vault.Changed && e.Kind != vault.Erased:
		return
	case len(w.waiting) >= maxWatched && w.waiting[about] == nil:
		about.resource = item.ResourceID{}
	}
	now := time.Now()
	w.add(about, watched{changed: now, due: now.Add(turn), contested: e.Kind == vault.Contested})
}

// add needs the lock.
func (w *Watcher) add(about subject, state watched) {
	if old := w.waiting[about]; old != nil {
		state.contested = state.contested || old.contested
	} else if len(w.waiting) == 0 {
		w.wake.Ring()
	}
	w.waiting[about] = &state
}

// Run works until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var own sync.WaitGroup
	defer own.Wait()
	own.Go(func() { w.settleOwnWork(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		}
		for more := true; more && await.Sleep(ctx, lookEvery) == nil; {
			var due map[subject]*watched
			due, more = w.takeDue()
			for about, state := range due {
				w.visit(ctx, about, *state)
			}
		}
	}
}

func (w *Watcher) takeDue() (due map[subject]*watched, more bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	due = map[subject]*watched{}
	now := time.Now()
	for about, state := range w.waiting {
		if !now.Before(state.due) {
			due[about] = state
			delete(w.waiting, about)
		}
	}
	return due, len(w.waiting) > 0
}

func (w *Watcher) visit(ctx context.Context, about subject, state watched) {
	if about.resource == (item.ResourceID{}) {
		for _, doc := range w.Node.Reader.Documents(about.scope.Space, about.scope.ID) {
			if len(doc.Heads) > 1 || doc.SetAside > 1 || w.crossesErasure(about.scope, doc.Resource) || len(w.Node.Eraser.Guessed(about.scope.Space, doc.Resource)) > 0 {
				w.visit(ctx, subject{about.scope, doc.Resource}, state)
			}
		}
		for resource := range w.Node.Eraser.ErasedIn(about.scope.Space, about.scope.ID) {
			w.visit(ctx, subject{about.scope, resource}, state)
		}
		return
	}
	ctx = vault.WatchReads(ctx, w.Vault)
	wait, err := w.settle(ctx, about, state)
	if unread := vault.Overlooked(ctx); unread != nil {
		err = unread
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, document.ErrInvalid) {
		if wait = retryAfter; !errors.Is(err, vault.ErrNoKey) && !errors.Is(err, ErrUnsure) {
			w.failed(err)
		}
	}
	if wait > 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		if news := w.waiting[about]; news != nil {
			state.changed = news.changed
		}
		state.due = time.Now().Add(wait)
		w.add(about, state)
	}
}

// settle deals with a document, or returns how long it is too early for that.
func (w *Watcher) settle(ctx context.Context, about subject, state watched) (wait time.Duration, _ error) {
	in, resource := about.scope, about.resource
	if w.Node.Writes.IsUnsettled(in.Space, resource) {
		return lookEvery, nil
	}
	if err := w.Recover(ctx, in, resource); err != nil {
		return 0, err
	}
	if wait, err := w.keepOwnWork(ctx, about, state); wait > 0 || err != nil {
		return wait, err
	}
	heads := w.Heads(in, resource)
	w.watchForerunners(about, state)
	if old := (vault.Doc{Scope: in, Resource: resource}); w.mayHaveCrossedReplacement(old, heads) {
		if !w.current(in) {
			return turn, nil
		} else if wait := w.othersDelay() - time.Since(state.changed); wait > 0 && !w.wroteReplacement(old) {
			return wait, nil
		} else if err := w.CheckReplacements(ctx, old); err != nil {
			return 0, err
		}
	}
	crossed := w.crossesErasure(in, resource)
	if len(heads) < 2 && !state.contested && !crossed || !w.mayWrite(w.Device, in) {
		w.noteLeftBehind(about, false)
		return 0, nil
	}
	shown, err := w.examine(about, crossed)
	joins := crossed || len(shown.Crossed) > 0
	if err != nil || shown.Deleted && shown.Action != document.MovedAway {
		return 0, err
	} else if !joins && len(heads) > 1 && !shown.Deleted {
		if joins, err = w.needsJoin(ctx, about, heads, shown.Version); err != nil {
			return 0, err
		}
	}
	switch {
	case len(heads) > 1 && shown.Action != document.MovedAway && !joins && !w.mayMerge(about, heads):
		return 0, nil
	case !w.current(in):
		return turn, nil
	case len(heads) < 2 && !joins:
		return 0, w.Fold(ctx, in, resource)
	case shown.Action == document.MovedAway:
		return w.followMove(ctx, shown, state)
	}
	if wait := w.Delay(in, resource, heads) - time.Since(state.changed); wait > 0 {
		return wait, nil
	} else if !joins {
		return 0, w.Merge(ctx, in, resource)
	}
	return 0, w.Join(ctx, in, resource, heads)
}

// followMove carries this device's edits after a move, and anyone's deletions. A cut cannot wait for its author's device, so that has only a head start.
func (w *Watcher) followMove(ctx context.Context, moved vault.Entry, state watched) (wait time.Duration, _ error) {
	there, found := w.successor(ctx, moved)
	if found && !w.current(there.Scope) {
		return turn, nil
	}
	err := w.Follow(ctx, moved.Scope, moved.Resource, func(edit vault.Entry) bool {
		if edit.Author == w.Device || edit.Deleted && !w.joiner(ctx, moved.Scope, moved.Resource).hasUnseenText(moved, edit) { // Two devices would leave that for review twice.
			return true
		}
		wait = max(wait, w.othersDelay()-time.Since(state.changed))
		return wait == 0 && (edit.Deleted || w.undoesCutOf(ctx, moved, there, edit))
	})
	return wait, err
}

// keepOwnWork makes again what was built on a late edit. Its author's device has a head start. A dispute is for a person to end.
func (w *Watcher) keepOwnWork(ctx context.Context, about subject, state watched) (wait time.Duration, _ error) {
	log := w.builtOnLateWork(about.scope, about.resource)
	if log == nil || !w.mayWrite(w.Device, about.scope) {
		return 0, nil
	}
	now, err := w.Vault.Stat(about.scope, about.resource, item.ID{}) // There is none if all are set aside.
	if vault.Unknown(err) {
		return 0, err
	}
	j, moved := w.joiner(ctx, about.scope, about.resource), now.Action == document.MovedAway
	if err := j.cutWhereMovedFrom(log); err != nil && !isLost(err) {
		return 0, err
	}
	if !moved && slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Standing == standing.Disputed }) {
		return 0, nil
	} else if !w.current(about.scope) {
		return turn, nil
	}
	if !moved && w.movedOutOfReach(about, log) {
		return retryAfter, nil
	}
	mine := slices.ContainsFunc(log, func(r vault.Revision) bool { return isOwnWork(r) && r.Author == w.Device })
	if wait = w.othersDelay() - time.Since(state.changed); wait > 0 && !mine {
		return wait, nil
	}
	unkept, err := j.redo(log)
	switch {
	case len(unkept) == 0:
	case moved:
		return 0, j.followWhole(now, unkept[len(unkept)-1])
	case !w.Node.DisputeLateWork(about.scope.Space, about.resource):
		return retryAfter, nil
	}
	return 0, err
}

// watchForerunners has the document that one has replaced looked at again, since a replacement may arrive last.
func (w *Watcher) watchForerunners(about subject, state watched) {
	if earlier := w.Vault.Forerunners(vault.Doc{Scope: about.scope, Resource: about.resource}); len(earlier) > 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		if old := (subject{about.scope, earlier[0]}); w.waiting[old] == nil {
			w.add(old, watched{changed: state.changed})
		}
	}
}

func (w *Watcher) wroteReplacement(old vault.Doc) bool {
	return slices.ContainsFunc(w.Vault.Replacements(old), func(resource item.ResourceID) bool {
		now, err := w.Vault.Stat(old.Scope, resource, item.ID{})
		return err == nil && now.Author == w.Device
	})
}

// mayHaveCrossedReplacement spares a document with a plain history the search for its replacements.
func (w *Watcher) mayHaveCrossedReplacement(old vault.Doc, heads []item.ID) bool {
	in, hasCrossed := old.Scope, func(r replicate.Revision) bool { return len(r.Parents) > 1 || r.AfterGap }
	if doc, _ := w.Node.Reader.Document(in.Space, old.Resource); len(heads) == 0 && !w.Node.Eraser.WasErased(in.Space, in.ID, old.Resource) ||
		len(heads) == 1 && len(doc.Unseen) == 0 && !slices.ContainsFunc(w.Node.Reader.Revisions(in.Space, old.Resource, heads[0]), hasCrossed) {
		return false
	}
	return w.mayWrite(w.Device, old.Scope) && len(w.Vault.Replacements(old)) > 0
}
