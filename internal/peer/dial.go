package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
)

// dial connects to a device of a space: a community peer through the directory,
// a member at the addresses that it announced or else through a splice.
func (p *Peer) dial(ctx context.Context, space authority.SpaceID, device identity.DeviceID) (*wire.Conn, error) {
	if _, listed := p.mesh.Address(device); listed {
		conn, err := p.mesh.Dial(ctx, device)
		p.noteAnswer(device, err)
		return conn, err
	}
	if space == (authority.SpaceID{}) { // a lone question: any space that knows the device will do
		space = p.spaceShared(device)
	}
	var (
		person      identity.PersonID
		known, host bool
	)
	_ = p.node.Graph(space, func(g *authority.Graph) { // a space that is being joined has no graph yet
		person, known = g.PersonOf(device)
		host = g.IsHost(device) || slices.Contains(g.FormerHosts(), device)
	})
	addresses := p.membersOf(space)[device].Addresses
	if link, _ := p.joined.Lookup(space); link.Member != nil && link.Member.Device == device {
		person, known = link.Member.Person, true
		addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(addresses, link.Member.Addresses)))) // either may be the newer
	}
	if host || !known {
		// The directory may just be out of date. Failing that, a person's device can be a host too.
		if conn, err := p.mesh.Dial(ctx, device); !errors.Is(err, mesh.ErrNoAddress) {
			return conn, err
		}
	}
	if p.role != mesh.RoleDevice || p.isAlias() || !known {
		return nil, mesh.ErrNoAddress
	}
	return p.dialMember(ctx, person, device, addresses)
}

// noteAnswer remembers how the last attempt to reach a community peer went.
func (p *Peer) noteAnswer(device identity.DeviceID, err error) {
	if err != nil {
		p.unanswered.Store(device, true)
	} else {
		p.unanswered.Delete(device)
	}
}

// spaceShared returns a space that has a record of a device, or the zero ID.
func (p *Peer) spaceShared(device identity.DeviceID) authority.SpaceID {
	for _, space := range p.node.Spaces() {
		if known, _ := inGraph(p, space, func(g *authority.Graph) (bool, error) { return g.Membership(device) != authority.Stranger, nil }); known {
			return space
		}
	}
	return authority.SpaceID{}
}

// dialMember tries all of a device's addresses at once, and a splice soon after.
func (p *Peer) dialMember(ctx context.Context, person identity.PersonID, device identity.DeviceID, addresses []string) (*wire.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn *wire.Conn
		err  error
	}
	outcomes, running := make(chan outcome), 0
	try := func(dial func() (*wire.Conn, error)) {
		running++
		go func() {
			conn, err := dial()
			select {
			case outcomes <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
	}
	for _, address := range addresses {
		knock, address := splitKnock(address, device)
		try(func() (*wire.Conn, error) { return p.endpoint.DialDevice(ctx, address, knock, device) })
	}
	canSplice := p.mesh.Status().Attached // or else home peers are out of reach, or overloaded
	splice := func() {
		if canSplice {
			canSplice = false
			try(func() (*wire.Conn, error) { return p.mesh.Splice(ctx, person, device) })
		}
	}
	headStart := time.After(spliceDelay)
	for err := mesh.ErrNoAddress; ; {
		if running == 0 {
			if splice(); running == 0 {
				return nil, err
			}
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.conn, nil
			}
			running, err = running-1, o.err
		case <-headStart:
			splice()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
