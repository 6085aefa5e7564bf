package authority

import (
	"iter"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// CutsEnding returns the cuts that each ended a device's right to write in a scope, or to host it, by
// some grants. It returns none while that right lasts, and none if the grants never gave it.
func (g *Graph) CutsEnding(id identity.DeviceID, on ScopeID, grants []RecordID) (ids []RecordID) {
	s, want, ok := g.goal(on, Write)
	if !ok {
		return nil
	}
	var named []*grant
	var cuts []*cut
	seating := g.terms[0]
	for _, id := range grants {
		if x := lookup[grant](g, id); x != nil {
			named, cuts = append(named, x), slices.AppendSeq(cuts, g.killers(x))
		} else if c := lookup[cut](g, id); c != nil && c.term != nil {
			seating = c.term
		}
	}
	hadRight := len(named) == 1 && named[0].level == Hold && !named[0].record.Relay()
	for _, e := range g.enrolmentsOf(id) {
		hadRight, cuts = hadRight || g.suffices(named, e.person, s, want), slices.AppendSeq(cuts, e.retires)
		for _, seat := range e.person.seats {
			if len(named) == 0 && seat.term == seating {
				hadRight, cuts = true, slices.AppendSeq(cuts, seat.cuts)
			}
		}
	}
	if !hadRight {
		return nil
	}
	for _, c := range cuts {
		ids = append(ids, c.record.id)
	}
	return codec.SortIDs(ids)
}

// HostsAt returns the devices that may have been hosts when a record was made, in order: they were not appointed
// after it, and their dismissal is not in its past. Those whose appointment is not in its past either are also unseen.
func (g *Graph) HostsAt(id RecordID) (hosts, unseen []identity.DeviceID) {
	endedBefore := func(cuts iter.Seq[*cut]) bool {
		return slices.ContainsFunc(slices.Collect(cuts), func(c *cut) bool { return g.Covers([]RecordID{id}, c.record.id) })
	}
	appointed := func(inTime func(grant RecordID) bool) []identity.DeviceID {
		return deviceIDs(g.holderDevices(), func(e *enrolment) bool {
			return g.wasMember(e) && !endedBefore(e.retires) && slices.ContainsFunc(e.person.grants, func(x *grant) bool {
				return x.makesHost() && inTime(x.record.id) && !endedBefore(g.killers(x))
			})
		})
	}
	hosts = appointed(func(grant RecordID) bool { return !g.Covers([]RecordID{grant}, id) })
	seen := appointed(func(grant RecordID) bool { return g.Covers([]RecordID{id}, grant) })
	return hosts, slices.DeleteFunc(slices.Clone(hosts), func(host identity.DeviceID) bool { return slices.Contains(seen, host) })
}
