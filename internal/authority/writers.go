package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// CutsEnding returns the cuts that each ended a device's level on a scope, or its right to host it, by
// some grants or their heirs. It returns none while that right lasts, and none if the grants never gave it.
func (g *Graph) CutsEnding(id identity.DeviceID, on ScopeID, used Level, grants []RecordID) []RecordID {
	return g.CutsEndingRoute(id, on, used, g.inherited(id, on, used, grants))
}

// CutsEndingRoute is [Graph.CutsEnding] for the grants themselves, and not their last heirs.
func (g *Graph) CutsEndingRoute(id identity.DeviceID, on ScopeID, used Level, grants []RecordID) (ids []RecordID) {
	s, want, ok := g.goal(on, used)
	if !ok {
		return nil
	}
	var named []*grant
	seating := g.terms[0]
	for _, id := range grants {
		if x := lookup[grant](g, id); x != nil {
			named = append(named, x)
		} else if c := lookup[cut](g, id); c != nil && c.term != nil {
			seating = c.term
		}
	}
	cuts := g.killersOfAll(named)
	for _, e := range g.enrolmentsOf(id) {
		if g.suffices(named, e.person, s, want) {
			cuts = g.endersOfRoute(named, e.person, s, want)
		}
	}
	hadRight := len(named) == 1 && named[0].makesHost()
	if len(named) == 1 && !hadRight && named[0].level < used && named[0].to != nil { // It counted only while its holder was a host.
		x := g.hostGrant(named[0].to)
		hadRight, cuts = x != nil, slices.AppendSeq(cuts, g.killers(x))
	}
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

// Hosting is who hosted a space when a record was made. Its lists are in order.
type Hosting struct {
	// Hosts may have been hosts then: they were not appointed after the record, and their dismissal is not in its past.
	Hosts []identity.DeviceID
	// Unseen are those among them whose appointment is not in its past either.
	Unseen []identity.DeviceID
	// Changed is set if any appointment or dismissal is not in its past.
	Changed bool
	// Elected is set if it had seen a roster, and each later one was signed by most of the hosts before it.
	Elected bool
}

// HostingAt returns who hosted the space when a record was made.
func (g *Graph) HostingAt(id RecordID) (h Hosting) {
	past, _ := g.viewOf([]RecordID{id})
	if known := lastOf(g.lineIn(past)); known != nil {
		return g.hostingSince(known, id)
	}
	seen := func(r *Record) bool { return g.Covers([]RecordID{id}, r.id) }
	var sure []identity.DeviceID
	for _, e := range g.holderDevices() {
		for _, x := range e.person.grants {
			ends := slices.AppendSeq(slices.Collect(e.retires), g.killers(x))
			if !x.makesHost() || !g.wasMember(e) || slices.ContainsFunc(ends, func(c *cut) bool { return seen(c.record) }) {
				continue
			}
			h.Changed = h.Changed || len(ends) > 0 || !seen(x.record)
			if !g.Covers([]RecordID{x.record.id}, id) {
				h.Hosts = append(h.Hosts, e.chain.Device())
			}
			if seen(x.record) {
				sure = append(sure, e.chain.Device())
			}
		}
	}
	if known := g.awaitedRoster(id); known != nil && len(sure) == 0 {
		return g.hostingSince(known, id)
	}
	h.Hosts = codec.SortIDs(h.Hosts)
	h.Unseen = slices.DeleteFunc(slices.Clone(h.Hosts), func(host identity.DeviceID) bool { return slices.Contains(sure, host) })
	return h
}

// awaitedRoster returns, for a relayed retire, the roster that its agent had seen on signing it. Where it had
// seen no host itself, it was pending until then. It is nil for any other record, or if a signed retire had seen none.
func (g *Graph) awaitedRoster(id RecordID) (first *roster) {
	relayed := lookup[cut](g, id)
	if relayed == nil || !relayed.record.relayed() {
		return nil
	}
	for _, e := range g.enrolmentsOf(relayed.record.Chain().Device()) {
		for c := range e.retires {
			if c.record.relayed() {
				continue
			}
			if known := lastOf(g.lineIn(g.pastOf(c.at))); known == nil {
				return nil
			} else if first == nil || known.Number < first.Number {
				first = known
			}
		}
	}
	return first
}

// hostingSince is HostingAt for a record that had seen a roster. The later ones that have not seen the record may have come first.
func (g *Graph) hostingSince(known *roster, id RecordID) Hosting {
	h := Hosting{Hosts: slices.Clone(known.Hosts), Changed: known != lastOf(g.rosters.line), Elected: slices.Contains(g.rosters.line, known)}
	for _, r := range g.rosters.line {
		if r.Number > known.Number && slices.ContainsFunc(r.records, func(rr *rosterRecord) bool { return rr.record.Warrant() != Elected }) {
			h.Elected = false
		}
		if r.Number >= known.Number && slices.ContainsFunc(r.records, func(rr *rosterRecord) bool { return !g.Covers([]RecordID{rr.record.id}, id) }) {
			h.Hosts = append(h.Hosts, r.Hosts...)
		}
	}
	h.Hosts = codec.SortIDs(h.Hosts)
	h.Unseen = slices.DeleteFunc(slices.Clone(h.Hosts), func(host identity.DeviceID) bool { return slices.Contains(known.Hosts, host) })
	return h
}
