package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// lingerTime is long enough for a notice to be answered, and less than a community peer waits.
const lingerTime = serverIdle / 2

// lingering keeps a connection open for a notice to the same person: after the look-up of their card, and after a source's notice.
// Joining takes two, and through a proxy a new connection costs two round trips of seconds each.
// Errands about different people never share one, which would show that one sender ran both.
type lingering struct {
	mu   sync.Mutex
	idle []*errand
}

// errand is a connection to one of a person's home peers.
type errand struct {
	conn   *wire.Conn
	person identity.PersonID
}

// keep closes a connection unless it is taken in time.
func (l *lingering) keep(tasks *tasks, e *errand, within time.Duration) {
	l.mu.Lock()
	l.idle = append(l.idle, e)
	l.mu.Unlock()
	end := func() {
		if c := l.take(func(other *errand) bool { return other == e }); c != nil {
			c.Close()
		}
	}
	if !tasks.try(func(ctx context.Context) {
		_ = await.Sleep(ctx, within) // it is closed with the Mesh too
		end()
	}) {
		end()
	}
}

// first moves the home peers that have a connection about a person to the front of their window.
func (l *lingering) first(window []Seed, person identity.PersonID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	dials := func(home Seed) int {
		if slices.ContainsFunc(l.idle, func(e *errand) bool { return e.person == person && e.conn.Peer() == home.Key }) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(window[:min(len(window), homeCount)], func(a, b Seed) int { return dials(a) - dials(b) })
}

// take returns nil if no connection is wanted.
func (l *lingering) take(wanted func(*errand) bool) *wire.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.idle, wanted)
	if i < 0 {
		return nil
	}
	c := l.idle[i].conn
	l.idle = slices.Delete(l.idle, i, i+1)
	return c
}
