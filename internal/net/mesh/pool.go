package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

const (
	poolSize = 256
	poolIdle = serverIdle / 4
)

// pool keeps a community peer's most recent connections to others open for the next request.
type pool struct {
	mesh *Mesh

	mu   sync.Mutex
	idle []pooled // oldest first
}

type pooled struct {
	conn  *wire.Conn
	since time.Time
}

// to returns a caller that speaks to a peer under this device's key.
func (p *pool) to(peer Seed) caller {
	return func(ctx context.Context, q *request) (*reply, error) {
		if c := p.take(peer.Key); c != nil {
			if r, err := p.use(ctx, c, q); err == nil || refused(err) {
				return r, err
			}
		}
		c, err := p.mesh.dialNamed(ctx, peer)
		if err != nil {
			return nil, err
		}
		return p.use(ctx, c, q)
	}
}

func (p *pool) take(key identity.DeviceID) *wire.Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.idle, func(e pooled) bool { return e.conn.Peer() == key })
	if i < 0 {
		return nil
	}
	c := p.idle[i].conn
	p.idle = slices.Delete(p.idle, i, i+1)
	return c
}

func (p *pool) use(ctx context.Context, c *wire.Conn, q *request) (*reply, error) {
	r, err := p.mesh.over(c)(ctx, q)
	if err != nil && !refused(err) {
		c.Close()
		return nil, err
	}
	p.mu.Lock()
	p.idle = append(p.idle, pooled{c, time.Now()})
	p.mu.Unlock()
	p.trim(poolSize)
	return r, err
}

// trim closes the connections that have idled too long, and all but the newest keep.
func (p *pool) trim(keep int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > keep || (len(p.idle) > 0 && time.Since(p.idle[0].since) > poolIdle) {
		p.idle[0].conn.Close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}
