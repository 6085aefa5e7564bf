package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/fanout"
	"harborline/internal/sync/protocol"
)

// This file is how a host finds, calls and judges its carriers.

// recruit is a relay, and when it was last needed.
type recruit struct {
	id             identity.DeviceID
	called, needed time.Time
}

// carrier is a peer that a host could hand readers to.
type carrier struct {
	id identity.DeviceID
	// channel is nil while there is none.
	channel *channel
	readers []*channel
}

func (k *carrier) ready() bool { return k.channel.canCarry() && k.channel.knowsLoad() }

// judgeCarriers takes back the readers who have not reached their carrier, and shuns one that fails more than it serves.
func (s *space) judgeCarriers(readers []*channel) {
	failures, served := map[identity.DeviceID]int{}, map[identity.DeviceID]int{}
	for _, c := range readers {
		if f := c.feeding; f.asked != nobody && f.asked != f.using && s.n.now.Sub(c.steered.askedAt) >= carrierPatience {
			c.giveUpCarrier()
		}
		if served[c.feeding.using]++; c.resting() {
			failures[c.steered.failed]++
		}
	}
	for carrier, count := range failures {
		if count > max(1, served[carrier]) {
			s.shun(carrier, shunFor)
		}
	}
}

func (s *space) shun(carrier identity.DeviceID, d time.Duration) {
	put(&s.steering.shunned, carrier, s.n.now.Add(d))
}

// carriers lists the peers that could carry, in order of preference: those that do, the hosts,
// which get every version anyway, the relays that have been called, and the rest of the pool.
func (s *space) carriers(readers []*channel) (list []*carrier) {
	hosts, pool := s.graph.Hosts(), s.graph.Relays()
	first := max(0, slices.Index(hosts, s.n.self)) * len(pool) / max(1, len(hosts)) // Each host starts at its own part of the pool.
	byID := map[identity.DeviceID]*carrier{}
	for _, id := range slices.Concat(hosts, pool[first:], pool[:first]) {
		if _, shunned := s.steering.shunned[id]; !shunned && id != s.n.self {
			byID[id] = &carrier{id: id}
			list = append(list, byID[id])
		}
	}
	for _, c := range s.channels {
		if k := byID[c.link.peer]; k != nil && !k.channel.canCarry() {
			k.channel = c
		}
	}
	for _, c := range readers {
		if k := byID[c.feeding.asked]; k != nil {
			k.readers = append(k.readers, c)
		}
	}
	rank := func(k *carrier) int {
		switch {
		case len(k.readers) > 0:
			return 0
		case s.graph.IsHost(k.id):
			return 1
		case s.steering.find(k.id) != nil:
			return 2
		}
		return 3
	}
	slices.SortStableFunc(list, func(a, b *carrier) int { return rank(a) - rank(b) })
	return list
}

func (st *steering) find(relay identity.DeviceID) *recruit {
	if i := slices.IndexFunc(st.relays, func(r recruit) bool { return r.id == relay }); i >= 0 {
		return &st.relays[i]
	}
	return nil
}

// with adds carriers to a problem. What is not known about one is taken to be as it is here.
func (s *space) with(problem fanout.Problem, carriers []*carrier) fanout.Problem {
	hop := s.usualTrip() / 2
	for _, k := range carriers {
		known := fanout.Carrier{Uplink: problem.Own, Hop: hop}
		if c := k.channel; c.knowsLoad() {
			load := c.load.Load
			load.Capacity = uint64(fanout.Credit(float64(load.Capacity), problem.Own.Capacity))
			known = fanout.Carrier{Uplink: uplinkOf(load), Busy: max(0, int(load.Copies)-len(k.readers)), Hop: cmp.Or(c.link.leastTrip/2, hop)}
		}
		problem.Carriers = append(problem.Carriers, known)
	}
	return problem
}

func (s *space) usualTrip() (trip time.Duration) {
	for _, c := range s.channels {
		if c.host {
			trip = max(trip, c.link.leastTrip)
		}
	}
	return trip
}

// recruit calls the relays that the best plan would use, and lets go of those that have long been unneeded.
func (s *space) recruit(problem fanout.Problem, carriers []*carrier) {
	st, now := &s.steering, s.n.now
	carriers = slices.DeleteFunc(slices.Clone(carriers), func(k *carrier) bool { return s.graph.IsHost(k.id) && !k.channel.canCarry() })
	plan := s.with(problem, carriers).Solve()
	for i, k := range carriers {
		if k.channel.canCarry() {
			k.channel.askLoad()
		}
		r := st.find(k.id)
		switch {
		case s.graph.IsHost(k.id), r == nil && plan[i] == 0:
		case r == nil && s.mayCallRelay():
			st.relays, st.calledAt = append(st.relays, recruit{k.id, now, now}), now
			s.reroute()
		case r == nil:
		case k.ready():
			if r.called = now; plan[i] > 0 || len(k.readers) > 0 {
				r.needed = now
			}
		case k.channel != nil && k.channel.theirs&protocol.Declined != 0:
			s.shun(k.id, shunDeclined)
		case k.channel != nil && k.channel.link.well() && len(k.channel.records.backlog) > 0:
			r.called, r.needed, st.calledAt = now, now, now
		case now.Sub(r.called) >= carrierPatience:
			s.shun(k.id, shunFor)
		}
	}
	st.relays = slices.DeleteFunc(st.relays, func(r recruit) bool {
		_, shunned := st.shunned[r.id]
		done := shunned || !s.graph.IsRelay(r.id) || now.Sub(r.needed) >= relayLinger
		if done {
			s.reroute()
		}
		return done
	})
}

// mayCallRelay reports whether the space's records can go to one more relay now. A large graph
// goes to one at a time, and only while it takes the uplink from no device that is catching up.
func (s *space) mayCallRelay() bool {
	load := s.n.uplink.Load(s.n.now)
	return s.recordCount() <= manyRecords || s.n.now.Sub(s.steering.calledAt) >= largeGraphEvery && load.Sending-load.Live <= load.Capacity/4
}

// routeToRelays keeps a host's channels to the relays that it has called.
func (s *space) routeToRelays() {
	for _, r := range s.steering.relays {
		s.openFeed(r.id)
	}
}
