package authority

import (
	"slices"

	"harborline/internal/identity"
)

// MayBeUnaware reports whether a member's device could be at work without having heard of a record:
// neither its enrolment nor all of its person's access has that in its past. It says nothing of hosts and relays.
func (g *Graph) MayBeUnaware(device identity.DeviceID, of RecordID) bool {
	predates, stood := g.predates(of), g.stoodAt(of)
	return slices.ContainsFunc(g.enrolmentsOf(device), func(e *enrolment) bool {
		return e.member() && slices.ContainsFunc(e.records, predates) && (e.person.owner() ||
			slices.ContainsFunc(e.person.grants, func(x *grant) bool { return x.level > Hold && stood(x) }))
	})
}

// EndsOlder reports whether a held cut ended something that a peer could know of without having heard of a record.
func (g *Graph) EndsOlder(id, than RecordID) bool {
	c, predates := lookup[cut](g, id), g.predates(than)
	if c == nil {
		return false
	}
	stood, tried := g.stoodAt(than), map[*tally]bool{}
	for x := range c.killed {
		// Such a peer may know the same access by its earlier terms.
		if predates(x.at) || !tried[x.tally] && x.level > Hold && slices.ContainsFunc(x.tally.grants, stood) {
			return true
		}
		tried[x.tally] = true
	}
	return c.term != nil && len(c.term.dropped) > 0 ||
		slices.ContainsFunc(c.retired, func(e *enrolment) bool { return slices.ContainsFunc(e.records, predates) })
}

// stoodAt returns a test of whether a grant is older than a held record, and had not ended by then. What has become of it since makes no peer hear of the record.
func (g *Graph) stoodAt(id RecordID) func(*grant) bool {
	predates := g.predates(id)
	return func(x *grant) bool { return predates(x.at) && !g.deadIn(x, g.pastOf(g.positions[id])) }
}

// predates returns a test of whether a record lacks a held one in its past.
func (g *Graph) predates(id RecordID) func(position) bool {
	follows := g.follows([]position{g.positions[id]})
	return func(at position) bool { return !follows(at) }
}

// FormerServers returns, in order, the devices that are out, and were once hosts or readers. One that has not heard of its removal goes on serving.
func (g *Graph) FormerServers() []identity.DeviceID {
	return deviceIDs(g.enrolments, func(e *enrolment) bool {
		return g.Membership(e.chain.Device()) == Former &&
			(len(e.person.seats) > 0 || slices.ContainsFunc(e.person.grants, func(x *grant) bool { return x.level > Hold || x.makesHost() }))
	})
}
