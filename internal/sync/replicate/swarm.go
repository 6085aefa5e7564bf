package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/colleagues"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// With no host in reach, the devices of a small space all meet at the first few that answer. Those could not feed a large one,
// whose devices therefore form a swarm: each names its new items to a few colleagues, who ask for what they lack.

// swarm ties a space to package colleagues.
type swarm struct {
	space  *space
	pulls  colleagues.Pulls[*channel]
	offers colleagues.Offers[*channel]
	// order has the other members as this device ranks them, or is nil. No other device has the same order.
	order []identity.DeviceID
	// ends are the comparisons that are over once what they named has come.
	ends []namedEnd
	// keyless are the colleagues who have been sent an epoch that this device could not yet open.
	keyless []history.Address
}

type namedEnd struct {
	from    *channel
	message *protocol.Compared
	named   uint64
}

// Answers implements [colleagues.Peer].
func (c *channel) Answers() (well bool, roundTrip time.Duration) {
	return c.link.well(), c.link.liveness.distance()
}

// large reports whether the space has too many devices for one of them to feed the rest.
func (sw *swarm) large() bool {
	g := sw.space.graph
	most := len(g.Hosts()) + len(g.Relays()) + mostWithoutSwarm
	return g.CountMembers(most+1) > most
}

// names reports whether this is a device that names items to the other end of a channel, which may get them from another.
// Only it has its own for a host, and a host has what has come from a host.
func (sw *swarm) names(to, from *channel) bool {
	return !sw.space.host && (!to.host || from != nil && !from.host && !from.feed.fromCarrier()) && sw.large()
}

// call keeps each scope in step with a few of its holders, and with writers among them if this device may need their receipts.
func (sw *swarm) call() {
	s := sw.space
	if sw.awaitsHosts() {
		return
	}
	if sw.order == nil {
		sw.order = rankedFor(s.n.self[:], s.routes.members)
	}
	var called []identity.DeviceID
	// One has announced an address, if any has, since a call to the others may hang. If all had, those few would feed everybody.
	for i, members := range [...][]identity.DeviceID{s.asking.neighbours.announced(s), sw.order} {
		for _, sc := range slices.Backward(s.Scopes) { // Inner groups first: their links serve the scopes around them too.
			if !sc.Held && workOf(sc).handOver == nil {
				continue
			}
			if sw.writes(s.n.self, sc) || workOf(sc).handOver != nil {
				called = sw.callSome(called, members, [...]int{1, directPeers}[i], func(member identity.DeviceID) bool { return sw.writes(member, sc) && s.holds(member, sc) })
			}
			called = sw.callSome(called, members, [...]int{1, swarmPeers}[i], func(member identity.DeviceID) bool { return s.holds(member, sc) })
		}
	}
}

func (sw *swarm) writes(device identity.DeviceID, sc *history.Scope) bool {
	return sw.space.graph.DeviceLevel(device, sc.ID) >= authority.Write
}

// callSome keeps channels to the first few members that answer, beginning with those that have been called, and adds them to those. One with no lease passes nothing on, so it counts for half.
// The more have failed, the more are tried at once.
func (sw *swarm) callSome(called, members []identity.DeviceID, need int, suits func(identity.DeviceID) bool) []identity.DeviceID {
	var count [up + 1]int
	unleased, before := 0, called
	for pass, list := range [...][]identity.DeviceID{before, members} {
		for _, member := range list {
			found := count[up] - (unleased+1)/2
			if found >= need || count[hopeful] >= min(need-found+count[down], directDials) || count[down] >= directReach {
				return called
			}
			if pass > 0 && slices.Contains(before, member) || !suits(member) {
				continue
			}
			c, h := sw.space.routes.reach(member, protocol.Full, otherBackoff)
			if count[h]++; c != nil && c.opener {
				c.setMode(protocol.Full)
			}
			if h == up && c.theirs&protocol.Ready == 0 {
				unleased++
			}
			if h != down && pass > 0 {
				called = append(called, member)
			}
		}
	}
	return called
}

// awaitsHosts reports whether a device with no lease has yet to hear from a host that may only be slow. Colleagues could save nothing
// for it, and a crowd that returns would add its calls to what makes the hosts slow.
func (sw *swarm) awaitsHosts() bool {
	s := sw.space
	return !s.fresh.Serves(s.n.now) && !slices.ContainsFunc(s.channels, (*channel).withColleague) && slices.ContainsFunc(s.graph.Hosts(), func(host identity.DeviceID) bool {
		r, c := s.n.dialer.remotes[host], s.routes.openedTo(host)
		return r != nil && r.failures == 0 && s.routes.hope(r.dialing || c != nil && !c.answered(), r.at.Add(deadAfter+s.n.slack())) == hopeful
	})
}

// linger keeps the channels to colleagues for a while after a host has answered. It has yet to get what was written without it,
// unless its link has lasted: it was then only late. A colleague's answer that is on its way is still taken, since a late host's copy may be seconds off.
func (sw *swarm) linger() {
	s := sw.space
	for _, c := range s.channels {
		if !c.opener || c.host || c.mode != protocol.Full || !c.link.well() || c.membership != authority.Member || !sw.large() {
			continue
		}
		if primary := s.routes.primary; primary.serves() {
			until := pace.Later(primary.opened.Add(returnAfter), sw.pulls.OwedUntil(c, primary.link.liveness.wellSince))
			if s.n.reached(until) {
				continue
			}
			s.routes.chooseAt(until)
		}
		c.wanted = true
	}
}

// offer tells some peers of an item that has just been stored. Nobody else has this device's own, so the first few are sent those.
func (sw *swarm) offer(e *history.Entry, m *protocol.Item, to []*channel, own bool) {
	s := sw.space
	to = slices.DeleteFunc(to, func(c *channel) bool { return sw.pulls.HasNamed(c, e.ID) })
	if !e.HasBlobs() || len(to) == 0 {
		return
	}
	first := s.n.jitter.IntN(len(to))
	to = slices.Concat(to[first:], to[:first])
	pushes := 0
	if own { // Those whose receipts would save it go first.
		saves := func(c *channel) bool {
			return sw.writes(c.link.peer, e.Scope) && c.theirs&protocol.Ready != 0 && c.link.well()
		}
		to, pushes = slices.Concat(slices.DeleteFunc(slices.Clone(to), func(c *channel) bool { return !saves(c) }), slices.DeleteFunc(to, saves)), directPeers
	}
	if m.Flags&protocol.Live != 0 {
		sw.weighQueues()
		if to = sw.offers.Add(s.n.now, e.ID, sizeOf(m), s.n.uplink.Load(s.n.now).Capacity, to); own {
			pushes = len(to)
		}
		s.wakeAt(sw.offers.Next())
	}
	for i, c := range to {
		if i >= pushes {
			c.name(e)
		} else {
			c.queue.push(e, m)
			sw.offers.Sent(s.n.now, sizeOf(m))
		}
	}
}

func (sw *swarm) weighQueues() {
	bytes := 0
	for _, c := range sw.space.channels {
		if c.queue.laden && c.link.well() {
			bytes += c.queue.liveBytes()
		}
	}
	sw.offers.Queued(sw.space.n.now, bytes)
}

// name queues an item's ID, in the last message if that is of the same sort.
func (c *channel) name(e *history.Entry) {
	last, ok := c.delivery().lastUnsent(liveLane).(*protocol.Hint)
	switch {
	case ok && last.Scope == e.Scope.ID && len(last.IDs) < protocol.MaxIDs:
		last.IDs = append(last.IDs, e.ID)
	case c.queue.length(liveLane) >= maxQueuedLive:
		c.queue.giveUp()
	default:
		c.send(liveLane, &protocol.Hint{Scope: e.Scope.ID, IDs: []item.ID{e.ID}})
	}
}

// nameRecent takes the latest versions out of what a comparison has found lacking, and returns their names. Other colleagues have those too.
func (sw *swarm) nameRecent(c *channel, sc *history.Scope, list []*history.Entry) (rest []*history.Entry, names []item.ID) {
	if workOf(sc).handOver != nil || !sw.active() {
		return list, nil
	}
	return slices.DeleteFunc(list, func(e *history.Entry) bool {
		recent := e.Kind.Carried() && e.HasBlobs() && !isWithheld(e) && !e.Archived && sc.Seq-e.Seq < mostNamedRecent &&
			(sc.ID != sw.space.id.Public() || !e.WithheldFrom(c.link.peer)) // It would be asked for in vain.
		if recent {
			names = append(names, e.ID)
		}
		return recent
	}), names
}

// active reports whether this is a device in a swarm.
func (sw *swarm) active() bool {
	return !sw.space.host && slices.ContainsFunc(sw.space.channels, (*channel).withColleague) && sw.large()
}

func (c *channel) withColleague() bool { return !c.host && c.mode == protocol.Full }

// onNames follows a device's word that it has some items.
func (sw *swarm) onNames(c *channel, sc *history.Scope, ids []item.ID) {
	s := sw.space
	for _, id := range ids {
		if s.Item(id) != nil || s.parked.has(id) {
			sw.offers.Has(id, c)
		} else if !sw.pulls.Name(c, id) {
			c.compare.setAside(sc.Main)
			break
		}
	}
	sw.step()
}

// need asks a colleague for an item that another waits for, unless somebody has been asked. It reports whether this is a matter for the swarm.
func (sw *swarm) need(id item.ID, from *channel) bool {
	if !from.withColleague() || !sw.pulls.Awaits(id) && !sw.active() || !sw.pulls.Name(from, id) {
		return false
	}
	sw.space.wakeIn(0)
	return true
}

// came follows an item's arrival, whatever has become of it.
func (sw *swarm) came(it *item.Item, from *channel) {
	s := sw.space
	if sw.pulls.Missing() == 0 || !sw.pulls.HasNamed(from, it.ID) && s.Item(it.ID) == nil && !s.parked.has(it.ID) {
		return
	}
	for _, c := range sw.pulls.Came(s.n.now, it.ID, from) {
		if sc := s.ByScope[it.Scope]; sc != nil {
			c.skip(sc, []item.ID{it.ID})
		}
	}
	sw.step()
}

func (sw *swarm) step() {
	s := sw.space
	if len(sw.ends) > 0 && slices.ContainsFunc(sw.ends, sw.reached) {
		s.wakeIn(0)
	}
	if sw.pulls.Missing() == 0 {
		return
	}
	steps := sw.pulls.Step(s.n.now, s.n.slack())
	for _, r := range steps.Requests {
		r.To.want(r.IDs)
	}
	for _, c := range steps.Slow {
		c.link.liveness.suspect()
	}
	for _, c := range steps.Failed {
		sw.forget(c)
		c.compare.restartAll()
	}
	s.wakeAt(steps.Next)
}

func (sw *swarm) forget(c *channel) {
	sw.ends = slices.DeleteFunc(sw.ends, func(end namedEnd) bool { return end.from == c })
	if sw.pulls.Forget(sw.space.n.now, c); sw.pulls.Missing() > 0 {
		sw.space.wakeIn(0)
	}
}

// putsOff reports whether the end of a comparison has to wait for items that have been named.
func (sw *swarm) putsOff(c *channel, m *protocol.Compared) bool {
	named, done := sw.pulls.Progress(c)
	if done < named {
		sw.ends = slices.DeleteFunc(sw.ends, func(end namedEnd) bool { return end.from == c && end.message.Set == m.Set })
		sw.ends = append(sw.ends, namedEnd{c, m, named})
	}
	return done < named
}

func (sw *swarm) reached(end namedEnd) bool {
	_, done := sw.pulls.Progress(end.from)
	return done >= end.named
}

// awaitsEnd reports whether a set's comparison is only waiting for what it has named.
func (sw *swarm) awaitsEnd(c *channel, set *history.ItemSet) bool {
	return slices.ContainsFunc(sw.ends, func(end namedEnd) bool { return end.from == c && end.message.Set == set.Set })
}

func (sw *swarm) tick() {
	s := sw.space
	if s.n.reached(sw.offers.Next()) {
		sw.weighQueues()
	}
	for _, round := range sw.offers.Due(s.n.now) {
		for _, c := range round.Peers {
			if e := s.Item(round.ID); e != nil && c.mode == protocol.Full && c.shares(e.Set()) {
				c.name(e)
			}
		}
	}
	s.wakeAt(sw.offers.Next())
	for _, end := range slices.Clone(sw.ends) {
		if sw.reached(end) {
			sw.ends = collect.Remove(sw.ends, end)
			end.from.compare.end(end.message)
		}
	}
	sw.step()
}

// answer queues the items that a peer has asked this device for and that were named to it, and returns the others.
// A new write goes on as one. Whoever sends an epoch seals its key too, since no host is there to keep the maker's envelopes.
func (sw *swarm) answer(c *channel, list []*history.Entry) (rest []*history.Entry) {
	s := sw.space
	if c.mode != protocol.Full || !sw.active() || len(c.queue.lanes[liveLane])+len(c.queue.lanes[storedLane]) >= maxQueuedLive {
		return list
	}
	var old []*history.Entry
	slices.SortFunc(list, history.BySeq)
	for _, e := range list {
		isNew := sw.offers.IsNew(s.n.now, e.ID)
		switch sw.offers.Sent(s.n.now, int(e.Size)); {
		case isNew && e.Saved():
			c.queue.add(liveLane, &outgoing{entry: e, flags: protocol.Live})
		case isNew:
			c.queue.resend(e)
		case e.Kind.Carried() && e.Saved() && !e.Erased && e.Size <= uplink.SmallWrite:
			old = append(old, e)
		default:
			rest = append(rest, e)
		}
		if e.Kind == item.Epoch && !c.host && !s.routes.primary.serves() {
			sw.sealFor(c, e)
		}
	}
	c.queue.addStored(storedLane, old, protocol.Repair)
	return rest
}

// sealFor gets a colleague the key of an epoch: now, or once this device has it.
func (sw *swarm) sealFor(c *channel, epoch *history.Entry) {
	s, to := sw.space, history.Address{Epoch: epoch, To: c.link.peer}
	if stored := s.EnvelopesFor(epoch, to.To); len(stored) > 0 {
		c.delivery().sendStored(stored)
		return
	}
	if len(s.Envelopes[history.Address{Epoch: epoch, To: s.n.self}]) == 0 && !slices.Contains(sw.keyless, to) {
		sw.keyless = append(sw.keyless[max(0, len(sw.keyless)+1-maxKeyless):], to)
	}
	haveSealedFor(to)
}

func haveSealedFor(a history.Address) {
	sc := a.Epoch.Scope
	haveSealed(sc, &protocol.WantKeys{Scope: sc.ID, Device: a.To, Epochs: []item.ID{a.Epoch.ID}}, nil)
}

// noteEnvelope follows the storing of one.
func (sw *swarm) noteEnvelope(it *item.Item) {
	sw.keyless = slices.DeleteFunc(sw.keyless, func(a history.Address) bool {
		opened := it.To == sw.space.n.self && a.Epoch.ID == it.Epoch
		if opened {
			haveSealedFor(a)
		}
		return opened
	})
}
