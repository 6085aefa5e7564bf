package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/terms"
)

// This file describes a space to package freshness. It decides nothing.

// situation describes the space, with the peers' progress in one scope or with nil in all that they share.
func (sg *standing) situation(sc *history.Scope) freshness.Situation {
	s := sg.space
	n := s.n
	st := freshness.Situation{Now: n.now, Self: n.self, Hosting: s.host, Abstains: s.elections.choosing(), Forked: s.elections.forked() || s.outdated.parked, NoRoom: s.room.short(), Behind: s.progress().overdue(), Seeking: s.routes.hopeful, Others: 2,
		Lease: time.Duration(authority.DefaultLease) * time.Second}
	for _, c := range s.channels {
		if c.matters() && c.theirs&protocol.Parked == 0 { // One that is parked keeps its records to itself, as if it were away.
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
		if len(called)+st.Voters.Len() == 0 && s.fresh.Phase() == freshness.Unproven {
			st.Members = s.graph.Members()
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

// grounds is as much of a member's situation as its lease rests on.
func (sg *standing) grounds() freshness.Situation {
	s := sg.space
	st := freshness.Situation{Now: s.n.now, Self: s.n.self, Hosting: s.host, Abstains: s.elections.choosing(), Voters: s.pending.voters(), Lease: sg.leaseLength()}
	st.Peers = make([]freshness.Peer, 0, st.Voters.Len())
	for _, c := range s.channels {
		if !c.lease.gave.IsZero() && c.matters() {
			st.Peers = append(st.Peers, c.lease.given())
		}
	}
	return st
}

// given describes the other end by what it has given towards the lease. A host whose appointment is in doubt passes none on.
func (cl *channelLease) given() freshness.Peer {
	c := cl.channel
	p := freshness.Peer{ID: c.link.peer, Gave: cl.gave, Leased: cl.leased}
	if c.host && c.membership == authority.Member {
		if p.Role = freshness.Host; c.space.pending.doubts(p.ID) {
			p.Leased = time.Time{}
		}
	}
	return p
}

// parts describes the held scopes. A host has them all, so where there are hosts they stand alike.
func (sg *standing) parts(whole freshness.Situation) (parts []freshness.Part) {
	var alike freshness.Scope
	for _, sc := range sg.space.Scopes {
		if sc.Held && whole.Voters.Len() == 0 {
			parts = append(parts, freshness.Part{Situation: sg.situation(sc), Scope: sc.Fresh})
		}
		alike.Refused = alike.Refused || sc.Held && sc.Fresh.Refused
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
	if sg.space.relaying { // It is of no use without its host, and no removal waits long for it to hear of a shorter lease.
		lease = min(lease, terms.RelayLease)
	}
	if lease != authority.NoLease {
		return time.Duration(lease) * time.Second
	}
	return 0
}

// others counts, up to two, the other live devices that hold a scope, or with nil any.
func (sg *standing) others(sc *history.Scope) (count int) {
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

func (sg *standing) describe(c *channel, sc *history.Scope) freshness.Peer {
	s := c.space
	p := c.lease.given()
	p.Progress, p.Says, p.Answered, p.Met = sg.progress(c, sc), c.theirs, c.link.renewal.answeredAt, c.sightings.heard
	if s.membership == authority.Former { // It is owed no records beyond its removal.
		p.Says &^= protocol.RecordsLate
	}
	if c.progress().late() {
		p.Says |= protocol.Lagging
	}
	if lv := &c.link.liveness; lv.delayed || lv.word.Old() && c.restsOnWord() {
		p.Says |= protocol.Lagging | protocol.RecordsLate
	}
	if c.mode != protocol.Full || !s.host && c.link.liveness.longSilent() { // Its link is tested so seldom that it may have been dead for a while.
		p.Says |= protocol.RecordsLate
	}
	switch {
	case c.membership != authority.Member:
		p.Says &= protocol.Intact
	case c.host && s.pending.doubts(p.ID):
		p.Says &^= protocol.Current | protocol.CatchingUp
		if !s.host { // To a device it says that the host is otherwise current. To a host it says only that items are missing.
			p.Says &^= protocol.Lagging
		}
	case c.host:
	case s.graph.IsOwner(p.ID):
		p.Role = freshness.Owner
	case c.withAdmin():
		p.Role = freshness.Admin
	}
	return p
}

func (sg *standing) progress(c *channel, sc *history.Scope) freshness.Progress {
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
	return pace.Later(c.opened, c.link.renewal.answeredAt).Before(c.space.n.wokeAt)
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
