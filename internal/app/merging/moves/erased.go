package moves

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/document"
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

// crossedErasure reports whether a move's original has been erased, or the version that was copied. This device
// ends a move before it erases either. Only someone who deletes the whole scope keeps what they have moved out of it.
func (s Service) crossedErasure(m Move) bool {
	eraser, doc := s.Settler.Node.Eraser, m.From
	if !eraser.WasErased(doc.Scope.Space, doc.Scope.ID, doc.Resource) {
		return slices.ContainsFunc(m.Seen, func(version item.ID) bool { return s.wasErased(doc, version) })
	}
	return !slices.ContainsFunc(eraser.Erasures(doc.Scope.Space), func(p replicate.Progress) bool {
		return p.Scope == doc.Scope.ID && p.Resource == item.ResourceID{} && !p.Refused
	})
}

// giveUp is for an open move that has crossed an erasure. Its original gets no end, so nothing will follow. An edited copy gets the redactions now,
// and waits for review if the original is still listed.
func (s Service) giveUp(ctx context.Context, m Move) error {
	if err := s.dropCopies(ctx, m); err != nil {
		return err
	}
	missed, err := s.Settler.Missed(ctx, resolve.Taken{Original: m.From, Version: m.Seen[0], Seen: m.Seen, At: time.Now(), By: s.Settler.Device})
	if err == nil && missed.Any() {
		err = s.Settler.CutCopy(ctx, missed, m.To)
	}
	if err != nil {
		return err
	}
	return s.Settler.HoldSecond(ctx, m.From, m.To)
}

// dropCopies deletes a move's copy, and what later moves made of that, as far as nobody has edited them. It does not erase
// them, since the eraser may have seen the document in both places, and meant to keep one. Their admins are asked to.
func (s Service) dropCopies(ctx context.Context, first Move) error {
	if err := s.noteCopies(first); err != nil {
		return err
	}
	v, way := s.Settler.Vault, s.wayOf(first)
	for i, m := range way {
		if i > 0 && v.TextOf(m.From, m.Seen[0]) != way[i-1].Copy {
			break
		} else if _, err := v.TidyAway(ctx, m.To.Scope, m.To.Resource, []item.ID{m.Copy}); err != nil && !errors.Is(err, vault.ErrMoved) && !isFinal(err) {
			return err
		}
	}
	return nil
}

// noteCopies only asks them.
func (s Service) noteCopies(first Move) error {
	for _, m := range s.wayOf(first) {
		if err := leftovers.Note(s.Settler.Vault, m.To, leftovers.Copy); err != nil && !isFinal(err) {
			return err
		}
	}
	return nil
}

// wayOf returns a move, and those that have taken its copy further.
func (s Service) wayOf(m Move) (way []Move) {
	for seen, more := map[vault.Doc]bool{}, true; more && !seen[m.To]; m, more = s.onward(m.To) {
		seen[m.To], way = true, append(way, m)
	}
	return way
}

// onward returns the move that has taken a document further, whether it is open or has ended.
func (s Service) onward(doc vault.Doc) (Move, bool) {
	if m, open := s.Open.lookup(doc.Resource); open {
		return m, len(m.Seen) > 0
	}
	end, _ := s.Settler.Vault.Stat(doc.Scope, doc.Resource, item.ID{}) // zero is no end
	return s.endedBy(end)
}

// endedBy returns the move that a version has ended, if it is to another scope and its copy is here.
func (s Service) endedBy(end vault.Entry) (Move, bool) {
	if end.Action != document.MovedAway {
		return Move{}, false
	}
	to, found := s.Settler.Vault.MovedTo(end)
	there := s.Settler.Node.Reader.History(to.Scope.Space, to.Resource)
	if !found || len(there) == 0 || there[0].AfterGap || to.Scope == end.Scope {
		return Move{}, false
	}
	return Move{From: vault.Doc{Scope: end.Scope, Resource: end.Resource}, Seen: []item.ID{end.Version}, To: to, Copy: there[0].ID}, true
}

// isFinal reports whether a write failed because the document, or the right to it, has gone.
func isFinal(err error) bool {
	return errors.Is(err, vault.ErrForbidden) || errors.Is(err, vault.ErrNotFound) || errors.Is(err, replicate.ErrErased)
}
