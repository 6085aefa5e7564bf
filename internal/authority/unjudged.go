package authority

import "slices"

// OnlyRemoves reports whether all that a record does is take access from people or devices, so that an admin can undo it by letting
// them in again. That is not so of one that changes the hosts, or that ends grants which an admin has adopted. It need not be held.
func (g *Graph) OnlyRemoves(r *Record) bool {
	for range g.adoptionsAgainst(r) {
		return false
	}
	switch r.kind {
	case KindRevoke:
		target := g.Record(r.Target())
		return target != nil && target.Level() != Hold
	case KindRemove:
		return !slices.ContainsFunc(g.GrantsTo(r.Audience()), func(x Grant) bool { return x.Level == Hold })
	case KindRetire:
		return !slices.Contains(slices.Concat(g.Hosts(), g.FormerHosts()), r.Chain().Device())
	}
	return false
}

// KeptByRetire reports whether a signed retire of a grant's device keeps the grant, and is neither late nor void.
func (g *Graph) KeptByRetire(grant *Record) bool {
	for _, e := range g.enrolmentsOf(grant.Signer()) {
		for c := range e.retires {
			if slices.Contains(c.record.Keep(), grant.id) && !g.isLate(c) {
				return true
			}
		}
	}
	return false
}
