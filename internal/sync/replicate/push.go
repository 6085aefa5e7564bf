package replicate

import (
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// spread passes a newly held item on. A host pushes what a device gave it to
// everyone, and what another host gave it to its own devices. A device pushes to
// everyone that it reconciles with. Those with another way to get it are only told of it.
func (s *space) spread(e *entry, m *protocol.Item, from *channel) {
	flags := m.Flags &^ (protocol.WantReceipt | protocol.Copy)
	fed := from != nil && from.feed.fromCarrier()
	if fed {
		s.routes.fedAt = s.n.now
	}
	onHosts := from != nil && (from.host || fed || m.Flags&protocol.Copy != 0) // They have it another way.
	copies := from == nil && s.routes.worthCopies(m)
	if from == nil && (e.kind == item.Version || e.kind == item.Note && len(s.graph.Hosts()) == 0) {
		flags |= protocol.WantReceipt
	}
	relayed := &protocol.Item{Flags: flags, Item: m.Item, Payload: m.Payload}
	feeds := s.host && goesByFeed(m)
	if feeds {
		s.steering.noteLive(m)
	}
	for _, c := range s.channels {
		addressed := e.kind == item.Envelope && (c.host || c.link.peer == m.Item.To) && c.shares(e.scope.main)
		if !addressed && !c.shares(e.set()) && (!feeds || !c.opener || !c.feed.takesFeed()) {
			continue
		}
		c.compare.bookRoutine(e.set())
		switch {
		case copies && c.mode != protocol.Full && c.host && c.usable():
			c.queue.push(e, &protocol.Item{Flags: protocol.Live | protocol.Copy, Item: m.Item, Payload: m.Payload})
		case from != nil && c.link.peer == from.link.peer, c.mode == protocol.Quiet, fed && c.host:
		case c.feed.takesFeed() && feeds:
			if c.link.peer != m.Item.Author {
				c.queue.push(e, relayed)
			}
		case feeds && c.feed.isReader() && c.feed.feeding.using != nobody && len(c.hints.list) < protocol.MaxIDs:
			c.hints.add(e, flags, false)
		case c.mode != protocol.Full:
			if !c.opener {
				c.hints.add(e, flags, !onHosts)
			}
		case c.backlog.previewOf(e.scope) != nil:
			c.backlog.previewOf(e.scope).offer(e, relayed)
		case flags&protocol.Repair != 0 && (c.host || !addressed):
			c.lag.leaveToComparison(e.set())
		case onHosts && c.host:
			c.hints.add(e, flags, false)
		default:
			c.queue.push(e, relayed)
		}
	}
}

func (c *channel) want(ids []item.ID) { c.send(controlLane, &protocol.Want{IDs: ids}) }

// wantNew is want for items of which even the listing is news.
func (c *channel) wantNew(ids []item.ID) {
	c.send(controlLane, &protocol.Want{MayBeBare: true, IDs: ids})
}
