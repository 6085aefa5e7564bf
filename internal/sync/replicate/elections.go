package replicate

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/election"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/protocol"
)

const (
	// callsApart is how much later each host calls an election than the one before it, so that one call is the rule.
	callsApart = 500 * time.Millisecond
	// roundLasts is how long the first round has. Each that fails doubles that, up to longestRound.
	roundLasts, longestRound = 2 * time.Second, 16 * time.Second
)

var errForgedSignature = errors.New("a roster is not signed by the host that says so")

// elections turns the requests for other hosts into the next roster. Package election decides, and this carries its messages.
type elections struct {
	space *space
	// current is for the roster in force. stored is this host's latest pledge.
	current election.Election
	stored  election.Pledge
	// unproven are the rosters whose successors it signed with no proof.
	unproven []authority.RosterID
	// asked is set while the records ask for another roster.
	asked bool
	// displacing are the rosters by owners' devices that are void here, since another came first.
	displacing []displacing
	// greetAt is when this host calls a newcomer. The hosts take turns, or each would send it all the records.
	greetAt time.Time
	// callAt is when to call a round, or zero, and patience how long that will have.
	callAt   time.Time
	patience time.Duration
}

type displacing struct {
	roster *authority.Record
	since  time.Time
}

// electorate returns the roster whose hosts choose the next. In a space without one, it is a stand-in that no record can equal.
func (el *elections) electorate() authority.Roster {
	g := el.space.graph
	if g.Roster().Number == 0 {
		return authority.Roster{Number: 1, Hosts: g.Appointed()}
	}
	return g.Roster()
}

// reassess follows a change of the graph.
func (el *elections) reassess() {
	s := el.space
	g, voters := s.graph, el.electorate()
	if after := voters.ID(); after != el.current.After() {
		el.current, el.callAt, el.patience = election.New(s.n.self, after, voters.Hosts, el.stored), time.Time{}, roundLasts
	}
	for _, id := range g.Void() {
		if r := g.Record(id); r.Warrant() == authority.Founded && !slices.ContainsFunc(el.displacing, func(d displacing) bool { return d.roster.ID() == id }) {
			el.displacing = append(el.displacing, displacing{r, s.n.now})
		}
	}
	was := el.asked
	if el.asked = !slices.Equal(g.Roster().Hosts, g.Appointed()); el.asked {
		if !was {
			el.greetAt = s.n.now.Add(el.turnAmong(voters.Hosts))
		}
		s.wakeIn(0)
	}
}

// turnAmong returns how long this host lets those before it go first.
func (el *elections) turnAmong(hosts []identity.DeviceID) time.Duration {
	return time.Duration(slices.Index(hosts, el.space.n.self)) * callsApart
}

// greets reports whether this host keeps a channel to a learner now.
func (el *elections) greets(learner identity.DeviceID) bool {
	s := el.space
	early := s.n.now.Before(el.greetAt) && el.channelTo(learner) == nil
	if early {
		s.routes.chooseAt(el.greetAt)
	}
	return !early
}

// choosing reports whether this host has given its word in an election. It counts in no majority until it has the result,
// or its operator releases it.
func (el *elections) choosing() bool { return el.current.Choosing() && !el.space.fresh.Released() }

// takesPart reports whether this node is one of those that choose, and is sure who those are.
func (el *elections) takesPart() bool {
	s := el.space
	return s.host && slices.Contains(el.electorate().Hosts, s.n.self) && (el.current.Choosing() || len(s.pending.voters().Changing) == 0)
}

// awaitsSeat reports whether this community peer is to be a host, and is not being filled as a learner. It would be sent everything twice.
func (el *elections) awaitsSeat() bool {
	s := el.space
	return el.asked && s.n.cfg.Community && s.routes.primary == nil && slices.Contains(s.graph.Appointed(), s.n.self)
}

// wanted returns the list that this host would propose now.
func (el *elections) wanted() []identity.DeviceID {
	s := el.space
	if s.graph.Roster().Number == 0 {
		return s.graph.Appointed()
	}
	return s.graph.NextHosts(s.late.unsettled, func(id identity.DeviceID) bool { return el.channelTo(id) != nil })
}

// channelTo returns a working channel to a peer that has taken the space on, or nil.
func (el *elections) channelTo(peer identity.DeviceID) *channel {
	for _, c := range el.space.channels {
		if c.link.peer == peer && c.link.well() && c.answered() && c.theirs != 0 && c.theirs&(protocol.Declined|protocol.Removed) == 0 {
			return c
		}
	}
	return nil
}

// yield puts a displacing roster into force once it displaces nothing, or this node has since heard from most of the
// hosts and so knows that its signer is not retired.
func (el *elections) yield() {
	s := el.space
	el.displacing = slices.DeleteFunc(el.displacing, func(d displacing) bool { return !s.graph.IsVoid(d.roster.ID()) })
	for _, d := range el.displacing {
		age, leased := s.fresh.LeaseAge(s.n.now)
		sure := s.graph.IsOwner(d.roster.Signer()) && (leased && s.n.now.Add(-age).After(d.since) || s.standing.leaseLength() == 0)
		if (sure || !s.graph.Displaces(d.roster)) && s.late.revise([]authority.RecordID{d.roster.ID()}) {
			return
		}
	}
}

// strayed returns what to revise if this node's first copy may have been a thief's. That is nothing once its own hosts have upheld the line.
func (el *elections) strayed() []authority.RecordID {
	s := el.space
	flips := s.graph.Strayed(s.n.cfg.Device.Person())
	if slices.ContainsFunc(flips, func(id authority.RecordID) bool { return !s.graph.IsVoid(id) && slices.Contains(s.late.overruled, id) }) {
		return nil
	}
	return flips
}

func (el *elections) tick() {
	s := el.space
	if s.graph == nil {
		return
	}
	if flips := el.strayed(); len(flips) > 0 {
		s.late.revise(flips)
	}
	el.yield()
	if !el.asked && !el.current.Choosing() {
		return
	}
	if s.witnessed && s.pending.voters().Len() == 0 {
		el.found()
	}
	if !el.takesPart() {
		return
	}
	if _, decided := el.current.Decided(); !decided {
		el.callIfDue()
	}
	if result, decided := el.current.Decided(); decided && (s.pending.recordsDurable() || len(el.electorate().Hosts) == 1 && el.pledgeIsSafe()) {
		el.enact(s.graph.Elect(s.n.cfg.Device, result.Hosts, result.Round, result.Approvals))
	}
}

func (el *elections) callIfDue() {
	s := el.space
	wanted, voters := el.wanted(), el.electorate().Hosts
	inReach := slices.DeleteFunc(slices.Clone(voters), func(id identity.DeviceID) bool { return id != s.n.self && el.channelTo(id) == nil })
	proven := slices.DeleteFunc(slices.Clone(inReach), func(id identity.DeviceID) bool {
		return id == s.n.self && !s.fresh.Witness() || id != s.n.self && el.channelTo(id).theirs&protocol.Witness == 0
	})
	if !el.current.Enough(len(inReach), len(proven)) || slices.Equal(wanted, s.graph.Roster().Hosts) && !el.current.Choosing() {
		return
	}
	if s.n.disk.failing() && len(voters) > 1 { // Of several hosts, one at least stores its pledge.
		return
	}
	if len(proven) == 0 && !el.current.Choosing() && el.anyHasForgotten(inReach) {
		return // They may have chosen long ago. A proof brings that roster from the admins' devices.
	}
	turn := el.turnAmong(inReach)
	if el.callAt.IsZero() {
		el.callAt = s.wakeIn(turn)
	}
	if s.due(el.callAt) {
		el.callAt, el.patience = s.wakeIn(el.patience+turn), min(2*el.patience, longestRound)
		el.current.Call(elector{s})
	}
}

// anyHasForgotten reports whether one of some hosts in reach has a store that is new or was put back.
func (el *elections) anyHasForgotten(hosts []identity.DeviceID) bool {
	s := el.space
	return slices.ContainsFunc(hosts, func(id identity.DeviceID) bool {
		if id == s.n.self {
			return s.fresh.Phase() == freshness.Unproven
		}
		return el.channelTo(id).theirs&protocol.Intact == 0
	})
}

// found has an owner's device sign the roster of a space that had no hosts.
func (el *elections) found() {
	s := el.space
	if el.asked && len(s.graph.Roster().Hosts) == 0 && s.graph.IsOwner(s.n.self) {
		el.enact(s.graph.FoundRoster(s.n.cfg.Device))
		s.standing.sharedAt = s.n.now
		s.pending.trust() // With no host before these, no cut can have been confirmed that this device lacks.
	}
}

func (el *elections) enact(roster *authority.Record, err error) {
	s := el.space
	if err == nil {
		err = s.apply([]*authority.Record{roster}, nil)
	}
	el.current = election.Election{} // A roster that had no effect is not made again and again.
	if el.reassess(); err != nil {
		s.n.cfg.Log.Warn("cannot change a space's hosts", "error", err)
		el.asked, el.callAt = false, s.wakeIn(longestRound)
	}
}

func (el *elections) onMessage(c *channel, m election.Message) error {
	s := el.space
	if m.After != el.current.After() || !c.host || c.records.keptOut != nil || !el.takesPart() {
		return nil
	}
	if m.Step == election.Signed && !s.graph.Roster().Next(m.Hosts).ApprovedBy(authority.HostApproval{By: c.link.peer, Signature: m.Signature}, m.Round) {
		return errForgedSignature
	}
	if m.Step == election.Call && !el.current.Choosing() { // It gives way once, so a host that only calls holds nothing up.
		el.callAt = s.wakeIn(el.patience + el.turnAmong(el.electorate().Hosts))
	}
	el.current.Receive(elector{s}, c.link.peer, m)
	s.wakeIn(0)
	return nil
}

// afterSync follows a commit that the space has waited for, or its failure.
func (el *elections) afterSync() {
	if el.asked || el.current.Choosing() {
		el.space.wakeIn(0)
		el.space.wakeChannels()
	}
}

// pledgeIsSafe reports whether this host cannot go back on its word unnoticed. Either that is on its disk, or the disk is full
// and the next process will have no proof. The election then counts that one as it does a host whose disk was lost.
func (el *elections) pledgeIsSafe() bool {
	s := el.space
	if s.pending.recordsDurable() {
		return true
	}
	full := s.n.disk.lacksRecords()
	if full {
		s.n.proofs.Drop(s.id)
	}
	return full
}

// sendElection writes what waits on the channel. So whoever has a host's signature has every record that it had.
func (c *channel) sendElection() {
	if len(c.election) > 0 && c.records.allSent() && c.space.elections.pledgeIsSafe() {
		for _, m := range c.election {
			c.put(&protocol.Election{Message: m})
		}
		c.election = nil
	}
}

// elector is a space, as an election.Host.
type elector struct{ s *space }

func (e elector) Proven() bool { return e.s.fresh.Witness() }

func (e elector) Wanted() []identity.DeviceID { return e.s.elections.wanted() }

func (e elector) AskedFor(hosts []identity.DeviceID) bool { return e.s.graph.AskedFor(hosts) }

func (e elector) Keep(p election.Pledge) bool {
	s := e.s
	d := &s.n.disk
	if p.SignedIn == p.Promised {
		s.elections.noteUnproven(p.After)
	}
	d.storeMark(p.AppendTo(layout.Meta(layout.TagElection, s.id, 0)))
	s.elections.stored, s.pending.lastRecord, d.lastCut = p, d.last, d.last
	s.restep()
	s.wakeChannels()
	return true
}

func (e elector) Sign(round uint64, hosts []identity.DeviceID) [64]byte {
	return e.s.graph.Roster().Next(hosts).Approve(e.s.n.cfg.Device, round).Signature
}

// Send keeps only the latest message of each step, so that a peer which does not read costs no memory.
func (e elector) Send(to identity.DeviceID, m election.Message) {
	if c := e.s.elections.channelTo(to); c != nil {
		c.election = append(slices.DeleteFunc(c.election, func(old election.Message) bool { return old.Step == m.Step }), m)
		c.wake()
	}
}
