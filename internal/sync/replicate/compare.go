package replicate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// comparisons finds what each end of a channel lacks.
type comparisons struct {
	channel *channel
	// sets has one element for each of the space's sets of items.
	sets     []comparison
	lastSync time.Time
	// doubts counts the times that a set has been doubted, and theirDoubts is the other end's count.
	doubts, theirDoubts uint32
	// bulkAt is when bulk items last kept the comparisons alive.
	bulkAt time.Time
	// unannounced counts the ends of comparisons that the observer has yet to hear of.
	unannounced int
	// answerBy is when to test the link, if an answer is owed and no more than received has come over it.
	answerBy time.Time
	received uint64
}

// agreement is how far two peers are known to hold the same of one set.
type agreement uint8

const (
	// uncompared is how a set starts. Matching summaries settle it.
	uncompared agreement = iota
	// doubted may have missed something, which matching summaries do not rule out.
	doubted
	// listed is still being compared, but its preview is complete, and the observer has heard of that.
	listed
	// settled has been compared, and nothing is known to have been missed since.
	settled
	// announced is settled, and the observer has heard of all that the comparison brought.
	announced
)

// comparison is where one set stands on one channel.
type comparison struct {
	// shared is set if both ends may hold the set.
	shared    bool
	agreement agreement
	// named is set once the latest items have been named to a device that cannot compare.
	named bool
	// probed is set from this node's start of a comparison until the first answer.
	probed bool
	// passedOver is set while the other end waits for an answer to its start, which will not come.
	passedOver bool
	// These are the channel's count of doubts when the set was last doubted, when the other end last may have missed
	// items of it, and when the latest comparison began. Only one that began after a doubt can end that.
	doubtedAt, withheldAt, begunAt uint32
	// round counts the times that the device has asked for a preview to begin again.
	round uint8
	bulk  bulkNews
	// fresh is nil unless a request has waited for a comparison.
	fresh *freshComparison
	// due is when to compare it next, and until when to give up on the comparison under way.
	due, until time.Time
	// lacks collects what the other end turns out to lack, to be sent in order at the end. It is nil between
	// comparisons, since a host has this struct for each set of each reader.
	lacks *shortfall
}

// findings returns lacks, which it begins if need be.
func (v *comparison) findings() *shortfall {
	if v.lacks == nil {
		v.lacks = new(shortfall)
	}
	return v.lacks
}

func (v *comparison) settled() bool { return v.agreement >= settled }

// restart follows anything that may have made the other end miss items.
// Both ends usually notice, and the one that opened the channel goes first.
func (cs *comparisons) restart(set *history.ItemSet) {
	cs.setAside(set)
	cs.sets[set.Slot].withheldAt = cs.doubts
}

// repeat has a set compared again before it counts as settled.
func (cs *comparisons) repeat(set *history.ItemSet) {
	c := cs.channel
	v := &cs.sets[set.Slot]
	v.agreement = doubted
	c.space.previews.restart(c, set)
	if v.shared && c.mode == protocol.Full && c.matters() {
		c.space.fresh.Expect(c.link.n.now)
		c.space.restep()
	}
	if c.opener {
		cs.book(set, 0)
	} else {
		cs.book(set, compareYield)
	}
}

// restartAll follows anything that may have made this node miss items. It sets aside what has been compared so far, and what is being compared.
func (cs *comparisons) restartAll() {
	for _, set := range cs.channel.space.Sets[:len(cs.sets)] {
		cs.setAside(set)
	}
}

// setAside is restartAll for one set.
func (cs *comparisons) setAside(set *history.ItemSet) {
	cs.doubts++
	cs.sets[set.Slot].doubtedAt = cs.doubts
	cs.repeat(set)
}

// retry starts again those that the other end was not ready for.
func (cs *comparisons) retry() {
	for i := range cs.sets {
		if v := &cs.sets[i]; v.probed {
			v.until = cs.channel.space.wakeIn(0)
		}
	}
}

func (cs *comparisons) book(set *history.ItemSet, in time.Duration) {
	if with := cs.channel.feed.supplier(); with.shares(set) && with.mode == protocol.Full && !with.closed {
		v := &with.compare.sets[set.Slot]
		v.due = pace.Earlier(v.due, with.space.wakeIn(in))
	}
}

// compareAll books a comparison with everyone, of one set or with nil of all.
func (s *space) compareAll(only *history.ItemSet, in time.Duration) {
	for _, c := range s.channels {
		for _, set := range s.Sets {
			if only == nil || set == only {
				c.compare.book(set, in)
			}
		}
	}
}

func (s *space) compareHosts() {
	for _, c := range s.channels {
		for _, set := range s.Sets {
			if c.host {
				c.compare.book(set, pace.CompareSoon)
			}
		}
	}
}

// timeout is how long one may make no progress before it starts again.
func (cs *comparisons) timeout() time.Duration { return compareTimeout + cs.channel.link.n.slack() }

func (cs *comparisons) underWay() bool {
	return slices.ContainsFunc(cs.sets, func(v comparison) bool { return !v.until.IsZero() })
}

// progressed keeps comparisons alive while items are arriving. One that has had no answer may
// never get one, so only bulk counts for it: live writes need never stop.
func (cs *comparisons) progressed(flags protocol.ItemFlags) {
	if now := cs.channel.link.n.now; flags&protocol.Bulk != 0 { // Not for each item, since a space may have thousands of sets.
		if now.Sub(cs.bulkAt) < compareTimeout/50 {
			return
		}
		cs.bulkAt = now
	}
	for i := range cs.sets {
		if v := &cs.sets[i]; !v.until.IsZero() && (!v.probed || flags&protocol.Bulk != 0) {
			v.until = cs.channel.link.n.now.Add(cs.timeout())
		}
	}
}

// inSync reports whether the two ends hold the same, but for what is on its way.
func (c *channel) inSync() bool {
	return c.mode == protocol.Full && c.answered() && c.link.well() && c.compare.settled()
}

// settled reports whether the two ends share something, and have compared all of it.
func (cs *comparisons) settled() bool {
	return slices.ContainsFunc(cs.sets, func(v comparison) bool { return v.shared }) &&
		!slices.ContainsFunc(cs.sets, func(v comparison) bool { return v.shared && !v.settled() })
}

// noteSync follows the end of a comparison. What it brought counts once the observer has heard of it.
func (cs *comparisons) noteSync() {
	c := cs.channel
	if c.mode != protocol.Full || !cs.settled() {
		return
	}
	s := c.space
	cs.lastSync = s.n.now
	if c.theirs&protocol.NoRoom == 0 {
		c.lag.set(lagWithheld, false)
	}
	cs.unannounced++
	s.n.emit(observe.Event{Kind: observe.InSync, Space: s.id, Device: c.link.peer, Handled: func() {
		if cs.unannounced--; cs.unannounced > 0 || !cs.settled() {
			return
		}
		for i := range cs.sets {
			if v := &cs.sets[i]; v.agreement == settled {
				v.agreement = announced
			}
		}
		if c.matters() {
			s.standing.step()
		}
	}})
}

// answerable reports whether the other end would answer a comparison.
func (cs *comparisons) answerable() bool {
	return cs.channel.theirs&protocol.Ready != 0 || cs.channel.host && cs.channel.space.host
}

func (cs *comparisons) tick() {
	c := cs.channel
	s := c.space
	room := maxComparisons
	for i := range cs.sets {
		if !cs.sets[i].until.IsZero() {
			room--
		}
	}
	for i := range cs.sets {
		v, set := &cs.sets[i], s.Sets[i]
		if s.due(v.until) && s.swarm.awaitsEnd(c, set) {
			v.until = s.wakeIn(cs.timeout())
		}
		if s.due(v.until) { // What it has found is kept: its late messages may still conclude it.
			v.until, v.probed = time.Time{}, false
			c.promises.end(set)
			cs.book(set, 0)
		}
		switch {
		case !v.until.IsZero() || !s.due(v.due):
		case !v.shared || c.mode != protocol.Full:
			v.due = time.Time{}
		case room <= 0 || len(c.queue.lanes[storedLane]) >= maxControl/2:
			s.wakeIn(pace.RetryEvery)
		case !v.named && !v.settled() && !c.host && !cs.answerable() && c.view().Content(c.link.peer, set.Scope) == gate.Send:
			v.named = true
			cs.nameLatest(set.In)
			s.wakeIn(pace.RetryEvery)
		case c.view().Content(c.link.peer, set.Scope) != gate.Send || !cs.answerable() || c.theirs&protocol.NoRoom != 0 && v.settled() && c.lag.reasons&lagWithheld != 0,
			v.settled() && (c.backlog.owes() || s.asking.awaitsFeed(c)), !cs.mayStart(set):
			s.wakeIn(cs.pollDelay())
		default:
			v.due, v.until, v.probed = time.Time{}, s.wakeIn(cs.timeout()), true
			v.seekBulk()
			v.begunAt, v.findings().underWay, room = cs.doubts, nil, room-1
			c.send(storedLane, &protocol.Compare{Set: set.Set, Instead: v.passedOver, Doubts: protocol.Doubts{Sender: v.begunAt}, Data: set.Digest.Probe()})
			v.passedOver = false
			if !v.settled() && !set.Envelopes {
				cs.awaitAnswer()
				c.keys.offerOwnEnvelopes(set.In)
			}
		}
	}
}

// nameLatest hints at a scope's latest items. A device with no lease may receive, but may not
// send the digests of a comparison. It asks for the ones that it lacks, and for what those need.
func (cs *comparisons) nameLatest(sc *history.Scope) {
	c := cs.channel
	var list []item.ID
	for _, e := range slices.Backward(sc.Entries) {
		if len(list) >= confirmsPerRound {
			break
		}
		list = append(list, history.IDs(c.space.EnvelopesFor(e, c.link.peer))...)
		if e.Kind != item.Envelope && !e.Bare() && !e.Stub {
			list = append(list, e.ID)
		}
	}
	slices.Reverse(list)
	for batch := range slices.Chunk(list, protocol.MaxIDs) {
		c.send(storedLane, &protocol.Hint{Scope: sc.ID, IDs: batch})
	}
}

// pollDelay is how long a comparison that cannot start waits before it looks again.
func (cs *comparisons) pollDelay() time.Duration {
	c := cs.channel
	if c.answered() && !c.records.allSent() && !c.records.leftToHosts() && !c.records.offered && c.link.well() {
		return 5 * time.Millisecond // Records are on their way out, and nothing announces the last.
	}
	return pace.RetryEvery
}

func (cs *comparisons) sharedSet(name protocol.Set) *history.ItemSet {
	c := cs.channel
	sc := c.space.ByScope[name.Scope]
	if !c.intake.accepts(sc) {
		return nil
	}
	set := sc.Main
	if name.Envelopes {
		set = sc.Sealed
	}
	if !c.shares(set) {
		return nil
	}
	return set
}

func (cs *comparisons) onCompare(m *protocol.Compare) error {
	c := cs.channel
	set := cs.sharedSet(m.Set)
	if set == nil || !c.view().Summarises(c.link.peer) { // It starts again when it hears that this node is ready.
		return nil
	}
	s, v := c.space, &cs.sets[set.Slot]
	if m.Doubts.Sender > cs.theirDoubts {
		cs.theirDoubts = m.Doubts.Sender
		c.backlog.forgetFlying()
	}
	if m.Instead && v.probed { // Or each end would wait for the other's answer.
		v.until, v.probed = time.Time{}, false
	}
	if v.passedOver = digest.IsProbe(m.Data) && cs.passesOver(set, m.Instead); v.passedOver {
		cs.book(set, 0) // The one under way may have been answered before the other end had news.
		return nil
	}
	reply, lacks, err := set.Digest.BoundedStep(m.Data, set.MostNamed())
	if err != nil {
		return err
	}
	doubts, found := m.Doubts.Reply(), v.findings()
	if digest.IsProbe(m.Data) {
		v.due, v.begunAt, doubts.Sender, found.underWay = time.Time{}, cs.doubts, cs.doubts, nil
		v.seekBulk()
	}
	v.until, v.probed = s.wakeIn(cs.timeout()), false
	found.newFrom = cmp.Or(found.newFrom, set.In.Seq+1)
	if !found.add(set.In, lacks) {
		return errOverBudget
	}
	if reply == nil {
		c.backlog.conclude(set, true, doubts)
		return nil
	}
	c.send(storedLane, &protocol.Compare{Set: m.Set, Doubts: doubts, Data: reply})
	return nil
}

func (cs *comparisons) onCompared(m *protocol.Compared) {
	c := cs.channel
	set := cs.sharedSet(m.Set)
	if set == nil {
		return
	}
	if m.Ask {
		c.backlog.conclude(set, false, m.Doubts.Reply())
	}
	if c.space.swarm.putsOff(c, m) {
		turnOf(set).end(c) // What has been named comes only once, and the sooner for each peer that names it.
	} else {
		cs.end(m)
	}
}

// end follows the arrival of all that a comparison has found.
func (cs *comparisons) end(m *protocol.Compared) {
	c := cs.channel
	set := cs.sharedSet(m.Set)
	if set == nil {
		return
	}
	s, v := c.space, &cs.sets[set.Slot]
	tooEarly := m.Doubts.Receiver < v.doubtedAt
	if tooEarly && v.begunAt >= v.doubtedAt && !v.settled() && !v.until.IsZero() { // A later one is under way.
		return
	}
	v.until, v.probed = time.Time{}, false
	s.wakeAt(v.due)
	turnOf(set).end(c)
	c.promises.end(set)
	cs.foundBulk(set)
	if !m.Outdated && !s.isPromised(set) {
		v.fresh.ended(m.Doubts.Receiver)
	}
	if !v.settled() && (tooEarly || m.Outdated || s.isPromised(set)) {
		cs.repeat(set)
		return
	}
	if v.settled() {
		cs.lastSync = s.n.now
		return
	}
	v.agreement = settled
	if s.n.disk.unsynced > 0 {
		s.n.disk.syncWithin(unhurried, s.n.disk.last)
	}
	s.backfill.planNow()
	if s.previews.tick(); !cs.settled() && len(s.previews.byScope) > 0 {
		cs.noteListed()
	}
	cs.noteSync()
}

// forCatchUp puts keys and notes first, then documents from the most recently
// changed, and vouches last. Nothing comes before an item that it needs.
func forCatchUp(a, b *history.Entry) int {
	return cmp.Or(cmp.Compare(urgencyOf(b), urgencyOf(a)), history.BySeq(a, b))
}

func urgencyOf(e *history.Entry) uint64 {
	switch {
	case e.Kind == item.Vouch:
		return 0
	case e.Doc == nil:
		return math.MaxUint64
	case len(e.Doc.Versions) == 0:
		return 1
	}
	return 1 + e.Doc.Versions[len(e.Doc.Versions)-1].Seq
}

// listing reports whether the other end is still telling this node what exists.
func (cs *comparisons) listing() bool {
	return !cs.channel.closed && cs.channel.link.well() && cs.underWay() && !cs.settled()
}

// awaitAnswer follows a question that a catch-up waits on.
func (cs *comparisons) awaitAnswer() {
	c := cs.channel
	if c.opener {
		cs.answerBy, cs.received = c.space.wakeIn(c.link.liveness.hedgeTime(minPingWait)), c.link.port.Received()
	}
}

// tickAnswer tests a peer that is silent while it owes records, or its first word in a comparison.
// It gets the longer wait, because hosts are at their busiest when many devices catch up.
func (cs *comparisons) tickAnswer() {
	c := cs.channel
	if !c.space.due(cs.answerBy) {
		return
	}
	cs.answerBy = time.Time{}
	if len(c.records.missing) > 0 || slices.ContainsFunc(cs.sets, func(v comparison) bool { return v.probed }) {
		if c.link.port.Received() == cs.received {
			c.link.liveness.ping(routinePingWait)
		}
		cs.awaitAnswer()
	}
}
