package authority

import (
	"slices"

	"harborline/internal/identity"
)

// HadLevel reports whether a peer that held exactly the past of heads would have found a device to have a level on
// a scope. It is how a stored item is judged: the answer does not change when its author leaves, or retires the device.
// The heads are the author's claim, so whether the item came too late is a separate question.
func (g *Graph) HadLevel(id identity.DeviceID, on ScopeID, want Level, heads []RecordID) bool {
	s, want, known := g.goal(on, want)
	past, held := g.viewOf(heads)
	if !known || !held {
		return false
	}
	unusable := func(x *grant) bool { return !past.has(x.at) || g.deadIn(x, past) }
	for _, e := range g.enrolmentsOf(id) {
		if !e.liveIn(past) {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(e.person.grants), unusable)
		if e.person.ownerIn(past) || g.suffices(own, e.person, s, want) {
			return true
		} else if want == Admin { // No grant to a scope gives that.
			continue
		}
		toScopes := slices.DeleteFunc(g.allGrants(), func(x *grant) bool { return x.to != nil || unusable(x) })
		if g.suffices(append(own, toScopes...), e.person, s, want) {
			return true
		}
	}
	return false
}

// EverWrote reports whether a device could write in a scope if there were no cuts.
func (g *Graph) EverWrote(id identity.DeviceID, on ScopeID) bool {
	return g.deviceLevel(id, on, ignoringCuts) >= Write
}

// HadSeat reports whether a peer that held exactly the past of heads would have found a device to be a host.
func (g *Graph) HadSeat(id identity.DeviceID, heads []RecordID) bool {
	past, held := g.viewOf(heads)
	if !held {
		return false
	} else if known := lastOf(g.lineIn(past)); known != nil {
		return slices.Contains(known.Hosts, id)
	}
	return g.hasHostGrant(id, func(e *enrolment, x *grant) bool { return e.liveIn(past) && past.has(x.at) && !g.deadIn(x, past) })
}
