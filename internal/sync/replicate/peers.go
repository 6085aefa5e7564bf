package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

// This file has what judging and erasing ask of a space's other peers.

// renewWithHosts has a host renew its lease with the others soon.
func (s *space) renewWithHosts() {
	for _, c := range s.channels {
		if s.host && c.host {
			c.lease.renewSoon()
		}
	}
}

// heardSince returns this node, and the peers that have given it their records since some time.
func (s *space) heardSince(since time.Time) []identity.DeviceID {
	heard := []identity.DeviceID{s.n.self}
	for _, c := range s.channels {
		if !c.lease.gave.Before(since) && c.answered() {
			heard = append(heard, c.link.peer)
		}
	}
	return heard
}

func (s *space) reachesAnyOf(devices []identity.DeviceID) bool {
	return slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.well() && slices.Contains(devices, c.link.peer) })
}

func (s *space) reachesAnyone() bool {
	return slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.well() })
}

// fetchFromHosts sees to it that, after a while, each host offers what this node lacks of a set.
func (s *space) fetchFromHosts(set *history.ItemSet, in time.Duration) {
	for _, c := range s.channels {
		if c.host {
			c.delivery().fetchAgain(set, in)
		}
	}
}

// hasVouches reports whether the vouches that go with a revocation can have arrived.
func (s *space) hasVouches() bool {
	return slices.ContainsFunc(s.channels, func(c *channel) bool {
		return c.inSync() && (c.host || s.host || len(s.graph.Hosts()) == 0) &&
			!slices.ContainsFunc(s.Scopes, func(sc *history.Scope) bool {
				return sc.StaleSupport && c.progress().comparing(sc)
			})
	})
}

// afterRecount has the writes that wait for a recount looked at again.
func (s *space) afterRecount() {
	s.n.Writes.wakeAll()
	if slices.ContainsFunc(s.outbox.list, (*history.Entry).Revoked) { // Their receipts now count.
		s.outbox.retry.Start(s.wakeIn(0))
	}
}

// offerToKeepers asks the keepers in reach to confirm some items.
func (s *space) offerToKeepers(sc *history.Scope, offer []item.ID) {
	for _, c := range s.channels {
		if c.mode == protocol.Full && c.usable() && c.shares(sc.Main) && sc.IsKeeper(c.link.peer) {
			for batch := range slices.Chunk(offer, protocol.MaxIDs) {
				c.receipts.ask(protocol.Confirm{Scope: sc.ID, IDs: batch})
			}
		}
	}
}

// wantFromAll asks for some items wherever they would be taken from.
func (s *space) wantFromAll(sc *history.Scope, list []item.ID) {
	for _, c := range s.channels {
		if c.usable() && c.mode == protocol.Full && c.intake.accepts(sc) {
			for batch := range slices.Chunk(list, protocol.MaxIDs) {
				c.want(batch)
			}
		}
	}
}

// Closed reports whether the channel has ended.
func (c *channel) Closed() bool { return c.closed }

// storeItem stores an item that came on a channel, or with nil on none.
func (s *space) storeItem(st *layout.Stored, payload []byte, from *channel) error {
	st.Direct = from != nil && !s.host && !from.host && !from.delivery().fromCarrier()
	return s.Arrivals.Append(st, payload, from != nil)
}

// lackedBy follows the finding that the other end of a channel lacks an item.
func (s *space) lackedBy(c *channel, e *history.Entry) {
	if !c.mayOrphan(e) {
		return
	}
	if wait := s.Blobs.Orphans.Lacked(e); wait > 0 {
		c.delivery().fetchAgain(e.Set(), wait)
	} else {
		c.send(controlLane, &protocol.WantBlobs{Priority: protocol.Later, IDs: []item.ID{e.ID}})
	}
}

// mayOrphan reports whether the other end's lack of an item would suggest that its blobs are lost.
func (c *channel) mayOrphan(e *history.Entry) bool {
	return e.Bare() && !e.Erased && c.host && !c.space.host && c.theirs&protocol.Current != 0
}

func (s *space) isPending(id authority.RecordID) bool { return s.pending.find(id) != nil }

func (s *space) awaitsOwnRevocation() bool {
	return slices.ContainsFunc(s.pending.list, func(p *pending) bool { return s.Arrivals.AtRevocation[p.id].Own })
}

func (s *space) voteBook() *votes.Book { return &s.voting.book }

func (s *space) trust() *freshness.Copy { return &s.fresh }

func (s *space) wasDismissedSince(host identity.DeviceID, record authority.RecordID) bool {
	return len(s.voting.past.dismissalsSince(s.graph, host, record)) > 0
}

func (s *space) noteUnsettled(d *history.Document) { s.outbox.ownWork.add(d) }
