package replicate

import (
	"slices"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A peer that has lost a scope hears of no erasures and can sign no salvage. Yet it may have the last
// copy of erased blobs that a version in its hand-over uses. So a host that finds such a version exposed
// says Short, the peer offers all of the document, and the host salvages the blobs of the erased items.
// The items themselves, with their names and keys, are not kept.

// remnants deals with the erased items that the other end of a channel still has.
type remnants struct{ channel *channel }

// askFor comes before any answer about a version, so that the other end does not let go of the scope on that.
func (rs *remnants) askFor(e *entry) {
	if e.kind == item.Version && rs.neededOf(e.doc) {
		rs.channel.send(controlLane, &protocol.Receipt{Copies: protocol.Short, IDs: []item.ID{e.id}})
	}
}

func (rs *remnants) neededOf(d *document) bool {
	return rs.channel.space.host && d != nil && !rs.channel.shares(d.scope.main) && len(d.unspared()) > 0
}

// is reports whether an item is erased and has blobs that an exposed version may need,
// for which there is no copy here that passes a test.
func (rs *remnants) is(it *item.Item, suffices func(carrier *entry) bool) bool {
	d := rs.channel.space.documents[it.Resource]
	return rs.neededOf(d) && d.scope.id == it.Scope && d.scope.condemns(it) && slices.ContainsFunc(it.Origins(), func(o item.Origin) bool {
		return !slices.ContainsFunc(d.salvaged[o], func(p blobAt) bool { return !p.carrier.erased && suffices(p.carrier) })
	})
}

func (rs *remnants) wants(m *protocol.Item) bool {
	return m.Flags&protocol.Bare == 0 && rs.is(m.Item, func(*entry) bool { return true })
}

// awaits reports whether the other end must keep an erased item for now.
func (rs *remnants) awaits(it *item.Item) bool {
	return rs.is(it, func(carrier *entry) bool { return carrier.ref <= rs.channel.link.n.disk.durable })
}

// salvage copies the blobs of a verified item. The sender offers it again, and hears then that it may let go.
func (rs *remnants) salvage(m *protocol.Item) error {
	c := rs.channel
	s, sc := c.space, c.space.byScope[m.Item.Scope]
	if !c.feed.fromCarrier() && !slices.Contains(s.graph.FormerHosts(), c.link.peer) && !c.space.rations.mayHandOver(c, sizeOf(m)) {
		return errOverBudget
	}
	body := item.Body{Kind: item.Salvage, Nonce: m.Item.Nonce, Blobs: m.Item.Blobs}
	for _, origin := range m.Item.Origins() {
		body.Sealed = origin.Append(body.Sealed)
	}
	var it *item.Item
	var err error
	if body.Stamp, err = sc.stamp(sc.vouchLevel()); err == nil {
		it, err = item.Sign(s.n.cfg.Device, body)
	}
	if err != nil || s.publish(it, m.Payload, len(m.Payload) > item.TargetPayload) != nil {
		s.n.stats.Refused++
	}
	s.n.disk.wantSync()
	return nil
}

// offerWhole adds all of a document to the hand-over, for a host that has said Short.
func (h *handOver) offerWhole(d *document, host identity.DeviceID) {
	if h == nil || d == nil || slices.Contains(h.short[d], host) {
		return
	}
	put(&h.short, d, append(h.short[d], host))
	for _, e := range slices.Concat(d.versions, d.blobs.parts) {
		delete(h.safe, e)
	}
	h.tips = h.owed(d.scope)
	h.retry.start(d.scope.s, 0)
}

// owed returns the tips, and all of the documents that a host is short of.
func (h *handOver) owed(sc *scope) []*entry {
	list := slices.DeleteFunc(sc.tips(), func(e *entry) bool { return h.short[e.doc] != nil })
	for _, e := range sc.entries {
		if h.short[e.doc] != nil && !e.beyondHandOver() {
			list = append(list, e)
		}
	}
	return list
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
		h.confirmed(e, by, protocol.Twice)
	}
}

// refusesErased reports whether an item has been erased. A peer that is handing over hears that it need not keep it.
func (rs *remnants) refusesErased(m *protocol.Item) bool {
	c := rs.channel
	sc := c.space.byScope[m.Item.Scope]
	if !sc.condemns(m.Item) {
		return false
	}
	final := func(o *order) bool { return o.stage >= enacted && o.reaches(m.Item.Author) }
	d := c.space.documents[m.Item.Resource]
	if !c.shares(sc.main) && !rs.awaits(m.Item) && (slices.ContainsFunc(sc.erasures.whole, final) || d != nil && slices.ContainsFunc(d.ordersOn(m.Item.ID), final)) {
		c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{m.Item.ID}})
	}
	return true
}

// awaitsSalvageOf reports whether the other end wrote an exposed version, this item or one before
// it. Until what that needs has been salvaged, the item is not saved.
func (rs *remnants) awaitsSalvageOf(e *entry) bool {
	return e.kind == item.Version && e.signer.device == rs.channel.link.peer && slices.ContainsFunc(e.doc.unspared(), func(x *entry) bool {
		return x.signer.device == e.signer.device && x.seq <= e.seq
	})
}
