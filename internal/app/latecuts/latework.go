package latecuts

import (
	"context"

	"harborline/internal/app/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

// mendCopies takes the late work out of each document that this device has begun with a text since it was sent.
func (w *Watcher) mendCopies(ctx context.Context, text Sent) error {
	node, v := w.Catalog.Node, w.Catalog.Vault
	sent, err := v.Stat(text.Original.Scope, text.Original.Resource, text.Version)
	if err != nil {
		return err
	}
	for _, in := range w.scopes() {
		for _, doc := range node.Reader.Documents(in.Space, in.ID) {
			first, err := v.Stat(in, doc.Resource, ancestry.Of(&node.Reader, in.Space, doc.Resource).Oldest())
			if err != nil || first.Author != w.Settler.Device || first.Written.Before(text.At) || !w.Settler.SameBytes(ctx, sent, first) {
				continue
			} else if err := w.Settler.MendCopy(ctx, text.Original, text.Version, vault.Doc{Scope: in, Resource: doc.Resource}); err != nil {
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
