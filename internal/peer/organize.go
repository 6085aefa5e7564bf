package peer

import (
	"cmp"
	"context"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/item"
	"harborline/internal/vault"
)

// alter is write for an operation on a document that exists, or once did.
func (p *Peer) alter(ctx context.Context, doc client.Doc, opts client.WriteOptions, op func(located) (vault.Entry, error)) (client.Written, error) {
	return p.write(ctx, doc, opts, false, func(vault.Scope, vault.Write) (vault.Entry, error) {
		at, err := p.locate(doc)
		if err != nil {
			return vault.Entry{}, err
		}
		return op(at)
	})
}

// Remove deletes a document. Its history stays.
func (p *Peer) Remove(ctx context.Context, doc client.Doc, opts client.WriteOptions) (client.Written, error) {
	return p.alter(ctx, doc, opts, func(at located) (vault.Entry, error) { return p.vault.Remove(ctx, at.scope, at.resource) })
}

// Move renames a document, or makes it anew in another scope and deletes the old one. It never overwrites.
func (p *Peer) Move(ctx context.Context, from, to client.Doc, opts client.WriteOptions) (client.Written, error) {
	if to.Path == "" {
		return client.Written{}, errNoPath()
	}
	return p.alter(ctx, from, opts, func(at located) (vault.Entry, error) {
		target, err := p.resolveScope(cmp.Or(to.Scope, from.Scope))
		if err != nil {
			return vault.Entry{}, err
		}
		if err := p.require(target, authority.Write); err != nil {
			return vault.Entry{}, err
		}
		return p.vault.Move(ctx, at.scope, at.resource, target, to.Path)
	})
}

// Restore makes an earlier version current again, by writing it anew.
func (p *Peer) Restore(ctx context.Context, doc client.Doc, version string, opts client.WriteOptions) (client.Written, error) {
	return p.repeat(ctx, doc, version, opts, p.vault.Restore)
}

// Accept makes a set-aside version current, by writing a version that builds on it.
func (p *Peer) Accept(ctx context.Context, doc client.Doc, version string, opts client.WriteOptions) (client.Written, error) {
	return p.repeat(ctx, doc, version, opts, p.vault.Accept)
}

func (p *Peer) repeat(ctx context.Context, doc client.Doc, version string, opts client.WriteOptions,
	op func(context.Context, vault.Scope, item.ResourceID, item.ID) (vault.Entry, error),
) (client.Written, error) {
	return p.alter(ctx, doc, opts, func(at located) (vault.Entry, error) {
		old, err := p.versionOf(at, version)
		if err != nil {
			return vault.Entry{}, err
		}
		return op(ctx, at.scope, at.resource, old.Version)
	})
}
