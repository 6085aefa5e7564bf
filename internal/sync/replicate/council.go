package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

// motionLasts is how long a host that has proposed or approved a motion refuses another host's.
const motionLasts = 5 * time.Second

// council carries the motions by which a space's hosts replace each other, and their approvals. It judges none of them.
type council struct {
	space *space
	// own is this host's open motion, with the approvals so far and the card of whom it recruits.
	own       authority.Motion
	approvals []authority.HostApproval
	recruit   identity.Card
	// heard has each other host's latest motion, until it is handed out.
	heard []authority.Motion
	// backs is the motion that this host last approved, which may be its own.
	backs      authority.Motion
	backsUntil time.Time
}

// Council is how the hosts of a space with a policy stand, as one of them sees it.
type Council struct {
	Space  authority.SpaceID
	Owners []identity.PersonID
	Policy authority.Policy
	// Seats are the hosts, this one included, and then the learners.
	Seats []Seat
	// Settled is set if this host hears from a majority, and knows of no change of hosts that is unconfirmed.
	Settled bool
	// Heard are the motions that have come since the last call.
	Heard []authority.Motion
}

// Seat is a host or a learner.
type Seat struct {
	Device               identity.DeviceID
	Learner, Replaceable bool
	// Standing is what it says of its copy, or zero if it is out of reach.
	Standing protocol.Standing
}

// Councils describes the hosted spaces with a policy that are wanted, or have heard a motion. wanted is called under the node's lock.
func (n *Node) Councils(wanted func(authority.SpaceID) bool) (all []Council) {
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		if !s.host || len(s.council.heard) == 0 && !wanted(s.id) {
			continue
		}
		g := s.graph
		c := Council{Space: s.id, Owners: g.Owners(), Policy: g.Policy(), Settled: s.council.settled(), Heard: s.council.heard}
		if s.council.heard = nil; !c.Policy.InForce() {
			continue
		}
		for _, id := range slices.Concat(g.Hosts(), g.Learners()) {
			if g.IsHost(id) || g.Replaceable(id) || !slices.Contains(g.Appointed(), id) { // One that an owner named, and that never comes, holds no repair up.
				c.Seats = append(c.Seats, Seat{id, !g.IsHost(id), g.Replaceable(id), s.standingOf(id)})
			}
		}
		all = append(all, c)
	}
	return all
}

func (cl *council) settled() bool {
	s := cl.space
	return s.host && s.fresh.Witness() && s.fresh.Serves(s.n.now) && !s.fresh.Released() && !s.fresh.Paused() && len(s.pending.voters().Changing) == 0 &&
		!s.elections.choosing() && (!s.elections.asked || slices.Equal(s.elections.wanted(), s.graph.Roster().Hosts))
}

// backing reports whether this host may give its word for a motion, and if so holds it to that for a while.
func (cl *council) backing(m authority.Motion) bool {
	s := cl.space
	if !cl.settled() || !s.graph.KnowsOfHosts(m) {
		return false
	}
	if s.n.now.Before(cl.backsUntil) && cl.backs.Signer() != m.Signer() && s.graph.KnowsOfHosts(cl.backs) {
		// Of two that propose at once, the higher key gives way. Only it could have carried its own.
		if cl.backs.Signer() != s.n.self || codec.CompareIDs(m.Signer(), s.n.self) > 0 {
			return false
		}
	}
	cl.own, cl.backs, cl.backsUntil = authority.Motion{}, m, s.n.now.Add(motionLasts)
	return true
}

// Move asks the other hosts to approve a motion of this one's, and puts it into force if most do. A recruit's card enrols its device.
func (n *Node) Move(m authority.Motion, recruit identity.Card) {
	n.lock()
	defer n.unlock()
	s := n.spaces[m.Space()]
	if s == nil || !s.council.backing(m) {
		return
	}
	s.council.own, s.council.recruit, s.council.approvals = m, recruit, []authority.HostApproval{m.Approve(n.cfg.Device)}
	for _, c := range s.channels {
		if c.host {
			c.send(controlLane, &protocol.Motion{Raw: m.Bytes()})
		}
	}
}

// Approve gives this host's word for another's motion, unless the hosts have changed since or are changing.
func (n *Node) Approve(m authority.Motion) {
	n.lock()
	defer n.unlock()
	s := n.spaces[m.Space()]
	if s == nil || !s.council.backing(m) {
		return
	}
	approval := &protocol.Approval{Signature: m.Approve(n.cfg.Device).Signature}
	for _, c := range s.channels {
		if c.link.peer == m.Signer() {
			c.send(controlLane, approval)
		}
	}
}

func (cl *council) onMotion(c *channel, message *protocol.Motion) error {
	m, err := authority.ParseMotion(message.Raw)
	if err == nil && cl.space.host && c.host && m.Signer() == c.link.peer && m.Space() == cl.space.id {
		cl.heard = append(slices.DeleteFunc(cl.heard, func(old authority.Motion) bool { return old.Signer() == m.Signer() }), m)
	}
	return err
}

func (cl *council) onApproval(c *channel, message *protocol.Approval) {
	s := cl.space
	a := authority.HostApproval{By: c.link.peer, Signature: message.Signature}
	if cl.own.Record == nil || !c.host || slices.ContainsFunc(cl.approvals, func(old authority.HostApproval) bool { return old.By == a.By }) || !cl.own.ApprovedBy(a) {
		return
	}
	if cl.approvals = append(cl.approvals, a); 2*len(cl.approvals) <= len(s.graph.Hosts()) {
		return
	}
	m := cl.own
	if cl.own = (authority.Motion{}); cl.settled() && s.graph.KnowsOfHosts(m) {
		if err := cl.carry(m); err != nil {
			s.n.cfg.Log.Warn("cannot change a space's hosts", "error", err)
		}
	}
}

func (cl *council) carry(m authority.Motion) error {
	s := cl.space
	r, err := m.Carry(s.n.cfg.Device, cl.approvals)
	if err == nil {
		err = s.apply([]*authority.Record{r}, nil)
	}
	if err != nil {
		return err
	}
	defer s.wakeChannels()
	s.n.stats.HostChanges++
	devices, err := s.graph.Admit(cl.recruit)
	if err != nil {
		return err
	}
	return s.apply(devices, nil)
}

// filledLearner reports whether this node is a learner that has all that its host has.
// That host need not be current, which it may be only once the dead one has been dismissed.
func (s *space) filledLearner() bool {
	if !s.n.cfg.Community || s.host || s.graph == nil || !s.graph.IsLearner(s.n.self) || s.Blobs.Absent > 0 || s.room.short() {
		return false
	}
	primary, state := s.routes.primary, s.fresh.Overall(s.n.now).State
	return state.Current() || primary != nil && primary.inSync() && (state == freshness.CutOff && primary.serves() || primary.fullButReady())
}

// fullButReady reports whether the other end is a host that takes nothing more, and serves what it has.
func (c *channel) fullButReady() bool {
	return c.host && c.theirs&unwilling == protocol.NoRoom && c.theirs&protocol.Ready != 0
}

// wasFollowed reports whether this node kept a record pending, if it changed the hosts or the lease for another peer.
// The second dismissal of a host changes nothing where the first came before it.
func (s *space) wasFollowed(id authority.RecordID) bool {
	return !s.graph.Record(id).IsCut() || slices.ContainsFunc(s.voting.past.terms, func(t votes.Term) bool { return t.EndedBy == id })
}
