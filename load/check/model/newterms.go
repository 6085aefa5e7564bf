package model

import "slices"

func sameAudienceAndScope(a, b *Node) bool {
	return a.Kind == Grant && b.Kind == Grant && a.Level != Hold && b.Level != Hold && a.Person == b.Person && a.ToScope == b.ToScope && a.Scope == b.Scope
}

func (s *Space) hasSeen(later, earlier *Node) bool { return s.Past(later.Past).Has(earlier) }

// replaces reports whether a revoke that names a successor is well formed (rule 25).
func (s *Space) replaces(revoke *Node) bool {
	old, successor := s.byID[revoke.Target], s.byID[revoke.Successor]
	return old != nil && successor != nil && s.hasSeen(revoke, successor) && s.hasSeen(successor, old) && sameAudienceAndScope(old, successor) && s.mayCut(revoke, old)
}

// clearsUp reports whether a cut is a host's revoke of a grant that its past has replaced (rule 3).
func (s *Space) clearsUp(cut, grant *Node) bool {
	return cut.Kind == Revoke && isHold(cut.via) && s.anyCutBefore(cut, func(earlier *Node) bool { return earlier.Successor != ID{} && earlier.Target == grant.ID })
}

// leftNothing reports whether a cut's past leaves a grant's audience none on its scope.
func (s *Space) leftNothing(cut, grant *Node) bool {
	for other := range s.Past(cut.Past).All() {
		if other.Kind == Grant && other.Person == grant.Person && other.ToScope == grant.ToScope && other.Scope == grant.Scope &&
			!s.anyCutBefore(cut, func(earlier *Node) bool { return s.kills(earlier, other) }) {
			return false
		}
	}
	return true
}

// carries applies the first half of rule 25.
func (s *Space) carries(cut, child *Node) bool {
	if cut.Successor == (ID{}) || child.via == nil {
		return false
	}
	successor := s.byID[cut.Successor]
	shares := successor.CanShare && successor.Scope == child.Scope && child.Level <= successor.Level && !child.isToScope() && (child.Team == ID{} || child.Team == successor.Team)
	return sameAudienceAndScope(child.via, successor) && (shares || s.administers(successor, child.Scope)) && !s.hasSeen(cut, child) && !s.hasSeen(child, cut)
}

// meetsNewTerms reports whether rule 24 or 25 could bear on a grant.
func (s *Space) meetsNewTerms(grant *Node) bool {
	for ; grant != nil; grant = grant.via {
		if grant.ListsGrants || slices.ContainsFunc(s.cutsAimedAt[grant.Via], func(cut *Node) bool { return cut.Successor != ID{} }) {
			return true
		}
	}
	return false
}

// falls reports whether rule 24 or 25 has a cut touch a grant. They can lead in a circle, and the least solution applies.
func (s *Space) falls(cut, grant *Node) bool {
	pair := [2]*Node{cut, grant}
	if s.asking[pair] || !s.meetsNewTerms(grant) {
		return false
	}
	s.asking[pair] = true
	defer delete(s.asking, pair)
	return s.endsOldTerms(cut, grant) || s.endsCarrier(cut, grant) && !s.keeps(cut, grant)
}

// endsOldTerms applies rule 24.
func (s *Space) endsOldTerms(cut, grant *Node) bool {
	if !grant.ListsGrants || cut.Successor != (ID{}) || s.hasSeen(cut, grant) || s.hasSeen(grant, cut) {
		return false
	}
	some := false
	for _, id := range grant.Overrides {
		switch old := s.byID[id]; {
		case old.Kind != Grant:
		case s.kills(cut, old):
			some = true
		case !s.anyCutBefore(cut, func(earlier *Node) bool { return s.kills(earlier, old) }):
			return false
		}
	}
	return some
}

func (s *Space) anyCutBefore(n *Node, suits func(*Node) bool) bool {
	for i := range n.cutsInPast.all() {
		if suits(s.cuts[i]) {
			return true
		}
	}
	return false
}

// endsCarrier applies the second half of rule 25.
func (s *Space) endsCarrier(cut, grant *Node) bool {
	return s.anyCutBefore(cut, func(earlier *Node) bool {
		return s.carries(earlier, grant) && s.kills(cut, s.byID[earlier.Successor]) && (s.touches(earlier, grant.via) || s.endsCarrier(earlier, grant))
	})
}

// leavesSay reports whether a cut replaces a grant with one that may cut as much (rule 26).
func (s *Space) leavesSay(cut, grant *Node) bool {
	successor := s.byID[cut.Successor]
	return successor != nil && cut.Target == grant.ID &&
		(successor.Level == Admin || successor.CanShare && grant.Level != Admin && (grant.Team == ID{} || grant.Team == successor.Team))
}

// endsSay reports whether a cut ends the right to cut by a grant (rules 4, 26 and 27).
func (s *Space) endsSay(cut, grant *Node) bool {
	var from func(grant, after *Node) bool
	from = func(grant, after *Node) bool {
		return s.kills(cut, grant) && !s.leavesSeat(cut, grant) && (!s.leavesSay(cut, grant) || from(s.byID[cut.Successor], cut)) || s.anyCutBefore(cut, func(earlier *Node) bool {
			return s.leavesSay(earlier, grant) && s.kills(earlier, grant) && !s.leavesSeat(earlier, grant) && (after == nil || s.hasSeen(earlier, after)) && from(s.byID[earlier.Successor], earlier)
		})
	}
	return from(grant, nil)
}
