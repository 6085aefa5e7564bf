package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Withdraw deletes a public document, which is named itself or by the document that it was
// copied from. Asking again waits again. A wait that runs out shows only in the result.
func (p *Peer) Withdraw(ctx context.Context, req client.WithdrawRequest) (client.Written, error) {
	at, err := p.locate(req.Doc)
	if err != nil {
		return client.Written{}, err
	}
	public, ok := p.publications().CopyOf(at.doc())
	status, _ := p.node.SpaceStatus(public.Scope.Space)
	if !ok || public.Deleted && !slices.Contains(status.PendingPublic, public.Resource) {
		return client.Written{}, errNoPublicCopy(req.Doc)
	}
	opts := client.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)}
	written := describeWritten(public)
	if written.Takedown = takedownOf(public); !public.Deleted {
		written, err = p.Remove(ctx, client.Doc{Scope: public.Scope.ID.String(), Resource: public.Resource.String()}, opts)
	}
	if err = p.confirmTakedown(ctx, written.Takedown, opts, err); public.Deleted {
		written.State = stateName(p.node.State(public.Scope.Space, public.Version))
	}
	if client.CodeOf(err) == client.CodeTimeout {
		err = nil
	}
	return written, err
}

func takedownOf(public vault.Entry) *client.Takedown {
	return &client.Takedown{Scope: public.Scope.ID.String(), Resource: public.Resource.String(), Path: public.Path, Withdrawn: true}
}

// confirmTakedown follows a write that ended with err. If that withdrew a public
// document, it waits until most hosts have the withdrawal, and fills in how far it came.
func (p *Peer) confirmTakedown(ctx context.Context, takedown *client.Takedown, opts client.WriteOptions, err error) error {
	if takedown == nil || err != nil && client.CodeOf(err) != client.CodeTimeout {
		return err
	}
	if public, failure := p.currentOf(*takedown); failure == nil && public.Deleted {
		patience := cmp.Or(opts.Timeout, client.DefaultTimeout)
		if err != nil || takedown.Check(opts.Wait) == nil { // the time is spent, or nobody is to be waited for
			patience = 0
		}
		ctx, cancel := p.bound(ctx, patience)
		defer cancel()
		reached, _ := p.node.AwaitItemConfirmed(ctx, public.Scope.Space, public.Version) // a failure leaves it unconfirmed
		takedown.Withdrawn, takedown.Confirmed = true, reached.Confirmed
	}
	return cmp.Or(takedown.Check(opts.Wait), err)
}

func (p *Peer) currentOf(takedown client.Takedown) (vault.Entry, error) {
	scope, _, err := p.lookUpScope(takedown.Scope)
	resource, invalid := item.ParseResourceID(takedown.Resource)
	if err := cmp.Or(err, invalid); err != nil {
		return vault.Entry{}, err
	}
	return p.vault.Stat(scope, resource, item.ID{})
}

// leavingPublic returns the withdrawal that it is to move a public document to another scope, and nil for any other move.
func (p *Peer) leavingPublic(at located, to vault.Scope) *client.Takedown {
	if public, ok := p.publications().CopyOf(at.doc()); ok && public.Scope == at.scope && to != at.scope {
		return takedownOf(public)
	}
	return nil
}

func errNoPublicCopy(doc client.Doc) error {
	return client.Errorf(client.CodeNotFound, "%q has no public copy", clip(doc.String())).
		WithHint("`harborline publish list` shows what is public; name one as SPACE/%s:NAME", client.PublicScope)
}

// takeDown withdraws the public copy of a document that is about to be deleted or erased.
// It goes first, so that a crash cannot leave the copy up. It returns nil if there is no copy.
// Pass the result to confirmTakedown afterwards.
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
	if !ok || public.Deleted {
		return nil, nil
	} else if public.Scope == at.scope { // the deletion is the withdrawal
		return takedownOf(public), nil
	}
	if err := p.require(at.scope, authority.Write); err != nil {
		return nil, err
	}
	if err := p.publications().AskToWithdraw(at.doc(), public); err != nil {
		return nil, err
	}
	p.logFailure("withdrawing a public copy", p.withdrawDue(ctx, at.scope.Space))
	takedown := takedownOf(public)
	now, err := p.currentOf(*takedown)
	takedown.Withdrawn = now.Deleted
	return takedown, err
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
