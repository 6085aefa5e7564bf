// Package teams lets the people of one space into others with one grant, and keeps those in step as people join and leave.
//
// A space that lets a team in gives each of its leads a grant that may be shared. The leads' devices do the rest with ordinary
// grants and revocations, so the space's answers still depend only on its own records.
package teams

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/people/access"
	"harborline/internal/app/spaces"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service manages teams.
type Service struct {
	Device *identity.Device
	Node   *replicate.Node
	Mesh   *mesh.Mesh

	Life    *lifetime.Lifetime
	Catalog *catalog.Catalog
	Names   *naming.Resolver
	Ledger  *records.Ledger
	Access  *access.Service
	Spaces  *spaces.Service

	// Suspensions returns the number of a person's last suspension that this device has heard of.
	Suspensions func(identity.PersonID) uint64
	// IsSuspended reports whether this person is suspended now.
	IsSuspended func() bool

	// Due has the spaces whose records have changed, or have become current.
	Due *upkeep.Queue

	// adding keeps this device from letting one person into a space twice.
	adding await.Locks[authority.SpaceID]
	// heeding has the teams whose hosts are being asked about their leavers, or were a moment ago.
	heeding sync.Map
}

// Create makes a team.
func (s *Service) Create(ctx context.Context, req schema.TeamRequest) (schema.Team, error) {
	space, err := s.Found(ctx, req.Name)
	if apitypes.Failed(err) {
		return schema.Team{}, err
	}
	return s.describe(space), err
}

// Found makes a team's space, and returns it.
func (s *Service) Found(ctx context.Context, name string) (authority.SpaceID, error) {
	made, err := s.Spaces.Create(ctx, schema.SpaceRequest{Name: name})
	if apitypes.Failed(err) {
		return authority.SpaceID{}, err
	}
	space, _ := authority.ParseSpaceID(made.Space) // It was formatted just now.
	unmarked := s.Life.Insist("marking a team", func() error { return s.Catalog.WriteNote(catalog.RootOf(space), note.Team{ID: space.Team()}) })
	return space, cmp.Or(err, apitypes.DoneHere(cmp.Or(unmarked, s.Node.Sync(ctx))))
}

// resolve reads a team that this person is in. Only a space that was made as a team is one, so that no slip lets people into a story.
func (s *Service) resolve(name string) (authority.SpaceID, error) {
	space, err := s.Names.Space(name)
	if err != nil {
		return space, err
	}
	is, err := s.Catalog.IsTeam(space)
	if err == nil && !is {
		err = schema.Errorf(schema.CodeInvalid, "%q is a space, and not a team", input.Clip(name)).WithHint("`harborline team list` shows your teams")
	}
	return space, err
}

// Led reads a team that this person leads.
func (s *Service) Led(name string) (authority.SpaceID, error) {
	space, err := s.resolve(name)
	if err == nil && !s.leads(space) {
		err = schema.Errorf(schema.CodeForbidden, "only a lead of %q can change who is in it", input.Clip(name)).WithHint("`harborline team list` shows its leads")
	}
	return space, err
}

// LedOrFree is Led, but returns zero for a name that no space has.
func (s *Service) LedOrFree(name string) (authority.SpaceID, error) {
	if len(s.Catalog.SpacesCalled(name)) == 0 {
		return authority.SpaceID{}, s.Catalog.CheckNames()
	}
	return s.Led(name)
}

func (s *Service) leads(team authority.SpaceID) bool {
	level, _ := s.Catalog.LevelIn(catalog.RootOf(team)) // An unknown space gives no rights.
	return level == authority.Admin
}

func (s *Service) name(space authority.SpaceID) string {
	return s.Catalog.ScopePath(catalog.RootOf(space))
}

// places returns none for a team that has been deleted.
func (s *Service) places(team authority.SpaceID) []authority.Place {
	if s.Catalog.Deleted(catalog.RootOf(team)) {
		return nil
	}
	places, _ := catalog.InGraph(s.Node, team, func(g *authority.Graph) ([]authority.Place, error) { return g.Places(), nil }) // An unknown space has none.
	return places
}

// List lists the teams that this person is in.
func (s *Service) List() (teams []schema.Team, _ error) {
	for _, space := range s.Node.Spaces() {
		if s.Catalog.Membership(space) != authority.Member || s.Catalog.Deleted(catalog.RootOf(space)) {
			continue
		} else if is, err := s.Catalog.IsTeam(space); err != nil {
			return nil, err
		} else if is {
			teams = append(teams, s.describe(space))
		}
	}
	slices.SortFunc(teams, func(a, b schema.Team) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Team, b.Team)) })
	return teams, nil
}

func describePlaces(places []authority.Place, names schema.Names) (members []schema.TeamMember) {
	for _, place := range places { // A person's places are next to each other.
		if last := len(members) - 1; last >= 0 && members[last].Person == place.Person.String() {
			members[last].Lead = members[last].Lead || place.Lead
		} else {
			members = append(members, schema.TeamMember{Person: place.Person.String(), Name: names[place.Person.String()], Lead: place.Lead})
		}
	}
	slices.SortFunc(members, func(a, b schema.TeamMember) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Person, b.Person))
	})
	return members
}

func (s *Service) describe(team authority.SpaceID) schema.Team {
	out := schema.Team{Team: team.Team().String(), Space: team.String(), Name: s.name(team), Lead: s.leads(team), Members: describePlaces(s.places(team), s.Names.In(team))}
	if c := s.cardOf(team); out.Lead && len(c.Hosts) > 0 {
		out.Card = c.String()
	}
	for _, space := range s.spacesOf(team) {
		paths := s.Catalog.ScopePaths(space)
		for _, grant := range s.grantsOf(team.Team(), space) {
			held := schema.Holding{Scope: grant.Scope.String(), Path: paths[grant.Scope.String()], Level: apitypes.Level(grant.Level)}
			if held.Path != "" && !slices.Contains(out.Scopes, held) {
				out.Scopes = append(out.Scopes, held)
			}
		}
	}
	slices.SortFunc(out.Scopes, func(a, b schema.Holding) int { return cmp.Compare(a.Path, b.Path) })
	return out
}

func (s *Service) grantsOf(team authority.TeamID, space authority.SpaceID) []authority.Grant {
	grants, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]authority.Grant, error) { return g.TeamGrants(team), nil }) // An unknown space has none.
	return grants
}

func (s *Service) teamsIn(space authority.SpaceID) []authority.TeamID {
	teams, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]authority.TeamID, error) { return g.Teams(), nil }) // An unknown space has none.
	return teams
}

// spacesOf returns those that have let a team in, as this device last heard.
func (s *Service) spacesOf(team authority.SpaceID) []authority.SpaceID {
	id := team.Team()
	return slices.DeleteFunc(slices.Clone(s.Node.Spaces()), func(space authority.SpaceID) bool {
		return !slices.Contains(s.teamsIn(space), id) || s.Catalog.Deleted(catalog.RootOf(space))
	})
}

func (s *Service) give(ctx context.Context, team authority.SpaceID, pass access.Pass) (err error) {
	pass.Space, pass.Terms.Scope, pass.Terms.Team = team, team.Root(), team.Team()
	if pass.Terms.Lifts, err = s.Access.LiftsIn(ctx, team, pass.Card.Person, true); err != nil {
		return err
	}
	return s.Access.Give(ctx, pass)
}

// Enter puts a person in a team, unless they are in it, for a file or for an invitation.
// Nobody has been shown the person's removal, so it undoes none, whenever that was.
func (s *Service) Enter(ctx context.Context, team authority.SpaceID, card identity.Card, offer *authority.Offer) error {
	if s.Has(team, card.Person) {
		return nil
	} else if err := s.Access.AwaitCaughtUp(team); err != nil {
		return err
	}
	terms, name := placeFor(card.Person, team), s.name(team)
	return s.give(ctx, team, access.Pass{Card: card, Terms: terms, Check: func(g *authority.Graph) error {
		if g.Undoes(authority.Offer{Seen: []authority.RecordID{authority.RecordID(team)}}, terms) ||
			offer != nil && g.Lapsed(*offer, s.Device.Person(), terms) {
			return schema.Errorf(schema.CodeForbidden, "they were taken out of the team %q", name).WithHint("`harborline team add` lets them back in")
		}
		return nil
	}})
}

func placeFor(person identity.PersonID, team authority.SpaceID) authority.Terms {
	return authority.Terms{To: authority.Audience{Person: person}, Scope: team.Root(), Level: authority.Write}
}

// WasTakenOut reports whether a person has been taken out of a team since an offer was made.
func (s *Service) WasTakenOut(team authority.SpaceID, person identity.PersonID, since authority.Offer) (bool, error) {
	if err := s.Access.AwaitCaughtUp(team); err != nil || s.Has(team, person) {
		return false, err
	}
	return catalog.InGraph(s.Node, team, func(g *authority.Graph) (bool, error) { return g.Undoes(since, placeFor(person, team)), nil })
}

// Has reports whether a person is in a team.
func (s *Service) Has(team authority.SpaceID, person identity.PersonID) bool {
	return slices.ContainsFunc(s.places(team), func(p authority.Place) bool { return p.Person == person })
}

// Add puts a person in a team, or changes whether they lead it, and then does the same in the team's spaces.
// A lead is reported only once they can do without this device.
func (s *Service) Add(ctx context.Context, req schema.TeamMemberRequest) (schema.TeamChange, error) {
	team, err := s.Led(req.Team)
	if err = cmp.Or(input.CheckWaiting(req.Waiting), err); err != nil {
		return schema.TeamChange{}, err
	}
	card, err := s.Names.Grantee(req.Who)
	if err != nil {
		return schema.TeamChange{}, err
	}
	terms := authority.Terms{Level: authority.Write}
	if req.Lead {
		terms.Level = authority.Admin
	}
	if err = s.give(ctx, team, access.Pass{Card: card, Terms: terms, Replaces: true}); apitypes.Failed(err) {
		return schema.TeamChange{}, err
	}
	out, unfinished := s.finish(ctx, team, card.Person, req.Waiting)
	if !req.Lead && slices.ContainsFunc(s.places(team), func(p authority.Place) bool { return p.Person == card.Person && p.Lead }) {
		return out, schema.Errorf(schema.CodeForbidden, "they are still a lead").WithHint("that can be ended by whoever made them one, or by an owner of the team")
	} else if shut := s.shutTo(team, card.Person); unfinished == nil && shut != "" {
		return out, schema.Errorf(schema.CodeForbidden, "they are in the team, but not in %s", shut).
			WithHint("they were removed or given less there, or you are no lead there yet; an admin can let them in")
	} else if req.Lead && err == nil && unfinished == nil && !req.NoWait {
		return out, s.awaitEquipped(ctx, team, card.Person, time.Duration(req.Timeout))
	}
	return out, cmp.Or(err, unfinished)
}

// Remove takes a person out of a team and its spaces. Those whom they put in it stay. Asking again waits again.
func (s *Service) Remove(ctx context.Context, req schema.TeamMemberRequest) (schema.TeamChange, error) {
	team, err := s.resolve(req.Team)
	if err = cmp.Or(input.CheckWaiting(req.Waiting), err); err != nil {
		return schema.TeamChange{}, err
	}
	person, err := s.Names.Member(team, req.Who)
	if err != nil {
		return schema.TeamChange{}, err
	}
	name, targets := s.name(team), s.spacesOf(team)
	_, err = s.Access.Revoke(ctx, schema.RevokeRequest{Who: person.String(), Scope: team.String(), KeepInvitees: true, Waiting: req.Waiting})
	if known, _ := catalog.InGraph(s.Node, team, func(g *authority.Graph) (bool, error) { return g.Knows(person), nil }); known && schema.CodeOf(err) == schema.CodeNotFound {
		err = nil
	} else if apitypes.Failed(err) {
		return schema.TeamChange{}, err
	}
	out, unfinished := s.finish(ctx, team, person, req.Waiting)
	if out.Name = name; person == s.Device.Person() {
		return out, cmp.Or(err, unfinished)
	}
	var open []string
	if open, out.Unseen = s.openTo(targets, person); unfinished == nil && len(open) > 0 {
		return out, schema.Errorf(schema.CodeForbidden, "they are out of the team, but have another way into %s", strings.Join(open, ", ")).
			WithHint("`harborline who` shows it, and `harborline revoke` ends it")
	}
	return out, cmp.Or(err, unfinished)
}

// Named returns the team whose own space a scope's name stands for, if any.
func (s *Service) Named(scope string) (authority.SpaceID, bool) {
	found, err := s.Names.Scope(scope)
	if err != nil || found.ID != found.Space.Root() {
		return authority.SpaceID{}, false
	}
	is, _ := s.Catalog.IsTeam(found.Space) // Its leads' devices follow in any case.
	return found.Space, is
}

// Members returns a team's people.
func (s *Service) Members(team authority.SpaceID) (people []identity.PersonID) {
	for _, place := range s.places(team) {
		people = append(people, place.Person)
	}
	return slices.Compact(people)
}

// Opens names the spaces and groups that a team is in.
func (s *Service) Opens(team authority.SpaceID) (paths []string) {
	for _, held := range s.describe(team).Scopes {
		paths = append(paths, held.Path)
	}
	return paths
}

// Disband takes the people of a team that has just been deleted out of its spaces.
func (s *Service) Disband(ctx context.Context, team authority.SpaceID, w schema.Waiting) error {
	_, err := s.finish(ctx, team, everyone, w)
	return err
}

// TakeOut ends in a team's spaces the access of people who have just lost their place in its own.
func (s *Service) TakeOut(ctx context.Context, team authority.SpaceID, people []string, w schema.Waiting) error {
	for _, id := range people {
		person, _ := identity.ParsePersonID(id) // It was formatted just now.
		if _, err := s.finish(ctx, team, person, w); err != nil {
			return err
		}
	}
	return nil
}

// shutTo names the spaces in which a person cannot read something that a team was given.
func (s *Service) shutTo(team authority.SpaceID, person identity.PersonID) string {
	var names []string
	for _, space := range s.spacesOf(team) {
		if found, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) { // An unknown space has no grants.
			return slices.ContainsFunc(g.TeamGrants(team.Team()), func(grant authority.Grant) bool { return g.Level(person, grant.Scope) < authority.Read }), nil
		}); found {
			names = append(names, s.spaceName(space))
		}
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}

// openTo names those of some spaces to which a person has a route left, and those with groups whose people this device is not shown.
func (s *Service) openTo(spaces []authority.SpaceID, person identity.PersonID) (open, unseen []string) {
	for _, space := range spaces {
		name := s.spaceName(space)
		_ = s.Node.Graph(space, func(g *authority.Graph) { // One that has gone is reported as unfinished.
			view := s.Catalog.ViewOf(g)
			if routes, _ := view.Remaining(g, nil, person, space.Root()); len(routes) > 0 || slices.Contains(g.Owners(), person) { // Only a cut can be at fault.
				open = append(open, name)
			} else if slices.ContainsFunc(g.Scopes(), view.Closed) {
				unseen = append(unseen, name)
			}
		})
	}
	slices.Sort(open)
	slices.Sort(unseen)
	return open, unseen
}

func (s *Service) spaceName(space authority.SpaceID) string {
	return cmp.Or(s.Catalog.LastName(space), schema.Names(nil).Of(space.String()))
}

// everyone stands for all of a team's people.
var everyone identity.PersonID

// finish takes a change of one person's place into the team's spaces, all at once, and waits until what it took away is confirmed.
func (s *Service) finish(ctx context.Context, team authority.SpaceID, person identity.PersonID, w schema.Waiting) (out schema.TeamChange, _ error) {
	targets := s.spacesOf(team)
	failures := make([]error, len(targets))
	out.Name, out.Spaces = s.name(team), make([]string, len(targets))
	await.Range(len(targets), len(targets), func(i int) {
		out.Spaces[i] = s.spaceName(targets[i])
		if err := s.finishIn(ctx, mirror{team, targets[i]}, person, w); err != nil {
			failures[i] = schema.Errorf(schema.CodeTimeout, "that is done in the team, but not yet in %s: %s", out.Spaces[i], apitypes.Error(err).Message).
				WithHint("the leads' devices keep trying while they are online")
		}
	})
	slices.Sort(out.Spaces)
	return out, cmp.Or(failures...)
}

func (s *Service) finishIn(ctx context.Context, m mirror, person identity.PersonID, w schema.Waiting) error {
	if err := s.endPlaces(m, leavers); err != nil {
		return err
	}
	self := person == s.Device.Person()
	if s.Catalog.Membership(m.space) != authority.Member && !self && person != everyone {
		return schema.Errorf(schema.CodeForbidden, "you are no longer in that space")
	}
	var behind error
	if !w.NoWait { // Another lead's grant may be on its way.
		behind = s.Access.AwaitCaughtUp(m.space)
	}
	err := cmp.Or(s.endPlaces(m, leavers), s.renewPlaces(ctx, m, &person), behind)
	if err == nil && !self && len(s.ended(m, func(p identity.PersonID) bool { return p == person || person == everyone })) > 0 {
		err = schema.Errorf(schema.CodeForbidden, "you are no lead there, so it takes the device of one who is, or of an admin of that space")
	}
	if cuts := slices.DeleteFunc(slices.Clone(s.Ledger.PendingIn(m.space)), func(r *authority.Record) bool { return !r.IsCut() }); len(cuts) > 0 {
		_, unconfirmed := s.Ledger.ConfirmRecords(ctx, catalog.RootOf(m.space), w, cuts...)
		err = cmp.Or(err, unconfirmed)
	}
	return err
}
