package mesh

import (
	"context"
	"net"
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// Bridge makes a community peer a [wire.Bridge].
type Bridge struct {
	// Address is the host and port that it publishes.
	Address     string
	Listener    net.Listener
	Certificate *wire.Certificate
}

// bridges returns the addresses of the bridges that a device knows. What the directory says of a peer overrules a seed.
func (m *Mesh) bridges() []string {
	var live, gone []string
	v := m.directory.view()
	for _, l := range v.filter(func(l *listing) bool { return l.Advert.Bridge != "" }) {
		if !l.Gone {
			live = append(live, l.Advert.Bridge)
		} else if !m.outcasts.has(l.key()) {
			gone = append(gone, l.Advert.Bridge)
		}
	}
	for _, seed := range m.seeds.all() {
		if seed.Bridge != "" && v.find(seed.Key) == nil && !m.outcasts.has(seed.Key) && !slices.Contains(live, seed.Bridge) && m.joinedThrough(seed, v) {
			live = append(live, seed.Bridge)
		}
	}
	if len(live) == 0 { // Only through one of these could it learn that they are back.
		return gone
	}
	return live
}

// joinedThrough tells the user's own seeds from those in links, with which anyone could come to see whom a device calls.
func (m *Mesh) joinedThrough(seed Seed, v *view) bool {
	return len(v.listings) == 0 || slices.ContainsFunc(m.config.Bootstrap, func(own Seed) bool { return own.Bridge == seed.Bridge })
}

func (m *Mesh) serveBridge(ctx context.Context) error {
	return m.config.Endpoint.ServeBridge(ctx, wire.Bridge{
		Listener: m.config.Bridge.Listener, Certificate: m.config.Bridge.Certificate,
		IsOwn: func(target wire.Target) bool {
			l := m.listedAs(target)
			return l != nil && l.key() == m.config.Device.ID()
		},
		Handle: func(c *wire.Conn) { m.accept(ctx, c) },
		Reach:  m.reachForCaller,
	})
}

// listedAs returns the listing of the peer that a bridge's caller wants, or nil.
func (m *Mesh) listedAs(target wire.Target) *listing {
	v := m.directory.view()
	l := v.find(target.Key)
	if target.Key == (identity.DeviceID{}) && target.Address != "" {
		if i := slices.IndexFunc(v.listings, func(l listing) bool {
			return !l.Gone && (l.Advert.Address == target.Address || l.Advert.Bridge == target.Address)
		}); i >= 0 {
			l = &v.listings[i]
		}
	}
	if l == nil || l.Gone || m.expulsions.expelled(l.key()) {
		return nil
	}
	return l
}

// reachForCaller dials only a peer in the directory, at the address that is listed there.
func (m *Mesh) reachForCaller(ctx context.Context, target wire.Target) (*wire.Conn, error) {
	l := m.listedAs(target)
	if l == nil {
		return nil, ErrNoAddress
	}
	c, err := m.dialAnonymous(ctx, l.seed())
	if err != nil {
		return nil, err
	}
	if err := send(c, &request{Bridged: true}); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// serveBridged is the far end. The caller is treated as any that dials.
func (m *Mesh) serveBridged(ctx context.Context, carrier *wire.Conn) {
	if carrier.Spliced() || carrier.SetDeadline(time.Time{}) != nil { // or one connection could hold any number of others
		return
	}
	if c, err := m.config.Endpoint.AcceptThrough(ctx, carrier, wire.Sync, wire.Mesh, wire.Release); err == nil {
		defer c.Close()
		m.accept(ctx, c)
	}
}
