package publishing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Withdraw deletes a public document, or all that were copied from a private one.
// Asking again waits again. A wait that runs out shows only in the result.
func (s *Service) Withdraw(ctx context.Context, req schema.WithdrawRequest) (schema.Written, error) {
	at, err := s.findToWithdraw(req.Doc)
	if err != nil {
		return schema.Written{}, err
	}
	opts := schema.WriteOptions{Wait: req.Wait, Timeout: time.Duration(req.Timeout)}
	wait, err := awaitsave.NewWait(opts)
	if err != nil {
		return schema.Written{}, err
	}
	waiting, err := s.cancelDeferred(ctx, at.Doc())
	if err != nil {
		return schema.Written{}, err
	}
	heard := waiting != nil && s.hears(ctx, at.Scope)
	copies, err := s.Publications().AllCopies(at.Doc())
	if err != nil {
		return schema.Written{}, err
	}
	if len(copies) > 0 && copies[0].Up() && copies[0].Space == at.Scope.Space {
		if err := s.Names.Require(publication.ScopeOf(at.Scope.Space), authority.Write); err != nil {
			return schema.Written{}, err
		}
	}
	if err := s.spareNoMore(copies); err != nil {
		return schema.Written{}, err
	}
	copies = slices.DeleteFunc(copies, func(c publication.Copy) bool {
		status, _ := s.Node.SpaceStatus(c.Public.Scope.Space)
		return c.Remote() || c.Up() && !c.Proven || !c.Up() && !slices.Contains(status.PendingPublic, c.Public.Resource)
	})
	if len(copies) == 0 && waiting != nil {
		return neverWritten(waiting.Request.As, at.Scope.Space, heard), nil
	} else if len(copies) == 0 {
		return schema.Written{}, errNoPublicCopy(req.Doc)
	}
	if copies[0].Up() {
		err = s.AfterTakeDown(at.Doc(), s.withdrawAll(ctx, at, copies))
	}
	if err != nil {
		return schema.Written{}, err
	}
	// The withdrawal may be that of the background work, or of another admin's device.
	public, err := s.Publications().Current(copies[0].Public.Resource)
	if err != nil {
		return schema.Written{}, err
	}
	written, err := s.Progress.Finish(ctx, wait, public)
	written.Takedown = takedownOf(copies, "")
	if err = s.ConfirmTakedown(ctx, written.Takedown, opts, err); schema.CodeOf(err) == schema.CodeTimeout {
		err = nil
	}
	return written, err
}

// neverWritten describes the withdrawal of a publication that no host has had. Another admin may have made one too, unless the hosts have been heard.
func neverWritten(name string, space authority.SpaceID, heard bool) schema.Written {
	out := schema.Written{Path: name, State: schema.Local, Takedown: &schema.Takedown{Scope: space.Public().String(), Path: name, Withdrawn: true, Confirmed: heard}}
	if heard {
		out.State = schema.Replicated
	}
	return out
}

// AfterTakeDown returns what to report of an error in a request that began by taking down a document's public copies, one of which was up.
// A recall or a withdrawal stands, whatever becomes of the rest.
func (s *Service) AfterTakeDown(doc vault.Doc, err error) error {
	if !apitypes.Failed(err) {
		return err
	}
	register := s.Publications()
	copies := register.Copies(doc)
	if len(copies) == 0 || slices.ContainsFunc(copies, func(c publication.Copy) bool { return c.Up() && !register.Recalled(c.Link) }) {
		return err
	}
	return apitypes.Partly("the public copy comes down", err)
}

// withdrawAll withdraws some copies, and recalls any that this device has not heard of.
func (s *Service) withdrawAll(ctx context.Context, at locate.Document, copies []publication.Copy) error {
	s.Life.LogFailure("noting a withdrawal", s.expectNoMore(at.Doc()))
	err := s.Names.Require(copies[0].Public.Scope, authority.Write)
	if original, ok := s.originalToRecall(at, copies[0]); err == nil && ok {
		err = s.Publications().Recall(original)
	}
	for _, c := range copies {
		if err == nil {
			err = s.withdraw(ctx, c.Public)
		}
	}
	return err
}

// originalToRecall returns the document whose story a withdrawal ends. That of one copy among several ends none.
func (s *Service) originalToRecall(at locate.Document, first publication.Copy) (vault.Doc, bool) {
	if at.Scope != first.Public.Scope {
		return at.Doc(), true
	}
	register := s.Publications()
	link, ok := register.OriginalOf(at.Resource)
	if !ok {
		return vault.Doc{}, false
	}
	original := s.Vault.Trail(link.Original).Last()
	up := slices.DeleteFunc(register.Copies(original), func(c publication.Copy) bool { return !c.Up() })
	return original, original.Scope.Space == at.Scope.Space && len(up) == 1 && up[0].Link.Public == at.Resource
}

// takedownOf describes the withdrawal of some copies. The original's path stands in for that of a remote one.
func takedownOf(copies []publication.Copy, original string) *schema.Takedown {
	if i := slices.IndexFunc(copies, publication.Copy.Remote); i >= 0 { // It cannot be confirmed, so it is the one to tell of.
		return RemoteTakedown(copies[i], original)
	}
	first := copies[0].Public
	takedown := &schema.Takedown{Scope: first.Scope.ID.String(), Resource: first.Resource.String(), Path: first.Path, Withdrawn: true}
	for _, c := range copies[1:] {
		takedown.Others = append(takedown.Others, c.Public.Resource.String())
	}
	return takedown
}

// RemoteTakedown describes the withdrawal of a copy that this device does not hold, under its original's path.
func RemoteTakedown(c publication.Copy, original string) *schema.Takedown {
	takedown := &schema.Takedown{Resource: c.Link.Public.String(), Path: original}
	if c.Space != (authority.SpaceID{}) {
		takedown.Scope = c.Space.Public().String()
	}
	return takedown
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
	var copies []vault.Entry
	inSight := slices.ContainsFunc(s.Node.Spaces(), func(space authority.SpaceID) bool {
		return space.Public().String() == takedown.Scope && s.Vault.HoldsPublic(space)
	})
	s.Life.Poll(ctx, adminWait, func() bool {
		copies, _ = s.currentOf(*takedown) // The erasure of a copy's versions can come ahead of its withdrawal, and it then has none.
		return !inSight || allDown(copies)
	})
	takedown.Withdrawn = allDown(copies)
	takedown.Confirmed = takedown.Withdrawn
	for i := 0; takedown.Withdrawn && i < len(copies); i++ {
		public := copies[i]
		s.Life.LogFailure("erasing a withdrawn copy", s.eraseWithdrawnInTurn(s.Life.Ctx, publication.Doc{Scope: public.Scope, Resource: public.Resource}))
		takedown.Confirmed = s.awaitWithdrawal(ctx, public) && takedown.Confirmed
	}
	return cmp.Or(takedown.Check(opts.Wait), err)
}

// awaitWithdrawal reports whether most hosts come to have a withdrawal, or the one that takes its place when its name is erased.
func (s *Service) awaitWithdrawal(ctx context.Context, public vault.Entry) bool {
	reached, err := s.Node.Cuts.AwaitItemConfirmed(ctx, public.Scope.Space, public.Version)
	if err == nil {
		return reached.Confirmed
	}
	var next vault.Entry
	s.Life.Poll(ctx, adminWait, func() bool {
		next, err = s.Publications().Current(public.Resource)
		return err == nil
	})
	return err == nil && next.Deleted && next.Version != public.Version && s.awaitWithdrawal(ctx, next)
}

func allDown(copies []vault.Entry) bool {
	return len(copies) > 0 && !slices.ContainsFunc(copies, func(c vault.Entry) bool { return !c.Deleted })
}

// currentOf returns the current versions of a takedown's public documents.
func (s *Service) currentOf(takedown schema.Takedown) (copies []vault.Entry, _ error) {
	for _, id := range append([]string{takedown.Resource}, takedown.Others...) {
		resource, err := item.ParseResourceID(id)
		if err != nil {
			return nil, err
		}
		public, err := s.Publications().Current(resource)
		if err != nil {
			return nil, err
		}
		copies = append(copies, public)
	}
	return copies, nil
}

// LeavingPublic returns the withdrawal that it is to move a public document to another scope, and nil for any other move.
func (s *Service) LeavingPublic(at locate.Document, to vault.Scope) *schema.Takedown {
	if at.Scope != publication.ScopeOf(at.Scope.Space) || to == at.Scope {
		return nil
	} else if own := s.Publications().Copies(at.Doc()); len(own) > 0 {
		return takedownOf(own, "")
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
	// A document that was moved away has passed its copy on. The deletion reports one that is missing or waits for its key.
	listed := false
	if err := s.Vault.WithEveryRead(func() {
		current, err := s.Vault.Stat(at.Scope, at.Resource, item.ID{})
		listed = err == nil && !current.Deleted
	}); err != nil || !listed {
		return nil, err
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

// TakeDownForCut withdraws a story whose publication has missed a cut.
func (s *Service) TakeDownForCut(ctx context.Context, story vault.Doc) error {
	_, err := s.takeDownCopy(ctx, locate.Document(story))
	return err
}

func (s *Service) takeDownCopy(ctx context.Context, at locate.Document) (*schema.Takedown, error) {
	copies, err := s.Publications().AllCopies(at.Doc())
	if err != nil {
		return nil, err
	}
	return s.takeDownCopies(ctx, at.Doc(), copies)
}

// takeDownCopies recalls a document, and withdraws those of some copies that this device may. It returns nil if none was up.
func (s *Service) takeDownCopies(ctx context.Context, doc vault.Doc, copies []publication.Copy) (*schema.Takedown, error) {
	s.Life.LogFailure("noting a withdrawal", s.expectNoMore(doc))
	if err := s.spareNoMore(copies); err != nil {
		return nil, err
	} else if copies = slices.DeleteFunc(slices.Clone(copies), func(c publication.Copy) bool { return !c.Up() }); len(copies) == 0 {
		return nil, nil
	} else if copies[0].Public.Scope == doc.Scope { // the deletion is the withdrawal
		return takedownOf(copies, ""), nil
	}
	if err := s.Names.Require(doc.Scope, authority.Write); err != nil {
		return nil, err
	}
	if err := s.Publications().Recall(doc); err != nil {
		return nil, err
	}
	for _, c := range copies {
		if c.Proven && s.administers(c.Public.Scope) {
			s.Life.LogFailure("withdrawing a public copy", s.withdraw(ctx, c.Public))
		}
	}
	original, _ := s.Vault.Stat(doc.Scope, doc.Resource, item.ID{}) // one that cannot be read has no name
	takedown := takedownOf(copies, original.Path)
	now, _ := s.currentOf(*takedown) // what cannot be seen may be up
	takedown.Withdrawn = allDown(now)
	return takedown, nil
}

func (s *Service) administers(public vault.Scope) bool {
	level, _ := s.Catalog.LevelIn(public) // on failure it is none
	return level == authority.Admin
}

// withdraw deletes a public document unless it has changed, and erases the copies in its history.
func (s *Service) withdraw(ctx context.Context, public vault.Entry) error {
	unlock, err := s.LockPublic(ctx, public.Scope)
	if err != nil {
		return err
	}
	defer unlock()
	if now, err := s.Vault.Stat(public.Scope, public.Resource, item.ID{}); err != nil || now.Version != public.Version || now.Deleted {
		return err
	}
	if _, err := s.Vault.Remove(ctx, public.Scope, public.Resource); err != nil && !errors.Is(err, vault.ErrNotFound) { // Another admin's may have just come.
		return err
	}
	s.Life.LogFailure("erasing a withdrawn copy", s.eraseWithdrawn(ctx, publication.Doc{Scope: public.Scope, Resource: public.Resource}))
	return nil
}
