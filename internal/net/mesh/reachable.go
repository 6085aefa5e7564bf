package mesh

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/time/rate"

	"harborline/internal/base/await"
	"harborline/internal/identity"
)

// callbacks finds out whether others can dial this community peer, by asking some of them to, and does the same for them.
type callbacks struct {
	mesh *Mesh
	pace *rate.Limiter // of the calls made for others
	// missed counts the checks since the last call that got through, leaving out those in which nobody tried.
	missed atomic.Int32
}

func (c *callbacks) unreachable() bool { return c.missed.Load() >= missedChecks }

// run checks seldom while calls get through, and often otherwise.
func (c *callbacks) run(ctx context.Context) {
	for pause := c.mesh.timing.idleGossip; await.Sleep(ctx, jitter(pause)) == nil; {
		pause = c.mesh.timing.idleGossip
		switch tried, reached := c.check(ctx); {
		case reached:
			c.missed.Store(0)
			pause *= roundsPerCheck
		case tried:
			c.missed.Add(1)
		}
	}
}

// check asks a few random peers in turn to call, until one gets through.
func (c *callbacks) check(ctx context.Context) (tried, reached bool) {
	v := c.mesh.directory.view()
	own := v.find(c.mesh.config.Device.ID()).seed()
	others := v.filter(func(l *listing) bool { return !l.down() && l.key() != own.Key })
	for _, i := range rand.Perm(len(others))[:min(len(others), callersPerCheck)] {
		if r, err := c.mesh.pool.to(others[i].seed())(ctx, &request{CallBack: own.Address}); err == nil {
			if r.Reached {
				return true, true
			}
			tried = true
		}
	}
	return tried, false
}

// answer dials the asker afresh, since an open connection can outlive the way in.
// It dials only the address in the asker's listing, as gossip would.
func (c *callbacks) answer(ctx context.Context, asker identity.DeviceID, address string) *reply {
	m, seed := c.mesh, Seed{Key: asker, Address: address}
	if l := m.directory.view().find(asker); l == nil || l.seed() != seed || m.expulsions.expelled(asker) {
		return &reply{Refusal: errAbsent}
	}
	if !c.pace.Allow() {
		return &reply{Refusal: errFull}
	}
	conn, err := m.dialNamed(ctx, seed)
	if err == nil {
		conn.Close()
	}
	return &reply{Reached: err == nil}
}
