package peer

import (
	"context"
	"fmt"
	"strings"

	"harborline/client"
	"harborline/internal/app/visible"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// answer asks a space's graph a question, and returns once every cut that the
// answer could reveal is durable: a revocation counts as seen only then.
func answer[T any](ctx context.Context, p *Peer, scope vault.Scope, ask func(*authority.Graph) T) (T, error) {
	out, err := inGraph(p, scope.Space, func(g *authority.Graph) (T, error) { return ask(g), nil })
	if err != nil {
		return out, err
	}
	return out, p.node.Seen(ctx)
}

// Can says whether a person has a level on target, which is SCOPE or SCOPE:PATH, and why.
func (p *Peer) Can(ctx context.Context, who string, level client.Level, target string) (client.Answer, error) {
	wanted, err := parseLevel(level)
	if err != nil {
		return client.Answer{}, err
	}
	scope, fresh, err := p.resolveTarget(target)
	if err != nil {
		return client.Answer{}, err
	}
	person, err := p.resolveMember(scope.Space, who)
	if err != nil {
		return client.Answer{}, err
	}
	self := person == p.device.Person()
	if !self {
		if err := p.checkOpen(ctx, scope); err != nil {
			return client.Answer{}, err
		}
	}
	names, certain := p.namesIn(scope.Space), false
	out, err := answer(ctx, p, scope, func(g *authority.Graph) client.Answer {
		var why authority.Explanation
		if view := p.viewOf(g); self {
			why, certain = view.WhySelf(g, person, scope.ID, wanted), true
		} else if !view.Closed(scope.ID) {
			why, certain = view.Why(g, person, scope.ID, wanted)
		}
		return client.Answer{
			Allowed: why.Allowed, Why: why.Text(wordsFrom(names)), Rules: authority.Rules, Heads: hexes(g.Heads()), Level: levelName(why.Level), Freshness: fresh,
		}
	})
	if err == nil && !certain {
		return client.Answer{}, client.Errorf(client.CodeForbidden, "that depends on whether %s is in a closed group that has access to %s", names.Of(person.String()), p.scopePath(scope)).
			WithHint("an admin of the space can tell you")
	}
	return out, err
}

// Who lists everyone with access to target, which is SCOPE or SCOPE:PATH.
func (p *Peer) Who(ctx context.Context, target string) ([]client.Access, error) {
	return askRoster(ctx, p, target, roster.access)
}

// Roster is Who with its freshness. With groups, it goes on with the people who are only in groups inside target.
func (p *Peer) Roster(ctx context.Context, target string, groups bool) (_ []client.Access, fresh client.Freshness, _ error) {
	access, err := askRoster(ctx, p, target, func(r roster) []client.Access {
		if fresh = r.fresh; groups {
			return append(r.access(), r.inGroups()...)
		}
		return r.access()
	})
	return access, fresh, err
}

// Graph returns the delegation graph of target's space, with everyone who has access to target.
func (p *Peer) Graph(ctx context.Context, target string) (client.Graph, error) {
	var space authority.SpaceID
	out, err := askRoster(ctx, p, target, func(r roster) client.Graph {
		space = r.g.Space()
		return client.Graph{
			Space: space.String(), Scope: r.scope.String(), Owners: hexes(r.g.Owners()), Heads: hexes(r.g.Heads()), Names: r.names,
			Grants: describeGrants(r.view.Grants(r.g, r.g.Grants(), r.scope)), Access: r.access(), InGroups: r.inGroups(), Freshness: r.fresh,
		}
	})
	out.Scopes = p.describeScopes(space)
	return out, err
}

// roster describes the people of one open scope. It is valid only under the node's lock.
type roster struct {
	g     *authority.Graph
	view  visible.View
	scope authority.ScopeID
	names client.Names
	fresh client.Freshness
}

func askRoster[T any](ctx context.Context, p *Peer, target string, ask func(roster) T) (out T, _ error) {
	scope, fresh, err := p.resolveTarget(target)
	if err != nil {
		return out, err
	}
	if err := p.checkOpen(ctx, scope); err != nil {
		return out, err
	}
	names := p.namesIn(scope.Space)
	out, err = inGraph(p, scope.Space, func(g *authority.Graph) (T, error) {
		view := p.viewOf(g)
		if view.Closed(scope.ID) { // lost just now
			return out, errClosed()
		}
		return ask(roster{g, view, scope.ID, names, fresh}), nil
	})
	if err != nil {
		return out, err
	}
	return out, p.node.Seen(ctx)
}

func (r roster) access() []client.Access {
	out := describeAccess(r.view.Who(r.g, r.scope), r.names)
	if level := r.view.Unlisted(r.g, r.scope); level > authority.None {
		out = append(out, client.Access{
			Closed: true, Name: "members of a closed group", Level: levelName(level), Through: "only they and their admins see who they are",
		})
	}
	return out
}

func (r roster) inGroups() []client.Access {
	out := []client.Access{}
	for _, guest := range r.view.Guests(r.g, r.scope) {
		person := guest.Person.String()
		access := client.Access{Person: person, Name: r.names[person], Level: client.None, Groups: describeHoldings(guest.Groups, r.names)}
		var groups []string
		for _, held := range access.Groups {
			groups = append(groups, fmt.Sprintf("%s on %s", held.Level, held.Path))
		}
		access.Through = "only " + strings.Join(groups, ", ")
		out = append(out, access)
	}
	return out
}

func describeHoldings(held []visible.Holding, names client.Names) []client.Holding {
	out := make([]client.Holding, len(held))
	for i, h := range held {
		scope := h.Scope.String()
		out[i] = client.Holding{Scope: scope, Path: names.Of(scope), Level: levelName(h.Level)}
	}
	return out
}

func wordsFrom(names client.Names) authority.Names {
	return authority.Names{
		Person: func(id identity.PersonID) string { return names.Of(id.String()) },
		Scope:  func(id authority.ScopeID) string { return names.Of(shownScope(id)) },
	}
}

func describeAccess(who []authority.Access, names client.Names) []client.Access {
	out, words := make([]client.Access, len(who)), wordsFrom(names)
	for i, access := range who {
		person := access.Person.String()
		out[i] = client.Access{Person: person, Name: names[person], Level: levelName(access.Level), Owner: access.Owner}
		if access.Owner {
			out[i].Through = "owner"
		}
		for _, grant := range access.Through {
			if out[i].Through != "" {
				out[i].Through += "; "
			}
			out[i].Through += grant.Text(words)
			out[i].Grants = append(out[i].Grants, grant.ID.String())
		}
	}
	return out
}

func describeGrant(grant authority.Grant) client.Grant {
	return client.Grant{
		Grant: grant.ID.String(), Issuer: grant.By.String(), Person: hexOrEmpty(grant.To.Person), Group: shownScope(grant.To.Scope),
		Scope: grant.Scope.String(), Level: levelName(grant.Level), CanShare: grant.CanShare, Via: hexOrEmpty(grant.Via),
		Live: grant.EndedBy == nil,
	}
}

func describeGrants(grants []authority.Grant) []client.Grant {
	out := make([]client.Grant, len(grants))
	for i, grant := range grants {
		out[i] = describeGrant(grant)
	}
	return out
}

func describeRoute(route authority.Route, names client.Names) client.Route {
	out := client.Route{Scope: route.Scope.String(), Level: levelName(route.Level), Why: route.Text(wordsFrom(names))}
	var cutters []identity.PersonID
	for _, step := range route.Steps {
		out.Grants = append(out.Grants, describeGrant(step.Grant))
		cutters = append(cutters, step.Cutters...)
	}
	out.CutBy = hexes(codec.SortIDs(cutters))
	return out
}
