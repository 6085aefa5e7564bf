package peer

import (
	"cmp"
	"context"
	"errors"

	"harborline/client"
	"harborline/internal/app/audience"
	"harborline/internal/app/settle"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

func (p *Peer) settler() settle.Settler {
	return settle.Settler{Vault: p.vault, Node: p.node, Device: p.device.ID()}
}

// newSettleWatcher returns what settles this device's work in the background.
func (p *Peer) newSettleWatcher() *settle.Watcher {
	current := func(in vault.Scope) bool { return p.node.Freshness(in.Space, in.ID).State.Current() }
	return settle.NewWatcher(p.settler(), current, func(err error) { p.logFailure("settling concurrent versions", err) })
}

// Settle joins a document's concurrent versions in one. A text that does not merge becomes a conflict copy.
func (p *Peer) Settle(ctx context.Context, doc client.Doc, opts client.WriteOptions) (client.Written, error) {
	return p.decide(ctx, doc, opts, func(at located) (out settle.Outcome, err error) {
		if heads := p.settler().Heads(at.scope, at.resource); len(heads) > 1 {
			if err := p.settler().Join(ctx, at.scope, at.resource, heads); err != nil {
				return out, err
			}
		}
		if out.Entry, err = p.vault.Stat(at.scope, at.resource, item.ID{}); err == nil && out.Action == document.Conflicted {
			for _, made := range p.settler().Copies(ctx, out.Entry) {
				out.Copy = &made.Document
			}
		}
		return out, err
	})
}

// Accept takes the changes of a set-aside version into the current text.
func (p *Peer) Accept(ctx context.Context, doc client.Doc, version string, opts client.WriteOptions) (client.Written, error) {
	return p.decide(ctx, doc, opts, func(at located) (settle.Outcome, error) {
		old, err := p.versionOf(at, version)
		if err == nil {
			err = cmp.Or(p.passAgain(ctx, old, opts.Consent), p.passOnward(ctx, old, opts.Consent))
		}
		if err != nil {
			return settle.Outcome{}, err
		}
		return p.settler().Accept(ctx, at.scope, at.resource, old.Version)
	})
}

// passOnward takes an edit through the guard if its document has moved away, since to accept it is to write there.
func (p *Peer) passOnward(ctx context.Context, edit vault.Entry, consent client.Consent) error {
	moved, _ := p.vault.Stat(edit.Scope, edit.Resource, item.ID{}) // with no current version it has not moved
	if moved.Action != document.MovedAway || edit.Deleted {
		return nil
	}
	there, found := p.vault.Successor(moved)
	if !found {
		return settle.ErrOutOfReach
	}
	content, err := p.vault.Open(edit.Scope, edit.Resource, edit.Version)
	if err != nil {
		return err
	}
	return p.guard().Check(ctx, audience.Passage{From: []vault.Scope{edit.Scope}, To: there.Scope, Name: there.Path, Consent: consent}, content)
}

// Decline ends the review of a set-aside version, and leaves the document as it is.
func (p *Peer) Decline(ctx context.Context, doc client.Doc, version string, opts client.WriteOptions) (client.Written, error) {
	return p.alter(ctx, doc, opts, func(at located) (vault.Entry, error) {
		id, err := p.locateVersion(at, version)
		if err != nil {
			return vault.Entry{}, err
		}
		return p.settler().Decline(ctx, at.scope, at.resource, id)
	})
}

// decide is alter for an operation that may make a conflict copy.
func (p *Peer) decide(ctx context.Context, doc client.Doc, opts client.WriteOptions, op func(located) (settle.Outcome, error)) (client.Written, error) {
	var out settle.Outcome
	written, err := p.alter(ctx, doc, opts, func(at located) (_ vault.Entry, err error) {
		out, err = op(at)
		return out.Entry, err
	})
	if out.Copy != nil {
		written.ConflictCopy = out.Copy.Path
	}
	return written, err
}

// moveWhole moves a document with all the concurrent versions that are here.
func (p *Peer) moveWhole(ctx context.Context, at located, to vault.Scope, path string) (vault.Entry, error) {
	moved, err := p.vault.Move(ctx, at.scope, at.resource, to, path)
	if err != nil && moved.Version != (item.ID{}) {
		return moved, client.Errorf(client.CodeInDoubt, "the document is now in %s, but it could not be deleted where it was: %v", p.scopePath(to), err).
			WithHint("delete it there with `harborline rm`")
	} else if err == nil && to != at.scope {
		// What fails here stays for review.
		p.logFailure("moving concurrent versions", p.settler().Follow(ctx, at.scope, at.resource, func(vault.Entry) bool { return true }))
	}
	return moved, err
}

// explainDocument is [Explain] with the errors that only an operation on one document has.
func explainDocument(err error) *client.Error {
	switch {
	case errors.Is(err, vault.ErrMoved):
		return client.Errorf(client.CodeMoved, "%v", err).WithHint("nothing was written; if you may open it where it is now, make the change there")
	case errors.Is(err, settle.ErrOutOfReach):
		return client.Errorf(client.CodeMoved, "%v", err).WithHint("someone who may write there can accept this version")
	case errors.Is(err, settle.ErrEditedSince):
		return client.Errorf(client.CodeConflict, "%v", err).WithHint("decline this version, and then delete the document if it should still go")
	}
	return Explain(err)
}
