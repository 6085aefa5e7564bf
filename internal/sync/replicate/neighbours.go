package replicate

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// A device that has much to fetch calls a few colleagues' devices, its neighbours, and the two ask each other for the blobs of their backlogs.
// Only records and those blobs pass between them, through the gate as ever. Neither takes the other's word for anything.

// lending is a node's service to its neighbours in all spaces.
type lending struct {
	// allowance is nil while it lends nothing.
	allowance *rate.Limiter
	// line has the neighbours that wait for blobs. Only the first is sent any, until turnEnds at most: several at once would fill the router.
	line     []*channel
	turnEnds time.Time
	// wroteAt is when this device last made a version.
	wroteAt time.Time
}

// SetLending sets the bytes a second that this device may send to its neighbours. It starts at zero, which is none.
func (n *Node) SetLending(bytesPerSecond int64) {
	n.lock()
	defer n.unlock()
	was := n.lending.allowance
	switch {
	case bytesPerSecond <= 0:
		n.lending.allowance = nil
	case was == nil:
		n.lending.allowance = rate.NewLimiter(rate.Limit(bytesPerSecond), item.TargetPayload)
	default:
		was.SetLimitAt(n.now, rate.Limit(bytesPerSecond))
	}
	for _, s := range n.order {
		if was != n.lending.allowance && slices.ContainsFunc(s.channels, (*channel).neighbourly) {
			s.wakeChannels()
		}
	}
}

// SetNeighbours answers NeighboursWanted with the devices that have announced an address in a space, which may include this one.
func (n *Node) SetNeighbours(space authority.SpaceID, devices []identity.DeviceID) {
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil && len(devices)+len(s.asking.neighbours.candidates) > 0 {
		s.asking.neighbours.candidates = rankedFor(n.self[:], devices)
		s.reroute()
	}
}

// announced returns the members that have announced an address. In a large space few have, and a call to any other goes through community peers, where it may hang.
func (nb *neighbours) announced(s *space) []identity.DeviceID {
	if s.n.now.Sub(nb.askedAt) >= otherBackoff {
		nb.askedAt = s.n.now
		s.n.emit(observe.Event{Kind: observe.NeighboursWanted, Space: s.id})
	}
	return nb.candidates
}

// neighbours are the devices that one space borrows from.
type neighbours struct {
	// seeking is set while it has a use for them. turnAt is when that changes, unless the backlog does first.
	seeking bool
	turnAt  time.Time
	// askAt is when to ask for the candidates again, or zero. A newcomer is still learning their addresses.
	askAt      time.Time
	candidates []identity.DeviceID
	// askedAt is when it last did so for want of a host.
	askedAt time.Time
	// called are those that it has opened a channel to, and tried has when each was last dialled or found unwilling.
	called []identity.DeviceID
	tried  map[identity.DeviceID]time.Time
}

// takesPart reports whether a device may be a neighbour. A guest reads only some group, or only until a date.
func (s *space) takesPart(device identity.DeviceID) bool {
	root := s.id.Root()
	person, known := s.graph.PersonOf(device)
	if !known || s.graph.Membership(device) != authority.Member || s.graph.IsHost(device) || s.graph.DeviceLevel(device, root) < authority.Read {
		return false
	}
	_, until := s.graph.Bounds(authority.Audience{Person: person}, root)
	return until == 0
}

// joinsIn reports whether this device does. What a light one holds or fetches would show what its user reads.
func (s *space) joinsIn() bool {
	n := s.n
	return !n.cfg.HostsOnly && !n.cfg.Community && !n.Budget.light && s.takesPart(n.self)
}

// watch begins and ends the borrowing.
func (nb *neighbours) watch(s *space) {
	table := &s.asking.table
	if s.due(nb.askAt) {
		nb.askAt = s.wakeIn(askForNeighboursEvery)
		s.n.emit(observe.Event{Kind: observe.NeighboursWanted, Space: s.id})
	}
	if wanted := !table.Idle() && (nb.seeking || s.Blobs.Absent >= borrowAbove && table.Planned() > 0); wanted == nb.seeking {
		nb.turnAt = time.Time{}
		return
	}
	if nb.turnAt = pace.Earlier(nb.turnAt, s.n.now.Add(borrowAfter)); !s.due(nb.turnAt) {
		return
	}
	if len(nb.candidates) > 0 {
		s.reroute()
	}
	if *nb = (neighbours{seeking: !nb.seeking, candidates: nb.keptFor(s)}); nb.seeking && s.joinsIn() {
		nb.askAt = s.wakeIn(0)
	}
}

// keptFor returns the candidates that outlast a borrowing. With a host in reach they are asked for afresh, since the user may have said no meanwhile.
func (nb *neighbours) keptFor(s *space) []identity.DeviceID {
	if s.routes.primary.serves() {
		return nil
	}
	return nb.candidates
}

// call keeps channels to the first few candidates that answer and lend. It leaves alone those that routing has another use for.
// A call shows where this device is, so it makes none unless it has announced that too.
func (nb *neighbours) call(s *space) {
	was, waiting := nb.called, 0
	if nb.called = nil; !nb.seeking || !slices.Contains(nb.candidates, s.n.self) || !s.routes.primary.serves() || !s.joinsIn() {
		return
	}
	for _, kept := range [...]bool{true, false} {
		for _, peer := range nb.candidates {
			if kept == slices.Contains(was, peer) && len(nb.called)+waiting < maxNeighbours && peer != s.n.self && s.takesPart(peer) && nb.reach(s, peer) {
				waiting++
			}
		}
	}
	if len(was) == 0 && len(nb.called) > 0 {
		s.backfill.want()
	}
}

// reach works towards a channel to one of them, and reports whether a dial that may still succeed is under way.
func (nb *neighbours) reach(s *space, peer identity.DeviceID) (dialling bool) {
	n, rt := s.n, &s.routes
	r, c := n.dialer.remote(peer), rt.openedTo(peer)
	retryAt := nb.tried[peer].Add(retryNeighbourAfter)
	switch {
	case c != nil && c.wanted, r.link != nil && !r.direct, c == nil && slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.peer == peer }):
	case c != nil && (!c.link.well() || c.theirs&protocol.Lends == 0 && n.reached(c.opened.Add(grace+c.link.liveness.allowance()))):
		collect.Put(&nb.tried, peer, n.now)
		rt.chooseAt(n.now.Add(retryNeighbourAfter))
	case c != nil, r.link != nil && (!r.link.since.Before(nb.tried[peer]) || !n.now.Before(retryAt)):
		if c == nil {
			c = r.link.open(s)
		}
		nb.called, c.wanted = append(nb.called, peer), true
		if c.setMode(protocol.Quiet); c.theirs&protocol.Lends == 0 {
			rt.chooseAt(c.opened.Add(grace + c.link.liveness.allowance()))
		}
	case !r.dialing && n.now.Before(retryAt):
		rt.chooseAt(retryAt)
	default:
		if r.waiting = append(collect.Remove(r.waiting, s), s); !r.dialing {
			collect.Put(&nb.tried, peer, n.now)
			n.dialer.dial(r, Dial{Space: s.id, Peer: peer, Direct: true})
		}
		if dialling = n.now.Before(r.at.Add(grace / 2)); dialling {
			rt.chooseAt(r.at.Add(grace / 2))
		}
	}
	return dialling
}

// neighbourly reports whether the channel is only for borrowing.
func (c *channel) neighbourly() bool {
	if c.mode != protocol.Quiet || c.host || c.space == nil || c.space.host {
		return false
	}
	if c.opener {
		return slices.Contains(c.space.asking.neighbours.called, c.link.peer)
	}
	return c.theirs&protocol.Borrows != 0
}

// lends reports whether this device would send a neighbour blobs.
func (c *channel) lends() bool {
	s := c.space
	if s.n.lending.allowance == nil || !s.joinsIn() || !s.takesPart(c.link.peer) {
		return false
	}
	earlier := 0
	for _, other := range s.channels[:max(0, slices.Index(s.channels, c))] {
		if !other.opener && other.neighbourly() {
			earlier++
		}
	}
	return c.opener || earlier < maxBorrowers
}

// neighbourClaims is what a neighbour is told, beside the usual standing.
func (c *channel) neighbourClaims() protocol.Standing {
	switch {
	case !c.neighbourly():
		return 0
	case c.lends():
		return protocol.Borrows | protocol.Lends
	}
	return protocol.Borrows
}

// lend queues the next blobs that a neighbour has asked for, once the allowance has room and this device has nothing of its own to send.
func (b *backlog) lend() {
	c := b.channel
	n := c.link.n
	if !c.lends() {
		b.forgetBlobs()
		return
	}
	ownWork := func(l *Link) bool {
		return slices.ContainsFunc(l.writer.laden, func(c *channel) bool { return c.host && l.well() })
	}
	allowance := n.lending.allowance
	if allowance.TokensAt(n.now) <= 0 || n.now.Sub(n.lending.wroteAt) < restAfterWriting || slices.ContainsFunc(n.links, ownWork) {
		c.space.asking.lendAt = c.space.wakeIn(flushGrid)
		return
	}
	if !n.lending.takeTurn(c) {
		c.space.asking.lendAt = c.space.wakeIn(flushGrid)
		return
	}
	for size := b.queueBlobs(); size > 0; size -= allowance.Burst() {
		allowance.ReserveN(n.now, min(size, allowance.Burst()))
	}
	c.markReady()
}

// takeTurn puts a neighbour in line, and reports whether its turn has come.
func (ld *lending) takeTurn(c *channel) bool {
	if !ld.turnEnds.IsZero() && (ld.line[0] == c || c.link.n.reached(ld.turnEnds)) {
		ld.endTurn(ld.line[0])
	}
	if !slices.Contains(ld.line, c) {
		ld.line = append(ld.line, c)
	}
	if !ld.turnEnds.IsZero() {
		return false
	}
	ld.line = slices.DeleteFunc(ld.line, func(other *channel) bool {
		return other != c && (other.closed || !other.neighbourly() || len(other.backlog.owed) == 0 || other.queue.length(bulkLane) > 0)
	})
	if ld.line[0] != c {
		ld.line[0].wake()
		return false
	}
	ld.turnEnds = c.link.n.now.Add(lendingTurn)
	return true
}

// endTurn follows the last blobs that were queued for a neighbour.
func (ld *lending) endTurn(c *channel) {
	if ld.turnEnds.IsZero() || ld.line[0] != c {
		return
	}
	if ld.line, ld.turnEnds = slices.Delete(ld.line, 0, 1), (time.Time{}); len(ld.line) > 0 {
		ld.line[0].wake()
	}
}

// noteLent follows the sending of an item to a neighbour.
func (c *channel) noteLent(e *history.Entry) {
	n := c.link.n
	if n.stats.BytesLent += uint64(e.Size); c.queue.length(bulkLane) == 1 {
		n.lending.endTurn(c)
	}
}

// resumeLending wakes the channels that lend has kept waiting.
func (a *asking) resumeLending() {
	if !a.space.due(a.lendAt) {
		return
	}
	a.lendAt = time.Time{}
	for _, c := range a.space.channels {
		if len(c.backlog.owed) > 0 {
			c.wake()
		}
	}
}
