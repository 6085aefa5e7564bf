package replicate

import (
	"cmp"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// remnants deals with the erased items that the other end of a channel still has.
type remnants struct{ channel *channel }

// orHeld returns the held items among some, and for a keeper's questions and answers the remnants too.
func (rs *remnants) orHeld(named []item.ID) []*history.Entry {
	c := rs.channel
	list := c.space.Entries(named)
	if len(list) == len(named) {
		return list
	}
	for _, sc := range c.space.Scopes {
		for _, e := range sc.Erasures.Limbo {
			if e.IsRemnant() && sc.IsKeeper(c.link.peer) && slices.Contains(named, e.ID) {
				list = append(list, e)
			}
		}
	}
	return list
}

// CopyRemnants makes a blind salvage of those of a document that writers have had time to see to.
func (er *Eraser) CopyRemnants(space authority.SpaceID, resource item.ResourceID) error {
	n := er.node
	var due []history.Location
	n.lock()
	if d := n.history.OpenDocument(space, resource); d != nil && d.Scope.VouchLevel() != authority.None {
		for _, e := range d.Remnants() {
			if slices.ContainsFunc(d.OrdersOn(e.ID), func(o *history.Order) bool { return n.now.Sub(o.Took) >= history.WritersSalvageWithin }) {
				due = append(due, e.Location())
			}
		}
	}
	n.unlock()
	for _, at := range due {
		it, blobs, err := n.Reader.read(at)
		n.lock()
		switch e := at.Entry; {
		case !e.IsRemnant(): // Nor is one that the disk has lost.
			err = nil
		case err == nil:
			err = e.Doc.CopyBlind(it, blobs)
		}
		n.unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// askFor comes before any answer about a version, so that the other end does not let go of the scope on that.
func (rs *remnants) askFor(e *history.Entry) {
	c := rs.channel
	if sc := e.Scope; e.Kind == item.Version && !c.shares(sc.Main) && sc.IsKeeper(c.link.n.self) && len(e.Doc.Doubted()) > 0 {
		c.send(controlLane, &protocol.Receipt{Copies: protocol.Short, IDs: []item.ID{e.ID}})
	}
}

// keepsBlobsOf reports whether this node is a keeper, and an item that it is offered a remnant or the original of a copy.
func (rs *remnants) keepsBlobsOf(it *item.Item) bool {
	c := rs.channel
	d := c.space.Documents[it.Resource]
	return d != nil && len(it.Blobs) > 0 && d.Scope.ID == it.Scope && d.MayNeed(it.ID) && d.Scope.Condemns(it) && d.Scope.IsKeeper(c.link.n.self)
}

// wants reports whether to copy an erased item that has come. What a comparison brings is not copied:
// its sender has yet to hear of the erasure, and will then judge whether what it holds can mend anything.
func (rs *remnants) wants(m *protocol.Item) bool {
	c := rs.channel
	if m.Flags&protocol.Bare != 0 || !rs.keepsBlobsOf(m.Item) {
		return false
	}
	d := c.space.Documents[m.Item.Resource]
	return !d.HasCopyOf(m.Item.ID) && (m.Flags&protocol.Repair == 0 || !c.shares(d.Scope.Main))
}

// awaits reports whether the other end must keep an erased item for now.
func (rs *remnants) awaits(it *item.Item) bool {
	c := rs.channel
	durable := func(e *history.Entry) bool { return !e.Erased && e.Ref <= c.link.n.disk.durable }
	return rs.keepsBlobsOf(it) && !slices.ContainsFunc(c.space.Documents[it.Resource].Copies[it.ID], durable)
}

// salvage copies the blobs of a verified item. A sender that hands over hears that it may let go once the copy is
// durable. By its next offer an admin may have trimmed the copy, and it would be asked for the item without end.
func (rs *remnants) salvage(m *protocol.Item) error {
	c := rs.channel
	s := c.space
	d := s.Documents[m.Item.Resource]
	if !c.shares(d.Scope.Main) && !c.delivery().fromCarrier() && !slices.Contains(s.graph.FormerHosts(), c.link.peer) && !c.space.rations.mayHandOver(c, sizeOf(m)) {
		return errOverBudget
	}
	if d.CopyBlind(m.Item, m.Payload) != nil {
		s.n.stats.Refused++
	} else if copies := d.Copies[m.Item.ID]; len(copies) > 0 && !c.shares(d.Scope.Main) && d.ErasedForGood(m.Item) {
		c.receipts.oweGone(m.Item.ID, copies[len(copies)-1])
	}
	return nil
}

// offerWhole adds all of a document to the hand-over, for a host that has said Short.
func (h *handOver) offerWhole(d *history.Document, host identity.DeviceID) {
	if h == nil || d == nil || slices.Contains(h.short[d], host) {
		return
	}
	d.Recall()
	collect.Put(&h.short, d, append(h.short[d], host))
	for _, e := range slices.Concat(d.Versions, d.Blobs.Parts, d.Remnants()) {
		delete(h.known, e)
	}
	h.tips = h.owed(d.Scope)
	h.retry.Start(spaceOf(d.Scope.Space).wakeIn(0))
}

// owed returns the tips, and all of the documents that a host is short of.
func (h *handOver) owed(sc *history.Scope) []*history.Entry {
	list := slices.DeleteFunc(sc.Tips(), func(e *history.Entry) bool { return h.short[e.Doc] != nil })
	for _, e := range slices.Concat(sc.Entries, sc.Erasures.Limbo) {
		// Borrowed blobs on which no receipt rests, and which are only a part, would keep erased text and mend nothing.
		if h.short[e.Doc] != nil && !e.BeyondHandOver() && (!e.Droppable() || e.Doc.Blobs.Absent == 0) {
			list = append(list, e)
		}
	}
	if h.byHost {
		return append(sc.BesidesDocuments(), list...)
	}
	return append(sc.UnsavedTrust(), list...)
}

// isShort reports whether a host has said Short of any document.
func (h *handOver) isShort(host identity.DeviceID) bool {
	for _, hosts := range h.short {
		if slices.Contains(hosts, host) {
			return true
		}
	}
	return false
}

// gone counts a holder's word that an item need not be kept, unless another in reach has asked for it.
func (h *handOver) gone(e *history.Entry, by *channel) {
	if h == nil {
		return
	}
	s := by.space
	asked := func(c *channel) bool {
		return slices.Contains(h.short[e.Doc], c.link.peer) && c.usable() && s.holds(c.link.peer, e.Scope)
	}
	if asked(by) || !slices.ContainsFunc(s.channels, asked) {
		h.confirmed(e, by, protocol.Twice|protocol.OnMost)
	}
}

// refusesErased reports whether an item has been erased. A peer that is handing over hears that it need not keep it.
func (rs *remnants) refusesErased(m *protocol.Item) bool {
	c := rs.channel
	sc := c.space.ByScope[m.Item.Scope]
	if !sc.Condemns(m.Item) {
		return false
	}
	if m.Item.Kind == item.Erased { // It may have come before an order that it names.
		c.delivery().fetchAgain(sc.Main, pace.RetryEvery)
	}
	g := c.space.graph
	d := cmp.Or(c.space.Documents[m.Item.Resource], &history.Document{Scope: sc})
	if c.host || len(g.Hosts()) == 0 && g.DeviceLevel(c.link.peer, sc.ID) == authority.Admin {
		orders := d.OrdersOn(m.Item.ID)
		if slices.ContainsFunc(orders, func(o *history.Order) bool { return o.Entry.Archived && o.MayLapse() }) {
			d.Thaw()
			orders = d.OrdersOn(m.Item.ID)
		}
		for _, o := range orders {
			o.Lapse()
		}
		return sc.Condemns(m.Item)
	}
	if !c.shares(sc.Main) && !rs.awaits(m.Item) && d.ErasedForGood(m.Item) {
		c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{m.Item.ID}})
	}
	return true
}
