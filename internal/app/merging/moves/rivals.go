package moves

import (
	"context"
	"slices"

	"harborline/internal/app/merging/leftovers"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Two moves of one document that were made apart are rivals, and only one stands. The other's mover sees that as it ends its move.
// If both ended unaware, the link of the one that has lost lets any device that writes its copy take that off.

// HasLost reports whether a move has ended its original, and another stands in its place.
func (s Service) HasLost(original vault.Doc, copied item.ResourceID) bool {
	_, ended := s.Settler.EndsOf(original)[copied]
	now, err := s.Settler.Vault.Stat(original.Scope, original.Resource, item.ID{})
	return ended && err == nil && now.Action == document.MovedAway && now.Successor != copied
}

// MeetRivals does what follows for a move's copy from the other moves of its original. It can be repeated.
func (s Service) MeetRivals(ctx context.Context, m Move) error {
	ends := s.Settler.EndsOf(m.From)
	own, ended := ends[m.To.Resource]
	if !ended || len(ends) < 2 {
		return nil
	}
	stands, err := s.Settler.Vault.Stat(m.From.Scope, m.From.Resource, item.ID{})
	if err != nil || stands.Action != document.MovedAway {
		return err
	}
	for _, lost := range ends {
		if lost.Successor == stands.Successor || lost.Successor != own.Successor && stands.Successor != own.Successor {
			continue
		} else if err := s.passErasure(ctx, lost, stands); err != nil {
			return err
		}
	}
	if stands.Successor == own.Successor {
		return nil
	}
	if err := s.Settler.GiveWay(ctx, own, stands); err != nil {
		return err
	}
	// The copy's history now belongs to the one that stands, whose text may have been erased before.
	end, err := s.Settler.Vault.Stat(m.To.Scope, m.To.Resource, item.ID{})
	if vault.Unknown(err) {
		return err
	} else if err == nil && end.Action == document.MovedAway {
		s.Life.LogFailure("noting an erased text", leftovers.NoteText(s.Settler.Vault, end))
	}
	return nil
}

// passErasure asks the admins where a document has moved to to erase it, if its text has been erased in the copy of a move that has lost.
// If all of that copy has been, this one is deleted too, unless someone has edited it.
func (s Service) passErasure(ctx context.Context, lost, stands vault.Entry) error {
	v := s.Settler.Vault
	m, made := s.endedBy(stands)
	theirs, found := v.MovedTo(lost)
	if !made || !found || leftovers.MayBe(v, m.To, leftovers.Copy) {
		return nil
	}
	switch t := v.Trail(theirs); {
	case slices.Contains(t.Docs, m.To): // It has given way, and an erasure since then was made knowingly.
		return nil
	case t.Fate == vault.FateErased:
		return s.dropCopies(ctx, m)
	case slices.ContainsFunc(t.Docs, v.FirstErased):
		return s.noteCopies(m)
	}
	return nil
}
