package model

import "slices"

// approved applies rule 11.
func (s *Space) approved(n *Node) bool {
	return len(n.Follows) > 0 && !slices.ContainsFunc(n.Follows, func(id ID) bool {
		before := s.byID[id]
		deciders, need := before.Owners, len(before.Owners)/2+1
		if len(before.Trustees) > 0 {
			deciders, need = before.Trustees, before.Need
		}
		for _, person := range n.Approvers {
			if slices.Contains(deciders, person) {
				need--
			}
		}
		return need > 0
	})
}

func (s *Space) follows(term, earlier *Node) bool {
	return term.Term == earlier.Term || slices.ContainsFunc(term.Follows, func(id ID) bool { return s.follows(s.byID[id], earlier) })
}

// unseats reports whether cut ends a person's seat in a term (rule 12).
func (s *Space) unseats(cut, term *Node, person ID) bool {
	return cut.Kind == Succession && !slices.Contains(cut.Owners, person) && !s.follows(term, cut)
}

// seats lists the terms that make a person an owner where only some of them are held.
func (s *Space) seats(person ID, held func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(s.terms), func(term *Node) bool {
		return !held(term) || !slices.Contains(term.Owners, person) ||
			slices.ContainsFunc(s.terms, func(cut *Node) bool { return held(cut) && s.unseats(cut, term, person) })
	})
}

// Owner reports whether a person owns the space.
func (v *View) Owner(person ID) bool { return len(v.space.seats(person, v.Has)) > 0 }

func (v *View) listed(person ID) bool {
	return slices.ContainsFunc(v.space.terms, func(term *Node) bool { return v.Has(term) && slices.Contains(term.Owners, person) })
}

func (n *Node) hasSeen(term *Node) bool {
	return term.Kind == Genesis || n.cutsInPast.contains(term.self)
}

// byOwner reports whether a record's past makes a person an owner.
func (s *Space) byOwner(n *Node, person ID) bool { return len(s.seats(person, n.hasSeen)) > 0 }

// endsSeatOf reports whether cut ends a seat that n's signer has by n's past.
func (s *Space) endsSeatOf(cut, n *Node) bool {
	return cut.Kind == Succession && slices.ContainsFunc(s.seats(n.signer.Person, n.hasSeen), func(term *Node) bool { return s.unseats(cut, term, n.signer.Person) })
}

// successionTouches applies rule 13.
func (s *Space) successionTouches(cut, grant *Node) bool {
	if grant.via == nil && !grant.byHosts() && s.endsSeatOf(cut, grant) && !s.Past(cut.Past).Has(grant) {
		return true
	}
	dropped := !grant.isToScope() && !slices.Contains(cut.Owners, grant.Person) &&
		slices.ContainsFunc(cut.Follows, func(id ID) bool { return slices.Contains(s.byID[id].Owners, grant.Person) })
	return dropped && !slices.ContainsFunc(s.terms, func(same *Node) bool { return same.Term == cut.Term && grant.hasSeen(same) })
}

// leavesSeat reports whether a cut knew the holder of a grant to have been made an owner while that was live (rule 27).
func (s *Space) leavesSeat(cut, grant *Node) bool {
	if grant.isToScope() || s.byOwner(grant, grant.Person) {
		return false
	}
	return slices.ContainsFunc(s.seats(grant.Person, func(term *Node) bool { return term == cut || cut.hasSeen(term) }), func(term *Node) bool {
		return term.Promotes && s.Past([]ID{term.ID}).Live(grant)
	})
}

// OwnersDevice reports whether a device is live and its person owns the space.
func (v *View) OwnersDevice(device ID) bool {
	return slices.ContainsFunc(v.space.devices[device], func(d *Node) bool { return v.Live(d) && v.Owner(d.Person) })
}
