package vault

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"harborline/internal/authority"
)

// A read has three results: present, absent and unknown. Its caller may take unknown for absent, and many a search
// passes over what it cannot read. So the vault notes each unknown, and whatever was under way meanwhile is refused.
//
// A failure that passes may be of anything, and stops everything. Damage lasts, so it is noted only when a caller is
// given less than it asked for, and stops a request only in its own space.

// ErrOverlooked means that a read has failed, so that what was decided meanwhile may have overlooked something.
var ErrOverlooked = errors.New("this device's store could not be read")

// Unknown reports whether the error of a read leaves its answer open until the store can be read or is repaired.
// Any other error is an answer: there is no such version for this device, or no current one.
func Unknown(err error) bool { return isAwaited(err) && !errors.Is(err, ErrDisputed) }

// unknowns has a vault's latest reads whose result is unknown.
type unknowns struct {
	count atomic.Uint64

	mu      sync.Mutex
	passing unknown
	damaged map[authority.SpaceID]unknown
}

// unknown is the failure of a read, and its number among them all.
type unknown struct {
	number uint64
	err    error
}

func (u *unknowns) notePassing(err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.passing = unknown{u.count.Add(1), err}
}

// noteDamage takes the error of any read, and notes it if it is damage that awaits repair.
func (v *Vault) noteDamage(space authority.SpaceID, err error) {
	if !isAwaited(err) || isPassing(err) {
		return
	}
	u := &v.unknowns
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.damaged == nil {
		u.damaged = map[authority.SpaceID]unknown{}
	}
	u.damaged[space] = unknown{u.count.Add(1), err}
}

func (s *scope) noteDamage(err error) { s.v.noteDamage(s.Space, err) }

// Reach tells whether damage in a space matters to someone.
type Reach func(authority.SpaceID) bool

// Everywhere is the [Reach] of one who may have read any space.
func Everywhere(authority.SpaceID) bool { return true }

// Nowhere is that of one who tells of damage in its own way.
func Nowhere(authority.SpaceID) bool { return false }

// Within is that of one space.
func Within(space authority.SpaceID) Reach {
	return func(other authority.SpaceID) bool { return other == space }
}

// readWatch tells whether a read has failed since it was made.
type readWatch struct {
	of     *unknowns
	before uint64
}

func (v *Vault) watch() readWatch { return readWatch{&v.unknowns, v.unknowns.count.Load()} }

func (w readWatch) failure(matters Reach) error {
	if w.of.count.Load() == w.before {
		return nil
	}
	w.of.mu.Lock()
	defer w.of.mu.Unlock()
	found := w.of.passing
	for space, damage := range w.of.damaged {
		if found.number <= w.before && matters(space) {
			found = damage
		}
	}
	if found.number <= w.before {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrOverlooked, found.err)
}

// WithEveryRead runs a search that passes over what it cannot read, and fails if the result of any read was unknown meanwhile.
// The indexes read again what they lack at each use, so an earlier failure that still matters counts too.
func (v *Vault) WithEveryRead(search func()) error { return v.watching(Everywhere, search) }

func (v *Vault) watching(matters Reach, search func()) error {
	watch := v.watch()
	search()
	return watch.failure(matters)
}

// watches are those of a context.
type watches struct {
	all       atomic.Pointer[[]readWatch]
	ofRequest bool
}

type watchesKey struct{}

// WatchReads returns the context for one round of a job. Once the result of a read of one of the vaults is unknown,
// no version is written under it but a withdrawal from the public. So code that takes that for "there is none" cannot act on it.
func WatchReads(ctx context.Context, vaults ...*Vault) context.Context {
	return new(watches).begin(ctx, vaults)
}

// WatchRequest is [WatchReads] for a request. Damage refuses only its writes in the same space.
func WatchRequest(ctx context.Context, vaults ...*Vault) context.Context {
	return (&watches{ofRequest: true}).begin(ctx, vaults)
}

func (w *watches) begin(ctx context.Context, vaults []*Vault) context.Context {
	ctx = context.WithValue(ctx, watchesKey{}, w)
	NextRound(ctx, vaults...)
	return ctx
}

// NextRound begins the watch of a context afresh, for a job that keeps one for all its rounds.
func NextRound(ctx context.Context, vaults ...*Vault) {
	all := make([]readWatch, len(vaults))
	for i, v := range vaults {
		all[i] = v.watch()
	}
	if w, watched := ctx.Value(watchesKey{}).(*watches); watched {
		w.all.Store(&all)
	}
}

// Overlooked returns [ErrOverlooked] if the result of a read has been unknown since the context's watch began.
func Overlooked(ctx context.Context) error { return OverlookedIn(ctx, Everywhere) }

// OverlookedIn is [Overlooked], but for damage that does not matter.
func OverlookedIn(ctx context.Context, matters Reach) error {
	if w, watched := ctx.Value(watchesKey{}).(*watches); watched {
		for _, watch := range *w.all.Load() {
			if err := watch.failure(matters); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkReads refuses a write that may rest on a read whose result was unknown.
func (e *edit) checkReads() error {
	if w, watched := e.ctx.Value(watchesKey{}).(*watches); watched && w.ofRequest {
		return OverlookedIn(e.ctx, Within(e.s.Space))
	}
	return Overlooked(e.ctx)
}
