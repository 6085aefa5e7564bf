package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A host can list a write to a device, and lose it with its disk before sending the blobs. If the author has lost it
// too, the device is left with an item that it can neither read nor pass on, and hosts take nothing that builds on it.
// So a device forgets a bare item that a current host goes on lacking. That loses no content, and if the item turns up
// it is taken again. Where versions build on it, a writer first signs an order that lets every peer place those without it.

// orphans are the bare items that a current host has been found to lack.
type orphans struct {
	// since is when each was first found so, and due are those that still were after missingAfter.
	since map[*entry]time.Time
	due   []*entry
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
		c.compare.book(e.set(), wait)
	} else {
		m.due = append(m.due, e)
		s.wakeIn(0)
	}
}

func (m *orphans) tick() {
	if len(m.due) == 0 {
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
	d.recall()
	var named []item.ID
	held := slices.Concat(d.blobs.parts, d.versions)
	for _, e := range held {
		if !lost[e.id] {
			named = append(named, d.sourcesOf(e)...)
		}
	}
	order, unlinked := item.Order{Extent: item.Missing}, false
	for _, e := range held {
		if g := d.ghosts[e.id]; lost[e.id] && (g == nil || len(g.by) == 0) {
			order.Targets = append(order.Targets, item.Target{ID: e.id, Parents: d.parentsOf(e)})
			unlinked = unlinked || slices.Contains(named, e.id)
		}
	}
	if unlinked && d.declareMissing(order) != nil {
		return
	}
	isLost := func(e *entry) bool { return lost[e.id] }
	sc.removeIf([]*document{d}, isLost)
	sc.s.n.disk.remove(sc.release(AuditForgotten, isLost))
	d.announce(ItemsErased, nil)
}

func (d *document) declareMissing(order item.Order) error {
	sc := d.scope
	stamp, err := sc.stamp(authority.Write)
	if err != nil {
		return err
	}
	first, err := sc.s.n.cfg.Store.ReadAt(d.find(order.Targets[0].ID).ref, 0, int(d.find(order.Targets[0].ID).rawSize))
	if err != nil {
		return err
	}
	listed, err := item.Parse(first)
	if err != nil {
		return err
	}
	for targets := range slices.Chunk(order.Targets, item.MaxTargets) {
		part := item.Order{Extent: item.Missing, Nonce: listed.Nonce, Targets: targets}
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
