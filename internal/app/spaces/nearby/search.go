package nearby

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/app/local/links"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/beacon"
)

// colleague is a device that is looked for, and the spaces that it is looked for in.
type colleague struct {
	pair   beacon.Pair
	spaces []authority.SpaceID
}

// search is the state of [Service.Run].
type search struct {
	*Service
	listeners map[beacon.Network]beacon.Listener
	reading   sync.WaitGroup
	tries     *rate.Limiter
	// apart are the spaces that had no host in reach at the last round.
	apart []authority.SpaceID
	// next is the place among the colleagues of the first to be called in the next round.
	next int
}

// Run sends beacons and listens for them, while this device is on an approved network and some space has no host in reach.
func (s *Service) Run(ctx context.Context) {
	r := &search{Service: s, listeners: map[beacon.Network]beacon.Listener{}, tries: rate.NewLimiter(triesPerSecond, triesPerSecond)}
	defer r.reading.Wait()
	defer func() { _ = r.listenOn(nil) }() // Only opening can fail.
	for ctx.Err() == nil {
		r.round()
		if len(s.approvedNames()) > 0 {
			s.Changed.Wait(ctx, roundEvery+rand.N(roundEvery/2))
			continue
		}
		select {
		case <-s.Changed:
		case <-ctx.Done():
		}
	}
}

func (r *search) round() {
	var networks []beacon.Network
	if len(r.Approved.Get()) > 0 && r.checkTakesPart() == nil {
		networks = r.approvedNetworks()
	}
	var spaces []authority.SpaceID
	if len(networks) > 0 {
		spaces = r.stillApart()
	} else {
		r.apart = nil
	}
	sought, trouble := r.colleaguesIn(spaces)
	if len(sought) == 0 {
		networks = nil
	}
	r.mu.Lock()
	r.sought = sought
	r.mu.Unlock()
	trouble = errors.Join(trouble, r.listenOn(networks))
	turn, sent := r.takeTurn(sought), false
	for _, network := range networks {
		err := r.call(network, turn)
		trouble, sent = errors.Join(trouble, err), sent || err == nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.searching, r.trouble = sent, ""; trouble != nil {
		r.trouble = trouble.Error()
	}
}

// stillApart returns the spaces that have no host in reach, and had none at the last round either. So a start or a short break sends nothing.
func (r *search) stillApart() (spaces []authority.SpaceID) {
	before := r.apart
	r.apart = nil
	for _, space := range r.Node.Spaces() {
		if r.Mesh.Status().Attached && r.Node.SpaceFreshness(space).State.UpToDate() { // This costs less than the status.
			continue
		}
		if status, _ := r.Node.SpaceStatus(space); status.Membership == authority.Member && !r.reachesHost(status) {
			if r.apart = append(r.apart, space); slices.Contains(before, space) {
				spaces = append(spaces, space)
			}
		}
	}
	return spaces
}

// colleaguesIn returns the devices to look for. If there are too many, those of the smallest scopes come first, and their writers before their readers.
func (r *search) colleaguesIn(spaces []authority.SpaceID) (_ map[identity.DeviceID]colleague, tooMany error) {
	type reader struct {
		chain identity.Chain
		space authority.SpaceID
		among int
		level authority.Level
	}
	var readers []reader
	for _, space := range spaces {
		scopes := r.openScopes(space)
		_ = r.Node.Graph(space, func(g *authority.Graph) { // A space that has gone has none.
			for _, scope := range scopes {
				all := g.Readers(scope)
				for _, chain := range all {
					readers = append(readers, reader{chain, space, len(all), g.DeviceLevel(chain.Device(), scope)})
				}
			}
		})
	}
	slices.SortStableFunc(readers, func(a, b reader) int { return cmp.Or(cmp.Compare(a.among, b.among), cmp.Compare(b.level, a.level)) })
	sought := map[identity.DeviceID]colleague{}
	for _, each := range readers {
		device := each.chain.Device()
		c, listed := sought[device]
		if device == r.Self.Device.ID() || slices.Contains(c.spaces, each.space) {
			continue
		}
		if !listed && len(sought) == maxColleagues {
			tooMany = fmt.Errorf("only %d colleagues' devices are looked for, so use a code to reach any other", maxColleagues)
			continue
		}
		if earlier, known := r.sought[device]; known { // Only this goroutine changes it.
			c.pair = earlier.pair
		} else if !listed {
			var err error
			if c.pair, err = beacon.NewPair(r.Self.Device, each.chain); err != nil {
				continue // No honest device has such a key.
			}
		}
		c.spaces = append(c.spaces, each.space)
		sought[device] = c
	}
	return sought, tooMany
}

// takeTurn returns the colleagues to call in this round.
func (r *search) takeTurn(sought map[identity.DeviceID]colleague) (turn []beacon.Pair) {
	devices := slices.SortedFunc(maps.Keys(sought), codec.CompareIDs)
	for range min(len(devices), beaconsPerRound*beacon.Slots) {
		r.next = (r.next + 1) % len(devices)
		turn = append(turn, sought[devices[r.next]].pair)
	}
	return turn
}

func (r *search) call(on beacon.Network, turn []beacon.Pair) error {
	for _, address := range r.Self.OwnAddresses() {
		knock, address := links.SplitKnock(address, r.Self.Device.ID())
		if at, err := netip.ParseAddrPort(address); err == nil && at.Addr() == on.Address.Addr() {
			for some := range slices.Chunk(turn, beacon.Slots) {
				if err := r.LAN.Broadcast(on, beacon.Seal(beacon.Call{Sent: time.Now(), At: at, Knock: knock}, some)); err != nil {
					return fmt.Errorf("cannot send on %s: %w", on.Interface, err)
				}
			}
			return nil
		}
	}
	r.Moved.Ring()
	return fmt.Errorf("this device does not listen at %s yet; if that lasts, start it with --listen auto", on.Address.Addr())
}

// listenOn listens on these networks and no others.
func (r *search) listenOn(networks []beacon.Network) (trouble error) {
	maps.DeleteFunc(r.listeners, func(network beacon.Network, listener beacon.Listener) bool {
		gone := !slices.Contains(networks, network)
		if gone {
			_ = listener.Close() // Nothing was written to it.
		}
		return gone
	})
	for _, network := range networks {
		if r.listeners[network] != nil {
			continue
		}
		listener, err := r.LAN.Listen(network)
		if err != nil {
			trouble = fmt.Errorf("cannot listen on %s: %w", network.Interface, err)
			continue
		}
		r.listeners[network] = listener
		r.reading.Go(func() { r.read(network, listener) })
	}
	return trouble
}

func (r *search) read(network beacon.Network, listener beacon.Listener) {
	packet := make([]byte, beacon.Size+1)
	for {
		n, source, err := listener.ReadFromUDPAddrPort(packet)
		from := source.Addr().Unmap()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // Windows reports a packet that is too large so.
			_ = await.Sleep(context.Background(), time.Second/10)
		case n == beacon.Size && network.Address.Contains(from) && from != network.Address.Addr():
			r.hear(packet[:n], from)
		}
	}
}

func (r *search) hear(packet []byte, from netip.Addr) {
	r.mu.Lock()
	sought := r.sought
	r.mu.Unlock()
	if !r.tries.AllowN(time.Now(), len(sought)) {
		return
	}
	for device, c := range sought {
		call, opens := c.pair.Open(packet, from)
		if opens && slices.ContainsFunc(c.spaces, func(space authority.SpaceID) bool { return r.isColleagueIn(space, device) }) {
			r.note(device, func(seen sighting) sighting { return seen.after(call, time.Now()) })
			return
		}
	}
}

func (s *Service) note(device identity.DeviceID, change func(sighting) sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.found == nil {
		s.found = map[identity.DeviceID]sighting{}
	}
	s.found[device] = change(s.found[device])
}

// after believes a call only if it is recent, and later than the last that was believed. Any other may be a recording.
func (seen sighting) after(call beacon.Call, now time.Time) sighting {
	recent := func(t time.Time) bool { return now.Sub(t).Abs() <= clockTolerance }
	switch {
	case recent(call.Sent) && (call.Sent.After(seen.sent) || !recent(seen.sent)):
		return sighting{addresses: []string{hex.EncodeToString(call.Knock[:]) + "@" + call.At.String()}, sent: call.Sent, heard: now}
	case !recent(call.Sent) && !recent(seen.sent):
		seen.heard, seen.wrongClock = now, true
	}
	return seen
}
