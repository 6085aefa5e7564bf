package peer

import (
	"context"

	"harborline/internal/app/search"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// Search covers every identity, which share the everyday peer's index.
func (p *Peer) Search(ctx context.Context, req schema.SearchRequest) (out schema.SearchResult, err error) {
	var within vault.Scope
	if req.Scope != "" {
		if within, err = p.Names.PermittedScope(req.Scope); err != nil {
			return out, err
		}
	} else {
		Combined{p}.awaitAliases()
	}
	if out, err = p.everyday().searching.Search(ctx, req, within); err != nil {
		return out, err
	}
	if fresh := p.DocumentsAsOf(req.Scope); !fresh.Current {
		out.Freshness = &fresh
	}
	return out, nil
}

func (p *Peer) libraries() (all []search.Library) {
	for _, q := range p.Identities() {
		all = append(all, search.Library{Node: q.node, Vault: q.vault, Arrival: q.Arrival, Catalog: q.catalog, Finder: q.finder})
	}
	return all
}
