package replicate

import (
	"maps"
	"slices"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// An order for a whole scope needs nothing of what it destroys. So archived versions stay where they are, out of
// sight, until it is carried out, and are then given up together. The thinnings go with them, and so does
// each report that names no other held order. That is all that the archive holds.

// isOfThinning reports whether an item is such an order or report.
func (x *erasures) isOfThinning(it *item.Item) bool {
	if it.Kind == item.Erasure {
		order, _ := item.ParseOrder(it.Sealed) // Parse has checked it.
		return order.Extent == item.Thinned
	}
	return it.Kind == item.Erased && x.onlyThinnings(it.Needs...)
}

func (x *erasures) onlyThinnings(orders ...item.ID) bool {
	return !slices.ContainsFunc(orders, func(id item.ID) bool { return x.orders[id] != nil && x.orders[id].Extent != item.Thinned })
}

// condemned reports whether an owner's order for the whole scope is hidden or in force.
func (sc *scope) condemned() bool {
	return slices.ContainsFunc(sc.erasures.whole, func(o *order) bool { return sc.s.graph == nil || o.reaches(sc.s.n.self) })
}

// destroyRest gives up all that goes with the documents but for what is in limbo. It returns those of its entries in the store that the archive does not list.
func (sc *scope) destroyRest() (refs []store.Ref) {
	s := sc.s
	for lacked, list := range s.stranded { // A start in the middle of this finds versions without their parents.
		s.stranded[lacked] = slices.DeleteFunc(list, func(st stored) bool {
			doomed := st.item.Scope == sc.id && st.item.Kind.OfDocument()
			if doomed {
				refs = append(refs, st.ref)
			}
			return doomed
		})
	}
	maps.DeleteFunc(s.stranded, func(_ item.ID, list []stored) bool { return len(list) == 0 })
	if sc.remove(sc.documents); sc.past != nil {
		refs = append(refs, sc.destroyArchived()...)
	}
	refs = append(refs, sc.destroyThinnings()...)
	s.delivery().withdrawErased()
	s.n.Budget.grew()
	return refs
}

func (sc *scope) destroyArchived() (refs []store.Ref) {
	s := sc.s
	for next := sc.past.FirstSeq; s.n.cfg.Audit != nil && next != 0; {
		var page []*entry
		page, next = sc.entriesFrom(next, everySeq)
		for _, e := range page {
			if e.archived {
				s.n.audit(Audit{Kind: AuditDestroyed, Space: s.id, Scope: sc.id, ID: e.id})
			}
		}
	}
	for _, e := range sc.forgetPast() {
		refs = append(refs, e.refs()...)
	}
	sc.past, sc.hashes, sc.main.digest = nil, nil, digest.Set{}
	for _, e := range sc.entries {
		if e.set() == sc.main && !e.damaged {
			sc.main.digest.AddNew(e.rank, e.id)
		}
	}
	return refs
}

func (sc *scope) destroyThinnings() (refs []store.Ref) {
	x := &sc.erasures
	for _, e := range sc.keysAndNotes {
		switch o := x.orders[e.id]; {
		case o != nil && o.Extent == item.Thinned:
			if o.forget(); o.enactedAt != 0 {
				refs = append(refs, o.enactedAt)
			}
		case e.kind == item.Erased && x.onlyThinnings(x.reported[e]...):
			x.forgetReport(e)
		default:
			continue
		}
		e.leave()
		refs = append(refs, e.ref)
		sc.s.n.audit(Audit{Kind: AuditDestroyed, Space: sc.s.id, Scope: sc.id, ID: e.id})
	}
	sc.entries, sc.keysAndNotes = slices.DeleteFunc(sc.entries, isErased), slices.DeleteFunc(sc.keysAndNotes, isErased)
	return refs
}
