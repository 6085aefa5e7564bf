package history

import (
	"maps"
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/store"
)

// Tips returns the intact versions that no intact version builds on, and the saved ones that an erasure names.
// A holder may pass over those, so that its receipt does not cover them, though the erasure never comes into force.
func (sc *Scope) Tips() []*Entry {
	sc.Recall(slices.DeleteFunc(slices.Clone(sc.Documents), func(d *Document) bool {
		return d.Blobs.Absent == 0 && d.Damaged == 0 && !slices.ContainsFunc(d.Versions, (*Entry).BeyondHandOver)
	}))
	var tips []*Entry
	for _, d := range sc.Documents {
		built, named := map[*Entry]bool{}, d.namedByOrders()
		for _, e := range slices.Backward(d.Versions) {
			if e.BeyondHandOver() {
				continue
			}
			if !built[e] || named[e.ID] && e.Saved() {
				tips = append(tips, e)
			}
			for _, parent := range e.Links {
				built[parent] = true
			}
		}
	}
	return tips
}

func (d *Document) namedByOrders() (named map[item.ID]bool) {
	for _, o := range d.Orders {
		for _, t := range o.Targets {
			collect.Put(&named, t.ID, true)
		}
	}
	return named
}

// BeyondHandOver reports whether no holder could take a version. One that is unsaved has been exported.
func (e *Entry) BeyondHandOver() bool {
	return e.Damaged || e.Erased && !e.IsRemnant() || e.Bare()
}

// BesidesDocuments returns the keys, notes, vouches and erasures that a dismissed host hands over.
// Thinnings are left out, since without one the hosts only keep more.
func (sc *Scope) BesidesDocuments() []*Entry {
	x := &sc.Erasures
	return slices.DeleteFunc(slices.Clone(sc.KeysAndNotes), func(e *Entry) bool {
		return e.BeyondHandOver() || e.Kind == item.Erasure && x.onlyThinnings(e.ID) || e.Kind == item.Erased && x.onlyThinnings(x.reported[e]...)
	})
}

// Dismissed reports whether this node was a host, and is none now.
func (s *Space) Dismissed() bool { return slices.Contains(s.auth.Graph().FormerHosts(), s.n.self) }

// SignsAsHost reports whether this node is a host whose dismissal has not been asked for. Any other has no grant to sign a vouch, a verdict or a report by.
func (s *Space) SignsAsHost() bool {
	return s.auth.Host() && slices.Contains(s.auth.Graph().Appointed(), s.n.self)
}

// ErasuresOf returns the orders that have taken items from some documents here, and the hosts' reports of them.
// A holder that has never heard of those would wait for the items, and place nothing that builds on them.
func (sc *Scope) ErasuresOf(docs map[*Document]bool) (list []*Entry) {
	reports := map[*Entry]bool{}
	for _, d := range sc.Documents {
		for _, o := range d.Orders {
			if !docs[d] || len(o.Targets) == 0 || o.Stage < Enacted && o.Stage != Linking {
				continue
			}
			list = append(list, o.Entry)
			for _, report := range o.Reports() {
				if byHostEver(report) && !reports[report] {
					list, reports[report] = append(list, report), true
				}
			}
		}
	}
	return list
}

// Erase drops a scope that is still lost. A new grant starts it from nothing.
func (sc *Scope) Erase() {
	s, n := sc.Space, sc.Space.n
	var refs []store.Ref
	for _, e := range sc.forgetPast() {
		refs = append(refs, e.Refs()...)
	}
	for _, e := range sc.Entries {
		refs = append(refs, e.Refs()...)
		e.Erased = true
		delete(s.Items, e.ID)
		s.account(e, -1)
	}
	for _, e := range sc.Erasures.Limbo {
		refs = append(refs, e.Refs()...)
	}
	for _, d := range sc.Documents {
		delete(s.Documents, d.ID)
	}
	maps.DeleteFunc(s.Envelopes, func(a Address, _ []*Entry) bool { return a.Epoch.Scope == sc })
	maps.DeleteFunc(s.Stranded, func(_ item.ID, list []layout.Stored) bool {
		if list[0].Item.Scope != sc.ID {
			return false
		}
		for _, st := range list {
			refs = append(refs, st.Ref)
		}
		return true
	})
	s.effects.WithdrawScope(sc) // It would be sent after a new grant.
	slices.Sort(refs)
	sc.contents = contents{}
	sc.Main.Digest, sc.Sealed.Digest = digest.Set{}, digest.Set{}
	n.process.Audit(observe.Audit{Kind: observe.AuditErased, Space: s.id, Scope: sc.ID})
	n.disk.Remove(Removal{Refs: refs, Lost: true, Done: func() { n.process.Emit(observe.Event{Kind: observe.ScopeErased, Space: s.id, Scope: sc.ID}) }})
	n.process.SizeChanged()
	s.effects.Reroute()
	s.effects.WakeChannels()
}
