package moves

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/leftovers"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Either end of an open move can be erased.

func (s Service) wasErased(doc vault.Doc, version item.ID) bool {
	fate, _ := s.Settler.Node.Eraser.Fate(doc.Scope.Space, doc.Scope.ID, doc.Resource, version)
	return fate == replicate.Erased
}

// copyIsGone reports whether no version of the copy counts any more, and whether that is because an erasure named it.
// Otherwise it was set aside or lost, or went with its whole scope, and nobody meant the original to go.
func (s Service) copyIsGone(m Move) (gone, erased bool) {
	node := s.Settler.Node
	doc, _ := node.Latest.Document(m.To.Scope.Space, m.To.Resource)
	gone = len(doc.Heads) == 0 && !doc.Previewed
	return gone, gone && s.wasErased(m.To, m.Copy) && node.Eraser.ErasedIn(m.To.Scope.Space, m.To.Scope.ID)[m.To.Resource]
}

// crossedErasure reports whether someone else has erased a move's original, or anyone the version that was copied.
func (s Service) crossedErasure(m Move) bool {
	eraser, doc := s.Settler.Node.Eraser, m.From
	if !eraser.WasErased(doc.Scope.Space, doc.Scope.ID, doc.Resource) {
		return slices.ContainsFunc(m.Seen, func(version item.ID) bool { return s.wasErased(doc, version) })
	}
	return !slices.ContainsFunc(eraser.Erasures(doc.Scope.Space), func(p replicate.Progress) bool {
		return p.Scope == doc.Scope.ID && (p.Resource == doc.Resource || p.Resource == item.ResourceID{})
	})
}

// dropCopies deletes a move's copy, and what later moves made of that, as far as nobody has edited them. It does not erase
// them, since the eraser may have seen the document in both places, and meant to keep one. Their admins are asked to.
func (s Service) dropCopies(ctx context.Context, m Move) error {
	v, unedited := s.Settler.Vault, true
	for seen, more := map[vault.Doc]bool{}, true; more && !seen[m.To]; {
		seen[m.To] = true
		err := leftovers.Note(v, m.To, leftovers.Copy)
		if err == nil && unedited {
			_, err = v.TidyAway(ctx, m.To.Scope, m.To.Resource, []item.ID{m.Copy})
		}
		if err != nil && !errors.Is(err, vault.ErrMoved) && !isFinal(err) {
			return err
		}
		copied := m.Copy
		if m, more = s.onward(m.To); more {
			unedited = unedited && v.TextOf(m.From, m.Seen[0]) == copied
		}
	}
	return nil
}

// onward returns the move that has taken a document further, whether it is open or has ended.
func (s Service) onward(doc vault.Doc) (Move, bool) {
	if m, open := s.Open.lookup(doc.Resource); open {
		return m, len(m.Seen) > 0
	}
	v := s.Settler.Vault
	if t := v.Trail(doc); len(t.Docs) > 1 {
		end, err := v.Stat(doc.Scope, doc.Resource, item.ID{})
		if there := s.Settler.Node.Reader.History(t.Docs[1].Scope.Space, t.Docs[1].Resource); err == nil && len(there) > 0 && !there[0].AfterGap && t.Docs[1].Scope != doc.Scope {
			return Move{From: doc, Seen: []item.ID{end.Version}, To: t.Docs[1], Copy: there[0].ID}, true
		}
	}
	return Move{}, false
}

// isFinal reports whether a write failed because the document, or the right to it, has gone.
func isFinal(err error) bool {
	return errors.Is(err, vault.ErrForbidden) || errors.Is(err, vault.ErrNotFound) || errors.Is(err, replicate.ErrErased)
}
