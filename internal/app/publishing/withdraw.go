package publishing

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/describe"
	"harborline/internal/app/input"
	"harborline/internal/app/locate"
	"harborline/internal/app/publication"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Withdraw deletes a public document, which is named itself or by the document that it was
// copied from. Asking again waits again. A wait that runs out shows only in the result.
func (s *Service) Withdraw(ctx context.Context, req schema.WithdrawRequest) (schema.Written, error) {
	at, err := s.Finder.Find(req.Doc)
	if err != nil {
		return schema.Written{}, err
	}
	public, ok := s.Publications().CopyOf(at.Doc())
	status, _ := s.Node.SpaceStatus(public.Scope.Space)
	if !ok || public.Deleted && !slices.Contains(status.PendingPublic, public.Resource) {
		return schema.Written{}, errNoPublicCopy(req.Doc)
	}
	opts := schema.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)}
	written := describe.Written(public)
	if written.Takedown = takedownOf(public); !public.Deleted {
		written, err = s.Remove(ctx, schema.Doc{Scope: public.Scope.ID.String(), Resource: public.Resource.String()}, opts)
	}
	if err = s.ConfirmTakedown(ctx, written.Takedown, opts, err); public.Deleted {
		written.State = describe.State(s.Node.Writes.State(public.Scope.Space, public.Version))
	}
	if schema.CodeOf(err) == schema.CodeTimeout {
		err = nil
	}
	return written, err
}

func takedownOf(public vault.Entry) *schema.Takedown {
	return &schema.Takedown{Scope: public.Scope.ID.String(), Resource: public.Resource.String(), Path: public.Path, Withdrawn: true}
}

// ConfirmTakedown follows a write that ended with err. If that withdrew a public
// document, it erases the copies, waits until most hosts have the withdrawal, and fills in how far it came.
func (s *Service) ConfirmTakedown(ctx context.Context, takedown *schema.Takedown, opts schema.WriteOptions, err error) error {
	if takedown == nil || err != nil && schema.CodeOf(err) != schema.CodeTimeout {
		return err
	}
	patience := cmp.Or(opts.Timeout, schema.DefaultTimeout)
	if err != nil || takedown.Check(opts.Wait) == nil { // the time is spent, or nobody is to be waited for
		patience = 0
	}
	ctx, cancel := s.Life.Bound(ctx, patience)
	defer cancel()
	var public vault.Entry
	s.Life.Poll(ctx, adminWait, func() bool {
		now, failure := s.currentOf(*takedown)
		public = now
		return failure != nil || public.Deleted
	})
	if public.Deleted {
		s.Life.LogFailure("erasing a withdrawn copy", s.eraseWithdrawn(s.Life.Ctx, publication.Doc{Scope: public.Scope, Resource: public.Resource}))
		reached, _ := s.Node.Cuts.AwaitItemConfirmed(ctx, public.Scope.Space, public.Version) // a failure leaves it unconfirmed
		takedown.Withdrawn, takedown.Confirmed = true, reached.Confirmed
	}
	return cmp.Or(takedown.Check(opts.Wait), err)
}

func (s *Service) currentOf(takedown schema.Takedown) (vault.Entry, error) {
	scope, _, err := s.Names.LookUpScope(takedown.Scope)
	resource, invalid := item.ParseResourceID(takedown.Resource)
	if err := cmp.Or(err, invalid); err != nil {
		return vault.Entry{}, err
	}
	return s.Vault.Stat(scope, resource, item.ID{})
}

// LeavingPublic returns the withdrawal that it is to move a public document to another scope, and nil for any other move.
func (s *Service) LeavingPublic(at locate.Document, to vault.Scope) *schema.Takedown {
	if public, ok := s.Publications().CopyOf(at.Doc()); ok && public.Scope == at.Scope && to != at.Scope {
		return takedownOf(public)
	}
	return nil
}

func errNoPublicCopy(doc schema.Doc) error {
	return schema.Errorf(schema.CodeNotFound, "%q has no public copy", input.Clip(doc.String())).
		WithHint("`harborline publish list` shows what is public; name one as SPACE/%s:NAME", schema.PublicScope)
}

// TakeDown withdraws the public copy of a document that is about to be deleted or erased.
// It goes first, so that a crash cannot leave the copy up. It returns nil if there is no copy.
// Pass the result to confirmTakedown afterwards.
func (s *Service) TakeDown(ctx context.Context, at locate.Document) (*schema.Takedown, error) {
	// A document that was moved away has passed its copy on.
	if current, err := s.Vault.Stat(at.Scope, at.Resource, item.ID{}); err != nil || current.Deleted {
		return nil, nil //nolint:nilerr // the deletion reports it
	}
	return s.takeDownCopy(ctx, at)
}

// TakeDownForFolder is TakeDown for a synced folder, which waits for no confirmation. It reports whether there was a copy.
func (s *Service) TakeDownForFolder(scope vault.Scope, resource item.ResourceID) bool {
	holder := s.Holder(scope.Space)
	takedown, err := holder.takeDownCopy(holder.Life.Ctx, locate.Document{Scope: scope, Resource: resource})
	s.Life.LogFailure("withdrawing a public copy", err)
	return takedown != nil && scope != publication.ScopeOf(scope.Space)
}

func (s *Service) takeDownCopy(ctx context.Context, at locate.Document) (*schema.Takedown, error) {
	public, ok := s.Publications().Claimed(at.Doc())
	if remote, found := s.Publications().Remote(at.Doc()); found && !ok { // Someone who is in both spaces will see it deleted.
		original, err := s.Vault.Stat(at.Scope, at.Resource, item.ID{})
		return &schema.Takedown{Resource: remote.Public.String(), Path: original.Path}, err
	} else if !ok || public.Deleted {
		return nil, nil
	} else if public.Scope == at.Scope { // the deletion is the withdrawal
		return takedownOf(public), nil
	}
	if err := s.Names.Require(at.Scope, authority.Write); err != nil {
		return nil, err
	}
	if err := s.Publications().AskToWithdraw(at.Doc(), public.Resource, public.Version); err != nil {
		return nil, err
	}
	if _, proven := s.Publications().CopyOf(at.Doc()); proven && s.administers(public.Scope) {
		s.Life.LogFailure("withdrawing a public copy", s.withdraw(ctx, public))
	}
	takedown := takedownOf(public)
	now, err := s.currentOf(*takedown)
	takedown.Withdrawn = now.Deleted
	return takedown, err
}

func (s *Service) administers(public vault.Scope) bool {
	level, _ := s.Catalog.LevelIn(public) // on failure it is none
	return level == authority.Admin
}

// withdraw deletes a public document unless it has changed, and erases the copies in its history.
func (s *Service) withdraw(ctx context.Context, public vault.Entry) error {
	unlock, err := s.lockPublic(ctx, public.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	if now, err := s.Vault.Stat(public.Scope, public.Resource, item.ID{}); err != nil || now.Version != public.Version {
		return err
	}
	if _, err := s.Vault.Remove(ctx, public.Scope, public.Resource); err != nil {
		return err
	}
	return s.eraseWithdrawn(ctx, publication.Doc{Scope: public.Scope, Resource: public.Resource})
}
