package authority

import (
	"cmp"
	"slices"

	"harborline/internal/identity"
)

// A former member is told of no record after its removal, so the hosts that it knows may all have gone.
// The grants by which hosts appointed each other carry their approvals, and can be checked without their past.
// One that a person signed could be a thief's, so it needs the word of the hosts that held it.
// These show it who hosts the space now, and nothing else that has happened.

// Appointment is a grant that makes a host, and then that host's device records.
type Appointment []*Record

// Lineage returns what shows a device that has only the past of some heads that another was made a host since: the appointments
// up to that one's. Of those that a person signed, it has the attested ones. It is nil if there is none to show.
func (g *Graph) Lineage(heads []RecordID, host identity.DeviceID, attested func(Appointment) bool) (shown []Appointment) {
	var grants []*grant
	for _, p := range g.holders {
		grants = append(grants, p.grants...)
	}
	slices.SortFunc(grants, func(a, b *grant) int { return cmp.Compare(a.at, b.at) })
	var all []Appointment
	for _, x := range grants {
		if !g.appoints(x) || g.Covers(heads, x.record.id) {
			continue
		}
		a, reached := Appointment{x.record}, false
		for _, e := range x.to.devices {
			a, reached = append(a, g.At(int(e.records[0]))), reached || e.chain.Device() == host
		}
		if !x.record.ByHosts() && !attested(a) {
			continue
		}
		if all = append(all, a); reached {
			shown = all
		}
	}
	return shown
}

func (g *Graph) appoints(x *grant) bool {
	return x.makesHost() && !g.IsVoid(x.record.id) && (!x.record.ByHosts() || g.appointed[x].backers != nil)
}

// InLineage reports whether a record is of a sort that Lineage returns, with or without the appointments that need attesting.
func (g *Graph) InLineage(id RecordID, attested bool) bool {
	r := g.Record(id)
	return r != nil && slices.ContainsFunc(g.holders, func(p *person) bool {
		return slices.ContainsFunc(p.grants, func(x *grant) bool {
			return g.appoints(x) && (attested || x.record.ByHosts()) && (x.record == r || r.kind == KindDevice && r.Chain().Person() == p.id)
		})
	})
}

// IsAmong reports whether whoever has some heads is sure to hold the grant, by what the appointment itself shows.
func (a Appointment) IsAmong(heads []RecordID) bool {
	return slices.ContainsFunc(a, func(r *Record) bool {
		return slices.Contains(heads, r.id) && (r == a[0] || slices.Contains(r.Past(), a[0].id))
	})
}

// Successors follows a lineage. The zero value has seen none of it.
type Successors struct {
	devices map[identity.DeviceID]identity.PersonID
}

// Has reports whether a device has been shown to have been made a host.
func (s *Successors) Has(device identity.DeviceID) bool {
	_, found := s.devices[device]
	return found
}

// Follow takes the next verified appointment of a lineage, and passes over one that shows nothing. It must be new to g, and be backed
// by as many of g's hosts and their successors as make a majority: by their approvals, or if a person signed it, by their being among its attesters.
func (s *Successors) Follow(g *Graph, a Appointment, attesters []identity.DeviceID) {
	if len(a) == 0 || !s.backs(g, a[0], attesters) {
		return
	}
	for _, r := range a[1:] {
		if r.Space() == g.space && r.kind == KindDevice && r.Chain().Person() == a[0].Person() && !g.Retired(r.Chain()) {
			if s.devices == nil {
				s.devices = map[identity.DeviceID]identity.PersonID{}
			}
			s.devices[r.Chain().Device()] = r.Chain().Person()
		}
	}
}

func (s *Successors) backs(g *Graph, r *Record, backers []identity.DeviceID) bool {
	if r.Space() != g.space || r.kind != KindGrant || r.level != Hold || r.Learner() || r.Relay() || g.Has(r.id) {
		return false
	}
	hosts, fewest := len(g.Hosts()), 1
	if r.ByHosts() {
		policy := g.Policy()
		if !policy.InForce() {
			return false
		}
		backers, hosts, fewest = r.ApprovingHosts(), min(hosts, policy.Hosts), MinApprovals
	}
	people := map[identity.PersonID]bool{}
	for _, device := range backers {
		if person, found := s.devices[device]; found {
			people[person] = true
		} else if person, _ = g.PersonOf(device); g.IsHost(device) {
			people[person] = true
		}
	}
	return len(people) >= fewest && 2*len(people) > hosts
}
