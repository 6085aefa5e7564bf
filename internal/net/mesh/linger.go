package mesh

import (
	"context"
	"slices"
	"sync"

	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// lingerTime is long enough for a notice to be answered, and less than a community peer waits.
const lingerTime = serverIdle / 2

// lingering keeps a source's connection open after a notice, for the next one to the same person.
// Joining takes two, and through a proxy a new connection costs two round trips of seconds each.
// Notices to different people never share one, which would show that one sender wrote both.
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
func (l *lingering) keep(tasks *tasks, e *errand) {
	l.mu.Lock()
	l.idle = append(l.idle, e)
	l.mu.Unlock()
	tasks.start(func(ctx context.Context) {
		_ = await.Sleep(ctx, lingerTime) // it is closed with the Mesh too
		if c := l.take(func(other *errand) bool { return other == e }); c != nil {
			c.Close()
		}
	})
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
