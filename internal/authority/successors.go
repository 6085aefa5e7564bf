package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// A former member is told of no record after its removal, so the hosts that it knows may all have gone.
// The rosters since then can be checked without their past. They show it who hosts the space now, and nothing else that has happened.

// RostersSince returns a record of each roster in force that is not in the past of some heads, the earliest first.
func (g *Graph) RostersSince(heads []RecordID) (records []*Record) {
	known, _ := g.viewOf(heads)
	for _, r := range g.rosters.line {
		strongest := g.warrantIn(r, g.everything())
		if i := slices.IndexFunc(r.records, func(rr *rosterRecord) bool { return rr.record.Warrant() == strongest }); i >= 0 && !r.in(known) {
			records = append(records, r.records[i].record)
		}
	}
	return records
}

// SignedOverBy reports whether the rosters in force lead from some hosts to the present ones: most of
// those hosts signed one of them, or a recovery key did, or one names just those. Any line leads on from no hosts.
func (g *Graph) SignedOverBy(hosts []identity.DeviceID) bool {
	return slices.ContainsFunc(g.rosters.line, func(r *roster) bool {
		return len(hosts) == 0 || slices.Equal(r.Hosts, codec.SortIDs(slices.Clone(hosts))) || g.warrantIn(r, g.everything()) == Recovered ||
			slices.ContainsFunc(r.records, func(rr *rosterRecord) bool { return mostOf(hosts, rr.record.Electors()) })
	})
}

// admittedUnder reports whether every grant to a person had seen a first roster. A thief cannot make that so for one of his own.
func (g *Graph) admittedUnder(id identity.PersonID, first *roster) bool {
	p := g.people[id]
	return p != nil && len(p.seats) == 0 && len(p.grants) > 0 && !slices.ContainsFunc(p.grants, func(x *grant) bool { return !first.in(g.pastOf(x.at)) })
}

// AdmittedUnderRosters reports whether whoever let a person in knew the line of rosters that is in force.
func (g *Graph) AdmittedUnderRosters(id identity.PersonID) bool {
	return len(g.rosters.line) > 0 && g.admittedUnder(id, g.rosters.line[0])
}

// Successors follows the rosters that come after a graph's. The zero value has seen none.
type Successors struct {
	last Roster
	// recovered is the number of the latest that a recovery key signed.
	recovered uint64
}

// Has reports whether the latest of them names a device.
func (s *Successors) Has(device identity.DeviceID) bool { return slices.Contains(s.last.Hosts, device) }

// Follow takes a verified record, and passes over one that is not the next roster.
func (s *Successors) Follow(g *Graph, r *Record) {
	before, owns := s.last, func(id identity.PersonID) bool { return slices.Contains(g.owners, id) }
	if before.Number == 0 {
		before, s.recovered = g.Roster(), g.says(g.lastRecoveryIn(g.everything())).Number
	}
	switch own := r.Roster(); {
	case own.Space != g.space:
	case r.Warrant() == Recovered && owns(identity.PersonID(r.Signer())) && own.Number > s.recovered:
		s.last, s.recovered = own, own.Number
	case !r.succeeds(before, owns), r.Warrant() == Founded && g.Retired(r.Chain()):
	case before.Number > 0 || slices.ContainsFunc(r.Electors(), g.IsHost) || r.Warrant() == Founded && len(g.Hosts()) == 0: // Anyone can sign a first roster of their own.
		s.last = own
	}
}

// RostersAfter returns a record of each roster in force after one, the earliest first.
// Only a recovery key leads on from a roster that is not in force.
func (g *Graph) RostersAfter(id RosterID) []*Record {
	records := g.RostersSince([]RecordID{g.At(0).ID()})
	if i := slices.IndexFunc(records, func(r *Record) bool { return r.Roster().ID() == id }); i >= 0 || id == (RosterID{}) {
		return records[i+1:]
	}
	for i, r := range slices.Backward(records) {
		if r.Warrant() == Recovered {
			return records[i:]
		}
	}
	return nil
}

// Latest returns the last roster that has been followed, or else the graph's own.
func (s *Successors) Latest(g *Graph) Roster {
	if s.last.Number == 0 {
		return g.Roster()
	}
	return s.last
}
