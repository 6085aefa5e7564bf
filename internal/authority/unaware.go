package authority

import (
	"slices"

	"harborline/internal/identity"
)

// Unaware returns, in order, the members' devices that could be at work without having heard of a record:
// neither their enrolment nor all of their person's access has it in its past. Hosts and relays are left out.
func (g *Graph) Unaware(of RecordID) []identity.DeviceID {
	predates := g.predates(of)
	return deviceIDs(g.enrolments, func(e *enrolment) bool {
		return e.member() && slices.ContainsFunc(e.records, predates) && (e.person.owner() ||
			slices.ContainsFunc(e.person.grants, func(x *grant) bool { return x.live() && x.level > Hold && predates(x.at) }))
	})
}

// EndsOlder reports whether a held cut ended something that a peer could know of without having heard of a record.
func (g *Graph) EndsOlder(id, than RecordID) bool {
	c, predates := lookup[cut](g, id), g.predates(than)
	if c == nil {
		return false
	}
	for x := range c.killed {
		if predates(x.at) {
			return true
		}
	}
	return c.term != nil && len(c.term.dropped) > 0 ||
		slices.ContainsFunc(c.retired, func(e *enrolment) bool { return slices.ContainsFunc(e.records, predates) })
}

// predates returns a test of whether a record lacks a held one in its past.
func (g *Graph) predates(id RecordID) func(position) bool {
	follows := g.follows([]position{g.positions[id]})
	return func(at position) bool { return !follows(at) }
}

// RemovedBy reports whether a held cut and its past are enough to put a device out of the space.
func (g *Graph) RemovedBy(device identity.DeviceID, id RecordID) bool {
	past, _ := g.viewOf([]RecordID{id})
	return !slices.ContainsFunc(g.enrolmentsOf(device), func(e *enrolment) bool {
		return !e.deadIn(past) && (slices.ContainsFunc(e.person.seats, func(s *seat) bool { return !past.hasAny(s.cuts) }) ||
			slices.ContainsFunc(e.person.grants, func(x *grant) bool { return !g.deadIn(x, past) }))
	})
}
