package replicate

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/election"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/protocol"
)

// channel is one space on one link. It knows who is at the other end, and has one part for each job.
type channel struct {
	link    *Link
	number  protocol.Channel
	spaceID authority.SpaceID
	// space is nil while this node does not have it. The channel then behaves
	// exactly as it does towards a stranger, and collects what is offered.
	space  *space
	opened time.Time
	opener bool
	closed bool
	// greeting is set while the Open, or its answer, is still to be sent.
	greeting bool
	// queued is set while the channel is among the link's ready ones.
	queued bool
	// wanted marks a channel that routing still has a use for.
	wanted    bool
	sightings sightings

	// The other end's place in the space, by this node's records.
	membership authority.Membership
	host       bool

	mode, sentMode protocol.Mode
	// theirs is the other end's standing, and ours what it was last told.
	theirs, ours protocol.Standing
	summary      protocol.Summary

	// Authority.
	admission admission
	records   recordFlow
	lineage   lineage
	election  []election.Message
	checks    checks
	votes     voteFlow
	lease     channelLease
	clock     channelClock

	// Content that comes in.
	intake   intake
	promises promises
	receipts receipts
	remnants remnants
	keys     keyRequests

	// Content that goes out.
	compare    comparisons
	backlog    backlog
	queue      sendQueue
	hints      hinter
	publicNews publicNews
	lag        lagging
	pushBack   pushBack
	follower   follower
	feed       feed
}

var errChannel = errors.New("a channel was opened twice, by the wrong side, or past the limit")

func (l *Link) newChannel(number protocol.Channel, id authority.SpaceID) *channel {
	c := &channel{link: l, number: number, spaceID: id, opener: l.dialed, opened: l.n.now, greeting: true}
	c.admission.channel, c.records.channel, c.checks.channel, c.lease.channel = c, c, c, c
	c.intake.channel, c.receipts.channel, c.remnants.channel, c.keys.channel = c, c, c, c
	c.compare.channel, c.backlog.channel, c.queue.channel, c.hints.channel = c, c, c, c
	c.lag.channel, c.pushBack.channel, c.follower.channel, c.feed.channel = c, c, c, c
	c.promises.channel, c.votes.channel, c.publicNews.channel = c, c, c
	collect.Put(&l.channels, number, c)
	c.wake()
	return c
}

// open starts a channel on a link that this node dialled.
func (l *Link) open(s *space) *channel {
	l.lastChannel++
	c := l.newChannel(l.lastChannel, s.id)
	c.attach(s)
	return c
}

func (l *Link) onOpen(number protocol.Channel, m *protocol.Open) error {
	if l.dialed || number == 0 || l.channels[number] != nil || l.unattached[m.Space] != nil || !l.mayOpen() {
		return errChannel
	}
	c := l.newChannel(number, m.Space)
	c.mode, c.theirs, c.summary = m.Mode, m.Standing, m.Summary
	c.admission.setStrange(true)
	s := l.n.spaces[m.Space]
	if s == nil {
		collect.Put(&l.unattached, m.Space, c)
		return nil
	}
	// The same member on an older connection has restarted, or given up on it.
	if i := slices.IndexFunc(s.channels, func(o *channel) bool {
		return !o.opener && o.link.peer == l.peer && (o.link == l || !o.admission.strange())
	}); i >= 0 {
		old := s.channels[i].link
		if old == l {
			return errChannel
		}
		old.detach()
	}
	c.attach(s)
	if c.membership == authority.Stranger && s.graph != nil {
		s.enrolStrangers()
	}
	return nil
}

func (c *channel) attach(s *space) {
	delete(c.link.unattached, s.id)
	c.space = s
	s.channels = append(s.channels, c)
	if s.graph != nil {
		c.reassess()
	}
	if !c.opener && (c.host || !s.host) {
		s.reroute()
	}
	if !c.opener && c.host {
		s.n.dialer.calledBy(c.link.peer)
	}
}

// close ends a channel that this node opened.
func (c *channel) close() {
	if !c.greeting {
		c.link.closing = append(c.link.closing, c.number)
		c.link.pumpNow.Ring()
	}
	c.detach()
}

func (c *channel) detach() {
	l, s := c.link, c.space
	c.closed = true
	delete(l.channels, c.number)
	delete(l.unattached, c.spaceID)
	if c.queued && !l.closed {
		l.ready = collect.Remove(l.ready, c)
	}
	c.admission.setStrange(false)
	c.admission.dropOffer()
	c.admission.takeHeld()
	for lane := range c.queue.lanes {
		c.queue.clear(laneID(lane))
	}
	if s == nil {
		return
	}
	c.follower.stop()
	s.channels = collect.Remove(s.channels, c)
	s.steering.noteCarrier(c)
	s.recordTurn.end(c)
	s.swarm.forget(c)
	for _, set := range s.Sets {
		turnOf(set).end(c)
		workOf(set.In).proofreading.forget(c)
	}
	if c.host && len(c.records.missing) > 0 {
		s.standing.lostHeads, s.standing.lostUntil = c.records.missing, s.wakeIn(2*deadAfter)
	}
	if len(c.records.missing) > 0 {
		s.standing.updatePause()
	}
	if c.host && s.host {
		s.compareHosts() // It may have died halfway through passing something on.
	}
	if c.opener || c.host || !s.host {
		s.reroute()
	}
	if s.expiries.dates.Open() {
		s.wakeIn(0) // Its word may be all that stood against an end date.
	}
	c.restep()
}

// reassess brings the channel in line with the graph.
func (c *channel) reassess() {
	s := c.space
	membership := s.graph.Membership(c.link.peer)
	if c.host = gate.IsHost(s.graph, c.link.peer); c.withSuccessor() {
		c.host, membership = true, authority.Member
	} else if !c.heedsLineage() {
		c.lineage.theirs = authority.Successors{}
	}
	c.records.reassess(membership)
	c.compare.sets = append(c.compare.sets, make([]comparison, len(s.Sets)-len(c.compare.sets))...)
	for _, set := range s.Sets {
		shared := set.In.Held && (!set.Envelopes || (s.host && c.host)) && s.holds(c.link.peer, set.In)
		if v := &c.compare.sets[set.Slot]; v.shared != shared {
			*v = comparison{shared: shared}
			workOf(set.In).proofreading.forget(c)
			if c.records.heard {
				c.compare.restart(set)
			}
		}
	}
	if s.steering.noteReader(c); membership != authority.Member {
		s.steering.noteCarrier(c)
	}
	c.noteReliance()
	c.wake()
}

// shares reports whether both ends hold a set.
func (c *channel) shares(set *history.ItemSet) bool {
	return set.Slot < len(c.compare.sets) && c.compare.sets[set.Slot].shared
}

// view is what the gate needs to know.
func (c *channel) view() gate.View {
	s := c.space
	if s == nil {
		return gate.View{}
	}
	return gate.View{
		Graph:        s.graph,
		Invited:      c.opener && (slices.Contains(s.routes.seeds, c.link.peer) || s.unchecked.has(c.link.peer) || slices.Contains(s.loader.asked(), c.link.peer)),
		Agreed:       c.answered() && c.records.allSent(),
		AgreedOnCuts: c.records.onlyGrantsDiffer(),
		Paused:       s.fresh.Paused(),
		Parked:       c.parked(),
		OwnCuts:      s.outdated.ownCuts,
		Lease:        leaseFor{c},
		Editions:     history.Editions{S: &s.Space},
		Successor:    c.withSuccessor(),
		Doubted:      c.host && s.pending.doubts(c.link.peer),
	}
}

// answered reports whether the other end has announced its heads, and all of them are here.
func (c *channel) answered() bool { return c.records.heard && len(c.records.missing) == 0 }

// takesContent reports whether the other end would take items from this node.
// A host that has only just started takes them only from other hosts.
func (c *channel) takesContent() bool {
	return !c.host || c.space.host || c.theirs&protocol.Saving != 0
}

// unwilling are the standings of a peer that will save nothing.
const unwilling = protocol.NoRoom | protocol.Declined | protocol.Removed

// usable reports whether the other end can be relied on to save a write.
func (c *channel) usable() bool {
	return c != nil && !c.closed && c.link.well() && c.records.heard && c.membership == authority.Member &&
		c.takesContent() && c.theirs&unwilling == 0 && (c.theirs != 0 || !c.host) && !c.neighbourly()
}

// serves reports whether the other end is usable, and would send this node content too.
func (c *channel) serves() bool {
	return c.usable() && (!c.host || c.space.host || c.theirs&protocol.Ready != 0)
}

// standing is what the other end may be told about this node's copy.
func (c *channel) standing() protocol.Standing {
	switch {
	case c.admission.declined:
		return protocol.Declined
	case c.membership == authority.Stranger:
		return 0
	case c.parked():
		return protocol.Declined | protocol.Parked
	}
	st := c.space.standing.withBlobs(c.space.standing.claims(c.host && !c.space.pending.doubts(c.link.peer)))
	if !c.host && c.space.fresh.Refuses(c.theirs) {
		st &^= protocol.Ready
	}
	if c.space.expiries.bars(c.link.peer) {
		st |= protocol.DateAlleged
	}
	if c.space.elections.choosing() {
		st |= protocol.Choosing
	}
	if c.membership == authority.Former { // It may know of a later grant, and take its removal for all there is.
		st |= protocol.RecordsLate
	}
	return st | c.progress().claims(st&protocol.Current != 0)
}

func (c *channel) onStanding(st protocol.Standing) {
	was, s := c.theirs, c.space
	if s != nil {
		s.standing.share()
	}
	if c.theirs = st; s == nil || was == st {
		return
	}
	if st&protocol.Emptied != 0 && c.opener && c.membership == authority.Former && !slices.Contains(s.routes.emptied, c.link.peer) {
		s.routes.emptied = append(s.routes.emptied, c.link.peer)
		s.n.disk.remember(layout.EmptiedMark(s.id, c.link.peer))
	}
	gained := func(claim protocol.Standing) bool { return st&claim != 0 && was&claim == 0 }
	if (st^was)&protocol.NoRoom != 0 {
		c.publicNews.restart()
	}
	if (st^was)&(protocol.Ready|protocol.Declined) != 0 {
		s.steering.noteCarrier(c)
	}
	if was&^st&protocol.Spare != 0 && c.host {
		c.link.heart.beatNow()
	}
	if gained(protocol.Light) || gained(protocol.NoRoom) {
		c.backlog.forgetBlobs()
	}
	switch {
	case gained(protocol.NoRoom):
		if c.queue.drop(func(o *outgoing) bool { return o.entry != nil && !o.goesToFull(c) }) {
			c.lag.withhold()
		}
	case !c.records.heard || c.admission.strange():
	// What was compared with a host before it was current proves nothing to a node that is waiting for that.
	case c.host && gained(protocol.Current|protocol.Lagging) && (!s.host || s.fresh.Phase() < freshness.Running),
		was&^st&protocol.NoRoom != 0 && c.lag.reasons&lagWithheld != 0:
		c.compare.restartAll()
	// A host that was being filled has not passed on what it got meanwhile, and now counts towards a majority.
	case gained(protocol.Ready) && was != 0 && c.host && s.host && s.standing.told.state != freshness.Current && c.compare.settled():
		c.compare.restartAll()
	case gained(protocol.Ready):
		c.compare.retry()
	}
	if gained(protocol.Saving) && was != 0 && c.mode == protocol.Full { // With no lease it compares nothing, and a write would wait out its backoff.
		s.askAgain()
	}
	if c.records.heard && (gained(protocol.Witness) || gained(protocol.Ready)) {
		c.lease.renewSoon()
		s.pending.recheck()
	}
	if c.host && gained(protocol.Bequeathing) {
		c.link.renewal.askWithin(0)
	}
	c.restep()
	if c.opener || c.host {
		s.reroute()
	}
	c.wake()
	s.wakeIn(0)
}

// setMode changes how much flows. Whatever was missed meanwhile is found by comparing.
func (c *channel) setMode(mode protocol.Mode) {
	was := c.mode
	if c.mode = mode; was == mode || c.admission.strange() {
		return
	}
	c.wake()
	c.restep()
	c.noteReliance()
	if was == protocol.Full {
		c.queue.dropPushes()
		c.feed.feeding.asked, c.feed.steered.kept = nobody, false // The reader forgets it too.
	}
	if c.space.steering.noteReader(c); mode == protocol.Full && !c.greeting {
		for _, set := range c.space.Sets[:len(c.compare.sets)] {
			c.compare.restart(set)
		}
		c.lease.renewSoon()
		c.space.askAgain()
		for _, h := range c.space.outbox.hedges {
			c.queue.resend(h.entry)
		}
	}
}

// summarise digests the heads and every set that both ends hold.
func (c *channel) summarise() protocol.Summary {
	if c.membership != authority.Member || c.space.membership != authority.Member || !c.view().Summarises(c.link.peer) {
		return protocol.Summary{}
	}
	var sums [][32]byte
	for _, set := range c.space.Sets {
		if c.shares(set) {
			sum := set.Digest.Sum()
			sums = append(sums, sha256.Sum256(flat.AppendBool(slices.Concat(set.Scope[:], sum[:]), set.Envelopes)))
		}
	}
	// Two peers with the same groups may have met them in different orders.
	b := flat.AppendKeys([]byte("harborline summary 1"), c.space.graph.Heads())
	sum := sha256.Sum256(flat.AppendKeys(b, codec.SortIDs(sums)))
	return protocol.Summary(sum[:])
}

// greet sends the Open, or answers it. Both are made at the moment of sending,
// so that they describe exactly what this node holds.
func (c *channel) greet() {
	c.greeting = false
	c.ours, c.sentMode = c.standing(), c.mode
	if c.opener {
		c.summary, c.records.next = c.summarise(), c.space.recordCount()
		// A source's space has few records, and its link is long. It asks every host for them at once.
		c.records.announce = c.space.graph == nil && c.link.n.cfg.HostsOnly
		c.opened = c.link.n.now
		if c.put(&protocol.Open{Space: c.spaceID, Mode: c.mode, Standing: c.ours, Summary: c.summary}) != gate.Send {
			c.greeting = true
			c.close()
		}
		return
	}
	if c.summary != (protocol.Summary{}) && c.summary == c.summarise() && c.put(&protocol.Same{Standing: c.ours}) == gate.Send {
		c.records.next, c.records.announce = c.space.recordCount(), false
		c.agree()
		return
	}
	c.records.announce = true
}

func (c *channel) onSame(m *protocol.Same) {
	if !c.opener || c.records.heard || c.summary == (protocol.Summary{}) {
		return
	}
	c.link.liveness.observeRoundTrip(c.link.n.now.Sub(c.opened))
	c.onStanding(m.Standing)
	c.agree()
}

// agree follows matching summaries: each end holds what the other did when it spoke.
func (c *channel) agree() {
	s := c.space
	c.records.heard = true
	c.records.known = []authority.RecordID{s.graph.At(c.records.next - 1).ID()}
	for _, set := range s.Sets {
		switch v := &c.compare.sets[set.Slot]; {
		case c.records.next < s.recordCount(): // What is shared may have changed since.
			c.compare.restart(set)
		case v.agreement == uncompared:
			v.agreement = settled
		}
	}
	c.records.afterHearing()
	c.compare.noteSync()
}
