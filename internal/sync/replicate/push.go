package replicate

import (
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// way is how the other end of a channel learns of a newly held item.
type way uint8

const (
	// unshared is an item that it may not have, and needless one that it has, or has no use for now.
	unshared way = iota
	needless
	byPush
	// byCopy is a push from the author to a host that is not its primary.
	byCopy
	// byHint is for one that should get it another way, and byUrgentHint if that way may be dead.
	byHint
	byUrgentHint
	byPreview
	byComparison
)

// wayOf decides that for an item that came on a channel, or with nil is this node's own. A host pushes what a device gave it
// to everyone, and what another host gave it to its own devices. A device pushes to everyone that it reconciles with.
func (c *channel) wayOf(m *protocol.Item, from *channel) way {
	s, it := c.space, m.Item
	sc := s.byScope[it.Scope]
	feeds := goesByFeed(m) && c.feed.takesFeed()
	if it.Kind.Carried() && c.swamped() && c.backlog.previewOf(sc) == nil { // A preview that has begun is kept up to date.
		return needless
	}
	if s.relaying {
		if feeds && c.link.peer != it.Author && s.holds(c.link.peer, sc) {
			return byPush
		}
		return unshared
	}
	envelope := it.Kind == item.Envelope
	addressed := envelope && (c.host || c.link.peer == it.To) && c.shares(sc.main)
	if !addressed && (envelope && !c.shares(sc.sealed) || !envelope && !c.shares(sc.main)) && (!feeds || !c.opener) {
		return unshared
	}
	fed := from != nil && from.feed.fromCarrier()
	onHosts := from != nil && (from.host || fed || m.Flags&protocol.Copy != 0) // They have it another way.
	switch {
	case from == nil && c.mode != protocol.Full && c.host && c.usable() && s.routes.worthCopies(m):
		return byCopy
	case from != nil && c.link.peer == from.link.peer, c.mode == protocol.Quiet, fed && c.host, feeds && c.link.peer == it.Author, !feeds && c.mode != protocol.Full && c.opener:
		return needless
	case feeds:
		return byPush
	case c.mode == protocol.Full && c.backlog.previewOf(sc) != nil: // A carrier's copy is of no use without its history.
		return byPreview
	case s.host && goesByFeed(m) && c.feed.isReader() && c.feed.feeding.using != nobody && len(c.hints.list) < protocol.MaxIDs:
		return byHint
	case c.mode != protocol.Full && !onHosts:
		return byUrgentHint
	case c.mode != protocol.Full:
		return byHint
	case m.Flags&protocol.Repair != 0 && (c.host || !addressed) && !c.lacksRepairs(sc):
		return byComparison
	case onHosts && c.host:
		return byHint
	}
	return byPush
}

// lacksRepairs reports whether the other end is a reader that was in step with this host, and so lacks what the host has just found that it lacked.
// Live writes build on those items, and would wait for a comparison.
func (c *channel) lacksRepairs(sc *scope) bool {
	return c.space.host && c.feed.isReader() && c.shares(sc.main) && c.compare.sets[sc.main.slot].settled() &&
		c.lag.unsentSince.IsZero() && c.queue.length(bulkLane) < maxPushedRepairs
}

// spread passes on an item that has just been stored, or on a relay, where it has no entry, received.
func (s *space) spread(e *entry, m *protocol.Item, from *channel) {
	if from != nil && from.feed.fromCarrier() {
		s.routes.fedAt = s.n.now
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
	piecesFor := s.streams.finish(relayed, from == nil)
	for _, c := range s.channels {
		c.publicNews.add(m.Item)
		way := c.wayOf(m, from)
		if way != unshared && e != nil {
			c.compare.bookRoutine(e.set())
		}
		switch way {
		case unshared, needless:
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
			c.backlog.previewOf(e.scope).offer(e, relayed)
		case byComparison:
			c.lag.leaveToComparison(e.set())
		}
	}
}

func (c *channel) want(ids []item.ID) { c.send(controlLane, &protocol.Want{IDs: ids}) }
