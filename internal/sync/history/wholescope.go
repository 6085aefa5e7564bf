package history

import (
	"maps"
	"slices"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/store"
)

// An order for a whole scope needs nothing of what it destroys. So archived versions stay where they are, out of
// sight, until it is carried out, and are then given up together. The thinnings go with them, and so does
// each report that names no other held order. That is all that the archive holds.

// isOfThinning reports whether an item is such an order or report.
func (x *Erasures) isOfThinning(it *item.Item) bool {
	if it.Kind == item.Erasure {
		order, _ := item.ParseOrder(it.Sealed) // Parse has checked it.
		return order.Extent == item.Thinned
	}
	return it.Kind == item.Erased && x.onlyThinnings(it.Needs...)
}

func (x *Erasures) onlyThinnings(orders ...item.ID) bool {
	return !slices.ContainsFunc(orders, func(id item.ID) bool { return x.Orders[id] != nil && x.Orders[id].Extent != item.Thinned })
}

// Condemned reports whether an owner's order for the whole scope is hidden or in force.
func (sc *Scope) Condemned() bool {
	return slices.ContainsFunc(sc.Erasures.whole, func(o *Order) bool { return sc.Space.auth.Graph() == nil || o.reaches(sc.Space.n.self) })
}

// destroyRest gives up all that goes with the documents but for what is in limbo. It returns those of its entries in the store that the archive does not list.
func (sc *Scope) destroyRest() (refs []store.Ref) {
	s := sc.Space
	for lacked, list := range s.Stranded { // A start in the middle of this finds versions without their parents.
		s.Stranded[lacked] = slices.DeleteFunc(list, func(st layout.Stored) bool {
			doomed := st.Item.Scope == sc.ID && st.Item.Kind.OfDocument()
			if doomed {
				refs = append(refs, st.Ref)
			}
			return doomed
		})
	}
	maps.DeleteFunc(s.Stranded, func(_ item.ID, list []layout.Stored) bool { return len(list) == 0 })
	if sc.remove(sc.Documents); sc.Past != nil {
		refs = append(refs, sc.destroyArchived()...)
	}
	refs = append(refs, sc.destroyThinnings()...)
	s.effects.WithdrawErased()
	s.n.process.SizeChanged()
	return refs
}

func (sc *Scope) destroyArchived() (refs []store.Ref) {
	s := sc.Space
	for next := sc.Past.FirstSeq; s.n.cfg.Audited && next != 0; {
		var page []*Entry
		page, next = sc.EntriesFrom(next, EverySeq)
		for _, e := range page {
			if e.Archived {
				s.n.process.Audit(observe.Audit{Kind: observe.AuditDestroyed, Space: s.id, Scope: sc.ID, ID: e.ID})
			}
		}
	}
	for _, e := range sc.forgetPast() {
		refs = append(refs, e.Refs()...)
	}
	sc.Past, sc.Hashes, sc.Main.Digest = nil, nil, digest.Set{}
	for _, e := range sc.Entries {
		if e.Set() == sc.Main && !e.Damaged {
			sc.Main.Digest.AddNew(e.Rank, e.ID)
		}
	}
	return refs
}

func (sc *Scope) destroyThinnings() (refs []store.Ref) {
	x := &sc.Erasures
	for _, e := range sc.KeysAndNotes {
		switch o := x.Orders[e.ID]; {
		case o != nil && o.Extent == item.Thinned:
			if o.forget(); o.enactedAt != 0 {
				refs = append(refs, o.enactedAt)
			}
		case e.Kind == item.Erased && x.onlyThinnings(x.reported[e]...):
			x.forgetReport(e)
		default:
			continue
		}
		e.leave()
		refs = append(refs, e.Ref)
		sc.Space.n.process.Audit(observe.Audit{Kind: observe.AuditDestroyed, Space: sc.Space.id, Scope: sc.ID, ID: e.ID})
	}
	sc.Entries, sc.KeysAndNotes = slices.DeleteFunc(sc.Entries, IsErased), slices.DeleteFunc(sc.KeysAndNotes, IsErased)
	return refs
}
