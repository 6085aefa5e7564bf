package authority

import (
	"cmp"
	"maps"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Grant describes a grant. Via makes the grants of a space a forest, with the
// owners' grants as its roots.
type Grant struct {
	ID       RecordID          `json:"id"`
	By       identity.PersonID `json:"by"`
	Device   identity.DeviceID `json:"device"` // that signed it
	To       Audience          `json:"to"`
	Scope    ScopeID           `json:"scope"`
	Level    Level             `json:"level"`
	CanShare bool              `json:"can_share"`
	Relay    bool              `json:"relay,omitempty"`
	// NoHistory is set if it or one of its ancestors comes without history.
	NoHistory bool `json:"no_history,omitempty"`
	// Until is when it ends, by its own date, its heir's or an ancestor's. Once nothing of it is left, it is its own date.
	Until     EndDate  `json:"until,omitempty"`
	RenewedBy RecordID `json:"renewed_by,omitzero"`
	Via       RecordID `json:"via,omitzero"`
	Team      TeamID   `json:"team,omitzero"`
	EndedBy   *Cut     `json:"ended_by,omitempty"` // the earliest cut that kills it; nil if it is live
}

// Cut describes a revoke, remove, retire or succession.
type Cut struct {
	ID     RecordID          `json:"id"`
	Kind   Kind              `json:"kind"`
	By     identity.PersonID `json:"by"`              // zero for a succession
	Device identity.DeviceID `json:"device,omitzero"` // that signed it; zero for a relayed notice
	// Suspended is set for a suspension, and is whom it is of. By is then only who brought it in.
	Suspended identity.PersonID `json:"suspended,omitzero"`
}

// Step is one grant on a route.
type Step struct {
	Grant     Grant               `json:"grant"`
	Ancestors []Grant             `json:"ancestors"` // its parent first, an owner's grant last
	Cutters   []identity.PersonID `json:"cutters"`   // who can cut it now, besides its audience
}

// Route is one way in which a person has access: their own grant, then the
// grants to scopes that lead on from it. Cutting any step ends the route.
type Route struct {
	Scope ScopeID `json:"scope"`
	Level Level   `json:"level"`
	Steps []Step  `json:"steps"`
}

// Explanation is an answer with its reasons.
type Explanation struct {
	Person  identity.PersonID `json:"person"`
	Scope   ScopeID           `json:"scope"`
	Wanted  Level             `json:"wanted"`
	Level   Level             `json:"level"` // what the person has
	Allowed bool              `json:"allowed"`
	Owner   bool              `json:"owner"` // allowed by rule 1
	// Unseated is set if the answer is no, and the person was an owner.
	Unseated bool `json:"unseated,omitempty"`
	Public   bool `json:"public"` // the scope is the public one (rule 9)
	// Routes give the wanted level or, if that is refused, the level that the
	// person has. There are at most MaxRoutes.
	Routes []Route `json:"routes"`
	// Ended are dead grants that would have helped, if the answer is no.
	Ended []Grant `json:"ended"`
}

// Access is one person's standing in a scope.
type Access struct {
	Person  identity.PersonID `json:"person"`
	Level   Level             `json:"level"`
	Owner   bool              `json:"owner"`
	Through []Grant           `json:"through"` // the steps of one route; none for an owner
}

// Why explains whether a person has a level on a scope.
func (g *Graph) Why(id identity.PersonID, on ScopeID, want Level) Explanation {
	p := g.people[id]
	e := Explanation{Person: id, Scope: on, Wanted: want, Level: g.personLevel(p, on, liveOnly), Public: on == g.public}
	e.Allowed = e.Level >= max(want, Hold)
	if p == nil {
		return e
	}
	if e.Owner = p.owner() && e.Allowed; !e.Owner && e.Level != None {
		e.Routes = g.routes(p, on, min(want, e.Level))
	}
	if !e.Allowed {
		e.Ended, e.Unseated = g.ended(p, on, want), len(p.seats) > 0 && !p.owner()
	}
	return e
}

func (g *Graph) routes(p *person, on ScopeID, want Level) (routes []Route) {
	s, want, _ := g.goal(on, want)
	if s == nil {
		return nil
	}
	grants := g.oldestFirst(p.grants)
	for _, a := range g.approaches(s, want, liveOnly) {
		for _, x := range grants {
			if x.live() && x.gives(a.scope, a.needs(want)) && len(routes) < MaxRoutes {
				routes = append(routes, g.describeRoute(on, g.path(x, a)))
			}
		}
	}
	return routes
}

// ended returns the dead grants on routes that p would have if there were no cuts.
func (g *Graph) ended(p *person, on ScopeID, want Level) []Grant {
	s, want, _ := g.goal(on, want)
	if s == nil {
		return nil
	}
	var grants []*grant
	for _, a := range g.approaches(s, want, ignoringCuts) {
		if p.directLevel(a.scope, ignoringCuts) < a.needs(want) {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(p.grants), func(x *grant) bool { return !x.gives(a.scope, a.needs(want)) })
		for ; a.next != nil; a = a.next {
			candidates = append(candidates, a.step.grants...)
		}
		for _, x := range slices.Backward(g.oldestFirst(candidates)) {
			if !x.live() && len(grants) < MaxRoutes && !slices.Contains(grants, x) {
				grants = append(grants, x)
			}
		}
	}
	return g.describeAll(grants)
}

// Who returns everyone with access to a scope, hosts included, best level first.
// For the public scope, which anyone reads, it lists the members.
func (g *Graph) Who(on ScopeID) []Access {
	var all []Access
	for _, p := range g.sortedPeople() {
		level := g.personLevel(p, on, liveOnly)
		path, ok := g.route(p, on, level)
		if !ok && level > None { // Rule 19.
			path = slices.DeleteFunc(g.oldestFirst(p.grants), func(x *grant) bool { return !slices.Contains(g.rosters.seats, x) })
			path, ok = path[:min(len(path), 1)], len(path) > 0
		}
		if ok {
			access := Access{Person: p.id, Level: level, Owner: p.owner()}
			for _, x := range path {
				access.Through = append(access.Through, g.describe(g.current(x)))
			}
			all = append(all, access)
		}
	}
	slices.SortStableFunc(all, func(a, b Access) int { return cmp.Compare(b.Level, a.Level) })
	return all
}

func (g *Graph) sortedPeople() []*person { return sortPeople(slices.Collect(maps.Values(g.people))) }

// Describe returns a held grant.
func (g *Graph) Describe(id RecordID) (Grant, bool) {
	if x := lookup[grant](g, id); x != nil {
		return g.describe(x), true
	}
	return Grant{}, false
}

// Live reports whether id is a held grant that is live.
func (g *Graph) Live(id RecordID) bool {
	x := lookup[grant](g, id)
	return x != nil && x.live()
}

// Grants returns every grant, live or dead, parents before their children.
func (g *Graph) Grants() []Grant { return g.describeAll(g.allGrants()) }

// GrantsTo returns the grants to an audience, live or dead.
func (g *Graph) GrantsTo(who Audience) []Grant { return g.describeAll(g.grantsTo(who)) }

// EverGranted reports whether a person has a grant, live or dead, on a scope.
func (g *Graph) EverGranted(id identity.PersonID, on ScopeID) bool {
	p := g.people[id]
	return p != nil && slices.ContainsFunc(p.grants, func(x *grant) bool { return x.scope.id == on })
}

// CitesLiveGrant reports whether a live grant to a person is among some heads or in their past.
func (g *Graph) CitesLiveGrant(heads []RecordID, id identity.PersonID) bool {
	p := g.people[id]
	past, _ := g.viewOf(heads)
	return p != nil && slices.ContainsFunc(p.grants, func(x *grant) bool { return x.live() && past.has(x.at) })
}

// Invitees returns the people who may read by a live grant that a person made, in order.
func (g *Graph) Invitees(id identity.PersonID) (people []identity.PersonID) {
	if p := g.people[id]; p != nil {
		for _, e := range p.devices {
			for _, x := range e.issued {
				if x.live() && x.level >= Read && x.to != nil {
					people = append(people, x.to.id)
				}
			}
		}
	}
	return slices.Compact(codec.SortIDs(people))
}

// LiveGrantsTo returns those of an audience's grants that are live.
func (g *Graph) LiveGrantsTo(who Audience) []Grant {
	return g.describeAll(slices.DeleteFunc(g.grantsTo(who), func(x *grant) bool { return !x.live() }))
}

func (g *Graph) allGrants() (grants []*grant) {
	for i := range g.next() {
		if x, ok := g.node(i).form.(*grant); ok {
			grants = append(grants, x)
		}
	}
	return grants
}

// oldestFirst returns grants in an order that every peer shares.
func (g *Graph) oldestFirst(grants []*grant) []*grant {
	return slices.SortedFunc(slices.Values(grants), func(a, b *grant) int { return g.compareAge(a.at, b.at) })
}

func (g *Graph) describeAll(grants []*grant) (described []Grant) {
	for _, x := range g.oldestFirst(grants) {
		described = append(described, g.describe(x))
	}
	return described
}

func (g *Graph) describe(x *grant) Grant {
	described := Grant{
		ID: x.record.id, By: x.signer.person.id, Device: x.record.Signer(), To: x.record.Audience(),
		Scope: x.scope.id, Level: x.level, CanShare: x.canShare, Relay: x.record.Relay(), Until: x.record.Until(), Via: x.via.id(),
		NoHistory: x.noHistory, Team: x.record.Team(),
	}
	if now := g.current(x); now != x {
		described.RenewedBy = now.id()
	}
	if x.state != deadWithRest {
		described.Until = g.lastDay(x)
	}
	if c := g.endOf(x).first; c != nil {
		described.EndedBy = new(c.describe())
	} else if !x.live() && g.trial == nil {
		described.EndedBy = &Cut{} // by its last day, in [Graph.On]
	} else if !x.live() {
		described.EndedBy = new(g.trial.cuts[0].describe()) // only a cut on trial kills unfiled
	}
	return described
}

func (c *cut) describe() Cut {
	described := Cut{ID: c.record.id, Kind: c.record.kind, By: c.record.Chain().Person(), Device: c.record.Signer()}
	if c.signer != nil {
		described.By = c.signer.person.id
	}
	if c.record.Suspension() != nil {
		described.Suspended = c.record.Person()
	}
	return described
}

func (g *Graph) describeRoute(on ScopeID, path []*grant) Route {
	route := Route{Scope: on, Level: Admin}
	for _, x := range path {
		step := Step{Grant: g.describe(x), Cutters: g.cutters(x)}
		for above := x.via; above != nil; above = above.via {
			step.Ancestors = append(step.Ancestors, g.describe(above))
		}
		route.Level, route.Steps = min(route.Level, x.level), append(route.Steps, step)
	}
	return route
}

// cutters returns who has live authority over x, besides its audience (rule 3).
func (g *Graph) cutters(x *grant) []identity.PersonID {
	ids := slices.Clone(g.owners)
	for above := x.via; above != nil; above = above.via {
		if above.live() {
			ids = append(ids, above.to.id)
		}
	}
	for _, lead := range g.teams[x.record.Team()] {
		if lead.live() && lead.leads(x) {
			ids = append(ids, lead.to.id)
		}
	}
	for _, p := range g.admins {
		if x.level.ordinary() && p.directLevel(x.scope, liveOnly) == Admin {
			ids = append(ids, p.id)
		}
	}
	return slices.DeleteFunc(codec.SortIDs(ids), func(id identity.PersonID) bool { return id == x.record.Person() })
}
