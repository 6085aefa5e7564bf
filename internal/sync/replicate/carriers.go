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

// recruit is a relay, when it was called or last answered, and when it was last needed.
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

// judgeCarriers shuns a carrier that has just failed more readers than it serves, if the others serve most of theirs.
// What fails everywhere is not the carriers' fault, and the host needs them most just then.
func (st *steering) judgeCarriers(readers []*channel) {
	now := st.space.n.now
	failures, served, balance := map[identity.DeviceID]int{}, map[identity.DeviceID]int{}, 0
	for _, c := range readers {
		if using := c.feed.feeding.using; using != nobody {
			served[using]++
			balance++
		}
		for carrier, at := range c.feed.steered.failed {
			if since := now.Sub(at); since < carrierPatience {
				failures[carrier]++
				balance--
			} else if since >= 2*shunFor {
				delete(c.feed.steered.failed, carrier)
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
	put(&st.shunned, carrier, st.space.n.now.Add(d))
}

// carriers lists the peers that could carry: the hosts, the relays that have been called, and the rest of the pool.
func (st *steering) carriers(readers []*channel) (list []*carrier) {
	s := st.space
	hosts, pool := s.graph.Hosts(), s.graph.Relays()
	first := max(0, slices.Index(hosts, s.n.self)) * len(pool) / max(1, len(hosts)) // Each host starts at its own part of the pool.
	byID := map[identity.DeviceID]*carrier{}
	if len(pool) > 0 && s.routes.sharesHosts() { // Each has a crowd of its own.
		hosts = nil
	}
	for _, id := range slices.Concat(hosts, pool[first:], pool[:first]) {
		if _, shunned := st.shunned[id]; !shunned && id != s.n.self {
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
		if k := byID[c.feed.feeding.asked]; k != nil {
			k.readers = append(k.readers, c)
		}
	}
	rank := func(k *carrier) int {
		switch {
		case s.graph.IsHost(k.id):
			return 1
		case st.find(k.id) != nil:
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

// with adds carriers to a problem. One that has not said how busy it is counts as the mean of the relays that have, or else as this host.
func (st *steering) with(problem fanout.Problem, carriers []*carrier) fanout.Problem {
	usual, hop, known, standingBy := problem.Own, st.usualTrip()/2, 0, 0
	list := make([]fanout.Carrier, len(carriers))
	for i, k := range carriers {
		host, described := st.space.graph.IsHost(k.id), &list[i]
		if described.Hop = hop; host || len(k.readers) > 0 {
			described.Readiness = fanout.Fed
		} else if st.find(k.id) != nil {
			described.Readiness = fanout.Called
		}
		if c := k.channel; c.knowsLoad() {
			load := c.feed.load.Load
			load.Capacity = uint64(fanout.Credit(float64(load.Capacity), problem.Own.Capacity))
			described.Uplink, described.Hop = uplinkOf(load), cmp.Or(c.link.liveness.leastTrip/2, hop)
			if described.Busy, described.StandingBy = c.feed.load.others, int(load.StandingBy); !host {
				known, standingBy = known+1, standingBy+described.StandingBy
				usual.Capacity, usual.Free = usual.Capacity+(described.Capacity-usual.Capacity)/float64(known), usual.Free+(described.Free-usual.Free)/float64(known)
			}
		}
	}
	for i, k := range carriers {
		if !k.channel.knowsLoad() {
			list[i].Uplink, list[i].StandingBy = usual, standingBy/max(known, 1)
		}
	}
	return problem.With(list)
}

func (st *steering) usualTrip() (trip time.Duration) {
	for _, c := range st.space.channels {
		if c.host {
			trip = max(trip, c.link.liveness.leastTrip)
		}
	}
	return trip
}

// recruit calls the relays that the best plan would use, and lets go of those that have long been unneeded.
// One that is out of reach is left out of the plan, and still called: it is used as soon as it answers.
func (st *steering) recruit(problem fanout.Problem, carriers []*carrier) {
	s := st.space
	now := s.n.now
	for _, k := range carriers {
		if k.channel.canCarry() {
			k.channel.feed.askLoad()
		}
		switch r := st.find(k.id); {
		case r == nil:
		case k.channel != nil && k.channel.theirs&protocol.Declined != 0:
			st.shun(k.id, shunDeclined)
		case k.channel.canCarry(), k.channel != nil && k.channel.link.well() && len(k.channel.records.backlog) > 0:
			r.called = now
		}
	}
	carriers = slices.DeleteFunc(slices.Clone(carriers), func(k *carrier) bool {
		r := st.find(k.id)
		return s.graph.IsHost(k.id) && !k.channel.canCarry() || r != nil && now.Sub(r.called) >= carrierPatience
	})
	plan := st.with(problem, carriers).Solve()
	for i, k := range carriers {
		switch r := st.find(k.id); {
		case s.graph.IsHost(k.id), plan[i] == 0 && len(k.readers) == 0:
		case r != nil:
			r.needed = now
		case st.mayCallRelay(carriers):
			st.relays = append(st.relays, recruit{k.id, now, now})
			s.reroute()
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

// mayCallRelay reports whether the space's records can go to one more relay now. A large graph goes to one at a time.
func (st *steering) mayCallRelay(carriers []*carrier) bool {
	return st.space.recordCount() <= manyRecords || !slices.ContainsFunc(carriers, func(k *carrier) bool { return st.find(k.id) != nil && !k.channel.canCarry() })
}
