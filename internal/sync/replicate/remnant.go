package replicate

import (
	"cmp"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A remnant is an erased item whose blobs a version in doubt may need. No peer destroys one. It stays in limbo until
// the doubt ends, or a blind salvage has all its blobs. The copy has no names or keys, and an admin's device trims it later.
//
// A host or a writer makes that copy itself. Any other peer offers its remnants to a keeper: a host, or where there are
// none a writer. One that has lost the scope hears of no erasures, so a keeper that finds a version of its hand-over
// in doubt says Short, is offered all of the document, and says Gone of each erased item once the copy is on its disk.

// remnants deals with the erased items that the other end of a channel still has.
type remnants struct{ channel *channel }

// mayNeed reports whether a version in doubt may use the blobs of an erased item, for all that its erasers knew.
func (d *document) mayNeed(id item.ID) bool {
	return d.anyUnspared(id, func(*entry) bool { return true })
}

func (d *document) hasCopyOf(id item.ID) bool {
	return slices.ContainsFunc(d.copies[id], func(e *entry) bool { return !e.erased })
}

func (e *entry) isRemnant() bool {
	return e.erased && e.doc != nil && e.doc.find(e.id) == e && e.blobSize() > 0 && !e.bare() && !e.damaged && e.doc.mayMend(e.id) && !e.doc.hasCopyOf(e.id)
}

func (d *document) remnants() (list []*entry) {
	for _, e := range d.scope.erasures.limbo {
		if e.doc == d && e.isRemnant() {
			list = append(list, e)
		}
	}
	return list
}

// orHeld returns the held items among some, and for a keeper's questions and answers the remnants too.
func (rs *remnants) orHeld(named []item.ID) []*entry {
	c := rs.channel
	list := c.space.entries(named)
	if len(list) == len(named) {
		return list
	}
	for _, sc := range c.space.scopes {
		for _, e := range sc.erasures.limbo {
			if e.isRemnant() && sc.isKeeper(c.link.peer) && slices.Contains(named, e.id) {
				list = append(list, e)
			}
		}
	}
	return list
}

func (sc *scope) isKeeper(device identity.DeviceID) bool {
	g := sc.s.graph
	return g.IsHost(device) || len(g.Hosts()) == 0 && g.DeviceLevel(device, sc.id) >= authority.Write
}

// seeToRemnants has this node copy them, or else asks keepers to.
func (d *document) seeToRemnants() {
	sc := d.scope
	if sc.vouchLevel() != authority.None {
		d.announce(SalvageWanted, nil)
		return
	}
	offer := ids(slices.Concat(d.doubted(), d.remnants()))
	for _, c := range sc.s.channels {
		if c.mode == protocol.Full && c.usable() && c.shares(sc.main) && sc.isKeeper(c.link.peer) {
			for batch := range slices.Chunk(offer, protocol.MaxIDs) {
				c.receipts.ask(protocol.Confirm{Scope: sc.id, IDs: batch})
			}
		}
	}
}

// CopyRemnants makes a blind salvage of those of a document that writers have had time to see to.
func (er *Eraser) CopyRemnants(space authority.SpaceID, resource item.ResourceID) error {
	n := er.node
	var due []location
	n.lock()
	if d := n.openDocument(space, resource); d != nil && d.scope.vouchLevel() != authority.None {
		for _, e := range d.remnants() {
			if slices.ContainsFunc(d.ordersOn(e.id), func(o *order) bool { return n.now.Sub(o.took) >= writersSalvageWithin }) {
				due = append(due, e.location())
			}
		}
	}
	n.unlock()
	for _, at := range due {
		it, blobs, err := n.Reader.read(at)
		n.lock()
		switch e := at.entry; {
		case !e.isRemnant(): // Nor is one that the disk has lost.
			err = nil
		case err == nil:
			err = e.doc.copyBlind(it, blobs)
		}
		n.unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *document) copyBlind(of *item.Item, blobs []byte) (err error) {
	sc := d.scope
	body := item.BlindCopy(of, ids(d.doubted()))
	if body.Stamp, err = sc.stamp(sc.vouchLevel()); err != nil {
		return err
	}
	it, err := item.Sign(sc.s.n.cfg.Device, body)
	if err != nil {
		return err
	}
	defer sc.s.n.disk.wantSync()
	return sc.s.publish(it, blobs, len(blobs) > item.TargetPayload)
}

// askFor comes before any answer about a version, so that the other end does not let go of the scope on that.
func (rs *remnants) askFor(e *entry) {
	c := rs.channel
	if sc := e.scope; e.kind == item.Version && !c.shares(sc.main) && sc.isKeeper(c.link.n.self) && len(e.doc.doubted()) > 0 {
		c.send(controlLane, &protocol.Receipt{Copies: protocol.Short, IDs: []item.ID{e.id}})
	}
}

// keepsBlobsOf reports whether this node is a keeper, and an item that it is offered a remnant or the original of a copy.
func (rs *remnants) keepsBlobsOf(it *item.Item) bool {
	c := rs.channel
	d := c.space.documents[it.Resource]
	return d != nil && len(it.Blobs) > 0 && d.scope.id == it.Scope && d.mayNeed(it.ID) && d.scope.condemns(it) && d.scope.isKeeper(c.link.n.self)
}

// wants reports whether to copy an erased item that has come. What a comparison brings is not copied:
// its sender has yet to hear of the erasure, and will then judge whether what it holds can mend anything.
func (rs *remnants) wants(m *protocol.Item) bool {
	c := rs.channel
	if m.Flags&protocol.Bare != 0 || !rs.keepsBlobsOf(m.Item) {
		return false
	}
	d := c.space.documents[m.Item.Resource]
	return !d.hasCopyOf(m.Item.ID) && (m.Flags&protocol.Repair == 0 || !c.shares(d.scope.main))
}

// awaits reports whether the other end must keep an erased item for now.
func (rs *remnants) awaits(it *item.Item) bool {
	c := rs.channel
	durable := func(e *entry) bool { return !e.erased && e.ref <= c.link.n.disk.durable }
	return rs.keepsBlobsOf(it) && !slices.ContainsFunc(c.space.documents[it.Resource].copies[it.ID], durable)
}

// salvage copies the blobs of a verified item. A sender that hands over hears that it may let go once the copy is
// durable. By its next offer an admin may have trimmed the copy, and it would be asked for the item without end.
func (rs *remnants) salvage(m *protocol.Item) error {
	c := rs.channel
	s := c.space
	d := s.documents[m.Item.Resource]
	if !c.shares(d.scope.main) && !c.delivery().fromCarrier() && !slices.Contains(s.graph.FormerHosts(), c.link.peer) && !c.space.rations.mayHandOver(c, sizeOf(m)) {
		return errOverBudget
	}
	if d.copyBlind(m.Item, m.Payload) != nil {
		s.n.stats.Refused++
	} else if copies := d.copies[m.Item.ID]; len(copies) > 0 && !c.shares(d.scope.main) && d.erasedForGood(m.Item) {
		c.receipts.oweGone(m.Item.ID, copies[len(copies)-1])
	}
	return nil
}

func (d *document) erasedForGood(it *item.Item) bool {
	return slices.ContainsFunc(d.ordersOn(it.ID), func(o *order) bool { return o.stage >= enacted && o.reaches(it.Author) })
}

// offerWhole adds all of a document to the hand-over, for a host that has said Short.
func (h *handOver) offerWhole(d *document, host identity.DeviceID) {
	if h == nil || d == nil || slices.Contains(h.short[d], host) {
		return
	}
	d.recall()
	put(&h.short, d, append(h.short[d], host))
	for _, e := range slices.Concat(d.versions, d.blobs.parts, d.remnants()) {
		delete(h.known, e)
	}
	h.tips = h.owed(d.scope)
	h.retry.start(d.scope.s, 0)
}

// owed returns the tips, and all of the documents that a host is short of.
func (h *handOver) owed(sc *scope) []*entry {
	list := slices.DeleteFunc(sc.tips(), func(e *entry) bool { return h.short[e.doc] != nil })
	for _, e := range slices.Concat(sc.entries, sc.erasures.limbo) {
		// Borrowed blobs on which no receipt rests, and which are only a part, would keep erased text and mend nothing.
		if h.short[e.doc] != nil && !e.beyondHandOver() && (!e.droppable() || e.doc.blobs.absent == 0) {
			list = append(list, e)
		}
	}
	if h.byHost {
		return append(sc.besidesDocuments(), list...)
	}
	return append(sc.unsavedTrust(), list...)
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
func (h *handOver) gone(e *entry, by *channel) {
	if h == nil {
		return
	}
	s := by.space
	asked := func(c *channel) bool {
		return slices.Contains(h.short[e.doc], c.link.peer) && c.usable() && s.holds(c.link.peer, e.scope)
	}
	if asked(by) || !slices.ContainsFunc(s.channels, asked) {
		h.confirmed(e, by, protocol.Twice|protocol.OnMost)
	}
}

// refusesErased reports whether an item has been erased. A peer that is handing over hears that it need not keep it.
func (rs *remnants) refusesErased(m *protocol.Item) bool {
	c := rs.channel
	sc := c.space.byScope[m.Item.Scope]
	if !sc.condemns(m.Item) {
		return false
	}
	if m.Item.Kind == item.Erased { // It may have come before an order that it names.
		c.delivery().fetchAgain(sc.main, retryEvery)
	}
	g := c.space.graph
	d := cmp.Or(c.space.documents[m.Item.Resource], &document{scope: sc})
	if c.host || len(g.Hosts()) == 0 && g.DeviceLevel(c.link.peer, sc.id) == authority.Admin {
		orders := d.ordersOn(m.Item.ID)
		if slices.ContainsFunc(orders, func(o *order) bool { return o.entry.archived && o.mayLapse() }) {
			d.thaw()
			orders = d.ordersOn(m.Item.ID)
		}
		for _, o := range orders {
			o.lapse()
		}
		return sc.condemns(m.Item)
	}
	if !c.shares(sc.main) && !rs.awaits(m.Item) && d.erasedForGood(m.Item) {
		c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{m.Item.ID}})
	}
	return true
}
