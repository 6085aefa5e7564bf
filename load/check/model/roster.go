package model

import (
	"bytes"
	"slices"
)

// No workload retires the device that founded a space before its first roster is known, so rosters that lapse are left out.

func (n *Node) byRecoveryKey() bool { return len(n.Electors) == 0 && len(n.Chain) == 0 }

// rosterFlaw says why a roster is not well formed (rule 17).
func (s *Space) rosterFlaw(n *Node) string {
	past, voters := s.Past(n.Past), n.Listed
	i := slices.IndexFunc(s.rosters, func(r *Node) bool { return r.Term == n.After && r.Number+1 == n.Number && past.Has(r) })
	if i >= 0 {
		voters = s.rosters[i].Listed
	} else if n.Number != 1 {
		return "it follows no roster"
	}
	switch {
	case n.byRecoveryKey():
		return unless(s.byOwner(n, n.Key), "no owner's recovery key signed it")
	case len(n.Electors) == 0:
		return unless(s.byOwner(n, n.Person) && (i < 0 || len(voters) == 0), "an owner's device names only the first hosts")
	}
	signed := slices.DeleteFunc(slices.Clone(voters), func(host ID) bool { return !slices.Contains(n.Electors, host) })
	return unless(2*len(signed) > len(voters), "too few of the hosts before it signed it")
}

// line returns a record of each roster in force where only some records are held, from the last by a recovery key (rule 18).
func (s *Space) line(held func(*Node) bool) (line []*Node) {
	best := func(suits func(*Node) bool) (found *Node) {
		for _, r := range s.rosters {
			if held(r) && suits(r) && (found == nil || r.Number > found.Number || r.Number == found.Number && bytes.Compare(r.Term[:], found.Term[:]) < 0) {
				found = r
			}
		}
		return found
	}
	last := best((*Node).byRecoveryKey)
	if last == nil {
		last = best(func(r *Node) bool { return r.Number == 1 })
	}
	for ; last != nil; last = best(func(r *Node) bool { return r.After == last.Term }) {
		line = append(line, last)
	}
	return line
}

// roster returns the one that names the view's hosts, or nil.
func (v *View) roster() *Node {
	if line := v.space.line(v.Has); len(line) > 0 {
		return line[len(line)-1]
	}
	return nil
}

func (s *Space) names(roster *Node, person ID) bool {
	return roster != nil && slices.ContainsFunc(roster.Listed, func(host ID) bool {
		return slices.ContainsFunc(s.devices[host], func(d *Node) bool { return d.Person == person })
	})
}

// seats reports whether the roster gives the holder of a host's grant hold, though the grant may be dead (rule 19).
func (v *View) seats(grant *Node) bool {
	return grant.makesHost() && v.Has(grant) && v.space.names(v.roster(), grant.Person)
}

// RosterAgainst lists the first records of the roster that ended a device's last term as a host (rule 19).
// It leaves out those that had seen the device retired, which was out by then.
func (v *View) RosterAgainst(device ID) []*Node {
	s := v.space
	recordsOf := func(roster ID) []*Node {
		return slices.DeleteFunc(slices.Clone(s.rosters), func(r *Node) bool { return r.Term != roster || !v.Has(r) })
	}
	for r := v.roster(); r != nil && !slices.Contains(r.Listed, device); {
		all, before := recordsOf(r.Term), recordsOf(r.After)
		if len(before) == 0 {
			break
		}
		if r = before[0]; slices.Contains(r.Listed, device) {
			return slices.DeleteFunc(slices.Clone(all), func(n *Node) bool {
				past := s.Past(n.Past)
				return slices.ContainsFunc(all, past.Has) || !slices.ContainsFunc(s.devices[device], past.Live)
			})
		}
	}
	return nil
}

// shelters reports whether a roster keeps a cut from killing a host's grant (rule 20).
func (v *View) shelters(grant, cut *Node) bool {
	s := v.space
	if !grant.makesHost() || cut.Kind == Remove && cut.Person == grant.Person || s.Past(cut.Past).Has(grant) {
		return false
	}
	return slices.ContainsFunc(s.rosters, func(r *Node) bool {
		return v.Has(r) && s.names(r, grant.Person) && s.Past(r.Past).Has(grant) && !s.Past(r.Past).Has(cut)
	})
}
