package peer

import (
	"cmp"
	"context"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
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

// Remove deletes a document, and takes its public copy down. Its history stays.
func (p *Peer) Remove(ctx context.Context, doc client.Doc, opts client.WriteOptions) (client.Written, error) {
	var takedown *client.Takedown
	out, err := p.alter(ctx, doc, opts, func(at located) (_ vault.Entry, err error) {
		if takedown, err = p.takeDown(ctx, at); err != nil {
			return vault.Entry{}, err
		}
		return p.vault.Remove(ctx, at.scope, at.resource)
	})
	out.Takedown = takedown
	return out, p.confirmTakedown(ctx, takedown, opts, err)
}

// Move renames a document, or makes it anew in another scope and deletes the old one. It never overwrites.
func (p *Peer) Move(ctx context.Context, from, to client.Doc, opts client.WriteOptions) (client.Written, error) {
	if to.Path == "" {
		return client.Written{}, errNoPath()
	} else if isBlank(to.Path) {
		return client.Written{}, errBlankPath()
	}
	var takedown *client.Takedown
	out, err := p.alter(ctx, from, opts, func(at located) (vault.Entry, error) {
		target, err := p.resolveScope(cmp.Or(to.Scope, from.Scope))
		if err != nil {
			return vault.Entry{}, err
		}
		if err := p.require(target, authority.Write); err != nil {
			return vault.Entry{}, err
		}
		if err := p.settler().Merge(ctx, at.scope, at.resource); err != nil {
			return vault.Entry{}, err
		}
		takedown = p.leavingPublic(at, target)
		return p.moveGuarded(ctx, at, target, to.Path, opts.Consent, func() (vault.Entry, error) {
			return p.moveWhole(ctx, at, target, to.Path)
		})
	})
	out.Takedown = takedown
	return out, p.confirmTakedown(ctx, takedown, opts, err)
}

// Restore makes an earlier version's text current again, by writing it anew on top of every concurrent version.
func (p *Peer) Restore(ctx context.Context, doc client.Doc, version string, opts client.WriteOptions) (client.Written, error) {
	return p.alter(ctx, doc, opts, func(at located) (vault.Entry, error) {
		old, err := p.versionOf(p.ownerOf(at, doc, version), version)
		if err == nil {
			err = p.passAgain(ctx, old, opts.Consent)
		}
		if err != nil {
			return vault.Entry{}, err
		}
		return p.vault.Restore(ctx, at.scope, old.Resource, old.Version)
	})
}
