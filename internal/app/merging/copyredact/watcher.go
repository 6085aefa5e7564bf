// Package copyredact keeps a copy, a move or a publication from undoing a redaction that its device had not heard of.
//
// A colleague who is offline can have taken a name out already, and no check can know. So whoever sends a text to a new place
// leaves a link there, which says what they had seen. Any device that reads the original and may write the copy then gives it
// the redaction, the erasure or the verdict that it missed. All that is decided is in the space. The device keeps only the texts
// that have no link yet, or may never have one: see [Sent].
package copyredact

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/hostclock"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Watcher is one identity's. Pass it every event of the vault through Handle, and call Run.
type Watcher struct {
	Table   Table
	Catalog *catalog.Catalog
	Settler resolve.Settler
	Moves   moves.Service
	Life    *lifetime.Lifetime
	// Now returns the time by the clock of a space's hosts.
	Now func(authority.SpaceID) hostclock.Date
	// TakeDown withdraws a story's public copies.
	TakeDown func(context.Context, vault.Doc) error
	// Others returns the watchers of this person's other identities.
	Others func() []*Watcher

	began time.Time
	index index
	// linking is held while rows of the table become links, and lastNotes has the latest of those by scope.
	linking   sync.Mutex
	lastNotes map[vault.Scope][]item.ID
	// waits has since when each text has been left to others, or to a vouch. Only Run uses it.
	waits map[wait]time.Time

	wake await.Bell
	mu   sync.Mutex
	// due has the texts to look at, each with the versions that have come. With a zero one, anything may have changed.
	due map[copylink.Key][]arrival
	// wrote is set if this device has written a version since the table was last looked at.
	wrote bool
}

type arrival struct {
	vault.Doc
	version item.ID
}

// NewWatcher returns one whose fields are yet to be set.
func NewWatcher() *Watcher {
	return &Watcher{
		began: time.Now(), index: newIndex(), lastNotes: map[vault.Scope][]item.ID{}, waits: map[wait]time.Time{},
		wake: await.NewBell(), due: map[copylink.Key][]arrival{},
	}
}

// Handle takes one event of the vault. It never waits.
func (w *Watcher) Handle(e vault.Event) {
	switch e.Kind {
	case vault.NoteChanged:
		if e.Topic == "" || copylink.IsTopic(e.Topic) {
			w.index.outdate(e.Scope, e.Topic)
			w.wake.Ring()
		} else if key, is := copylink.OutcomeOf(e.Topic); is {
			w.index.noteOutcomes(key)
		} else if doc, is := leftovers.Subject(e.Topic); is {
			w.review(arrival{}, w.index.concerning(doc)...)
		} else if doc, is := copylink.RepairOf(e.Topic); is {
			w.review(arrival{}, w.index.concerning(doc)...)
		}
	case vault.Readable:
		w.review(arrival{vault.Doc{Scope: e.Scope, Resource: e.Resource}, e.Version}, w.index.concerning(e.Resource)...)
		if w.index.awaitsCopyIn(e.Scope) && e.Author == w.Settler.Device {
			w.mu.Lock()
			w.wrote = true
			w.mu.Unlock()
			w.wake.Ring()
		}
	case vault.Changed, vault.Erased:
		w.review(arrival{}, w.index.concerning(e.Resource)...)
	default:
	}
}

func (w *Watcher) review(news arrival, texts ...copylink.Key) {
	if len(texts) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, key := range texts {
		if w.due[key] = append(w.due[key], news); len(w.due[key]) > maxArrivals {
			w.due[key] = []arrival{{}}
		}
	}
	w.wake.Ring()
}

// Run works until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	putOff, unlinked := map[copylink.Key]time.Time{}, true
	for {
		unread := w.refresh()
		w.mu.Lock()
		unlinked, w.wrote = unlinked || w.wrote, false
		w.mu.Unlock()
		if unlinked {
			err := w.link(ctx)
			if unlinked = err != nil; ctx.Err() == nil && !isPatience(err) {
				w.Life.LogFailure("noting a copy's link", err)
			}
		}
		next := w.look(ctx, putOff)
		if retry := time.Now().Add(retryAfter); (unread != nil || unlinked) && (next.IsZero() || next.After(retry)) {
			next = retry
		}
		var timeUp <-chan time.Time
		if !next.IsZero() {
			timeUp = time.After(time.Until(next))
		}
		_ = await.Sleep(ctx, lookEvery) // the loop ends with ctx
		select {
		case <-ctx.Done():
			return
		case <-timeUp:
		case <-w.wake:
		}
	}
}

// look deals with the texts that are due. It returns when the first of those that are put off will be, or zero.
func (w *Watcher) look(ctx context.Context, putOff map[copylink.Key]time.Time) (next time.Time) {
	w.mu.Lock()
	due := w.due
	w.due = map[copylink.Key][]arrival{}
	w.mu.Unlock()
	for key, until := range putOff {
		if !time.Now().Before(until) {
			due[key] = []arrival{{}}
			delete(putOff, key)
		}
	}
	for key, news := range due {
		reading := vault.WatchReads(ctx, w.Catalog.Vault)
		err := errors.Join(w.lookAt(reading, key, news), vault.Overlooked(reading))
		if ctx.Err() != nil {
			return next
		} else if wait, is := errors.AsType[tooEarlyError](err); is {
			putOff[key] = time.Now().Add(time.Duration(wait))
		} else if err != nil {
			if putOff[key] = time.Now().Add(retryAfter); !isPatience(err) {
				w.Life.LogFailure("giving a copy a redaction that it lacks", err)
			}
		}
	}
	if len(putOff) > 0 {
		next = slices.MinFunc(slices.Collect(maps.Values(putOff)), time.Time.Compare)
	}
	return next
}

// tooEarlyError is work that is put off for so long.
type tooEarlyError time.Duration

func (tooEarlyError) Error() string { return "it is too early to tell" }

// errTooEarly waits for a scope to be current, or for a copy to be written.
const errTooEarly = tooEarlyError(retryAfter)

// isPatience reports whether an error is no failure, and only a reason to wait.
func isPatience(err error) bool {
	return err == nil || errors.Is(err, errTooEarly) || errors.Is(err, resolve.ErrUnsure) || errors.Is(err, vault.ErrNoKey)
}

// wait is one of a text's.
type wait struct {
	text     copylink.Key
	forVouch bool
}

// await fails until some scopes have been current for a while.
func (w *Watcher) await(what wait, patience time.Duration, in ...vault.Scope) error {
	if slices.ContainsFunc(in, func(in vault.Scope) bool { return !w.isCurrent(in) }) {
		delete(w.waits, what)
		return errTooEarly
	} else if _, begun := w.waits[what]; !begun {
		w.waits[what] = time.Now()
	}
	if left := patience - time.Since(w.waits[what]); left > 0 {
		return tooEarlyError(left)
	}
	return nil
}

// awaitTurn fails until this device has the original as it is now. Any other than the text's maker also has to have the copy
// as it is now, and gives the maker a head start, so that one device does the work.
func (w *Watcher) awaitTurn(t text) error {
	original := w.Catalog.Vault.Trail(t.Original).Last().Scope
	if t.By == w.Settler.Device {
		return w.await(wait{text: t.key}, 0, original)
	}
	return w.await(wait{text: t.key}, headStart+headStart*time.Duration(w.Settler.Device[0])/256, original, t.link.In)
}

func (w *Watcher) isCurrent(in vault.Scope) bool {
	return w.Catalog.Node.Freshness(in.Space, in.ID).State.Current()
}
