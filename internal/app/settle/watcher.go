package settle

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Watcher settles in the background what no person is there to: typed versions
// that no open editor has joined, an edit that crossed a rename, or a change and a deletion, versions whose base was erased,
// this device's edits that a move left behind, and its puts of a file that turned out to be there already. Other concurrent versions
// may be an application's own to merge, so it leaves them.
type Watcher struct {
	Settler
	// current reports whether a scope has all that its peers have.
	current func(vault.Scope) bool
	failed  func(error)
	wake    await.Bell

	mu      sync.Mutex
	waiting map[subject]*watched
	// searched are the scopes that have been searched since the start.
	searched map[vault.Scope]bool
	// leftBehind are the spaces in which a move has been seen to leave an edit behind.
	leftBehind sync.Map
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
func NewWatcher(s Settler, current func(vault.Scope) bool, failed func(error)) *Watcher {
	return &Watcher{Settler: s, current: current, failed: failed, wake: await.NewBell(), waiting: map[subject]*watched{}, searched: map[vault.Scope]bool{}}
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
	case e.Kind != vault.Readable && e.Kind != vault.Changed:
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

// LeftBehindIn reports whether a space may have edits that a move left behind.
func (w *Watcher) LeftBehindIn(space authority.SpaceID) bool {
	_, seen := w.leftBehind.Load(space)
	return seen
}

// Run works until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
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
			if _, _, revived := w.revived(about.scope, doc.Resource); revived || len(doc.Heads) > 1 {
				w.visit(ctx, subject{about.scope, doc.Resource}, state)
			}
		}
		return
	}
	wait, err := w.settle(ctx, about, state)
	if err != nil && ctx.Err() == nil && !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, document.ErrInvalid) {
		if wait = retryAfter; !errors.Is(err, vault.ErrNoKey) {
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
	heads := w.Heads(in, resource)
	_, _, revived := w.revived(in, resource)
	if len(heads) < 2 && !state.contested && !revived || !w.mayWrite(w.Device, in) {
		return 0, nil
	}
	shown, err := w.Vault.Stat(in, resource, item.ID{})
	if len(shown.LeftBehind) > 0 {
		w.leftBehind.Store(in.Space, true)
	}
	joins := len(heads) > 1 && (w.fromEditor(about, heads) || w.baseIsGone(ctx, about, heads, shown.Version) || w.joiner(ctx, in, resource).missesDeletedText(heads))
	switch {
	case err != nil:
		return 0, err
	case len(heads) > 1 && shown.Action != document.MovedAway && !joins && !w.renamed(about, heads):
		return 0, nil
	case !w.current(in):
		return turn, nil
	case revived:
		if wait := w.Delay(in, resource, heads) - time.Since(state.changed); wait > 0 {
			return wait, nil
		}
		return 0, w.Unrevive(ctx, in, resource)
	case len(heads) < 2:
		return 0, w.Fold(ctx, in, resource)
	case shown.Action == document.MovedAway:
		if there, found := w.Vault.Successor(shown); found && !w.current(there.Scope) {
			return turn, nil
		}
		return 0, w.Follow(ctx, in, resource, func(edit vault.Entry) bool { return edit.Author == w.Device })
	}
	if wait := w.Delay(in, resource, heads) - time.Since(state.changed); wait > 0 {
		return wait, nil
	} else if !joins {
		return 0, w.Merge(ctx, in, resource)
	}
	return 0, w.Join(ctx, in, resource, heads)
}

// renamed reports whether some heads have different paths.
func (w *Watcher) renamed(about subject, heads []item.ID) bool {
	paths := map[string]bool{}
	for _, head := range heads {
		if entry, err := w.Vault.Stat(about.scope, about.resource, head); err == nil && !entry.Deleted {
			paths[entry.Path] = true
		}
	}
	return len(paths) > 1
}

// baseIsGone reports whether the version from which some heads went apart has been removed. Nobody can merge
// those, and until they are joined the one that still has the erased words may be current.
// A head that the remover had seen stays behind the current one, unless it is the remover's own. A copy of it would only list the erased words again.
func (w *Watcher) baseIsGone(ctx context.Context, about subject, heads []item.ID, current item.ID) bool {
	j := w.joiner(ctx, about.scope, about.resource)
	return slices.ContainsFunc(heads[1:], func(head item.ID) bool {
		lost, byHead := j.lostBase(heads[:1], []item.ID{head})
		return lost && (byHead || heads[0] != current || !j.removerSaw(heads[:1], []item.ID{head}))
	})
}

// fromEditor reports whether one of heads was typed, or is a join or an accepted edit that another device made at the same time as this one.
func (w *Watcher) fromEditor(about subject, heads []item.ID) bool {
	return slices.ContainsFunc(heads, func(head item.ID) bool {
		entry, _ := w.Vault.Stat(about.scope, about.resource, head) // one that does not open is not known to be either
		return len(entry.Edits) > 0 || entry.Action == document.Joined || entry.Action == document.Conflicted || entry.Action == document.Accepted
	})
}
