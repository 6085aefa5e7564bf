package model

import (
	"bytes"
	"slices"
)

func (n *Node) byHosts() bool { return len(n.Hosts) > 0 }

func isHold(n *Node) bool { return n != nil && n.Kind == Grant && n.Level == Hold }

func (n *Node) makesHost() bool { return n.Level == Hold && !n.Relay && !n.Learner }

// Successor reports whether a former member may hand over to a device: a roster that the view lacks names it, and is in force by all the records.
func (v *View) Successor(former, device ID) bool {
	names := func(r *Node) bool { return !v.Has(r) && slices.Contains(r.Listed, device) }
	return !v.Member(former) && v.Admitted(former) && !v.Host(device) && slices.ContainsFunc(v.space.line(func(*Node) bool { return true }), names)
}

// motionFlaw says why a record by the hosts is not well formed (rule 15).
func (s *Space) motionFlaw(n *Node) string {
	past := s.Past(n.Past)
	switch {
	case n.via != nil || len(n.Keep) > 0 || !slices.Contains(n.Hosts, n.Key):
		return "it has a via, keeps something or lacks its signer's approval"
	case !isHold(n) && (n.Kind != Revoke || !isHold(s.byID[n.Target])):
		return "the hosts only grant hold and revoke it"
	}
	return unless(slices.ContainsFunc(s.toPerson[n.signer.Person], func(g *Node) bool { return isHold(g) && past.Has(g) }), "its signer was never granted hold")
}

// policyIn applies rule 14.
func (s *Space) policyIn(v *View) (inForce *Node) {
	standing := slices.DeleteFunc(slices.Clone(s.policies), func(p *Node) bool {
		return !v.Has(p) || slices.ContainsFunc(s.cuts, func(cut *Node) bool {
			return v.Has(cut) && (retires(cut, p.signer) || s.endsSeatOf(cut, p)) && !s.Past(cut.Past).Has(p)
		})
	})
	for _, p := range standing {
		if slices.ContainsFunc(standing, func(later *Node) bool { return s.Past(later.Past).Has(p) }) {
			continue
		}
		if inForce == nil || p.Need < inForce.Need || p.Need == inForce.Need && bytes.Compare(p.ID[:], inForce.ID[:]) < 0 {
			inForce = p
		}
	}
	return inForce
}

// founded applies rule 15. Any record that is not by the hosts is.
func (s *Space) founded(n *Node) bool { return !n.byHosts() || len(s.backersOf(n)) > 0 }

// backersOf returns the grants that make a record's approvers hosts in its past, or none if it is unfounded.
func (s *Space) backersOf(n *Node) []*Node {
	if n.weighed {
		return n.backers
	}
	n.weighed = true
	past := s.Past(n.Past)
	p := s.policyIn(past)
	if p == nil || p.Need == 0 || n.Kind == Revoke && !s.byID[n.Target].byHosts() && !slices.Contains(p.Replaceable, n.Target) {
		return nil
	}
	// Not View.Live, which also weighs cuts that come after n.
	live := slices.DeleteFunc(slices.Clone(s.holds), func(g *Node) bool {
		return !g.makesHost() || !past.Has(g) || !s.founded(g) || slices.ContainsFunc(s.cuts, func(cut *Node) bool { return past.Has(cut) && s.kills(cut, g) && !past.shelters(g, cut) })
	})
	var backers []*Node
	hosting, approving := map[ID]bool{}, map[ID]bool{}
	for device, records := range s.devices {
		if r := past.roster(); r != nil && slices.Contains(r.Listed, device) {
			hosting[records[0].Person] = true
		} else if r != nil {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(live), func(g *Node) bool {
			return !slices.ContainsFunc(records, func(d *Node) bool { return d.Person == g.Person && past.Live(d) })
		})
		if len(own) == 0 {
			continue
		}
		if hosting[own[0].Person] = true; slices.Contains(n.Hosts, device) {
			approving[own[0].Person], backers = true, append(backers, own...)
		}
	}
	if len(approving) >= 2 && 2*len(approving) > len(hosting) {
		n.backers = backers
	}
	return n.backers
}

// undermines applies rule 16.
func (s *Space) undermines(cut, grant *Node) bool {
	if !grant.byHosts() {
		return false
	}
	pair := [2]*Node{cut, grant}
	hit, known := s.undermined[pair]
	if !known {
		hit = slices.ContainsFunc(s.backersOf(grant), func(backer *Node) bool {
			resigns := (cut.Kind == Revoke || cut.Kind == Remove) && !cut.byHosts() && cut.signer.Person == backer.Person
			return !resigns && s.kills(cut, backer) && !s.Past(grant.Past).shelters(backer, cut)
		}) && !s.Past(cut.Past).Has(grant)
		s.undermined[pair] = hit
	}
	return hit
}
