package authority

import (
	"slices"

	"harborline/internal/identity"
)

// A learner is being filled before it is made a host. Its grant is a hold grant with a mark,
// so it may hold all that a host may. But it counts in no majority.

// Learner reports whether a hold grant makes a learner, and not a host.
func (r *Record) Learner() bool { return r.fields&hasLearner != 0 }

func (g *Graph) learning(e *enrolment) bool {
	if e.appointed() {
		return !g.hosting(e) && g.candidate(e.person) == e
	}
	return !e.dead && !g.hosting(e) && slices.ContainsFunc(e.person.grants, func(x *grant) bool { return x.live() && x.record.Learner() })
}

// IsLearner reports whether a device has a learner's grant or is Appointed, and is no host.
func (g *Graph) IsLearner(id identity.DeviceID) bool {
	return slices.ContainsFunc(g.enrolmentsOf(id), g.learning)
}

// Learners returns the devices that are, in order.
func (g *Graph) Learners() []identity.DeviceID {
	return deviceIDs(g.holderDevices(), g.learning)
}

// FailedLearners returns the devices that are no members now, each with how often it has been a learner since it was last made a host.
func (g *Graph) FailedLearners() map[identity.DeviceID]int {
	failures := map[identity.DeviceID]int{}
	for _, e := range g.holderDevices() {
		for _, x := range e.person.grants {
			promoted := func(later *grant) bool { return later.makesHost() && g.compareAge(later.at, x.at) > 0 }
			if !e.member() && x.record.Learner() && !slices.ContainsFunc(e.person.grants, promoted) {
				failures[e.chain.Device()]++
			}
		}
	}
	return failures
}

// Unwelcome returns, in order, the devices that the hosts must not choose: the members other than relays,
// retired devices, and those that an owner has dismissed or that have resigned.
func (g *Graph) Unwelcome() []identity.DeviceID {
	byPerson := func(x *grant) bool {
		for c := range g.killers(x) {
			if c.record.kind == KindRevoke && !c.record.ByHosts() && c.target == x {
				return true
			}
		}
		return false
	}
	return deviceIDs(g.enrolments, func(e *enrolment) bool {
		return e.dead || e.person.member() && !e.person.onlyRelays() || slices.ContainsFunc(e.person.removes, func(c *cut) bool { return c.owner }) ||
			slices.ContainsFunc(e.person.grants, byPerson)
	})
}
