package peer

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// An alias closes when its space is deleted. Each device learns that from the space itself: on
// the list's word, a stolen device could make the others forget a space that it went on using.

// DeleteScope is [erasing.Service.DeleteScope]. If that deletes a source's space, it closes the alias.
func (p *Peer) DeleteScope(ctx context.Context, req schema.DeleteScopeRequest) (schema.Erased, error) {
	aliases := p.everyday().Aliases
	aliases.deleting.Add(1)
	defer p.pokeAliases()
	defer aliases.deleting.Add(-1)
	return p.Erasing.DeleteScope(ctx, req)
}

// isEnding reports whether an alias's space has been deleted.
func (p *Peer) isEnding() bool { return p.catalog.Deleted(catalog.RootOf(p.cover.space)) }

// hasEnded reports whether nothing needs an ending alias any more: most hosts have carried
// out its erasures, and no synced folder has files of it left to take away.
func (p *Peer) hasEnded() bool {
	unconfirmed := func(x replicate.Progress) bool { return !x.Confirmed && !x.Refused }
	for _, scope := range p.catalog.ScopesOf(p.cover.space) {
		if slices.ContainsFunc(p.everyday().Folders(), func(f schema.Folder) bool { return f.Scope == scope.String() }) {
			return false
		}
	}
	return !slices.ContainsFunc(p.node.Eraser.Erasures(p.cover.space), unconfirmed)
}

// forget stops an alias, and takes it off the list and off this device. The table goes last,
// so after a crash the alias starts, finds its space deleted, and is forgotten again.
func (as *Aliases) forget(kept keptAlias, q *Peer) error {
	as.guard(kept.Terms.Guarded...)
	as.everyday.ownList.Publish(ownlist.AliasEntry, kept.Person, nil)
	as.everyday.ownList.Publish(ownlist.AliasTermsEntry, kept.Person, nil)
	for _, key := range kept.Keys {
		as.everyday.ownList.Publish(ownlist.AliasKeyEntry, key.Chain.Device(), nil)
	}
	as.peers.Store(new(slices.DeleteFunc(slices.Clone(as.running()), func(other *Peer) bool { return other == q })))
	as.everyday.searching.Forget()
	if err := errors.Join(q.Close(), as.nest.DestroyHome(kept.Home)); err != nil {
		return err
	}
	return as.table.Delete(kept.Person)
}
