package replicate

import (
	"context"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Cuts follows the records that take access away: it waits for the hosts to confirm them, and takes an admin's review of late ones.
type Cuts struct{ node *Node }

// Release is a host's operator saying so. The host serves the space by the records that it has, until it hears from most hosts again.
func (cs *Cuts) Release(id authority.SpaceID) error {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err != nil {
		return err
	}
	if s.host {
		if _, err := n.disk.append(releaseMark(id, true)); err != nil {
			return err
		}
		n.disk.wantSync()
		s.fresh.Release(n.now)
	}
	s.pending.trust()
	return nil
}

// Override is an owner saying so, after removing those hosts. The others then count a majority
// without them. It takes the recovery key, or a stolen laptop could end the lease with it.
func (cs *Cuts) Override(id authority.SpaceID, key *identity.Recovery) error {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err != nil {
		return err
	}
	if !slices.Contains(s.graph.Owners(), key.Person()) {
		return fmt.Errorf("%w: it takes an owner's recovery key", ErrForbidden)
	}
	for _, p := range s.pending.list {
		if !p.change.IsZero() {
			o := protocol.Override{Record: p.id, Owner: key.Person(), Signature: key.Sign(overrideDomain, p.id[:])}
			if _, err := n.disk.append(o.AppendTo(meta(tagOverride, id, 0))); err != nil {
				return err
			}
			s.pending.overrides = append(s.pending.overrides, o)
		}
	}
	n.disk.wantSync()
	s.pending.trust()
	return nil
}

// AwaitConfirmed waits until records that this node added are confirmed. It stops
// waiting, with no error, when the context ends or no peer is in reach.
func (cs *Cuts) AwaitConfirmed(ctx context.Context, id authority.SpaceID, records ...authority.RecordID) (Confirmation, error) {
	watched := map[authority.RecordID]*pending{}
	return cs.awaitConfirmation(ctx, id, func(s *space) (out Confirmation, _ *broadcast, _ error) {
		out.Confirmed = true
		for _, record := range records {
			if watched[record] == nil {
				watched[record] = s.pending.find(record)
			}
			if last := s.pending.lastOwn; last != nil && last.id == record {
				watched[record] = last
			}
			if p := watched[record]; p != nil {
				out.Confirmed, out.HeldBy = out.Confirmed && p.confirmed, p.keptBy()
			}
		}
		return out, &cs.node.stepped, nil
	})
}

// AwaitItemConfirmed is AwaitConfirmed for one of this node's items.
func (cs *Cuts) AwaitItemConfirmed(ctx context.Context, id authority.SpaceID, version item.ID) (Confirmation, error) {
	n := cs.node
	var e *entry
	defer func() { _ = n.Writes.stopAwaiting(e) }() // Not being confirmed is no error.
	return cs.awaitConfirmation(ctx, id, func(s *space) (Confirmation, *broadcast, error) {
		if e == nil {
			var err error
			if e, err = n.readable(id, version); err != nil {
				return Confirmation{}, nil, err
			}
			n.disk.wantSyncTo(e.ref)
			s.outbox.retry.start(s, 0)
		}
		return Confirmation{Confirmed: s.itemConfirmed(e)}, n.Writes.awaiting(e), nil
	})
}

func (cs *Cuts) awaitConfirmation(ctx context.Context, id authority.SpaceID, look func(*space) (Confirmation, *broadcast, error)) (out Confirmation, err error) {
	_ = cs.node.wait(ctx, func() (*broadcast, error) {
		var s *space
		var changed *broadcast
		if s, err = cs.node.known(id); err == nil {
			s.standing.stepIfDue()
			s.pending.countVotes()
			out, changed, err = look(s)
			out.Hosts = len(s.graph.Hosts())
		}
		if err != nil || out.Confirmed || !s.inReach() {
			return nil, nil
		}
		return changed, nil
	})
	return out, err
}

// HeldForReview returns the records that someone handed over after their removal, each after its past.
func (cs *Cuts) HeldForReview(id authority.SpaceID) (records []*authority.Record) {
	n := cs.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[id]; s != nil {
		for _, r := range s.review.list {
			records = append(records, r.Record)
		}
	}
	return records
}

// Review is an admin's answer about a held record. Accepting it adds the held records
// in its past too. Declining it declines those that have it in theirs.
func (cs *Cuts) Review(id authority.SpaceID, record authority.RecordID, accept bool) error {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	switch {
	case err != nil:
		return err
	case s.graph.DeviceLevel(n.self, id.Root()) != authority.Admin:
		return ErrForbidden
	case !s.review.has(record):
		return fmt.Errorf("a record that waits for review was %w", ErrNotFound)
	case !accept:
		s.review.dismiss([]authority.RecordID{record})
		return nil
	}
	needed := []authority.RecordID{record}
	var records []*authority.Record
	for _, r := range slices.Backward(s.review.list) {
		if slices.Contains(needed, r.ID()) {
			needed, records = append(needed, r.Past()...), append(records, r.Record)
		}
	}
	if slices.ContainsFunc(records, s.graph.IsRival) && !s.graph.IsOwner(n.self) { // The hosts take one from nobody else.
		return fmt.Errorf("%w: only an owner can accept a rival change of owners", ErrForbidden)
	}
	slices.Reverse(records)
	return s.review.admit(records)
}

// Needed reports whether this node is a dismissed host that the space cannot do without yet.
func (cs *Cuts) Needed(id authority.SpaceID) bool {
	n := cs.node
	n.lock()
	defer n.unlock()
	return n.spaces[id] != nil && n.spaces[id].needed()
}
