package peer

import (
	"context"
	"errors"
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
	space := target.scope.Space
	names := p.namesIn(space)
	var out client.Revocation
	err = p.change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		cuts, err := target.cuts(g, p.device, req.KeepInvitees)
		// With nothing in reach to cut, the person may still have access, and the user must hear how.
		if err != nil && !errors.Is(err, authority.ErrNotFound) && !errors.Is(err, authority.ErrForbidden) {
			return nil, err
		}
		var previewErr error
		if out, previewErr = p.preview(g, target, cuts, req, names); previewErr != nil {
			return nil, previewErr
		}
		if errors.Is(err, authority.ErrNotFound) && len(out.Remaining) == 0 {
			return nil, client.Errorf(client.CodeNotFound, "there is nothing to revoke: %v", err).
				WithHint("`harborline who` lists everyone with access")
		}
		if err != nil && len(out.Remaining) == 0 {
			return nil, err
		}
		if req.DryRun || len(cuts) == 0 {
			return nil, nil
		}
		out.Record = cuts[len(cuts)-1].ID().String()
		return cuts, nil
	})
	if err != nil || req.DryRun {
		return out, err
	}
	if out.Record != "" {
		p.metrics.revocations.Add(1)
		// The cut is in force, so it must become durable even if the caller has gone.
		if err := p.node.Sync(p.ctx); err != nil {
			return out, err
		}
	}
	if len(out.Remaining) > 0 {
		return out, stillHasAccess(names.Of(target.audience.Person.String()), out)
	}
	return out, nil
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

// preview says what cuts would do. It runs under the node's lock.
func (p *Peer) preview(g *authority.Graph, target revocation, cuts []*authority.Record, req client.RevokeRequest, names client.Names) (client.Revocation, error) {
	out := client.Revocation{Lost: []string{}, Invitees: []string{}, Remaining: []client.Route{}, Names: names}
	if len(cuts) > 0 {
		effect, err := g.Preview(cuts)
		if err != nil {
			return out, err
		}
		out.Lost = hexes(effect.Lost)
		// A second preview of a large cascade would delay the cut, so only a dry run pays for one.
		if req.DryRun {
			if out.Invitees, err = p.invitees(g, target, req.KeepInvitees, effect.Lost); err != nil {
				return out, err
			}
		}
	}
	person := target.audience.Person
	if person == (identity.PersonID{}) {
		return out, nil
	}
	if slices.Contains(g.Owners(), person) {
		out.Remaining = append(out.Remaining, client.Route{
			Scope: target.scope.ID.String(), Level: client.Admin, Owner: true,
			Why: names.Of(person.String()) + " owns the space, and owners cannot be removed",
		})
		return out, nil
	}
	routes, err := g.Remaining(cuts, person, target.scope.ID)
	for _, route := range routes {
		out.Remaining = append(out.Remaining, describeRoute(route, names))
	}
	return out, err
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
