package access

import (
	"context"
	"errors"
	"time"

	"harborline/internal/app/guard/door"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/schema"
)

// closePast comes before a grant. In each scope that the grant would open, and where the newcomer could otherwise
// read what is deleted or moved away, it draws a horizon and lists what may still be read from before it.
func (s *Service) closePast(ctx context.Context, space authority.SpaceID, terms authority.Terms) error {
	opened, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]authority.Opening, error) {
		grant, err := g.Grant(s.Device, terms)
		if err != nil {
			return nil, nil //nolint:nilerr // the grant itself will say why it cannot be made
		}
		terms.Via = grant.Via()
		return g.Opened(terms), nil
	})
	if err != nil {
		return err
	}
	asked := time.Now()
	ctx = door.Begin(ctx, 0)
	for _, opening := range opened {
		in := vault.Scope{Space: space, ID: opening.Scope}
		if opening.Same && !s.Vault.LacksInventory(in) { // The new grant may come to be their only one, and must not rest on that.
			continue
		}
		if err := s.awaitMoves(ctx, in, asked.Add(awaitsync.JoinWait)); err != nil {
			return err
		}
		// What is still on its way may be a deletion.
		whole := func(r freshness.Report) bool { return awaitsync.Settled(r) && !r.HistoryToCome }
		if r := s.Arrival.AwaitReport(in, asked.Add(awaitsync.JoinWait), whole); r.HistoryToCome || r.State == freshness.Fetching || r.State == freshness.FetchingRecords {
			return s.Arrival.ErrBehind(space, r.State)
		}
		s.Life.WaitWhile(ctx, func() bool { return s.Vault.AwaitsKey(in) })
		if !opening.History && !opening.Same {
			if err := s.Door.SettleScope(ctx, in); err != nil {
				return err
			}
		}
		if err := s.drawHorizon(ctx, in, opening); errors.Is(err, vault.ErrNewHorizon) {
			return schema.Errorf(schema.CodeUnavailable, "nothing was granted: %v", err).WithHint("try again in a moment")
		} else if err != nil {
			return err
		}
	}
	return nil
}

// awaitMoves fails unless this device's moves out of a scope end in time. Until its copy is saved, a moved document is listed where it was, for every reader.
func (s *Service) awaitMoves(ctx context.Context, in vault.Scope, deadline time.Time) error {
	if s.Life.Poll(ctx, time.Until(deadline), func() bool { return !s.Moving.AnyLeaving(in) }); s.Moving.AnyLeaving(in) {
		return schema.Errorf(schema.CodeUnavailable, "nothing was granted: a document that you moved out of %s is still there until its copy is saved, and would be opened too", s.Catalog.ScopePath(in)).
			WithHint("try again once this device has reached the hosts of the place that you moved it to")
	}
	return nil
}

// drawHorizon draws one if it is needed, and sees to it that the latest one's inventory has all that the grant gives.
func (s *Service) drawHorizon(ctx context.Context, in vault.Scope, opening authority.Opening) error {
	if err := s.horizons.Lock(ctx, in.ID); err != nil {
		return err
	}
	defer s.horizons.Unlock(in.ID)
	if !s.Vault.NeedsHorizon(in, !opening.Limited) {
		return s.Vault.TakeInventory(ctx, in, authority.RecordID{}, opening.History)
	}
	var horizon *authority.Record
	if err := s.Ledger.Change(in.Space, func(g *authority.Graph) (_ []*authority.Record, err error) {
		horizon, err = g.Horizon(s.Device, in.ID)
		return records.One(horizon, err)
	}); err != nil {
		return err
	}
	return s.Vault.TakeInventory(ctx, in, horizon.ID(), opening.History)
}
