package peer

import (
	"context"

	"harborline/internal/app/documents/search"
	"harborline/internal/app/documents/search/sealeddir"
	"harborline/internal/app/local/home"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// Search covers every identity, each of which stores its own index.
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
		all = append(all, search.Library{Node: q.node, Vault: q.vault, Arrival: q.Arrival, Catalog: q.catalog, Finder: q.finder, Index: q.searchIndex})
	}
	return all
}

// openSearchIndex seals the index under the device's secret, and the home's key if there is one. An alias's is hidden with its home.
func (p *Peer) openSearchIndex() {
	p.searchIndex = &sealeddir.Dir{Disk: p.sideDisk(), Path: p.home.Path(home.SearchDir), Secret: p.device.Marshal(), Free: p.freeBytes}
	if key := p.home.Key(); key != nil {
		p.searchIndex.Secret = append(p.searchIndex.Secret, key.Marshal()...)
	} else if p.Self.IsAlias {
		p.searchIndex.Disk = p.everyday().Aliases.nest
	}
	p.closers = append(p.closers, p.searchIndex.Close)
}
