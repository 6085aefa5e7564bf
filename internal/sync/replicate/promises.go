package replicate

import (
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// After a partition a host compares with every host of the other side, and each finds the same backlog.
// So each names what it is about to send, and is told to skip what another has named first.

// promises are the items that another host has said are coming on a channel.
type promises struct {
	channel *channel
	items   map[*history.ItemSet]map[item.ID]bool
}

// announce names items of a backlog that have just been queued for a host.
func (q *sendQueue) announce(queued []*outgoing) {
	var names pace.Batches[*history.Scope, item.ID]
	for _, o := range queued {
		if q.channel.host && o.entry.WorthListing() && o.flags&protocol.WantReceipt == 0 {
			names.Add(o.entry.Scope, o.entry.ID)
		}
	}
	names.Each(func(sc *history.Scope, ids []item.ID) {
		q.channel.send(storedLane, &protocol.Coming{Scope: sc.ID, IDs: ids})
	})
}

// holds reports whether the start of a backlog waits for another host to say what to skip. A short one would have gone before the answer came.
func (p *promises) holds(o *outgoing) bool {
	c, s := p.channel, p.channel.space
	return o.lane == bulkLane && c.host && s.host && c.theirs&protocol.Ready != 0 && o.listable && !o.pushed && o.entry.WorthListing() &&
		c.link.writer.offsetOf(bulkLane, o) == 0 && len(s.graph.Hosts()) > 2 && !s.due(o.queuedAt.Add(c.link.liveness.hedgeTime(minHedge)))
}

// tick ends that wait.
func (p *promises) tick() {
	if c := p.channel; c.host && c.space.host && len(c.queue.lanes[bulkLane]) > 0 && !c.queue.laden {
		c.wake()
	}
}

// of returns what is promised of a set. A promise ends with its comparison, which is given up if nothing arrives.
func (p *promises) of(set *history.ItemSet) map[item.ID]bool {
	if p.items[set] == nil || !p.channel.link.well() || p.channel.compare.sets[set.Slot].until.IsZero() {
		return nil
	}
	return p.items[set]
}

// isPromised reports whether some of a set is coming. Comparing it with another peer would find the same again.
func (s *space) isPromised(set *history.ItemSet) bool {
	return s.host && slices.ContainsFunc(s.channels, func(c *channel) bool { return c.promises.of(set) != nil })
}

// promiser returns the host that an item is coming from, or nil.
func (s *space) promiser(id item.ID) *channel {
	for _, c := range s.channels {
		for set := range c.promises.items {
			if c.promises.of(set)[id] {
				return c
			}
		}
	}
	return nil
}

func (p *promises) onComing(m *protocol.Coming) {
	c := p.channel
	s := c.space
	sc := s.ByScope[m.Scope]
	if sc == nil || !c.shares(sc.Main) || !s.host {
		return
	}
	var skipped []item.ID
	promised := false
	for _, id := range m.IDs {
		switch e, other := s.Item(id), s.promiser(id); {
		case e != nil && e.Scope == sc && e.HasBlobs():
			skipped = append(skipped, id)
		case s.fresh.Phase() != freshness.Running: // A host that is starting must hear all of it from whoever it counts on, and takes turns instead.
		case other != nil && other != c && other.promises.of(sc.Main)[id]:
			skipped = append(skipped, id)
			promised = true
		case c.host && len(p.items[sc.Main]) < maxExpected:
			if p.items[sc.Main] == nil {
				collect.Put(&p.items, sc.Main, map[item.ID]bool{})
			}
			p.items[sc.Main][id] = true
		}
	}
	if promised { // The end of this comparison will not prove that those have come.
		c.compare.setAside(sc.Main)
	}
	c.skip(sc, skipped)
}

// end follows the end of a set's comparison.
func (p *promises) end(set *history.ItemSet) {
	if p.items[set] != nil {
		delete(p.items, set)
		p.channel.space.wakeIn(0)
	}
}

// skip tells the other end not to send some items that it may have queued.
func (c *channel) skip(sc *history.Scope, ids []item.ID) {
	if c.withRelay() { // A reader tells a relay nothing of content, so its host does.
		c = c.feed.supplier()
	}
	if len(ids) > 0 {
		c.send(controlLane, &protocol.Skip{Scope: sc.ID, IDs: ids})
	}
}

// skipHeld follows an item that has come a second time. If it is large, the sender is working through a queue that another
// peer has overtaken. Salvages that were asked for go whole, as does the rest between hosts, so more of those would fill its uplink for long.
func (c *channel) skipHeld(again *history.Entry) {
	sc := again.Scope
	behind := c.host && c.space.host && c.theirs&protocol.Lagging != 0
	costly := func(e *history.Entry) bool { return largeSalvage(e) || behind && e.Size > uplink.SmallWrite }
	if !costly(again) || !c.shares(sc.Main) {
		return
	}
	var held []item.ID
	for _, e := range slices.Backward(sc.Entries) {
		if e != again && costly(e) && e.Whole() && len(held) < protocol.MaxIDs {
			held = append(held, e.ID)
		}
	}
	c.skip(sc, held)
}

func largeSalvage(e *history.Entry) bool {
	return e.Kind == item.Salvage && e.BlobSize() > item.TargetPayload
}

func (q *sendQueue) onSkip(m *protocol.Skip) {
	skipped := make(map[item.ID]bool, len(m.IDs))
	for _, id := range m.IDs {
		skipped[id] = true
	}
	q.channel.follower.noteHad(m.IDs...)
	q.channel.unforward(m.IDs)
	// A host that skips what another has promised may hold it bare, and have asked for the blobs.
	blobsToo := !q.channel.host
	for _, e := range q.channel.space.Entries(m.IDs) {
		if blobsToo {
			delete(q.channel.backlog.owed, e)
		}
	}
	q.drop(func(o *outgoing) bool {
		return o.isItem() && skipped[o.id()] && (blobsToo || !o.backfill) && o.flags&protocol.WantReceipt == 0
	})
}
