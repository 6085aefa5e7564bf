package replicate

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
)

// Cuts follows the records that take access away: it waits for the hosts to confirm them, and takes an admin's review of late ones.
type Cuts struct {
	node *Node
}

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
		if _, err := n.disk.append(layout.ReleaseMark(id, true)); err != nil {
			return err
		}
		if s.elections.forked() {
			s.elections.setUnproven(nil)
		}
		n.disk.wantSync()
		s.fresh.Release(n.now)
	}
	s.pending.trust()
	return nil
}

// ReleaseHosts is an owner's word, to the hosts that have yet to prove themselves, that this device has every confirmed cut.
// It takes the recovery key, since the cut that they lack may be this device's retirement.
func (cs *Cuts) ReleaseHosts(id authority.SpaceID, key *identity.Recovery) error {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.ownedWith(id, key)
	if err == nil {
		s.fresh.Vouch(n.now)
		s.standing.step()
	}
	return err
}

// ownedWith returns a space if a recovery key is that of one of its owners.
func (n *Node) ownedWith(id authority.SpaceID, key *identity.Recovery) (*space, error) {
	s, err := n.known(id)
	if err == nil && !slices.Contains(s.graph.Owners(), key.Person()) {
		return nil, fmt.Errorf("%w: it takes an owner's recovery key", ErrForbidden)
	}
	return s, err
}

// Override is an owner saying so, after removing those hosts. It signs a roster of those
// that are left. It takes the recovery key, or a stolen laptop could end the lease with it.
func (cs *Cuts) Override(id authority.SpaceID, key *identity.Recovery) error {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.ownedWith(id, key)
	if err != nil {
		return err
	}
	roster, err := s.graph.RecoverRoster(key)
	if err == nil {
		err = s.apply([]*authority.Record{roster}, nil)
	}
	if err == nil {
		s.pending.trust()
	}
	return err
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
				out.Confirmed, out.HeldBy, out.Unheard = out.Confirmed && p.confirmed, p.keptBy(), append(out.Unheard, p.unheard...)
				out.NeedsAdmin = out.NeedsAdmin || len(p.unheard) > 0 && s.terms().NeedsAdmin(record, s.n.self)
			}
			if s.graph.IsVoid(record) {
				out.Confirmed, out.Void = false, true
			}
		}
		return out, &cs.node.stepped, nil
	})
}

// AwaitItemConfirmed is AwaitConfirmed for an item, which may be another device's.
func (cs *Cuts) AwaitItemConfirmed(ctx context.Context, id authority.SpaceID, version item.ID) (Confirmation, error) {
	n := cs.node
	var e *history.Entry
	defer func() { _ = n.Writes.stopAwaiting(e) }() // Not being confirmed is no error.
	return cs.awaitConfirmation(ctx, id, func(s *space) (Confirmation, *broadcast, error) {
		if e == nil {
			var err error
			if e, err = n.history.Readable(id, version); err != nil {
				return Confirmation{}, nil, err
			}
			if n.disk.wantSyncTo(e.Ref); !e.Own() {
				s.outbox.track(e)
			}
			s.outbox.retry.Start(s.wakeIn(0))
		}
		if e.Erased && !s.itemConfirmed(e) {
			return Confirmation{}, nil, ErrErased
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
		if err != nil || out.Confirmed || out.Void || !s.inReach() {
			return nil, nil
		}
		return changed, nil
	})
	return out, err
}

// ToReview returns the void records that would still do something, and that no admin has declined.
func (cs *Cuts) ToReview(id authority.SpaceID) []*authority.Record {
	n := cs.node
	n.lock()
	defer n.unlock()
	if s, err := n.known(id); err == nil {
		return s.review.waiting()
	}
	return nil
}

// Decline is an admin's word that a void record needs no more attention.
func (cs *Cuts) Decline(id authority.SpaceID, record authority.RecordID) error {
	n := cs.node
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	switch {
	case err != nil:
		return err
	case s.graph.DeviceLevel(n.self, id.Root()) != authority.Admin:
		return ErrForbidden
	case !s.graph.IsVoid(record):
		return fmt.Errorf("a record that waits for review was %w", ErrNotFound)
	}
	s.review.decline([]authority.RecordID{record})
	return nil
}

// Needed reports whether this node is a dismissed host that the space cannot do without yet.
func (cs *Cuts) Needed(id authority.SpaceID) bool {
	n := cs.node
	n.lock()
	defer n.unlock()
	return n.spaces[id] != nil && n.spaces[id].needed()
}

// NoteRetiring comes before a new notice leaves this device. In a space without hosts, any record that relays it dates from now.
func (cs *Cuts) NoteRetiring(notice identity.Retirement) {
	n := cs.node
	n.lock()
	defer n.unlock()
	n.history.NoteRetiring(sha256.Sum256(notice.Marshal()))
}
