package peer

import (
	"context"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/codec"
	"harborline/internal/identity"
	"harborline/internal/vault"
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
	card, err := p.resolvePerson(who)
	if err != nil {
		return client.Answer{}, err
	}
	scope, err := p.resolveTarget(target)
	if err != nil {
		return client.Answer{}, err
	}
	words := wordsFrom(p.namesIn(scope.Space))
	return answer(ctx, p, scope, func(g *authority.Graph) client.Answer {
		why := g.Why(card.Person, scope.ID, wanted)
		return client.Answer{Allowed: why.Allowed, Why: why.Text(words), Rules: authority.Rules, Heads: hexes(g.Heads()), Level: levelName(why.Level)}
	})
}

// Who lists everyone with access to target, which is SCOPE or SCOPE:PATH.
func (p *Peer) Who(ctx context.Context, target string) ([]client.Access, error) {
	scope, err := p.resolveTarget(target)
	if err != nil {
		return nil, err
	}
	who, err := answer(ctx, p, scope, func(g *authority.Graph) []authority.Access { return g.Who(scope.ID) })
	return describeAccess(who, p.namesIn(scope.Space)), err
}

// Graph returns the delegation graph of target's space, with everyone who has access to target.
func (p *Peer) Graph(ctx context.Context, target string) (client.Graph, error) {
	scope, err := p.resolveTarget(target)
	if err != nil {
		return client.Graph{}, err
	}
	var (
		grants []authority.Grant
		who    []authority.Access
	)
	out, err := answer(ctx, p, scope, func(g *authority.Graph) client.Graph {
		grants, who = g.Grants(), g.Who(scope.ID)
		return client.Graph{Space: scope.Space.String(), Scope: scope.ID.String(), Owners: hexes(g.Owners()), Heads: hexes(g.Heads())}
	})
	out.Names, out.Scopes = p.namesIn(scope.Space), p.describeScopes(scope.Space)
	out.Grants, out.Access = describeGrants(grants), describeAccess(who, out.Names)
	return out, err
}

func wordsFrom(names client.Names) authority.Names {
	return authority.Names{
		Person: func(id identity.PersonID) string { return names.Of(id.String()) },
		Scope:  func(id authority.ScopeID) string { return names.Of(id.String()) },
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
		Grant: grant.ID.String(), Issuer: grant.By.String(), Person: hexOrEmpty(grant.To.Person), Group: hexOrEmpty(grant.To.Scope),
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
