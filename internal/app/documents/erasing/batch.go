package erasing

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Batch erases for a caller that has chosen every version itself, and is confirmed as one.
// Each step passes over what has gone already, so it can be repeated after a crash.
type Batch struct{ j *job }

// NewBatch begins one.
func (s *Service) NewBatch(ctx context.Context) Batch { return Batch{&job{Service: s, ctx: ctx}} }

// present returns those of some versions that a document still has.
func (b Batch) present(doc vault.Doc, versions []item.ID) []item.ID {
	has := map[item.ID]bool{}
	for _, r := range b.j.Node.Reader.History(doc.Scope.Space, doc.Resource) {
		has[r.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(versions), func(id item.ID) bool { return !has[id] })
}

// order erases versions, some of which thinning or another admin may take meanwhile.
func (b Batch) order(doc vault.Doc, versions []item.ID) error {
	for versions = b.present(doc, versions); len(versions) > 0; {
		err := b.j.order(doc, versions)
		left := b.present(doc, versions)
		if err == nil || len(left) == len(versions) {
			return err
		}
		versions = left
	}
	return nil
}

// Versions erases some versions of a private document, and their twins in its guests' copies. The comments on them stay.
func (b Batch) Versions(at locate.Document, versions []item.ID) error {
	j := b.j
	if versions = b.present(at.Doc(), versions); len(versions) == 0 {
		return nil
	}
	twins, err := j.Guests.Twins(j.ctx, at, versions)
	if err == nil {
		err = j.Moves.EndOnto(j.ctx, at.Resource, versions)
	}
	if err == nil {
		err = j.Comments.Outlast(j.ctx, at.Scope, at.Resource, versions)
	}
	if err == nil {
		err = b.order(at.Doc(), versions)
	}
	if err == nil {
		j.eraseGuestCopies(at, twins...)
	}
	return err
}

// Remarks erases some remarks on a document, and no replies to them.
func (b Batch) Remarks(at locate.Document, remarks []item.ID) error {
	return b.order(vault.Doc{Scope: at.Scope, Resource: vault.MarginOf(at.Scope, at.Resource)}, remarks)
}

// MayEraseWhole reports whether this device may call Document.
func (b Batch) MayEraseWhole(at locate.Document) bool { return b.j.mayEraseWhole(at) }

// Document erases a private document with its comments and its guests' copies, and nothing that it was moved from or to.
func (b Batch) Document(at locate.Document) error {
	if err := b.j.destroy(at); err != nil && !errors.Is(err, vault.ErrNotFound) {
		return err
	}
	b.j.eraseGuestCopies(at)
	return nil
}

// Public erases some versions of a public document, and withdraws it first if its current one is among them. With unname, its name goes too.
func (b Batch) Public(doc vault.Doc, versions []item.ID, unname bool) error {
	j := b.j
	if versions = b.present(doc, versions); len(versions) > 0 {
		current, err := j.Vault.Stat(doc.Scope, doc.Resource, item.ID{})
		if err != nil {
			return err
		}
		erasures, err := j.Publishing.Erase(j.ctx, doc, versions, !current.Deleted && slices.Contains(versions, current.Version))
		if j.note(doc.Scope, erasures, err) != nil {
			return err
		}
	}
	if !unname {
		return nil
	}
	erasures, err := j.Publishing.EraseName(j.ctx, doc)
	return j.note(doc.Scope, erasures, err)
}

// Confirm waits for the hosts, as [Service.Erase] does. With no erasure there is nothing to wait for, and it reports false.
func (b Batch) Confirm(ctx context.Context, w schema.Waiting) (_ schema.Erasure, made bool, _ error) {
	if len(b.j.made) == 0 {
		return schema.Erasure{}, false, nil
	}
	progress, err := b.j.confirm(ctx, b.j.made, w)
	return progress, true, err
}
