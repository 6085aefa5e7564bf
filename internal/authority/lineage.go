package authority

import (
	"slices"

	"harborline/internal/identity"
)

// A former member is told of no record after its removal, so the hosts that it knows may all have gone.
// The grants by which hosts appointed each other carry their approvals, and can be checked without their past.
// So they show it who hosts the space now, and nothing else that has happened.

// Lineage returns what shows a device that has only the past of some heads that another was made a host since:
// the hosts' appointments up to that one's, each followed by its device records. It is nil if there is none to show.
func (g *Graph) Lineage(heads []RecordID, host identity.DeviceID) (shown []*Record) {
	var records []*Record
	for _, a := range g.appointments {
		if !a.makesHost() || g.Covers(heads, a.record.id) {
			continue
		}
		records = append(records, a.record)
		reached := false
		for _, e := range a.to.devices {
			records, reached = append(records, g.At(int(e.records[0]))), reached || e.chain.Device() == host
		}
		if reached {
			shown = records
		}
	}
	return shown
}

// InLineage reports whether a record is of a sort that Lineage returns.
func (g *Graph) InLineage(id RecordID) bool {
	r := g.Record(id)
	return r != nil && slices.ContainsFunc(g.appointments, func(a *appointment) bool {
		return a.makesHost() && (a.record == r || r.kind == KindDevice && r.Chain().Person() == a.to.id)
	})
}

// Successors follows a lineage. The zero value has seen none of it.
type Successors struct {
	people  map[identity.PersonID]bool
	devices map[identity.DeviceID]identity.PersonID
}

// Has reports whether a device has been shown to have been made a host.
func (s *Successors) Has(device identity.DeviceID) bool {
	_, found := s.devices[device]
	return found
}

// Follow takes the next verified record of a lineage, and passes over one that shows nothing. An appointment must
// be new to g, and be approved by as many of g's hosts and their successors as make a majority under g's policy.
func (s *Successors) Follow(g *Graph, r *Record) {
	policy := g.Policy()
	if r.Space() != g.space || !policy.InForce() {
		return
	}
	if r.kind == KindDevice && s.people[r.Chain().Person()] && !g.Retired(r.Chain()) {
		s.devices[r.Chain().Device()] = r.Chain().Person()
	}
	if !r.ByHosts() || r.kind != KindGrant || r.Learner() || r.Relay() || g.Has(r.id) {
		return
	}
	approving := map[identity.PersonID]bool{}
	for _, device := range r.ApprovingHosts() {
		if person, found := s.devices[device]; found {
			approving[person] = true
		} else if person, _ = g.PersonOf(device); g.IsHost(device) {
			approving[person] = true
		}
	}
	if len(approving) < MinApprovals || 2*len(approving) <= min(len(g.Hosts()), policy.Hosts) {
		return
	}
	if s.people == nil {
		*s = Successors{map[identity.PersonID]bool{}, map[identity.DeviceID]identity.PersonID{}}
	}
	s.people[r.Person()] = true
}
