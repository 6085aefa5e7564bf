package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// A call under cover goes through another community peer. That carrier sees the caller's address and not its key,
// and the peer that is called sees the key and not the address.

// Caution says whether a community peer may see a device's key together with its address.
type Caution uint8

// The degrees of caution.
const (
	// Openly is for a peer that may.
	Openly Caution = iota
	// CoveredIfPossible is for one that may only if no other peer is there to carry the call.
	CoveredIfPossible
	// Covered is for one that may not.
	Covered
)

var errNoCarrier = errors.New("this device calls that community peer only through another, and none answers")

// uncarried is a call that was not made for want of a carrier.
type uncarried struct {
	to identity.DeviceID
	at time.Time
}

func (m *Mesh) caution(peer identity.DeviceID) Caution {
	if m.config.Caution == nil {
		return Openly
	}
	return m.config.Caution(peer)
}

// dialAsDevice makes every connection to a community peer under this device's key, and reports whether it is under cover.
func (m *Mesh) dialAsDevice(ctx context.Context, to Seed, protocol wire.Protocol) (c *wire.Conn, covered bool, err error) {
	if caution := m.caution(to.Key); caution != Openly {
		if c, err = m.dialCovered(ctx, to, protocol); !errors.Is(err, errNoCarrier) {
			return c, true, err
		} else if caution == Covered {
			m.uncarried.Store(&uncarried{to.Key, time.Now()})
			return nil, true, err
		}
	}
	if protocol == wire.Mesh {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.attempt())
		defer cancel()
	}
	if c, err = m.config.Endpoint.Dial(ctx, m.route(to), protocol, to.Key); err == nil && m.config.OnShown != nil {
		m.config.OnShown(c.Peer())
	}
	return c, false, err
}

// dialCovered fails with errNoCarrier only if the peer itself has just answered, and so not because this device was offline for a moment.
func (m *Mesh) dialCovered(ctx context.Context, to Seed, protocol wire.Protocol) (*wire.Conn, error) {
	c, err := m.config.Endpoint.DialCovered(ctx, to.target(), protocol, m.coverFor(to.Key))
	if !errors.Is(err, errNoCarrier) {
		return c, err
	}
	if c, err = m.dialAnonymous(ctx, to); err != nil {
		return nil, err
	}
	c.Close()
	m.awaitDirectory(ctx)
	return m.config.Endpoint.DialCovered(ctx, to.target(), protocol, m.coverFor(to.Key))
}

// LacksCarrier reports whether this device has lately left a peer uncalled, since no other could carry the call.
func (m *Mesh) LacksCarrier() bool {
	last := m.uncarried.Load()
	return last != nil && time.Since(last.at) < uncarriedMemory && m.caution(last.to) == Covered
}

func (s Seed) target() wire.Target { return wire.Target{Key: s.Key, Address: s.Address} }

func (m *Mesh) coverFor(peer identity.DeviceID) wire.Cover {
	cover := wire.Cover{Carrier: func(ctx context.Context) (*wire.Conn, error) { return m.findCarrier(ctx, peer) }}
	if l := m.directory.view().find(peer); l != nil {
		cover.OwnBridge = l.Advert.Bridge
	}
	return cover
}

// carriersFor returns a few peers that may carry a call, those that know this device first, and reports whether there are no more.
func (m *Mesh) carriersFor(peer identity.DeviceID) (_ []Seed, all bool) {
	v := m.directory.view()
	if v.find(peer) == nil {
		return nil, true
	}
	var known, others []Seed
	for _, i := range rand.Perm(len(v.listings)) {
		switch l := &v.listings[i]; {
		case l.Gone || l.key() == peer || !m.config.Endpoint.MayShow(l.key()):
		case m.config.KnowsDevice(l.key()):
			known = append(known, l.seed())
		default:
			others = append(others, l.seed())
		}
	}
	some := slices.Concat(known[:min(len(known), carriersOfAKind)], others[:min(len(others), carriersOfAKind)])
	return some, len(some) == len(known)+len(others)
}

func (m *Mesh) findCarrier(ctx context.Context, peer identity.DeviceID) (*wire.Conn, error) {
	var answered atomic.Bool
	carriers, all := m.carriersFor(peer)
	found, err := canvass[*wire.Conn]{
		peers: carriers,
		width: 1,
		try: func(ctx context.Context, carrier Seed) (*wire.Conn, error) {
			dialling, cancel := context.WithTimeout(ctx, m.attempt())
			defer cancel()
			c, err := m.config.Endpoint.DialCarrier(dialling, carrier.Address, carrier.Key)
			if err != nil {
				return nil, err
			}
			answered.Store(true)
			if _, err := m.over(c)(ctx, &request{Carry: &peer}); err != nil {
				c.Close()
				return nil, err
			}
			return c, nil
		},
		release: func(c *wire.Conn) { c.Close() },
	}.run(ctx, m.timing.hedge)
	switch {
	case err == nil:
		return found[0], nil
	case all && !answered.Load() && ctx.Err() == nil:
		return nil, errNoCarrier
	}
	return nil, err
}

// carryCall is the carrier's side. To the peer that is called, it is like a bridge.
func (r *relay) carryCall(ctx context.Context, caller *wire.Conn, to identity.DeviceID) {
	other, err := r.mesh.reachForCaller(ctx, wire.Target{Key: to})
	if err != nil {
		_ = send(caller, &reply{Refusal: errAbsent}) // the connection ends either way
		return
	}
	defer other.Close()
	defer context.AfterFunc(ctx, func() { other.Close() })()
	r.admit(&call{caller: caller}, to, func(callToken) { r.pumpBothWays(ctx, caller, other) })
}
