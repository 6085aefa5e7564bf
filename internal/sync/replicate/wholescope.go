package replicate

import (
	"maps"
	"slices"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// An order for a whole scope needs nothing of what it destroys. So archived versions stay where they are, out of
// sight, until it is carried out, and are then given up together. Thinnings and their reports outlive the order
// and share the archive with the versions, so in a scope that has archived any, the versions are recalled instead.

// archivesOnlyContent reports whether the scope has archived items, and all belong to documents.
func (sc *scope) archivesOnlyContent() bool {
	return sc.past != nil && !sc.past.entombed && sc.past.reports == nil
}

// condemned reports whether an owner's order for the whole scope is hidden or in force.
func (sc *scope) condemned() bool {
	return slices.ContainsFunc(sc.erasures.whole, func(o *order) bool { return sc.s.graph == nil || o.reaches(sc.s.n.self) })
}

// destroyUnindexed gives up the documents' items that are not in memory, and returns those of their entries in the store that the archive does not list.
func (sc *scope) destroyUnindexed() (refs []store.Ref) {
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
	if !sc.archivesOnlyContent() {
		sc.recall(sc.documents)
		sc.remove(sc.documents)
		return refs
	}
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
	for _, c := range s.channels {
		c.queue.drop(func(o *outgoing) bool { return o.entry != nil && o.entry.erased && !o.remnant })
	}
	s.n.Budget.grew()
	return refs
}
