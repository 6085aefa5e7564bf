package mesh

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/base/await"
)

// resident keeps this device attached to one of its person's home peers, and keeps that peer
// supplied with the person's card and list.
type resident struct {
	mesh *Mesh
	wake await.Bell
	link atomic.Pointer[link]
	// misses counts the searches since one last found a home peer.
	misses atomic.Int64
	// missed is when the last search in vain began.
	missed atomic.Pointer[time.Time]
	// wanted has, by peer, when [Mesh.AwaitList] began to wait.
	wanted sync.Map
	// searching paces the dials of those searches. A peer that refuses answers at once, so nothing else would.
	searching *rate.Limiter

	ready     chan struct{} // closed once a mailbox has been handled and published to
	readyOnce sync.Once
}

func (r *resident) current() *link { return r.link.Load() }

func (r *resident) run(ctx context.Context) {
	m := r.mesh
	pause := backoff{ceiling: m.timing.retry}
	for {
		started := time.Now()
		l, err := r.find(ctx)
		if err != nil {
			r.misses.Add(1)
			r.missed.Store(&started)
			m.log.Debug("no home peer answered", "error", err)
			if !r.wake.Wait(ctx, pause.next()-time.Since(started)) {
				return
			}
			continue
		}
		r.misses.Store(0)
		for l != nil {
			l = r.stay(ctx, l)
		}
		if time.Since(started) > m.timing.ping {
			pause.reset()
		}
		if await.Sleep(ctx, pause.next()) != nil { // all of a home peer's devices notice its failure together
			return
		}
	}
}

// find attaches to the best home peer in reach. A device that reaches none may hold a directory that
// is empty or out of date, so it turns to its seeds.
func (r *resident) find(ctx context.Context) (*link, error) {
	m := r.mesh
	before := m.directory.view()
	l, err := r.attach(ctx, before.window(m.person()), true)
	if err == nil || m.gossiper != nil {
		return l, err
	}
	if failure := m.bootstrap(ctx); failure != nil || m.directory.view() == before {
		return nil, errors.Join(err, failure)
	}
	return r.attach(ctx, m.directory.view().window(m.person()), true)
}

// attach makes the first link, or else the lookout.
func (r *resident) attach(ctx context.Context, peers []Seed, first bool) (*link, error) {
	m := r.mesh
	links, err := canvass[*link]{
		peers: peers,
		width: 1,
		try: func(ctx context.Context, home Seed) (*link, error) {
			if err := r.awaitDial(ctx); err != nil {
				return nil, err
			}
			a := &attachment{Chain: m.config.Device.Chain().Marshal(), Have: m.profile.have(), Splice: first && m.takesCalls()}
			return m.attachWith(ctx, home, &request{Attach: a, Counted: first && m.config.Role != RoleCommunity})
		},
		release: (*link).close,
	}.run(ctx, m.timing.hedge)
	if err != nil {
		return nil, err
	}
	return links[0], nil
}

// awaitDial holds up a dial of a device that keeps finding no home peer.
func (r *resident) awaitDial(ctx context.Context) error {
	if r.misses.Load() < 2 {
		return nil
	}
	return r.searching.Wait(ctx)
}

// stay uses a link until it fails, or returns a link to a better home peer.
func (r *resident) stay(ctx context.Context, l *link) *link {
	m := r.mesh
	m.tasks.start(l.read)
	r.link.Store(l)
	m.outbox.reconnected()
	m.members.heard(l, l.members.Load())
	defer r.link.Store(nil)
	defer l.close()

	var moveAt, publishAt, outcastsAt time.Time
	var outcastsOf *view
	pingAt := time.Now().Add(jitter(m.timing.ping))
	moving := backoff{ceiling: m.timing.retry}
	for !l.broken.Load() && l.followDirectory(ctx) == nil {
		if v := m.directory.view(); v != outcastsOf || time.Now().After(outcastsAt) {
			if m.outcasts.learn(ctx, l.call); v != outcastsOf || m.declarant.owed.Load() {
				m.Restate()
			}
			outcastsOf, outcastsAt = v, time.Now().Add(lookoutPings*m.timing.ping)
		}
		if !time.Now().Before(pingAt) {
			if l.ping(ctx) != nil {
				break
			}
			pingAt = time.Now().Add(jitter(m.timing.ping))
			m.inbox.retry()
			m.profile.resealIfDue(time.Now())
			continue
		}
		if l.doubted.Swap(false) && l.ping(ctx) != nil {
			break
		}
		next := pingAt
		if l.settled.Load() {
			if time.Now().Before(publishAt) {
				next = await.Earliest(next, publishAt)
			} else if size, err := r.publish(ctx, l); err != nil {
				break
			} else if size > 0 { // changes gather for longer when the list is long
				publishAt = time.Now().Add(m.timing.settle + time.Duration(size)*time.Second/(16*slowLink))
			}
		}
		if better := r.better(l); len(better) > 0 && l.listsRead() { // The list may forbid some.
			if !time.Now().Before(moveAt) {
				moveAt = time.Now().Add(moving.next())
				if moved, err := r.attach(ctx, better, true); err == nil {
					return moved
				}
			}
			next = await.Earliest(next, moveAt)
		}
		if l.settled.Load() {
			r.readyOnce.Do(func() { close(r.ready) })
		}
		if !r.wake.Wait(ctx, time.Until(next)) {
			break
		}
	}
	return nil
}

// better returns the peers that rank above a link's, unless it is to a true home peer: those pass
// mail among themselves, so any one will do. A link that no longer needs its cover gives way to any other.
func (r *resident) better(l *link) []Seed {
	window := r.mesh.directory.view().window(r.mesh.person())
	switch at := slices.IndexFunc(window, func(s Seed) bool { return s.Key == l.home.Key }); {
	case at < 0, l.hasOutlivedCover():
		return window
	case at < homeCount:
		return nil
	default:
		return window[:at]
	}
}

// publish sends the list and the card, if the home peer lacks them, and returns their size. The list
// goes first, since the card may retire this very device.
func (r *resident) publish(ctx context.Context, l *link) (size int, err error) {
	m := r.mesh
	parcels, err := m.profile.unpublished(l.holding)
	if err != nil || len(parcels) == 0 {
		return 0, err
	}
	_, err = l.call(ctx, &request{Put: parcels})
	for _, p := range parcels {
		if err != nil && p.Kind == listParcel {
			l.unkept.Store(uint64(p.tag()))
		}
		l.noteHeld(p.tag())
		size += len(p.Body)
	}
	if refused(err) {
		m.log.Warn("a home peer did not keep this person's card or list", "error", err)
		err = nil
	}
	return size, err
}

// Published reports whether a home peer has stored the list as it stands.
func (m *Mesh) Published() bool {
	l := m.resident.current()
	m.profile.mu.Lock()
	published := m.profile.state.Published
	m.profile.mu.Unlock()
	return l != nil && published != 0 && l.holding(published) && tag(l.unkept.Load()) != published
}
