package vault

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"harborline/internal/sync/item"
)

// A read can fail for a moment, as when there are no file descriptors. Whoever asked may have kept what they
// made of that. So the item is read again until that works, and is then announced as if it had changed.

// rereads are the items whose reading failed in that way.
type rereads struct {
	mu    sync.Mutex
	items map[reread]struct{}
	// last is the latest such failure. Each has an address of its own.
	last atomic.Pointer[error]
}

type reread struct {
	scope *scope
	id    item.ID
}

// WithEveryRead runs a search that passes over what it cannot read, and fails if any read failed in that way meanwhile.
// The indexes read again what they lack at each use, so an earlier failure that still matters counts too.
func (v *Vault) WithEveryRead(search func()) error {
	watch := v.watch()
	search()
	return watch.failure()
}

// ErrOverlooked means that a read has failed for a moment, so that what was decided meanwhile may have overlooked something.
var ErrOverlooked = errors.New("this device's store could not be read")

// readWatch tells whether a read has failed since it was made.
type readWatch struct {
	of     *rereads
	before *error
}

func (v *Vault) watch() readWatch { return readWatch{&v.rereads, v.rereads.last.Load()} }

func (w readWatch) failure() error {
	if failure := w.of.last.Load(); failure != w.before {
		return fmt.Errorf("%w: %w", ErrOverlooked, *failure)
	}
	return nil
}

type watchesKey struct{}

// WatchReads returns the context for a request, or for one round of a job. Once a read of one of the vaults has failed,
// no version is written under it but a withdrawal from the public. So code that takes such a failure for "there is none" cannot act on that.
func WatchReads(ctx context.Context, vaults ...*Vault) context.Context {
	watches := make([]readWatch, len(vaults))
	for i, v := range vaults {
		watches[i] = v.watch()
	}
	return context.WithValue(ctx, watchesKey{}, watches)
}

// Overlooked returns [ErrOverlooked] if a read has failed since [WatchReads] made the context.
func Overlooked(ctx context.Context) error {
	watches, _ := ctx.Value(watchesKey{}).([]readWatch)
	for _, watch := range watches {
		if err := watch.failure(); err != nil {
			return err
		}
	}
	return nil
}

// Unknown reports whether the error of a read leaves its answer open until the store can be read or is repaired.
// Any other error is an answer: there is no such version for this device, or no current one.
func Unknown(err error) bool { return isAwaited(err) && !errors.Is(err, ErrDisputed) }

func (s *scope) readFailed(id item.ID, failure error) {
	x := &s.v.rereads
	x.last.Store(&failure)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.items == nil {
		x.items = map[reread]struct{}{}
		s.v.chores.wake.Ring()
	}
	x.items[reread{s, id}] = struct{}{}
}

func (x *rereads) any() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.items != nil
}

// reread tries each once. Those that fail again are noted again.
func (v *Vault) reread() {
	x := &v.rereads
	x.mu.Lock()
	items := x.items
	x.items = nil
	x.mu.Unlock()
	notes := map[*scope]bool{}
	for r := range items {
		s := r.scope
		if find(v.loaded(s.Space), s.ID) != s {
			continue
		}
		switch it, err := s.anyItem(r.id); {
		case err != nil:
		case it.Kind == item.Version:
			s.touch(it.Resource)
			s.lookForGaps(it.Resource)
			v.config.Observe(Event{Kind: Changed, Scope: s.Scope, Resource: it.Resource})
		case it.Kind.OfKeys():
			notes[s] = true
		}
	}
	for s := range notes {
		s.announceUnlocked()
		s.resume()
		v.config.Observe(Event{Kind: NoteChanged, Scope: s.Scope})
	}
}
