package peer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/codec"
	"harborline/internal/identity"
	"harborline/internal/vault"
)

// revocation is what a request to revoke picks out.
type revocation struct {
	scope vault.Scope
	// Either grant or audience is set.
	grant    authority.RecordID
	audience authority.Audience
}

func (r revocation) cuts(g *authority.Graph, signer *identity.Device, keepInvitees bool) ([]*authority.Record, error) {
	if r.grant != (authority.RecordID{}) {
		return one(g.Revoke(signer, r.grant, keepInvitees))
	}
	return g.Remove(signer, r.audience, r.scope.ID, keepInvitees)
}

// Revoke cuts access, makes new keys, and returns once the cut is durable. If
// the person keeps access by another route, the result comes with an error of
// [client.CodeStillHasAccess].
func (p *Peer) Revoke(_ context.Context, req client.RevokeRequest) (client.Revocation, error) {
	target, err := p.resolveRevocation(req)
	if err != nil {
		return client.Revocation{}, err
	}
	space, names := target.scope.Space, p.namesBefore(target)
	var (
		cuts    []*authority.Record
		refusal error
	)
	// The cut goes first, since working out who loses costs more than the cascade.
	err = p.change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		if cuts, refusal = target.cuts(g, p.device, req.KeepInvitees); req.DryRun {
			return nil, nil
		}
		return cuts, nil
	})
	if err != nil {
		return client.Revocation{}, err
	}
	// With nothing in reach to cut, the person may still have access, and the user must hear how.
	if refusal != nil && !errors.Is(refusal, authority.ErrNotFound) && !errors.Is(refusal, authority.ErrForbidden) {
		return client.Revocation{}, refusal
	}
	out, err := p.report(target, cuts, req, names())
	if len(cuts) > 0 && !req.DryRun {
		out.Record = cuts[len(cuts)-1].ID().String()
		p.metrics.revocations.Add(1)
		// The cut is in force, so it must become durable even if the caller has gone.
		err = cmp.Or(p.node.Sync(p.ctx), err)
	}
	switch {
	case err != nil:
		return out, err
	case len(out.Remaining) > 0 && !req.DryRun:
		return out, stillHasAccess(out.Names.Of(target.audience.Person.String()), out)
	case len(out.Remaining) > 0:
		return out, nil
	case errors.Is(refusal, authority.ErrNotFound):
		return out, client.Errorf(client.CodeNotFound, "there is nothing to revoke: %v", refusal).
			WithHint("`harborline who` lists everyone with access")
	default:
		return out, refusal
	}
}

// namesBefore returns a function that gives the space's names as they were before
// the cut. Members' names take long to read in a large space, so they wait, unless
// the cut may leave this device unable to read them.
func (p *Peer) namesBefore(target revocation) func() client.Names {
	space := target.scope.Space
	atRisk, _ := inGraph(p, space, func(g *authority.Graph) (bool, error) {
		who := target.audience
		if grant := g.Record(target.grant); grant != nil {
			who = grant.Audience()
		}
		return g.ReliesOn(p.device.Person(), who), nil
	})
	if atRisk {
		names := p.namesIn(space)
		return func() client.Names { return names }
	}
	// A scope's name rests on its admins' word, which the cut may end.
	paths := client.Names{}
	for scope, name := range p.scopeNames(space) {
		if name != "" {
			paths[scope.String()] = p.scopePath(vault.Scope{Space: space, ID: scope})
		}
	}
	return func() client.Names {
		names := p.namesIn(space)
		maps.Copy(names, paths)
		return names
	}
}

func (p *Peer) resolveRevocation(req client.RevokeRequest) (target revocation, err error) {
	if (req.Who == "") == (req.Grant == "") {
		return target, client.Errorf(client.CodeInvalid, "name either a person or one grant to revoke")
	}
	if req.Who != "" || req.Scope != "" {
		if target.scope, err = p.resolveScope(req.Scope); err != nil {
			return target, err
		}
	}
	if req.Who != "" {
		card, err := p.resolvePerson(req.Who)
		if err != nil && strings.Contains(req.Who, "/") { // a name has no slash, so this is a group
			audience, err := p.resolveScope(req.Who)
			target.audience.Scope = audience.ID
			return target, err
		}
		target.audience.Person = card.Person
		return target, err
	}
	if target.grant, err = parseID[authority.RecordID]("grant ID", req.Grant); err != nil || req.Scope != "" {
		return target, err
	}
	for _, space := range p.node.Spaces() {
		if held, _ := inGraph(p, space, func(g *authority.Graph) (bool, error) { return g.Has(target.grant), nil }); held {
			target.scope = rootOf(space)
			return target, nil
		}
	}
	return target, client.Errorf(client.CodeNotFound, "this peer holds no grant %s", target.grant)
}

// report says what cuts did, or in a dry run what they would do.
func (p *Peer) report(target revocation, cuts []*authority.Record, req client.RevokeRequest, names client.Names) (client.Revocation, error) {
	out := client.Revocation{Invitees: []string{}, Names: names}
	effect, err := inGraph(p, target.scope.Space, func(g *authority.Graph) (effect authority.Effect, err error) {
		if out.Remaining, err = remaining(g, target, cuts, names); err != nil || len(cuts) == 0 {
			return effect, err
		}
		if !req.DryRun {
			return g.Outcome(cuts), nil
		}
		if effect, err = g.Preview(cuts); err == nil {
			out.Invitees, err = p.invitees(g, target, req.KeepInvitees, effect.Lost)
		}
		return effect, err
	})
	out.Lost = hexes(effect.Lost)
	return out, err
}

// remaining returns the routes by which the target's person has access despite cuts.
func remaining(g *authority.Graph, target revocation, cuts []*authority.Record, names client.Names) ([]client.Route, error) {
	person := target.audience.Person
	if person == (identity.PersonID{}) {
		return []client.Route{}, nil
	}
	if slices.Contains(g.Owners(), person) {
		return []client.Route{{
			Scope: target.scope.ID.String(), Level: client.Admin, Owner: true,
			Why: names.Of(person.String()) + " owns the space, and owners cannot be removed",
		}}, nil
	}
	routes, err := g.Remaining(cuts, person, target.scope.ID)
	described := make([]client.Route, len(routes))
	for i, route := range routes {
		described[i] = describeRoute(route, names)
	}
	return described, err
}

// invitees returns the people whose access depends on whether invitees are kept.
func (p *Peer) invitees(g *authority.Graph, target revocation, kept bool, lost []identity.PersonID) ([]string, error) {
	other, err := target.cuts(g, p.device, !kept)
	if errors.Is(err, authority.ErrNotFound) { // only grants that an earlier cut kept were left
		other, err = nil, nil
	}
	if err != nil {
		return nil, err
	}
	effect, err := g.Preview(other)
	all, regardless := lost, effect.Lost
	if kept {
		all, regardless = regardless, all
	}
	return hexes(slices.DeleteFunc(slices.Clone(all), func(person identity.PersonID) bool {
		_, found := slices.BinarySearchFunc(regardless, person, codec.CompareIDs)
		return found
	})), err
}

func stillHasAccess(name string, out client.Revocation) error {
	route := out.Remaining[0]
	err := client.Errorf(client.CodeStillHasAccess, "%s still has %s access to %s: %s", name, route.Level, out.Names.Of(route.Scope), route.Why)
	err.Revocation = &out
	if route.Owner {
		return err.WithHint("to leave an owner out, move the work to a new space")
	}
	cutters := make([]string, min(len(route.CutBy), 5))
	for i := range cutters {
		cutters[i] = out.Names.Of(route.CutBy[i])
	}
	return err.WithHint("that route can be cut by %s", strings.Join(cutters, ", "))
}
