package check

import (
	"encoding/json"
	"fmt"
	"slices"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/history"
)

// A version may be destroyed only if the workload gave it up: it asked for it to be erased, or typed on from it
// and was told that later typing was saved. That is known from the journal, never from what a peer signed.

// Erasure is a request to erase some versions.
type Erasure struct {
	Versions []item.ID
	// Confirmed is set if the peer has just said so.
	Confirmed bool
}

// Erasing records a request before it is made, and again once it is confirmed.
func (j *Journal) Erasing(x Erasure) { j.appendJSON(evErasing, x) }

// givenUp is what the machine's workload has allowed to be destroyed.
type givenUp struct {
	// since is when each version was first given up, and confirmed has those whose erasure was confirmed.
	since     map[key]int64
	confirmed map[key]bool
	// parents are those that orders give for their targets, which no peer of this machine may have seen.
	parents map[key][]item.ID
}

func newGivenUp() givenUp {
	return givenUp{map[key]int64{}, map[key]bool{}, map[key][]item.ID{}}
}

func (g givenUp) takeErasure(at int64, data []byte) error {
	var x Erasure
	if err := json.Unmarshal(data, &x); err != nil {
		return fmt.Errorf("an erasure in a history: %w", err)
	}
	for _, version := range x.Versions {
		k := keyOf(version)
		g.note(k, at)
		g.confirmed[k] = g.confirmed[k] || x.Confirmed
	}
	return nil
}

// note reports whether that is earlier than was known.
func (g givenUp) note(version key, at int64) bool {
	first, known := g.since[version]
	if known && first <= at {
		return false
	}
	g.since[version] = at
	return true
}

// supersede gives up the saves of typing that led to a write, from when that was reported as saved.
func (m *machine) supersede(w *write) {
	for at := w.savedAt; at != never && w.TypedOn != (item.ID{}); {
		k := keyOf(w.TypedOn)
		if w = m.writes[k]; w == nil || w.TypedOn == (item.ID{}) || !m.givenUp.note(k, at) {
			return
		}
	}
}

// mayGo reports whether the workload had given a version up by some time.
func (m *machine) mayGo(c *content, by int64) bool {
	since, ok := m.givenUp.since[keyOf(c.ID)]
	return ok && since <= by
}

// orders is what the erasures that one peer has held name.
type orders struct {
	// items are all their targets, those of orders that destroy nothing included.
	items map[item.ID]bool
	// The signers of those that destroy an item, or a whole document.
	againstItem     map[item.ID][]identity.DeviceID
	againstDocument map[item.ResourceID][]identity.DeviceID
}

func newOrders() orders {
	return orders{map[item.ID]bool{}, map[item.ID][]identity.DeviceID{}, map[item.ResourceID][]identity.DeviceID{}}
}

func (o orders) add(c *content) {
	if c.Kind != item.Erasure {
		return
	}
	order, _ := item.ParseOrder(c.Sealed) // Parse has checked it.
	for _, target := range order.Targets {
		if o.items[target.ID] = true; order.Extent != item.Missing {
			o.againstItem[target.ID] = append(o.againstItem[target.ID], c.Author)
		}
	}
	if order.Extent == item.WholeDocument {
		resource := item.AnchorOf(c.Space, c.Scope).Resource(order.Nonce)
		o.againstDocument[resource] = append(o.againstDocument[resource], c.Author)
	}
}

// signers returns the devices that have ordered an item destroyed.
func (o orders) signers(c *content) []identity.DeviceID {
	if !c.Kind.OfDocument() {
		return nil
	}
	return slices.Concat(o.againstItem[c.ID], o.againstDocument[c.Resource])
}

func (m *machine) wroteHere(c *content) bool { return m.peers[keyOf(c.Author)] != nil }

// excused reports whether a peer that holds some orders may be without a version at some time. What the workload has
// given up is known only on the author's machine. So elsewhere only the author's own order counts, which that machine judges.
func (m *machine) excused(c *content, held orders, at int64) bool {
	signers := held.signers(c)
	if m.wroteHere(c) {
		return len(signers) > 0 && m.mayGo(c, at)
	}
	return slices.Contains(signers, c.Author)
}

// ordered judges an erasure that a peer has just signed, whether or not anyone carries it out. Each of
// that peer's versions that it names must have been given up already.
func (r *replay) ordered(e history.Event, erasure *content) {
	order := newOrders()
	order.add(erasure)
	for _, c := range r.items {
		if c.Kind == item.Version && c.Author == erasure.Author && len(order.signers(c)) > 0 {
			r.found.expect(r.machine.mayGo(c, e.At), NothingLost, "peer %v ordered %v destroyed, which nobody had asked to erase", r.name(), short(c.ID))
		}
	}
}

// destroyed judges an item that a peer has given up for an erasure. Whether the versions
// that stay still have their blobs shows when they are read back.
func (r *replay) destroyed(e history.Event, c *content) {
	m := r.machine
	allowed := m.excused(c, r.orders, e.At)
	if c.Kind != item.Version {
		allowed = len(r.orders.signers(c)) > 0 && (c.Kind == item.Part && !m.builtOn(c) ||
			slices.ContainsFunc(r.items, func(v *content) bool {
				return v.Kind == item.Version && v.Resource == c.Resource && m.excused(v, r.orders, e.At)
			}))
	}
	r.found.expect(allowed, NothingLost, "peer %v destroyed %v, of kind %d, which nobody had asked to erase", r.name(), short(c.ID), c.Kind)
	if _, before := r.destroyedAt[c]; !before && c.Author == r.peer.device {
		r.destroyedAt[c] = e.At
	}
	delete(r.held, c)
	r.copies.set(c, false)
}

// forgotten judges an item that a peer no longer lists.
func (r *replay) forgotten(c *content) {
	r.found.expect(r.copies.bare[c], NothingLost, "peer %v forgot %v, and had its blobs", r.name(), short(c.ID))
	delete(r.held, c)
	r.copies.set(c, false)
}

// judgeErased checks that a version whose erasure was confirmed has left every holder, and its disk.
func judgeErased(c *content, holders []standing, found tally) {
	for _, st := range holders {
		found.expect(!st.held[c] && !st.listed[c], ExactHoldings, "peer %v still holds the erased version %v", short(st.Device), short(c.ID))
		st.mu.Lock()
		st.erased = append(st.erased, c)
		st.mu.Unlock()
	}
}

// judgeErasedBytes looks on a peer's disk for a sample of those.
func judgeErasedBytes(w *witness, found tally) {
	for _, c := range w.erased[max(0, len(w.erased)-maxErasedSought):] {
		if file, err := searchHome(w.Home, c.signature()); err != nil {
			found.gap(err, ExactHoldings)
		} else {
			found.expect(file == "", ExactHoldings, "peer %v still has the erased version %v on its disk", short(w.Device), short(c.ID))
		}
	}
}

// builtOn reports whether a version needs a part, through any others, and is saved or is another machine's.
func (m *machine) builtOn(part *content) bool {
	return slices.ContainsFunc(part.space.items, func(c *content) bool {
		if c.Resource != part.Resource || c.Kind != item.Version {
			return false
		} else if w := m.writes[keyOf(c.ID)]; m.wroteHere(c) && (w == nil || w.savedAt == never) {
			return false
		}
		for c != nil && c != part && len(c.Needs) > 0 {
			c = m.items[keyOf(c.Needs[0])]
		}
		return c == part
	})
}

// goneBy reports whether a version had been given up, and its author had destroyed it, by some time.
func (t *trial) goneBy(c *content, deadline int64) bool {
	at, destroyed := t.destroyedAt[c]
	return destroyed && at <= deadline && t.machine.mayGo(c, at)
}
