package peer

import (
	"context"
	"errors"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/item"
	"harborline/internal/vault"
)

// Withdraw deletes a public document, which is named itself or by the document
// that it was copied from. A wait that runs out shows only in the State.
func (p *Peer) Withdraw(ctx context.Context, req client.WithdrawRequest) (client.Written, error) {
	at, err := p.locate(req.Doc)
	if err != nil {
		return client.Written{}, err
	}
	public, ok := p.publications().CopyOf(at.doc())
	if !ok || public.Deleted {
		return client.Written{}, errNoPublicCopy(req.Doc)
	}
	doc := client.Doc{Scope: public.Scope.ID.String(), Resource: public.Resource.String()}
	written, err := p.Remove(ctx, doc, client.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)})
	if client.CodeOf(err) == client.CodeTimeout {
		err = nil
	}
	return written, err
}

func errNoPublicCopy(doc client.Doc) error {
	return client.Errorf(client.CodeNotFound, "%q has no public copy", clip(doc.String())).
		WithHint("`harborline publish list` shows what is public; name one as SPACE/%s:NAME", client.PublicScope)
}

// takeDown withdraws the public copy of a document that is about to be deleted or erased.
// It goes first, so that a crash cannot leave the copy up. It returns nil if there is no copy.
func (p *Peer) takeDown(ctx context.Context, at located) (*client.Takedown, error) {
	// A document that was moved away has passed its copy on.
	if current, err := p.vault.Stat(at.scope, at.resource, item.ID{}); err != nil || current.Deleted {
		return nil, nil //nolint:nilerr // the deletion reports it
	}
	return p.takeDownCopy(ctx, at)
}

// takeDownLater is takeDown for a document that a synced folder has deleted.
func (p *Peer) takeDownLater(scope vault.Scope, resource item.ResourceID) {
	holder := p.holder(scope.Space)
	_, err := holder.takeDownCopy(holder.ctx, located{scope, resource})
	p.logFailure("withdrawing a public copy", err)
}

func (p *Peer) takeDownCopy(ctx context.Context, at located) (*client.Takedown, error) {
	public, ok := p.publications().Claimed(at.doc())
	if !ok || public.Deleted || public.Scope == at.scope {
		return nil, nil
	}
	if err := p.require(at.scope, authority.Write); err != nil {
		return nil, err
	}
	if err := p.publications().AskToWithdraw(at.doc(), public); err != nil {
		return nil, err
	}
	p.logFailure("withdrawing a public copy", p.withdrawDue(ctx, at.scope.Space))
	now, err := p.vault.Stat(public.Scope, public.Resource, item.ID{})
	return &client.Takedown{Path: public.Path, Withdrawn: now.Deleted}, err
}

// withdrawDue withdraws the public copies of a space's deleted documents, where this device is an admin.
func (p *Peer) withdrawDue(ctx context.Context, space authority.SpaceID) (failed error) {
	var scopes []vault.Scope
	for _, id := range p.readableScopes(space) {
		scopes = append(scopes, vault.Scope{Space: space, ID: id})
	}
	for _, public := range p.publications().Due(scopes) {
		if level, _ := p.levelIn(public.Scope); level == authority.Admin {
			_, err := p.vault.Remove(ctx, public.Scope, public.Resource)
			failed = errors.Join(failed, err)
		}
	}
	return failed
}
