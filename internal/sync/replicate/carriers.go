package replicate

import (
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/tree"
)

// This file is how a host finds, calls, tests and judges its carriers.

// recruit is a relay, and when it was called or last answered.
type recruit struct {
	id     identity.DeviceID
	called time.Time
}

// carrier is a peer that a host could hand readers to.
type carrier struct {
	tree.Carrier
	id identity.DeviceID
	// channel is nil while there is none.
	channel *channel
	readers []*channel
}

// testCarriers follows a write. One question to each carrier finds out for all its readers whether it is there.
func (st *steering) testCarriers() {
	for _, c := range st.space.channels {
		if c.feed.taken.copies > 0 {
			c.link.liveness.suspect()
		}
	}
}

// testAll tests the idle carriers and the readers, once another host or two relays are out of reach. Those that are cut off too must be given no readers, and take no places.
func (st *steering) testAll(readers []*channel) {
	s, stalled := st.space, 0
	for _, c := range s.channels {
		if (c.host || c.feed.taken.made) && !c.link.well() && c.link.liveness.wellSince.After(st.testedAt.Add(deadAfter)) {
			if stalled++; c.host {
				stalled++
			}
		}
	}
	if stalled < 2 {
		return
	}
	st.testedAt = s.n.now
	for _, c := range s.channels {
		if c.feed.taken.made {
			c.link.liveness.suspect()
		}
	}
	for _, c := range readers {
		c.link.liveness.suspect()
	}
}

// judgeCarriers shuns a carrier that has just failed more readers than it serves, if the others serve most of theirs.
// What fails everywhere is not the carriers' fault, and the host needs them most just then.
func (st *steering) judgeCarriers(readers []*channel, working map[identity.DeviceID]bool) {
	now := st.space.n.now
	failures, served, balance := map[identity.DeviceID]int{}, map[identity.DeviceID]int{}, 0
	for _, c := range readers {
		if using := c.feed.feeding.using; using != nobody {
			served[using]++
			balance++
		}
		for carrier, at := range c.feed.steered.failed {
			if since := now.Sub(at); since >= 2*shunFor || !working[carrier] { // The host will see for itself when that one is back.
				delete(c.feed.steered.failed, carrier)
			} else if since < carrierPatience {
				failures[carrier]++
				balance--
			}
		}
	}
	for carrier, count := range failures {
		if balance > 0 && count > max(1, served[carrier]) {
			st.shun(carrier, shunFor)
		}
	}
}

func (st *steering) shun(carrier identity.DeviceID, d time.Duration) {
	collect.Put(&st.shunned, carrier, st.space.n.now.Add(d))
}

// candidates lists the peers that this host may use. Hosts that each have a crowd divide the pool, and then the shares of those that are out of reach.
// One whose share is too small for its readers looks at the whole pool.
func (st *steering) candidates(channels map[identity.DeviceID]*channel, readers int) (list []identity.DeviceID) {
	s := st.space
	hosts, pool := s.graph.Hosts(), s.graph.Relays()
	if !s.host {
		return nil
	}
	shared := s.routes.sharesHosts()
	if !shared || len(pool) == 0 {
		list = collect.Remove(slices.Clone(hosts), s.n.self)
	}
	if share := len(pool) / len(hosts); !shared || share*share < readers {
		first := slices.Index(hosts, s.n.self) * len(pool) / len(hosts)
		return slices.Concat(list, pool[first:], pool[:first])
	}
	live := slices.DeleteFunc(slices.Clone(hosts), func(id identity.DeviceID) bool {
		return id != s.n.self && (channels[id] == nil || !channels[id].link.well())
	})
	spare := 0
	for i, relay := range pool {
		user := hosts[i%len(hosts)]
		if !slices.Contains(live, user) {
			user = live[spare%len(live)]
			spare++
		}
		if user == s.n.self || slices.Contains(st.carrying, relay) {
			list = append(list, relay)
		}
	}
	return list
}

// carriers describes the candidates, but for those that have failed. A relay that is out of reach is still called, and counts again as soon as it answers.
func (st *steering) carriers(readers []*channel) (list []*carrier) {
	s := st.space
	channels, hop := map[identity.DeviceID]*channel{}, time.Duration(0)
	for _, c := range s.channels {
		if (c.host || c.opener) && !channels[c.link.peer].canCarry() {
			channels[c.link.peer] = c
		}
		if c.host {
			hop = max(hop, c.link.liveness.leastTrip/2)
		}
	}
	byID := map[identity.DeviceID]*carrier{}
	for _, id := range st.candidates(channels, len(readers)) {
		k := &carrier{id: id, channel: channels[id], Carrier: tree.Carrier{Hop: hop, Host: s.graph.IsHost(id)}}
		if _, shunned := st.shunned[id]; !shunned && st.describe(k) {
			byID[id], list = k, append(list, k)
		}
	}
	for _, c := range readers {
		if k := byID[c.feed.feeding.asked]; k != nil && k.Stage == tree.Ready {
			k.readers = append(k.readers, c)
			k.Readers++
		}
	}
	return list
}

// describe fills in a carrier's stage and load, and reports whether to reckon with it.
func (st *steering) describe(k *carrier) bool {
	c, r, now := k.channel, st.find(k.id), st.space.n.now
	within := func(d time.Duration, of time.Time) bool {
		left := of.Add(d).Sub(now)
		if left > 0 {
			st.lookIn(left)
		}
		return left > 0
	}
	if r != nil && (c.canCarry() && c.feed.taken.answered || c != nil && c.link.well() && len(c.records.backlog) > 0) {
		r.called = now
	}
	if r != nil && c.canCarry() {
		c.feed.book(c.feed.taken.copies)
	}
	switch {
	case c != nil && c.theirs&protocol.Declined != 0:
		st.shun(k.id, shunDeclined)
		return false
	case k.Host && c != nil && !slices.Contains(st.carrying, k.id) && (!c.inSync() || c.backlog.owes() || st.space.feed.repairing()):
		return false // The two feeds differ until the hosts are in step.
	case c != nil && c.feed.taken.answered: // A stall may be only a lost packet, and the host covers for it meanwhile.
		k.Stage, k.Load, k.Hop = tree.Ready, loadOf(c.feed.taken.load), c.link.liveness.distance()/2
		k.Doubted = !c.canCarry() || c.link.liveness.echoAt.Before(st.testedAt)
		return c.canCarry() || c.link.liveness.stalled && within(coverFor, c.link.liveness.wellSince)
	case k.Host:
		return c.canCarry()
	case r != nil:
		k.Stage = tree.Called
		return within(callPatience+st.space.n.slack(), r.called)
	}
	return true
}

func (st *steering) find(relay identity.DeviceID) *recruit {
	if i := slices.IndexFunc(st.relays, func(r recruit) bool { return r.id == relay }); i >= 0 {
		return &st.relays[i]
	}
	return nil
}

// call gets a carrier ready. A large graph goes to one relay at a time.
func (st *steering) call(k *carrier, all []*carrier) {
	s := st.space
	switch {
	case k.Stage != tree.Uncalled:
	case k.Host:
		k.channel.feed.book(0)
	case s.recordCount() <= manyRecords || !slices.ContainsFunc(all, func(k *carrier) bool { return k.Stage == tree.Called }):
		k.Stage, st.relays = tree.Called, append(st.relays, recruit{k.id, s.n.now})
		st.lookIn(callPatience)
		s.reroute()
	}
}

// release lets go of the relays that have failed their readers, and of all once they have long been unneeded.
func (st *steering) release() {
	s := st.space
	st.relays = slices.DeleteFunc(st.relays, func(r recruit) bool {
		_, shunned := st.shunned[r.id]
		done := shunned || !s.graph.IsRelay(r.id) || s.n.now.Sub(st.neededAt) >= relayLinger
		if done {
			s.reroute()
		}
		return done
	})
}
