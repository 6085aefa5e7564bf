// Package trails tells a job when a document that it cares about has moved, ended or arrived,
// wherever its [vault.Trail] has led by then.
package trails

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// lookEvery is the least time between two looks at a space.
const lookEvery = 250 * time.Millisecond

// ErrTooEarly makes a [Watcher] call its job again.
var ErrTooEarly = errors.New("this device is not up to date")

// Job acts on the trails that begin in a space, and returns those that are still of interest.
type Job func(ctx context.Context, space authority.SpaceID, only Only) ([]vault.Trail, error)

// Only has the documents that a look is about. It is nil for a look at all of a space.
type Only map[item.ResourceID]bool

// Has reports whether a look is about a document.
func (o Only) Has(resource item.ResourceID) bool { return o == nil || o[resource] }

// Whole makes a job of one that always looks at all of a space.
func Whole(job func(context.Context, authority.SpaceID) ([]vault.Trail, error)) Job {
	return func(ctx context.Context, space authority.SpaceID, _ Only) ([]vault.Trail, error) {
		return job(ctx, space)
	}
}

// Watcher runs one job in the background.
type Watcher struct {
	wake await.Bell

	mu sync.Mutex
	// begunIn has, for each resource on a trail, the spaces in which such trails begin.
	begunIn map[item.ResourceID][]authority.SpaceID
	// listed are those that were listed at the last look. An edit to one changes no trail.
	listed  map[item.ResourceID]bool
	changed map[vault.Doc]bool
	due     map[authority.SpaceID]Only
}

// NewWatcher returns a watcher. Pass it every event of the vault through Handle, and call Run.
func NewWatcher() *Watcher {
	return &Watcher{
		wake: await.NewBell(), begunIn: map[item.ResourceID][]authority.SpaceID{}, listed: map[item.ResourceID]bool{},
		changed: map[vault.Doc]bool{}, due: map[authority.SpaceID]Only{},
	}
}

// Review has the job look at a space, which may have new trails.
func (w *Watcher) Review(space authority.SpaceID) { w.ReviewOnly(space, nil) }

// ReviewOnly has it look at some documents.
func (w *Watcher) ReviewOnly(space authority.SpaceID, only Only) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if earlier, due := w.due[space]; !due || only == nil {
		w.due[space] = maps.Clone(only)
	} else if earlier != nil {
		maps.Copy(earlier, only)
	}
	w.wake.Ring()
}

// Handle takes one event of the vault. It never waits.
func (w *Watcher) Handle(e vault.Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.begunIn[e.Resource] != nil {
		w.changed[vault.Doc{Scope: e.Scope, Resource: e.Resource}] = true
		w.wake.Ring()
	}
}

// Run works until ctx ends. A job that has met a full disk or a failed read is called again.
func (w *Watcher) Run(ctx context.Context, v *vault.Vault, job Job, failed func(error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		}
		for space, only := range w.takeDue(v) {
			ctx := vault.WatchReads(ctx, v)
			trails, err := job(ctx, space, only)
			// What has only now come to be watched may have changed since it was read.
			if w.watch(space, trails) || errors.Is(err, ErrTooEarly) || errors.Is(err, replicate.ErrNoRoom) || vault.Overlooked(ctx) != nil {
				w.ReviewOnly(space, only)
			} else if err != nil && ctx.Err() == nil {
				failed(err)
			}
		}
		_ = await.Sleep(ctx, lookEvery) // the loop ends with ctx
	}
}

func (w *Watcher) takeDue(v *vault.Vault) map[authority.SpaceID]Only {
	w.mu.Lock()
	changed, due := w.changed, w.due
	w.changed, w.due = map[vault.Doc]bool{}, map[authority.SpaceID]Only{}
	w.mu.Unlock()
	for doc := range changed { // Only this goroutine writes listed and begunIn.
		if trail := v.Trail(doc); !w.listed[doc.Resource] || trail.Fate != vault.FateListed || trail.Last() != doc {
			for _, space := range w.begunIn[doc.Resource] {
				due[space] = nil
			}
		}
	}
	return due
}

func (w *Watcher) watch(space authority.SpaceID, trails []vault.Trail) (added bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, trail := range trails {
		for _, resource := range trail.Resources() {
			w.listed[resource] = trail.Fate == vault.FateListed && resource == trail.Last().Resource
			if !slices.Contains(w.begunIn[resource], space) {
				w.begunIn[resource], added = append(w.begunIn[resource], space), true
			}
		}
	}
	return added
}
