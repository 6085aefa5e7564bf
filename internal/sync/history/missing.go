package history

import (
	"errors"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/store"
)

// A host can list a write to a device, and lose it with its disk before sending the blobs. If the author has lost it
// too, the device is left with an item that it can neither read nor pass on, and hosts take nothing that builds on it.
// A host's lack proves nothing, so while that is a latest version the device keeps it, and calls no earlier one current.
// Where versions build on it, a writer signs an order that lets every peer place those without it. The device then forgets
// the bare items that a current host goes on lacking. That loses no content, and if one turns up it is taken again.
// A comparison only raises the suspicion, since a busy host's half of it can be a minute old. The host must also refuse a request.
//
// A disk can damage an item, and so can all of them. A writer whose damaged copy nobody has replaced signs the same
// order for the sake of the later versions. It keeps that copy, of which some blobs may still be good.

// Orphans are the bare items that a current host has been found to lack.
type Orphans struct {
	// since is when each was first found so. asked are those that still were after MissingAfter, and due those of them that were then refused.
	since map[*Entry]time.Time
	asked map[*Entry]bool
	due   []*Entry
	// damaged are the documents with an item that has been found damaged here, and reviewAt is when to look at them.
	damaged  []*Document
	reviewAt time.Time
	// strandedAt is when to look at the items that lack one which the store has lost.
	strandedAt time.Time
}

func (m *Orphans) noteDamage(d *Document) {
	m.damaged, m.reviewAt = append(collect.Remove(m.damaged, d), d), d.Scope.Space.effects.WakeIn(MissingAfter)
}

// reviewDamage waits until the other peers have had their turn to replace the items.
func (m *Orphans) reviewDamage() {
	if len(m.damaged) == 0 || !m.damaged[0].Scope.Space.effects.Due(m.reviewAt) {
		return
	}
	s := m.damaged[0].Scope.Space
	m.damaged = slices.DeleteFunc(m.damaged, func(d *Document) bool {
		return d.Damaged == 0 || !d.Scope.Held || d.Scope.VouchLevel() != authority.Write ||
			s.auth.State() == freshness.Current && d.passOver(func(e *Entry) bool { return e.Damaged }) == nil
	})
	if len(m.damaged) > 0 {
		m.reviewAt = s.effects.WakeIn(MissingAfter)
	}
}

// Lacked follows the finding that a current host lacks a bare item. It returns how long to wait before looking again.
// With no wait left, the host is to be asked for the blobs.
func (m *Orphans) Lacked(e *Entry) time.Duration {
	s := e.Scope.Space
	first, found := m.since[e]
	if !found || s.n.process.Now().Sub(first) > 3*MissingAfter { // It may have had it in between.
		first = s.n.process.Now()
		collect.Put(&m.since, e, first)
		delete(m.asked, e)
	}
	wait := MissingAfter - s.n.process.Now().Sub(first)
	if wait <= 0 {
		collect.Put(&m.asked, e, true)
	}
	return wait
}

// Refused follows a current host's word that it cannot send a bare item's blobs.
func (m *Orphans) Refused(e *Entry) {
	if s := e.Scope.Space; m.asked[e] && s.n.process.Now().Sub(m.since[e]) <= 4*MissingAfter {
		m.due = append(m.due, e)
		s.effects.WakeIn(0)
	}
	delete(m.asked, e)
}

// Tick gives up the items that no peer has supplied in time.
func (m *Orphans) Tick(s *Space) {
	m.reviewStranded(s)
	if m.reviewDamage(); len(m.due) == 0 {
		return
	}
	var lost pace.Batches[*Document, *Entry]
	for _, e := range m.due {
		if e.Bare() && !e.Erased && e.Scope.Held {
			lost.Add(e.Doc, e)
		}
	}
	m.due = nil
	lost.Each((*Document).forgetMissing)
	maps.DeleteFunc(m.since, func(e *Entry, _ time.Time) bool { return e.Erased || !e.Bare() })
	maps.DeleteFunc(m.asked, func(e *Entry, _ bool) bool { return m.since[e].IsZero() })
}

func (d *Document) forgetMissing(list []*Entry) {
	sc, lost := d.Scope, map[item.ID]bool{}
	for _, e := range list {
		lost[e.ID] = true
	}
	isLost := func(e *Entry) bool { return lost[e.ID] }
	if d.passOver(isLost) != nil || d.endsIn(isLost) {
		return
	}
	sc.RemoveIf([]*Document{d}, isLost)
	sc.Space.n.disk.Remove(sc.Release(observe.AuditForgotten, isLost))
	d.Announce(observe.ItemsErased, nil)
	sc.Space.effects.Doubt(sc) // The host may have got them since it answered.
}

// endsIn reports whether one of some versions is a head, or has nothing built on it.
func (d *Document) endsIn(some func(*Entry) bool) bool {
	builtOn := map[item.ID]bool{}
	for _, e := range d.Versions {
		for _, parent := range e.Links {
			builtOn[parent.ID] = true
		}
	}
	return slices.ContainsFunc(d.Heads, some) || slices.ContainsFunc(d.Versions, func(e *Entry) bool { return some(e) && !builtOn[e.ID] })
}

// passOver signs an order that links past some items, if others build on them.
func (d *Document) passOver(isLost func(*Entry) bool) error {
	d.Recall()
	var kept *Entry
	named := map[item.ID]bool{}
	held := slices.Concat(d.Blobs.Parts, d.Versions)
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
		if g := d.ghosts[e.ID]; isLost(e) && (g == nil || len(g.by) == 0) {
			order.Targets = append(order.Targets, item.Target{ID: e.ID, Parents: d.parentsOf(e)})
			unlinked = unlinked || named[e.ID]
		}
	}
	if !unlinked {
		return nil
	}
	err := d.declareMissing(order, kept.ID, kept.Ref, kept.RawSize)
	if errors.Is(err, ErrDamaged) {
		kept.SetDamaged(true)
	}
	return err
}

// declareMissing signs an order. It takes the document's nonce from an item that is whole.
func (d *Document) declareMissing(order item.Order, whole item.ID, ref store.Ref, rawSize uint32) error {
	sc := d.Scope
	stamp, err := sc.Stamp(authority.Write)
	if err != nil {
		return err
	}
	listed, err := sc.Space.n.ReadStoredItem(whole, ref, rawSize)
	if err != nil {
		return err
	}
	for targets := range slices.Chunk(order.Targets, item.MaxTargets) {
		part := item.Order{Extent: item.Missing, Nonce: listed.Nonce, Targets: targets, Guessed: order.Guessed}
		it, err := item.Sign(sc.Space.n.cfg.Device, item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: part.Encode()})
		if err == nil {
			err = sc.Space.effects.Publish(it, nil, false)
		}
		if err != nil {
			return err
		} else if sc.Erasures.Orders[it.ID].Stage != Linking {
			return ErrNoRoom
		}
	}
	return nil
}
