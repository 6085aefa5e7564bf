package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// This file describes a space to package freshness. It decides nothing.

// situation describes the space, with the peers' progress in one scope or with nil in all that they share.
func (sg *standing) situation(sc *scope) freshness.Situation {
	s := sg.space
	n := s.n
	st := freshness.Situation{Now: n.now, Self: n.self, Hosting: s.host, Abstains: s.elections.choosing(), Forked: s.elections.forked(), NoRoom: s.room.short(), Behind: s.progress().overdue(), Seeking: s.routes.hopeful, Others: 2,
		Lease: time.Duration(authority.DefaultLease) * time.Second}
	for _, c := range s.channels {
		if c.matters() {
			st.Peers = append(st.Peers, sg.describe(c, sc))
		} else if s.host && c.membership == authority.Member {
			st.Visited = true
		}
	}
	called := s.routes.seeds
	if s.membership != authority.Stranger {
		called, st.Voters, st.Lease = s.graph.Hosts(), s.pending.voters(), sg.leaseLength()
		if st.Voters.Len() <= 1 || st.Lease == 0 {
			st.Others = sg.others(sc)
		}
		if s.host && !s.fresh.Proven() {
			st.Admins, st.Standby = s.graph.Admins(), s.graph.PossibleStandby()
			if st.Voters.Len() == 1 && s.fresh.Phase() == freshness.Unproven && (sg.hostedBefore || s.pending.knewHosts) {
				st.Admins = slices.Compact(codec.SortIDs(append(st.Admins, s.graph.Sharers()...)))
			}
		}
	}
	if !s.witnessed && !s.host && s.elections.awaitsSeat() { // It starts as a host, and is filled like one.
		st.Peers = nil
	}
	for _, id := range called {
		if sg.calling(id) {
			st.Peers = append(st.Peers, freshness.Peer{ID: id, Role: freshness.Host})
		}
	}
	return st
}

// parts describes the held scopes. A host has them all, so where there are hosts they stand alike.
func (sg *standing) parts(whole freshness.Situation) (parts []freshness.Part) {
	var alike freshness.Scope
	for _, sc := range sg.space.scopes {
		if sc.held && whole.Voters.Len() == 0 {
			parts = append(parts, freshness.Part{Situation: sg.situation(sc), Scope: sc.fresh})
		}
		alike.Refused = alike.Refused || sc.held && sc.fresh.Refused
	}
	if len(parts) == 0 {
		parts = append(parts, freshness.Part{Situation: whole, Scope: alike})
	}
	return parts
}

func (sg *standing) leaseLength() time.Duration {
	lease := sg.space.graph.Lease()
	for _, p := range sg.space.pending.list {
		if p.leaseBefore != 0 {
			lease = min(lease, p.leaseBefore)
		}
	}
	if lease != authority.NoLease {
		return time.Duration(lease) * time.Second
	}
	return 0
}

// others counts, up to two, the other live devices that hold a scope, or with nil any.
func (sg *standing) others(sc *scope) (count int) {
	s := sg.space
	for _, device := range s.graph.Members() {
		if device != s.n.self && (sc == nil || s.holds(device, sc)) {
			if count++; count == 2 {
				break
			}
		}
	}
	return count
}

// matters reports whether the other end's word could change the space's freshness.
// A host that has all its own does not depend on any of its many devices, and nobody depends on a relay or a neighbour.
func (c *channel) matters() bool {
	s := c.space
	if c.withRelay() || c.neighbourly() {
		return false
	}
	return c.host || c.opener || c.membership == authority.Member && (!s.host || s.fresh.Phase() <= freshness.Gathering || !s.fresh.Proven() && c.withAdmin()) ||
		c.membership == authority.Former && s.pending.concerns(c.link.peer)
}

func (c *channel) withAdmin() bool {
	return c.space.graph.DeviceLevel(c.link.peer, c.space.id.Root()) == authority.Admin
}

func (sg *standing) describe(c *channel, sc *scope) freshness.Peer {
	s := c.space
	p := freshness.Peer{ID: c.link.peer, Progress: sg.progress(c, sc), Says: c.theirs, Answered: c.link.renewal.answeredAt, Gave: c.lease.gave, Leased: c.lease.leased, Met: c.sightings.heard}
	if s.membership == authority.Former { // It is owed no records beyond its removal.
		p.Says &^= protocol.RecordsLate
	}
	if c.progress().late() {
		p.Says |= protocol.Lagging
	}
	if c.link.liveness.delayed {
		p.Says |= protocol.Lagging | protocol.RecordsLate
	}
	if c.mode != protocol.Full || !s.host && c.link.liveness.longSilent() { // Its link is tested so seldom that it may have been dead for a while.
		p.Says |= protocol.RecordsLate
	}
	switch {
	case c.membership != authority.Member:
		p.Says &= protocol.Intact
	case c.host && s.pending.doubts(p.ID):
		p.Role, p.Leased, p.Says = freshness.Host, time.Time{}, p.Says&^(protocol.Current|protocol.CatchingUp)
		if !s.host { // To a device it says that the host is otherwise current. To a host it says only that items are missing.
			p.Says &^= protocol.Lagging
		}
	case c.host:
		p.Role = freshness.Host
	case s.graph.IsOwner(p.ID):
		p.Role = freshness.Owner
	case c.withAdmin():
		p.Role = freshness.Admin
	}
	return p
}

func (sg *standing) progress(c *channel, sc *scope) freshness.Progress {
	s := c.space
	switch {
	case !c.records.heard || !c.link.well() || c.unheardSinceWaking():
		return freshness.Calling
	case len(c.records.missing) > 0 && (c.host || c.opener && c.membership != authority.Former):
		return freshness.Announced
	case len(c.records.missing) > 0 || c.theirs == 0 || s.membership == authority.Stranger:
		return freshness.Calling
	}
	return c.progress().agreement(sc)
}

// unheardSinceWaking reports whether all that the other end has said may date from before this node slept.
func (c *channel) unheardSinceWaking() bool {
	return later(c.opened, c.link.renewal.answeredAt).Before(c.space.n.wokeAt)
}

// calling reports whether a first attempt to reach a peer is under way.
func (sg *standing) calling(peer identity.DeviceID) bool {
	s := sg.space
	if peer == s.n.self || slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.peer == peer }) {
		return false
	}
	r := s.n.dialer.remotes[peer]
	return r != nil && r.failures == 0 && slices.Contains(r.waiting, s)
}
