package dial

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/local/links"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
)

// Dial connects to a device of a space: a community peer through the directory,
// a member at the addresses that it announced or else through a splice.
func (s *Service) Dial(ctx context.Context, space authority.SpaceID, device identity.DeviceID) (_ *gate.Port, err error) {
	defer func() {
		if err == nil {
			s.NoteMatch(device)
		}
	}()
	// TCP's retries grow far apart, so a long dial would sleep through the end of a partition.
	ctx, cancel := context.WithTimeout(ctx, s.Mesh.DialPatience())
	defer cancel()
	if _, listed := s.Mesh.Address(device); listed {
		if s.hosts.rests(device, time.Now()) && s.Node.CanSpare(device) {
			return nil, errResting
		}
		port, err := s.Dialer.Listed(ctx, device)
		s.NoteAnswer(device, err)
		return port, err
	}
	if space == (authority.SpaceID{}) { // a lone question: any space that knows the device will do
		space = s.Catalog.SpaceShared(device)
	}
	var (
		person      identity.PersonID
		known, host bool
	)
	_ = s.Node.Graph(space, func(g *authority.Graph) { // a space that is being joined has no graph yet
		person, known = g.PersonOf(device)
		host = g.IsHost(device) || slices.Contains(g.FormerHosts(), device)
	})
	if asked, ok := s.Node.AskedFor(space, device); ok {
		person, known, host = asked, true, true
	}
	addresses := s.Catalog.MembersOf(space)[device].Addresses
	if link, _ := s.Joined.Lookup(space); link.Member != nil && link.Member.Device == device {
		person, known = link.Member.Person, true
		addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(addresses, link.Member.Addresses)))) // either may be the newer
	}
	addresses = s.withNearby(device, addresses)
	if host || !known {
		// The directory may just be out of date. Failing that, a person's device can be a host too.
		if port, err := s.Dialer.Listed(ctx, device); !errors.Is(err, mesh.ErrNoAddress) {
			return port, err
		}
	}
	if s.Role != mesh.RoleDevice || s.Self.IsAlias || !known {
		return nil, mesh.ErrNoAddress
	}
	return s.dialMember(ctx, person, device, addresses, s.Mesh.Status().Attached) // or else home peers are out of reach, or overloaded
}

// withNearby adds where a device has been found to where it said that it was.
func (s *Service) withNearby(device identity.DeviceID, addresses []string) []string {
	for _, address := range s.Nearby(device) {
		if !slices.Contains(addresses, address) {
			addresses = append(slices.Clip(addresses), address)
		}
	}
	return addresses
}

// DialDirectly connects to a member at the addresses that it announced.
func (s *Service) DialDirectly(ctx context.Context, space authority.SpaceID, device identity.DeviceID) (*gate.Port, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Mesh.DialPatience())
	defer cancel()
	return s.dialMember(ctx, identity.PersonID{}, device, s.Catalog.MembersOf(space)[device].Addresses, false)
}

// NoteAnswer remembers how the last attempt to reach a community peer went.
func (s *Service) NoteAnswer(device identity.DeviceID, err error) {
	s.hosts.note(device, err == nil, time.Now())
}

// dialMember tries all of a device's addresses at once, and a splice soon after.
func (s *Service) dialMember(ctx context.Context, person identity.PersonID, device identity.DeviceID, addresses []string, canSplice bool) (_ *gate.Port, err error) {
	if len(addresses) > 0 { // Splices have a pace of their own.
		if err := s.colleagues.awaitTurn(ctx, device); err != nil {
			return nil, err
		}
	}
	defer func() { s.colleagues.note(device, err == nil, time.Now()) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		port *gate.Port
		err  error
	}
	outcomes, running := make(chan outcome), 0
	try := func(dial func() (*gate.Port, error)) {
		running++
		go func() {
			port, err := dial()
			select {
			case outcomes <- outcome{port, err}:
			case <-ctx.Done():
				if err == nil {
					port.Close()
				}
			}
		}()
	}
	for _, address := range addresses {
		knock, address := links.SplitKnock(address, device)
		try(func() (*gate.Port, error) { return s.Dialer.Direct(ctx, address, knock, device) })
	}
	splice := func() {
		if canSplice {
			canSplice = false
			try(func() (*gate.Port, error) { return s.Dialer.Spliced(ctx, person, device) })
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
				return o.port, nil
			}
			running, err = running-1, o.err
		case <-headStart:
			splice()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// LastDialFailed reports whether the latest attempt to reach a community peer failed.
func (s *Service) LastDialFailed(device identity.DeviceID) bool {
	return s.hosts.failed(device)
}
