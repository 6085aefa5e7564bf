package moves

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A move leaves a link beside its copy. An erasure that had not seen the move destroys its end, or comes before there is one.
// The link lets any device that has both places call the move off, whether or not its mover is online.

// writeLinks notes those of the moves that have been added since it was last called. The public scope has no notes.
func (s Service) writeLinks() (failed error) {
	o := s.Open
	o.mu.Lock()
	added := o.unlinked
	o.unlinked = nil
	o.mu.Unlock()
	links := map[vault.Scope][]copylink.Link{}
	for _, m := range added {
		if to := m.To.Scope; to.ID != to.Space.Public() && len(m.Seen) > 0 {
			links[to] = append(links[to], copylink.Link{
				Kind: copylink.Moved, Original: m.From.Resource, Afar: m.From.Scope.Space != to.Space,
				Version: m.Seen[0], Seen: m.Seen, At: time.Now().UnixNano(), Copy: m.To.Resource, Made: []item.ID{m.Copy},
			})
		}
	}
	for in, all := range links {
		if _, err := copylink.Write(s.Settler.Vault, in, all...); err != nil && !isFinal(err) {
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

// IsOvertaken reports whether an erasure that had not seen a move has taken its original, or the text that went.
// One that this device has open is left to [Service.Run].
func (s Service) IsOvertaken(m Move) (bool, error) {
	v, eraser, from := s.Settler.Vault, &s.Settler.Node.Eraser, m.From
	if s.IsLeaving(from.Resource) || !eraser.Any(from.Scope.Space, from.Scope.ID) {
		return false, nil
	} else if eraser.WasErased(from.Scope.Space, from.Scope.ID, from.Resource) {
		return leftovers.WasErasedUnmoved(v, from)
	}
	log, err := v.Log(from.Scope, from.Resource)
	if errors.Is(err, vault.ErrWithheld) || errors.Is(err, vault.ErrNotFound) || slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Locked }) {
		return false, nil // What cannot be read may be its end.
	}
	crossedEnds, errEnds := v.CrossedEnds(from)
	if err := errors.Join(err, errEnds); err != nil {
		return false, err
	}
	for _, r := range log {
		if r.Action != document.MovedAway {
			continue
		} else if end, err := v.Stat(from.Scope, from.Resource, r.Version); err != nil || end.Successor == m.To.Resource {
			return slices.Contains(crossedEnds, r.Version), err
		}
	}
	crossed, err := v.AllCrossed(from, m.Seen)
	return crossed || s.crossedErasure(m), err
}

// CallOff deletes the copy of such a move unless someone has edited it, and asks its admins to erase it.
// If the move has ended its original, the text that the eraser left there takes the copy's place.
func (s Service) CallOff(ctx context.Context, m Move) error {
	end, ended := s.Settler.EndsOf(m.From)[m.To.Resource]
	if !ended {
		return s.giveUp(ctx, m)
	} else if err := s.keepMovedEdit(ctx, m); err != nil && !isFinal(err) {
		return err
	} else if err := s.dropCopies(ctx, m); err != nil || s.Settler.Vault.Trail(m.To).Fate != vault.FateDeleted {
		return err
	}
	return s.Settler.ReturnToErasersText(ctx, end)
}
