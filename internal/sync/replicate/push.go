package replicate

import (
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// way is how the other end of a channel learns of a newly held item.
type way uint8

const (
	// unshared is an item that it may not have, and needless one that it has, or has no use for now.
	unshared way = iota
	needless
	byPush
	// byFeed is for a follower, which is sent it or a mark.
	byFeed
	// byCopy is a push from the author to a host that is not its primary.
	byCopy
	// byHint is for one that should get it another way, and byUrgentHint if that way may be dead.
	byHint
	byUrgentHint
	// byName is for a peer in a swarm, which asks for it unless another has named it first.
	byName
	byPreview
	byComparison
)

// wayOf decides that for an item that came on a channel, or with nil is this node's own. A host pushes what a device gave it
// to everyone, and what another host gave it to its own devices. A device pushes to everyone that it reconciles with, but in a swarm.
func (c *channel) wayOf(m *protocol.Item, from *channel, inFeed bool) way {
	s, it := c.space, m.Item
	sc := s.ByScope[it.Scope]
	feeds := inFeed && c.feed.takesFeed()
	if s.relaying {
		if feeds && s.holds(c.link.peer, sc) {
			return byFeed
		}
		return unshared
	}
	envelope := it.Kind == item.Envelope
	addressed := envelope && (c.host || c.link.peer == it.To) && c.shares(sc.Main)
	if !addressed && (envelope && !c.shares(sc.Sealed) || !envelope && !c.shares(sc.Main)) && (!feeds || !c.opener) {
		return unshared
	}
	fed := from != nil && from.feed.fromCarrier()
	onHosts := from != nil && (from.host || fed || m.Flags&protocol.Copy != 0) // They have it another way.
	switch {
	case from == nil && c.mode != protocol.Full && c.host && c.usable() && s.routes.worthCopies(m):
		return byCopy
	case c == from, // Another link to the same peer may be of a later run, which has lost its disk.
		c.mode == protocol.Quiet, fed && c.host, !feeds && c.mode != protocol.Full && c.opener:
		return needless
	case feeds:
		return byFeed
	case c.mode == protocol.Full && c.backlog.previewOf(sc) != nil: // A carrier's copy is of no use without its history.
		return byPreview
	case inFeed && c.feed.isReader() && (m.Flags&protocol.Repair == 0 || c.lacksRepairs(sc)):
		return byFeed
	case c.mode != protocol.Full && !onHosts:
		return byUrgentHint
	case c.mode != protocol.Full:
		return byHint
	case !envelope && s.swarm.names(c, from) && !c.view().Withholds(c.link.peer, it):
		return byName
	case m.Flags&protocol.Repair != 0 && (c.host || !addressed) && (it.Kind.Carried() || !c.lacksRepairs(sc)):
		return byComparison
	case onHosts && c.host:
		return byHint
	case s.host && c.host && from != nil && it.Kind.Carried() && m.Flags&(protocol.Live|protocol.Bulk) == 0 && sizeOf(m) > uplink.SmallWrite && !s.n.uplink.Swift():
		return byComparison // This host had to ask for it, so the others may have too.
	}
	return byPush
}

// lacksRepairs reports whether the other end is a reader that was in step with this host, and so lacks what the host has just found that it lacked.
// Live writes build on those items, and would wait for a comparison.
func (c *channel) lacksRepairs(sc *history.Scope) bool {
	return c.space.host && c.feed.isReader() && c.shares(sc.Main) && c.compare.sets[sc.Main.Slot].settled() &&
		c.lag.unsentSince.IsZero() && c.queue.length(bulkLane) < maxPushedRepairs
}

// spread passes on an item that has just been stored, or on a relay, where it has no entry, received.
func (s *space) spread(e *history.Entry, m *protocol.Item, from *channel) {
	if withhold(e) {
		return
	}
	if s.host && from != nil && from.host && m.Item.Kind.Carried() && m.Flags&(protocol.Live|protocol.Bulk) == 0 {
		// It was fetched as a parent. Whoever got a hint at it would take it for a new write, and pass it on ahead of those that are.
		m = &protocol.Item{Flags: protocol.Bulk | protocol.Repair, Item: m.Item, Payload: m.Payload}
	}
	if from != nil && (from.feed.fromCarrier() || from == s.routes.liveSource()) {
		s.routes.fedAt = s.n.now
	}
	if from == nil && m.Item.Kind == item.Version {
		s.n.lending.wroteAt = s.n.now
		s.n.recent.Take(s.n.now, m)
	}
	relayed := &protocol.Item{Flags: m.Flags &^ (protocol.WantReceipt | protocol.Copy), Item: m.Item, Payload: m.Payload}
	if kind := m.Item.Kind; from == nil && (kind == item.Version || kind == item.Note && len(s.graph.Hosts()) == 0) {
		relayed.Flags |= protocol.WantReceipt
	}
	if (s.host || s.relaying) && goesByFeed(m) {
		s.steering.noteLive(m)
	} else if from != nil && goesByFeed(m) {
		s.routes.notePulse()
	}
	st, piecesFor := s.streams.finish(relayed, from == nil)
	inFeed := s.feed.takes(m)
	if inFeed {
		passed := &protocol.Item{Flags: m.Flags & (protocol.Live | protocol.Bare), Item: m.Item, Payload: m.Payload}
		if passed.Flags&protocol.Live == 0 {
			passed.Flags |= protocol.Repair
		}
		s.feed.add(e, passed, passed.Flags, st, from)
		defer s.feed.trim()
	}
	var named []*channel
	for _, c := range s.channels {
		c.publicNews.add(m.Item)
		way := c.wayOf(m, from, inFeed)
		if way != unshared && e != nil {
			c.compare.expectSum(e.Set())
		}
		switch way {
		case unshared, needless:
		case byFeed:
			c.follower.extend()
		case byPush:
			pieces := piecesFor(c)
			for _, p := range pieces {
				c.queue.pushPiece(e, p)
			}
			if pieces == nil {
				c.queue.push(e, relayed)
			}
		case byCopy:
			c.queue.push(e, &protocol.Item{Flags: protocol.Live | protocol.Copy, Item: m.Item, Payload: m.Payload})
		case byHint, byUrgentHint:
			c.hints.add(e, relayed.Flags, way == byUrgentHint)
		case byPreview:
			c.backlog.previewOf(e.Scope).offer(e, relayed)
		case byComparison:
			c.lag.leaveToComparison(e.Set())
		case byName:
			named = append(named, c)
		}
	}
	if s.host && e != nil {
		s.pushed.add(e, m.Flags)
	}
	if len(named) > 0 {
		s.swarm.offer(e, relayed, named, from == nil)
	}
}

func (c *channel) want(ids []item.ID) { c.send(controlLane, &protocol.Want{IDs: ids}) }
