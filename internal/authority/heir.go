package authority

import (
	"slices"

	"harborline/internal/identity"
)

// An item names one route to its author's right, and the author may have had others. New terms are a new grant and then
// a cut of the old one, and a learner's grant is cut while its host's lives. So a dead grant passes what was done
// under it to an heir: a grant of the same right, which each cut that ended it had seen and left alive.
// A grant that follows the cut is no heir, so a person who is let back in revives nothing.

// Speaks reports whether a device that named some grants has been a writer of a scope ever since, or is a host.
func (g *Graph) Speaks(id identity.DeviceID, on ScopeID, grants []RecordID) bool {
	level := Write
	if g.IsHost(id) {
		level = Hold
	}
	if g.Entitled(id, on, level, grants, g.Heads()) {
		return true
	}
	return g.DeviceLevel(id, on) >= level && g.Entitled(id, on, level, g.inherited(id, on, grants), g.Heads())
}

// inherited returns some grants, each replaced by its last heir.
func (g *Graph) inherited(id identity.DeviceID, on ScopeID, grants []RecordID) []RecordID {
	s, want, ok := g.goal(on, Write)
	var named []*grant
	for _, id := range grants {
		x := lookup[grant](g, id)
		if x == nil || !ok {
			return grants
		}
		named = append(named, x)
	}
	wrote := slices.ContainsFunc(g.enrolmentsOf(id), func(e *enrolment) bool { return g.suffices(named, e.person, s, want) })
	for i, x := range named {
		switch {
		case wrote:
			named[i] = g.lastHeir(x, map[*grant]bool{}, func(y *grant) bool { return y.gives(s, want) || y.gives(x.scope, x.level) })
		case x.level == Hold:
			named[i] = g.lastHeir(x, map[*grant]bool{}, (*grant).makesHost)
		}
	}
	return grantIDs(named)
}

// lastHeir follows x from heir to heir among the grants that serve, to a live one if it can.
func (g *Graph) lastHeir(x *grant, tried map[*grant]bool, serves func(*grant) bool) *grant {
	if x.live() {
		return x
	}
	tried[x] = true
	last, ends, others := x, g.firstKillers(x), x.tally.grants
	if x.to != nil {
		others = x.to.grants
	}
	for _, y := range slices.Backward(others) {
		missed := func(past view) bool { return !past.has(y.at) || g.deadIn(y, past) }
		if tried[y] || !serves(y) || slices.ContainsFunc(ends, missed) {
			continue
		}
		if last = g.lastHeir(y, tried, serves); last.live() {
			break
		}
	}
	return last
}

// firstKillers returns the past of each cut that kills x and follows no other that does.
func (g *Graph) firstKillers(x *grant) (pasts []view) {
	var at []position
	for c := range g.killers(x) {
		at = append(at, c.at)
	}
	slices.Sort(at)
	var first []position
	for _, c := range slices.Compact(at) {
		if past := g.pastOf(c); !slices.ContainsFunc(first, past.has) {
			first, pasts = append(first, c), append(pasts, past)
		}
	}
	return pasts
}

// hostGrant returns the grant by which p hosts, or else the last by which they did, or nil.
func (g *Graph) hostGrant(p *person) (found *grant) {
	for _, x := range p.grants {
		switch {
		case !x.makesHost():
		case x.live() && (found == nil || !found.live()):
			found = x
		case x.live():
			found = g.older(found, x)
		case found == nil || !found.live() && g.compareAge(x.at, found.at) > 0:
			found = x
		}
	}
	return found
}
