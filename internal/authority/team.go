package authority

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// A team is the people of one space, and its leads are that space's admins. Another space lets a team in by delegation:
// it gives each lead a grant that is marked with the team and may be shared, and the leads' devices pass it on to the others.
// Only rule 23 reads the mark. The rest of this file says what an honest device signs.

// TeamID names a team to other spaces, without giving away the ID of its own.
type TeamID [32]byte

// String returns the ID in hexadecimal.
func (id TeamID) String() string { return codec.FormatID(id) }

// MarshalText implements encoding.TextMarshaler.
func (id TeamID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *TeamID) UnmarshalText(text []byte) error { return codec.UnmarshalID(id, "team ID", text) }

// Team returns the ID that the space's people have as a team.
func (id SpaceID) Team() TeamID {
	return sha256.Sum256(slices.Concat([]byte("harborline\x00team\x00"), id[:]))
}

// Team returns the team that a grant is marked with, or zero.
func (r *Record) Team() TeamID {
	if r.kind != KindGrant {
		return TeamID{}
	}
	return r.extras().basis
}

// isTeamsOwn reports whether r is a revoke that is marked with its target's team: it ends a place in that, or the team's stay.
func (r *Record) isTeamsOwn() bool { return r.kind == KindRevoke && r.extras().basis != [32]byte{} }

func (x *grant) ofTeam() bool { return x.record.Team() != TeamID{} }

// leads reports whether x is a lead's grant for the team and the scope of another (rule 23).
func (x *grant) leads(other *grant) bool {
	return x.canShare && x.ofTeam() && x.record.Team() == other.record.Team() && x.scope == other.scope && other.level.ordinary()
}

// mayMark reports whether a grant through via, which is nil for an owner, may be marked with a team (rule 23).
func mayMark(via *grant, team TeamID) bool {
	return team == TeamID{} || via == nil || via.level == Admin || via.record.Team() == team
}

// teamBelow returns the children of x that stay when its holder is put out, because they are their team's and not that person's.
// None stays with the last lead here, since nobody could then take the team's leavers out.
func (g *Graph) teamBelow(x *grant) (ids []RecordID) {
	led := x.leads(x) && slices.ContainsFunc(g.teams[x.record.Team()], func(y *grant) bool { return y.live() && y.to != x.to && y.leads(x) })
	for child := x.child; child != nil; child = child.sibling {
		if child.ofTeam() && child.state != deadWithRest && (led && x.leads(child) || child.record.Team() == g.space.Team()) {
			ids = append(ids, child.record.id)
		}
	}
	return ids
}

// Place is one reason why a person is in a team: a grant in the team's own space that is marked as the team's, or owning that space.
type Place struct {
	// ID is the grant's, or an owner's own. It is the nonce of the grants that stand for the place in other spaces.
	ID     [32]byte
	Person identity.PersonID
	Lead   bool
	Lifts  uint64
}

// Places returns the live places of the team that the space is.
func (g *Graph) Places() (places []Place) {
	for _, p := range g.sortedPeople() {
		if p.owner() {
			places = append(places, Place{ID: p.id, Person: p.id, Lead: true})
		}
		for _, x := range g.oldestFirst(p.grants) {
			if x.live() && x.scope == g.root() && x.level >= Read && x.record.Team() == g.space.Team() {
				places = append(places, Place{x.record.id, p.id, x.level == Admin, x.record.Lifts()})
			}
		}
	}
	return places
}

// PlaceHasEnded reports whether a place is known here, and is dead. One that is unknown may be on its way.
// One that only a late cut ends has ended all the same.
func (g *Graph) PlaceHasEnded(id [32]byte) bool {
	if x := lookup[grant](g, id); x != nil {
		return !x.live()
	}
	return g.EverOwned(id) && !g.people[id].owner()
}

// Teams returns the teams that have a live grant here, in order.
func (g *Graph) Teams() (teams []TeamID) {
	for team, grants := range g.teams {
		if team != g.space.Team() && slices.ContainsFunc(grants, (*grant).live) {
			teams = append(teams, team)
		}
	}
	return codec.SortIDs(teams)
}

// Leaderless returns, for each team and scope, one live grant if no lead has one there. Nobody but an admin can take that team's leavers out.
func (g *Graph) Leaderless() []Grant {
	var found []*grant
	for _, team := range g.Teams() {
		led := map[*scope]bool{}
		for _, x := range g.teams[team] {
			led[x.scope] = led[x.scope] || x.live() && x.canShare
		}
		for _, x := range g.oldestFirst(g.teams[team]) {
			if x.live() && !led[x.scope] {
				found, led[x.scope] = append(found, x), true
			}
		}
	}
	return g.describeAll(found)
}

// TeamScopes returns, for each team that has ever had a grant here, the scopes of those in order.
func (g *Graph) TeamScopes() map[TeamID][]ScopeID {
	scopes := map[TeamID][]ScopeID{}
	for team, grants := range g.teams {
		for _, x := range grants {
			if !slices.Contains(scopes[team], x.scope.id) {
				scopes[team] = codec.SortIDs(append(scopes[team], x.scope.id))
			}
		}
	}
	return scopes
}

// TeamGrants returns a team's live grants.
func (g *Graph) TeamGrants(team TeamID) []Grant {
	return g.describeAll(slices.DeleteFunc(slices.Clone(g.teams[team]), func(x *grant) bool { return !x.live() }))
}

// leadsOf returns one of a person's live grants as a team's lead for each scope.
func (g *Graph) leadsOf(id identity.PersonID, team TeamID) (leads []*grant) {
	for _, x := range g.oldestFirst(g.grantsTo(Audience{Person: id})) {
		if x.live() && x.record.Team() == team && x.leads(x) && !slices.ContainsFunc(leads, x.leads) {
			leads = append(leads, x)
		}
	}
	return leads
}

// Leads reports whether a person has a live grant here as a team's lead.
func (g *Graph) Leads(id identity.PersonID, team TeamID) bool { return len(g.leadsOf(id, team)) > 0 }

// LostWithTeam reports whether a person has had grants of a team's here, and all have ended because the whole team was taken out.
func (g *Graph) LostWithTeam(id identity.PersonID, team TeamID) (lost bool) {
	isOut := func(c *cut) bool {
		return c.record.isTeamsOwn() && len(c.record.Keep()) == 0 && (c.target.via == nil || !c.target.via.leads(c.target))
	}
	for _, x := range g.grantsTo(Audience{Person: id}) {
		if x.record.Team() != team {
			continue
		} else if x.live() {
			return false
		}
		lost = lost || slices.ContainsFunc(slices.Collect(g.killers(x)), isOut)
	}
	return lost
}

// MissingPlaces returns the grants that a lead has yet to pass on. It leaves out any that would undo
// what was taken from a person here.
func (g *Graph) MissingPlaces(lead identity.PersonID, team TeamID, places []Place) (missing []Terms) {
	for _, via := range g.leadsOf(lead, team) {
		top := via
		for top.via != nil && top.via.leads(top) {
			top = top.via
		}
		before := g.pastOf(top.at)
		for _, place := range places {
			terms := Terms{
				To: Audience{Person: place.Person}, Scope: via.scope.id, Level: via.level, CanShare: place.Lead,
				Via: via.record.id, Nonce: place.ID, Team: team, Lifts: place.Lifts,
			}
			stands := func(x *grant) bool { // Or another lead has seen the place end.
				return via.leads(x) && x.record.Nonce() == place.ID && (x.live() || x.revoke != nil && !before.has(x.at))
			}
			if p := g.people[place.Person]; p == nil {
				missing = append(missing, terms)
			} else if slices.ContainsFunc(p.grants, stands) || g.Suspensions(p.id) > place.Lifts {
				continue
			} else if terms, ok := g.mostAllowed(terms); ok {
				missing = append(missing, terms)
			}
		}
	}
	return missing
}

// EndPlace returns a revoke of one of a team's grants whose place has ended, and nil if the signer may cut none.
// The signer's own come last, since the others take them.
func (g *Graph) EndPlace(signer *identity.Device, team TeamID, ended func(place [32]byte) bool) (*Record, error) {
	_, e, err := g.draft(KindRevoke, signer)
	if err != nil {
		return nil, err
	}
	var own *grant
	for _, x := range g.teams[team] {
		if !x.live() || !ended(x.record.Nonce()) {
			continue
		} else if x.to == e.person {
			own = x
		} else if _, mayCut := viaForCut(e, x); mayCut {
			return g.endPlace(signer, x)
		}
	}
	if own == nil {
		return nil, nil
	}
	return g.endPlace(signer, own)
}

// endPlace keeps the rest of the team, even with its last lead here. The admins are told of that: see [Graph.Leaderless].
func (g *Graph) endPlace(signer *identity.Device, x *grant) (*Record, error) {
	d, err := g.draftRevoke(signer, x.record.id, false)
	if err != nil {
		return nil, err
	}
	for child := x.child; child != nil; child = child.sibling {
		if x.leads(child) && child.state != deadWithRest {
			d.Keep = append(d.Keep, child.record.id)
		}
	}
	d.Basis = optional(x.record.Team())
	return d.Sign(signer)
}

// RemoveTeam cuts all of a team's grants on a scope and below, with all that came through them.
func (g *Graph) RemoveTeam(signer *identity.Device, team TeamID, from ScopeID) ([]*Record, error) {
	s, err := g.grantableScope(from)
	if err != nil {
		return nil, err
	}
	b := batch{g: g}
	for _, x := range g.teams[team] {
		if x.via != nil && x.via.leads(x) || !x.scope.within(s) || x.state == deadWithRest {
			continue
		}
		d, err := g.draftRevoke(signer, x.record.id, false)
		if err != nil {
			return nil, err
		}
		d.Keep, d.Basis = nil, optional(team)
		b.add(d, signer)
	}
	if len(b.records) == 0 {
		return nil, fmt.Errorf("%w: no live grant to that team on that scope or below", ErrNotFound)
	}
	return b.result()
}
