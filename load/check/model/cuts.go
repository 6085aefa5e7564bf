package model

import "slices"

// mayCut applies rule 3.
func (s *Space) mayCut(cut, grant *Node) bool {
	if s.byOwner(cut, cut.signer.Person) || isGrantTo(grant, cut.signer.Person) {
		return true
	}
	if cut.via == nil {
		return false
	}
	for a := grant.via; a != nil; a = a.via {
		if a == cut.via {
			return true
		}
	}
	return (s.administers(cut.via, grant.Scope) || leads(cut.via, grant)) && grant.Level != Hold && grant.Level != Admin
}

// fenced applies rule 4.
func (s *Space) fenced(cut, grant *Node) bool {
	if cut.via != nil && !s.founded(cut.via) && (cut.via == grant || s.Past(grant.Past).Has(cut.via)) { // It counts as its own cut.
		return true
	}
	for i := range grant.cutsInPast.all() {
		earlier := s.cuts[i]
		if retires(earlier, cut.signer) || cut.via != nil && s.endsSay(earlier, cut.via) || s.endsSeatOf(earlier, cut) {
			return true
		}
	}
	return false
}

// retires reports whether cut kills a device record (rule 7).
func retires(cut, device *Node) bool {
	return cut.Kind == Retire && slices.Contains(device.Chain, cut.key())
}

// touches reports whether cut hits the grant itself.
func (s *Space) touches(cut, grant *Node) bool {
	return s.aimsAt(cut, grant) || s.hasNewTerms && s.falls(cut, grant)
}

// aimsAt applies rules 3, 4, 5, 7 and 13.
func (s *Space) aimsAt(cut, grant *Node) bool {
	switch cut.Kind {
	case Retire:
		if grant.byHosts() {
			return false
		}
		if cut.Key == (ID{}) { // relayed
			return retires(cut, grant.signer) && grant.cutsInPast.contains(cut.self)
		}
		return retires(cut, grant.signer) && !slices.Contains(cut.Keep, grant.ID)
	case Succession:
		return s.successionTouches(cut, grant)
	case Revoke:
		if cut.Target != grant.ID {
			return false
		}
		if cut.byHosts() {
			return s.founded(cut) && !s.fenced(cut, grant)
		}
	default:
		if cut.Suspension > 0 {
			return suspends(cut, grant) && !s.fenced(cut, grant)
		}
		if !isGrantTo(grant, cut.Person) || !s.within(grant.Scope, cut.Scope) || slices.Contains(grant.Overrides, cut.ID) ||
			grant.OverridesPast && grant.cutsInPast.contains(cut.self) {
			return false
		}
	}
	pair := [2]*Node{cut, grant}
	hit, known := s.touched[pair]
	if !known {
		hit = (s.mayCut(cut, grant) || s.clearsUp(cut, grant) && s.leftNothing(cut, grant)) && !s.fenced(cut, grant)
		s.touched[pair] = hit
	}
	return hit
}

// kills applies rule 6.
func (s *Space) kills(cut, grant *Node) bool {
	if s.touches(cut, grant) || s.undermines(cut, grant) {
		return true
	}
	for child := grant; child.via != nil; child = child.via {
		if s.touches(cut, child.via) && !s.keeps(cut, child) {
			return true
		}
	}
	return false
}

func (s *Space) keeps(cut, child *Node) bool {
	if cut.Kind == Succession {
		return s.Past(cut.Past).Has(child)
	}
	return cut.Kind != Retire && slices.Contains(cut.Keep, child.ID) || s.carries(cut, child)
}

// killersOf lists the cuts that kill a grant or a device record.
func (s *Space) killersOf(n *Node) []*Node {
	if n.judged {
		return n.killers
	}
	n.judged = true
	consider := func(aims ...ID) {
		for _, aim := range aims {
			for _, cut := range s.cutsAimedAt[aim] {
				if slices.Contains(n.killers, cut) {
					continue
				}
				if n.Kind == Grant && s.kills(cut, n) || n.Kind != Grant && retires(cut, n) {
					n.killers = append(n.killers, cut)
				}
			}
		}
	}
	if n.Kind != Grant {
		consider(n.Chain...)
		return n.killers
	}
	if n.byHosts() || s.hasNewTerms && s.meetsNewTerms(n) {
		n.killers = slices.DeleteFunc(slices.Clone(s.cuts), func(cut *Node) bool { return !s.kills(cut, n) })
		return n.killers
	}
	consider(s.id)
	for a := n; a != nil; a = a.via {
		consider(a.ID, a.Person)
		consider(a.signer.Chain...)
	}
	return n.killers
}

// Reach returns how many grants each cut kills.
func (s *Space) Reach() map[*Node]int {
	reach := map[*Node]int{}
	for _, n := range s.nodes {
		if n.Kind == Grant && n.Flaw == "" {
			for _, cut := range s.killersOf(n) {
				reach[cut]++
			}
		}
	}
	return reach
}
