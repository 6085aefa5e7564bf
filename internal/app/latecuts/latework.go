package latecuts

import (
	"context"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

// mendCopies takes the late work out of each document that this device has begun with a text since it was sent.
func (w *Watcher) mendCopies(ctx context.Context, text Sent) error {
	if _, err := w.Catalog.Vault.Stat(text.Original.Scope, text.Original.Resource, text.Version); err != nil {
		return err
	}
	for _, in := range w.scopes() {
		for _, doc := range w.Catalog.Node.Reader.Documents(in.Space, in.ID) {
			copied := vault.Doc{Scope: in, Resource: doc.Resource}
			if !w.isCopy(ctx, copied, text) {
				continue
			} else if err := w.Settler.MendCopy(ctx, text.Original, text.Version, copied); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// scopes returns those of all this identity's spaces.
func (w *Watcher) scopes() (all []vault.Scope) {
	for _, space := range w.Catalog.Node.Spaces() {
		_ = w.Catalog.Node.Graph(space, func(g *authority.Graph) { // One that has just gone has no copy.
			for _, id := range g.Scopes() {
				all = append(all, vault.Scope{Space: space, ID: id})
			}
		})
	}
	return all
}
