package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// intake takes the items that come on a channel. It screens each before the signature is checked, and again afterwards.
type intake struct{ channel *channel }

// accepts reports whether this node takes items and questions about a scope from the other end.
func (in *intake) accepts(sc *history.Scope) bool {
	c := in.channel
	s := c.space
	if sc == nil || !sc.Held || c.membership == authority.Stranger {
		return false
	}
	return c.shares(sc.Main) || s.graph.EverHeld(c.link.peer, sc.ID)
}

// screen deals with an item that needs no checking, and reports whether this is not one.
func (in *intake) screen(m *protocol.Item) bool {
	in.channel.link.n.recent.Take(in.channel.link.n.now, m)
	isNew := in.isNew(m)
	if s := in.channel.space; !isNew && s != nil {
		s.swarm.came(m.Item, in.channel)
	}
	return isNew
}

func (in *intake) isNew(m *protocol.Item) bool {
	c := in.channel
	s, it := c.space, m.Item
	if s != nil && s.relaying {
		return !it.Stub && c.feed.isNewsToRelay(m)
	}
	if s == nil || s.graph == nil || it.Space != s.id || !in.accepts(s.ByScope[it.Scope]) ||
		(it.Kind == item.Envelope && it.To != s.n.self && !it.ForOwners() && !s.host) {
		c.link.n.stats.Refused++
		return false
	}
	if c.compare.progressed(m.Flags); it.Stub {
		return !s.ByScope[it.Scope].Condemns(it) && in.screenStub(m, s.EntryOf(it))
	}
	switch {
	case m.Flags&protocol.Ahead != 0:
		return c.mayPreview()
	case c.remnants.wants(m):
		return true
	case c.remnants.refusesErased(m):
		return false
	}
	e := s.EntryOf(it)
	if m.Flags&protocol.Bare != 0 && !lacksCopies(m) {
		return in.screenBare(m, e)
	}
	if e == nil || e.Damaged || e.Bare() || e.Stub {
		return true
	}
	c.receipts.acknowledge(e, m, false)
	if goesByFeed(m) {
		s.routes.cameTwice(c)
	}
	c.skipHeld(e)
	return false
}

// onItem takes a verified item, and then any that were waiting for it.
func (in *intake) onItem(m *protocol.Item) error {
	s := in.channel.space
	if err := in.take(m); err != nil || s == nil {
		return err
	}
	s.swarm.came(m.Item, in.channel)
	s.parked.retry()
	return nil
}

func (in *intake) take(m *protocol.Item) error {
	c := in.channel
	if !in.screen(m) { // Things may have changed while it was being verified.
		return nil
	}
	s, it := c.space, m.Item
	if s.relaying {
		return s.relay.passOn(m, c)
	}
	if s.passOnRetirements() {
		return in.take(m)
	}
	if m.Flags&protocol.Ahead != 0 {
		return s.previews.take(c, m)
	}
	sc := s.ByScope[it.Scope]
	if in.awaitsBlobs(it) {
		return in.onBlobs(m)
	}
	if s.lacksAny(it.Heads) {
		s.overtakers.hold(c, m)
		c.compare.book(sc.Main, pace.RetryEvery) // The sender may no longer show this node all of its records.
		return nil
	}
	if entitled := s.entitled(it); !entitled && s.late.undecided { // The sender may know that a cut is void.
		c.compare.book(sc.Main, pace.RetryEvery)
		return nil
	} else if !entitled {
		return errNotEntitled
	} else if s.expiries.refuses(it, c.link.peer) {
		return nil
	}
	if it.Kind == item.Envelope && sc.IsSpent(it.Epoch, it.To, it.Rank, it.Parents) {
		if !c.shares(sc.Main) { // A dismissed host need not keep it.
			c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{it.ID}})
		}
		return nil
	}
	if c.remnants.wants(m) {
		return c.remnants.salvage(m)
	}
	missing, err := s.Lacking(it)
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		c.space.parked.add(c, m, missing)
		return nil
	}
	// A former host may hold the only copy of everything, so only the quotas bound it.
	if !c.shares(sc.Main) && !c.feed.fromCarrier() && !slices.Contains(s.graph.FormerHosts(), c.link.peer) && !c.space.rations.mayHandOver(c, sizeOf(m)) {
		return errOverBudget
	}
	e, err := s.keep(m, c)
	if err != nil {
		s.n.stats.Refused++
		return nil //nolint:nilerr // The standing says NoRoom, and the connection is still good.
	}
	turnOf(e.Set()).extend(c, sizeOf(m))
	if m.Flags&protocol.Live == 0 {
		s.fresh.Receive(s.n.now)
	}
	s.n.stats.ItemsReceived++
	if m.Flags&protocol.Bare == 0 {
		s.n.stats.BlobsReceived += uint64(len(it.Blobs))
	}
	c.receipts.acknowledge(e, m, true)
	return nil
}

// screenBare is screen for an item that comes without its blobs. Its entry may be nil.
func (in *intake) screenBare(m *protocol.Item, e *history.Entry) bool {
	c := in.channel
	if m.Flags != fedRepair {
		m.Flags = m.Flags&protocol.Live | protocol.Bare | protocol.Bulk | protocol.Repair
	}
	switch {
	case !c.host && !c.feed.fromCarrier() || c.space.host, e != nil && (e.Stub || e.Damaged && !e.Bare()):
		in.askWhole(m.Item)
		return false
	case e != nil && !e.Damaged:
		c.space.backfill.listed(e, m.Flags&protocol.Live != 0, m.Flags&protocol.Live != 0)
		return false
	}
	return true
}

// awaitsBlobs reports whether an item is here, and lacks only its blobs.
func (in *intake) awaitsBlobs(it *item.Item) bool {
	e := in.channel.space.EntryOf(it)
	return e != nil && e.Bare() && !e.Damaged && !it.Stub
}

// onBlobs takes the blobs of an item that is here. The ID covers their hashes, so the signature plays no part.
func (in *intake) onBlobs(m *protocol.Item) error {
	c := in.channel
	if !in.screen(m) || !in.awaitsBlobs(m.Item) {
		return nil
	}
	s := c.space
	e := s.EntryOf(m.Item)
	if s.backfill.borrow(e, m, c) != nil {
		s.room.refuse(len(m.Payload))
		return nil //nolint:nilerr // The standing says NoRoom, and the connection is still good.
	}
	s.n.stats.BlobsReceived += uint64(len(m.Item.Blobs))
	c.receipts.acknowledge(e, m, false)
	for _, other := range s.channels {
		if other.feed.supplier() != c.feed.supplier() && (!other.host || !c.host) { // It may have compared while this node had nothing to send.
			other.compare.book(e.Set(), pace.RetryEvery)
		}
	}
	return nil
}

// askWhole follows a bare item that cannot be stored so. Its sender counts it as delivered, so the comparison that brought it proves nothing.
func (in *intake) askWhole(it *item.Item) {
	c := in.channel
	s := c.space
	if c.want([]item.ID{it.ID}); s.EntryOf(it) == nil && in.accepts(s.ByScope[it.Scope]) {
		s.parked.dropped(c, s.ByScope[it.Scope])
	}
}
