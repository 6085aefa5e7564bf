package replicate

import (
	"errors"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// A host can list a write to a device, and lose it with its disk before sending the blobs. If the author has lost it
// too, the device is left with an item that it can neither read nor pass on, and hosts take nothing that builds on it.
// A host's lack proves nothing, so while that is a latest version the device keeps it, and calls no earlier one current.
// Where versions build on it, a writer signs an order that lets every peer place those without it. The device then forgets
// the bare items that a current host goes on lacking. That loses no content, and if one turns up it is taken again.
//
// A disk can damage an item, and so can all of them. A writer whose damaged copy nobody has replaced signs the same
// order for the sake of the later versions. It keeps that copy, of which some blobs may still be good.

// orphans are the bare items that a current host has been found to lack.
type orphans struct {
	// since is when each was first found so, and due are those that still were after missingAfter.
	since map[*entry]time.Time
	due   []*entry
	// damaged are the documents with an item that has been found damaged here, and reviewAt is when to look at them.
	damaged  []*document
	reviewAt time.Time
	// strandedAt is when to look at the items that lack one which the store has lost.
	strandedAt time.Time
}

func (m *orphans) noteDamage(d *document) {
	m.damaged, m.reviewAt = append(remove(m.damaged, d), d), d.scope.s.wakeIn(missingAfter)
}

// reviewDamage waits until the other peers have had their turn to replace the items.
func (m *orphans) reviewDamage() {
	if len(m.damaged) == 0 || !m.damaged[0].scope.s.due(m.reviewAt) {
		return
	}
	s := m.damaged[0].scope.s
	m.damaged = slices.DeleteFunc(m.damaged, func(d *document) bool {
		return d.damaged == 0 || !d.scope.held || d.scope.vouchLevel() != authority.Write ||
			s.standing.told.state == freshness.Current && d.passOver(func(e *entry) bool { return e.damaged }) == nil
	})
	if len(m.damaged) > 0 {
		m.reviewAt = s.wakeIn(missingAfter)
	}
}

// lackedBy follows the finding that the other end of a channel lacks an item.
func (m *orphans) lackedBy(c *channel, e *entry) {
	s := c.space
	if !e.bare() || e.erased || !c.host || s.host || c.theirs&protocol.Current == 0 {
		return
	}
	first, found := m.since[e]
	if !found || s.n.now.Sub(first) > 3*missingAfter { // It may have had it in between.
		first = s.n.now
		put(&m.since, e, first)
	}
	if wait := missingAfter - s.n.now.Sub(first); wait > 0 {
		c.delivery().fetchAgain(e.set(), wait)
	} else {
		m.due = append(m.due, e)
		s.wakeIn(0)
	}
}

func (m *orphans) tick(s *space) {
	m.reviewStranded(s)
	if m.reviewDamage(); len(m.due) == 0 {
		return
	}
	var lost batches[*document, *entry]
	for _, e := range m.due {
		if e.bare() && !e.erased && e.scope.held {
			lost.add(e.doc, e)
		}
	}
	m.due = nil
	lost.each((*document).forgetMissing)
	maps.DeleteFunc(m.since, func(e *entry, _ time.Time) bool { return e.erased || !e.bare() })
}

func (d *document) forgetMissing(list []*entry) {
	sc, lost := d.scope, map[item.ID]bool{}
	for _, e := range list {
		lost[e.id] = true
	}
	isLost := func(e *entry) bool { return lost[e.id] }
	if d.passOver(isLost) != nil || d.endsIn(isLost) {
		return
	}
	sc.removeIf([]*document{d}, isLost)
	sc.s.n.disk.remove(sc.release(AuditForgotten, isLost))
	d.announce(ItemsErased, nil)
	sc.s.delivery().doubt(sc) // The host may have got them since it answered.
}

// endsIn reports whether one of some versions is a head, or has nothing built on it.
func (d *document) endsIn(some func(*entry) bool) bool {
	builtOn := map[item.ID]bool{}
	for _, e := range d.versions {
		for _, parent := range e.links {
			builtOn[parent.id] = true
		}
	}
	return slices.ContainsFunc(d.heads, some) || slices.ContainsFunc(d.versions, func(e *entry) bool { return some(e) && !builtOn[e.id] })
}

// passOver signs an order that links past some items, if others build on them.
func (d *document) passOver(isLost func(*entry) bool) error {
	d.recall()
	var kept *entry
	named := map[item.ID]bool{}
	held := slices.Concat(d.blobs.parts, d.versions)
	for _, e := range held {
		if !isLost(e) {
			kept = e
			for _, id := range d.sourcesOf(e) {
				named[id] = true
			}
		}
	}
	order, unlinked := item.Order{Extent: item.Missing}, false
	for _, e := range held {
		if g := d.ghosts[e.id]; isLost(e) && (g == nil || len(g.by) == 0) {
			order.Targets = append(order.Targets, item.Target{ID: e.id, Parents: d.parentsOf(e)})
			unlinked = unlinked || named[e.id]
		}
	}
	if !unlinked {
		return nil
	}
	err := d.declareMissing(order, kept.id, kept.ref, kept.rawSize)
	if errors.Is(err, ErrDamaged) {
		kept.setDamaged(true)
	}
	return err
}

// declareMissing signs an order. It takes the document's nonce from an item that is whole.
func (d *document) declareMissing(order item.Order, whole item.ID, ref store.Ref, rawSize uint32) error {
	sc := d.scope
	stamp, err := sc.stamp(authority.Write)
	if err != nil {
		return err
	}
	listed, err := sc.s.n.readStoredItem(whole, ref, rawSize)
	if err != nil {
		return err
	}
	for targets := range slices.Chunk(order.Targets, item.MaxTargets) {
		part := item.Order{Extent: item.Missing, Nonce: listed.Nonce, Targets: targets, Guessed: order.Guessed}
		it, err := item.Sign(sc.s.n.cfg.Device, item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: part.Encode()})
		if err == nil {
			err = sc.s.publish(it, nil, false)
		}
		if err != nil {
			return err
		} else if sc.erasures.orders[it.ID].stage != linking {
			return ErrNoRoom
		}
	}
	return nil
}

// LacksLater reports whether a later version of a document is known to exist, which cannot be placed for want of an earlier one.
func (rd *Reader) LacksLater(space authority.SpaceID, resource item.ResourceID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	d := n.anyDocument(space, resource)
	return d != nil && d.lacksLater()
}

func (d *document) lacksLater() bool {
	s, resource := d.scope.s, d.id
	awaited := func(id item.ID) bool { return s.item(id) == nil && !d.isGhost(id) && !d.erasedID(id) }
	for lacked, dropped := range s.parked.givenUp {
		if dropped.resource == resource && awaited(lacked) && awaited(dropped.id) {
			return true
		}
	}
	for _, list := range s.stranded {
		if slices.ContainsFunc(list, func(st stored) bool {
			return st.item.Kind == item.Version && st.item.Resource == resource && awaited(st.item.ID)
		}) {
			return true
		}
	}
	return false
}
