package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// A peer keeps to the first roster that it had first. This file is for one whose first copy put a thief's there.

// Strayed returns the records to make void, or to put back in force, so that a person's peer goes by the first roster under which
// they were let in. There are none until the line in force is suspect: a retired device began it, or its hosts have found
// a retirement or a change of owners void. They may be the thief's, and so cannot be the judges of that.
func (g *Graph) Strayed(id identity.PersonID) (flips []RecordID) {
	all := &g.rosters
	if len(all.firsts) < 2 || len(all.line) == 0 || g.AdmittedUnderRosters(id) {
		return nil
	}
	own := slices.IndexFunc(all.firsts, func(first *roster) bool { return g.admittedUnder(id, first) })
	if own < 0 {
		return nil
	}
	grants, first := g.people[id].grants, all.line[0]
	elsewhere := slices.ContainsFunc(grants, func(x *grant) bool { return x.live() && !first.in(g.pastOf(x.at)) })
	if !elsewhere && slices.ContainsFunc(grants, (*grant).live) { // A thief can sign a dead grant to anyone, with any past.
		return nil
	}
	var judged, displaced []RecordID
	for _, void := range g.void {
		switch r := g.Record(void); {
		case !elsewhere:
		case r.kind == KindRetire, r.kind == KindSuccession:
			judged = append(judged, void)
		case r.kind == KindRoster && r.Roster().ID() == all.firsts[own].id:
			displaced = append(displaced, void)
		}
	}
	for _, rr := range first.records {
		if r := rr.record; !rr.idle && r.Voidable() && (len(judged) > 0 || r.Warrant() == Founded && g.Retired(r.Chain())) {
			flips = append(flips, r.id)
		}
	}
	if len(flips) == 0 {
		return nil
	}
	return codec.SortIDs(slices.Concat(flips, judged, displaced))
}

// LapsedStarts returns the records that are not void, and would displace a roster if they had not lapsed. A peer that had that roster first holds them void.
func (g *Graph) LapsedStarts() (ids []RecordID) {
	for _, rr := range g.rosters.records {
		if !g.IsVoid(rr.record.id) && g.Displaces(rr.record) {
			ids = append(ids, rr.record.id)
		}
	}
	return codec.SortIDs(ids)
}
