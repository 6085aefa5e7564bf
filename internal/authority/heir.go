package authority

import (
	"slices"

	"harborline/internal/identity"
)

// An item names one route to its author's right, and the author may have had others. New terms are a new grant and then
// a cut of the old one, and a learner's grant is cut while its host's lives. So a dead grant passes what was done
// under it to an heir: a grant or a route of the same right, which each cut that ended it had seen and left alive.
// A grant that follows the cut is no heir, so a person who is let back in revives nothing. Nor is one that had ended before the dead one was made.

// Speaks reports whether a device that named some grants has had a level on a scope ever since, or is a host.
func (g *Graph) Speaks(id identity.DeviceID, on ScopeID, used Level, grants []RecordID) bool {
	level := used
	if g.IsHost(id) {
		level = Hold
	}
	if g.Entitled(id, on, level, grants, g.Heads()) {
		return true
	}
	return g.DeviceLevel(id, on) >= level && g.Entitled(id, on, level, g.inherited(id, on, used, grants), g.Heads())
}

// HasKept reports whether a device that named some grants has had a level on a scope ever since, by them or by their heirs.
func (g *Graph) HasKept(id identity.DeviceID, on ScopeID, level Level, grants []RecordID) bool {
	return g.DeviceLevel(id, on) >= level && g.Entitled(id, on, level, g.inherited(id, on, level, grants), g.Heads())
}

// inherited returns some grants, each replaced by its last heir, or the succession whose seat has taken their place.
func (g *Graph) inherited(id identity.DeviceID, on ScopeID, level Level, grants []RecordID) []RecordID {
	s, want, ok := g.goal(on, level)
	var named []*grant
	for _, id := range grants {
		x := lookup[grant](g, id)
		if x == nil || !ok || s == nil { // Reading the public scope takes no grant.
			return grants
		}
		named = append(named, x)
	}
	for _, e := range g.enrolmentsOf(id) {
		if g.suffices(named, e.person, s, want) {
			route := g.inheritedRoute(named, e.person, s, want)
			if seat := g.seatAfter(route, e.person); seat != nil {
				return []RecordID{g.recordOf(seat.term).id}
			}
			return grantIDs(route)
		}
	}
	for i, x := range named {
		if x.level == Hold {
			named[i] = g.lastHeir(x, map[*grant]bool{}, (*grant).makesHost)
		}
	}
	return grantIDs(named)
}

// inheritedRoute returns the last heirs of a route by which p had a level on s, or those of another route that was there when it ended.
func (g *Graph) inheritedRoute(named []*grant, p *person, s *scope, want Level) []*grant {
	heir := func(x *grant) *grant {
		return g.lastHeir(x, map[*grant]bool{}, func(y *grant) bool { return y.gives(s, want) || y.gives(x.scope, x.level) })
	}
	heirs := func(route []*grant) (last []*grant) {
		for _, x := range route {
			last = append(last, heir(x))
		}
		return last
	}
	last := heirs(named)
	if !slices.ContainsFunc(last, func(x *grant) bool { return !x.live() }) {
		return last
	}
	ends, heritable := g.firstKillers(named...)
	if !heritable {
		return last
	}
	stood := func(y *grant) bool { return g.liveInAll(y, ends) && !g.endedBefore(y, named...) }
	other := routeAmong(p, s, want, map[*scope]bool{}, func(y *grant) bool { return stood(y) && heir(y).live() })
	if other == nil && slices.Equal(last, named) {
		other = routeAmong(p, s, want, map[*scope]bool{}, stood)
	}
	if other == nil {
		return last
	}
	return heirs(other)
}

// endersOfRoute returns the cuts that ended the right which a route gave p. Where cuts crossed, one may have left an heir that
// another had not seen. The first took no right away, so those that ended its heir stand in its place.
func (g *Graph) endersOfRoute(named []*grant, p *person, s *scope, want Level) (enders []*cut) {
	killers := g.killersOfAll(named)
	heirIn := func(past view) []*grant {
		return routeAmong(p, s, want, map[*scope]bool{}, func(y *grant) bool { return g.liveInAll(y, []view{past}) && !g.endedBefore(y, named...) })
	}
	ends, heritable := g.firstKillers(named...)
	if len(ends) < 2 || !heritable || !slices.ContainsFunc(ends, func(past view) bool { return heirIn(past) == nil }) {
		return killers
	}
	for _, c := range killers {
		if heir := heirIn(g.pastOf(c.at)); heir != nil && c.record.Heritable() {
			enders = append(enders, g.killersOfAll(g.inheritedRoute(heir, p, s, want))...)
		} else {
			enders = append(enders, c)
		}
	}
	return enders
}

func (g *Graph) killersOfAll(grants []*grant) (cuts []*cut) {
	for _, x := range grants {
		cuts = slices.AppendSeq(cuts, g.killers(x))
	}
	return cuts
}

// routeAmong returns some usable grants that give p a level on s, or nil.
func routeAmong(p *person, s *scope, want Level, visited map[*scope]bool, usable func(*grant) bool) []*grant {
	visited[s] = true
	leads := func(x *grant) bool { return x.gives(s, want) && usable(x) }
	if i := slices.IndexFunc(p.grants, leads); i >= 0 {
		return []*grant{p.grants[i]}
	}
	for _, t := range s.feeders {
		if i := slices.IndexFunc(t.grants, leads); i >= 0 && !visited[t.from] {
			if route := routeAmong(p, t.from, want, visited, usable); route != nil {
				return append(route, t.grants[i])
			}
		}
	}
	return nil
}

// liveInAll reports whether a grant is live in each of some pasts.
func (g *Graph) liveInAll(y *grant, ends []view) bool {
	return !slices.ContainsFunc(ends, func(past view) bool { return !past.has(y.at) || g.deadIn(y, past) })
}

// endedBefore reports whether y is dead in the past of one of some grants.
func (g *Graph) endedBefore(y *grant, grants ...*grant) bool {
	return !y.live() && slices.ContainsFunc(grants, func(x *grant) bool { return g.deadIn(y, g.pastOf(x.at)) })
}

// lastHeir follows x from heir to heir among the grants that serve, to a live one if it can.
func (g *Graph) lastHeir(x *grant, tried map[*grant]bool, serves func(*grant) bool) *grant {
	if x.live() {
		return x
	}
	tried[x] = true
	ends, heritable := g.firstKillers(x)
	if !heritable && x.level != Hold {
		return x
	}
	last, others := x, x.tally.grants
	if x.to != nil {
		others = x.to.grants
	}
	for _, y := range slices.Backward(others) {
		if tried[y] || !serves(y) || !g.liveInAll(y, ends) || g.endedBefore(y, x) {
			continue
		}
		if last = g.lastHeir(y, tried, serves); last.live() {
			break
		}
	}
	return last
}

// firstKillers returns the past of each cut that kills one of some grants, and follows no other that does. It reports whether they are all heritable.
func (g *Graph) firstKillers(grants ...*grant) (pasts []view, heritable bool) {
	var at []position
	for _, x := range grants {
		for c := range g.killers(x) {
			at = append(at, c.at)
		}
	}
	slices.Sort(at)
	var first []position
	for _, c := range slices.Compact(at) {
		if past := g.pastOf(c); !slices.ContainsFunc(first, past.has) {
			first, pasts = append(first, c), append(pasts, past)
		}
	}
	return pasts, !slices.ContainsFunc(g.idsAt(first), func(id RecordID) bool { return !g.Record(id).Heritable() })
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
