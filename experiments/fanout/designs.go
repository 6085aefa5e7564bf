package main

import (
	"math"
	"slices"
	"time"

	"harborline/experiments/steering/fanout"
	"harborline/internal/net/mesh"
)

var designs = []struct {
	name  string
	build func(*network)
}{
	{"hosts by the first rule", func(n *network) { hostsOnly(n, firstRule, math.MaxInt) }},
	{"a full host for 8 readers", func(n *network) { hostsOnly(n, oneForEight, math.MaxInt) }},
	{"and a tree among them", func(n *network) { hostsOnly(n, oneForEight, 8) }},
	{"readers pass writes on", readersPassOn},
	{"the other hosts carry", func(n *network) { carried(n, firstRule, func(int) int { return 0 }) }},
	{"relays, hosts by the first rule", func(n *network) { carried(n, firstRule, mesh.RelayCount) }},
	{"relays, ten hosts at most", func(n *network) { carried(n, tenAtMost, mesh.RelayCount) }},
	{"and no narrow primary", func(n *network) { n.avoidNarrow = true; carried(n, tenAtMost, mesh.RelayCount) }},
}

// firstRule is how hosts were counted before there were relays.
func firstRule(s *space) int {
	audience := float64(s.devices)
	needed := audience * s.writes * meanWrite / (50 * mbit)
	if s.writes >= 0.5 {
		needed = max(needed, audience*meanWrite/2e6)
	}
	return min(max(int(math.Ceil(needed)), 1)+2, 32)
}

func oneForEight(s *space) int { return max(3, s.readers/8) }

func tenAtMost(s *space) int { return min(firstRule(s), 10) }

// primaries returns a step for each host, with the readers whose primary it is.
func (n *network) primaries(s *space) []*step {
	steps := make([]*step, len(s.hosts))
	for i, host := range s.hosts {
		steps[i] = &step{peer: host}
	}
	broad := slices.DeleteFunc(slices.Clone(steps), func(at *step) bool { return n.avoidNarrow && fanout.Slow(at.peer.up) })
	if len(broad) > 0 {
		steps = broad
	}
	if len(s.hosts) <= 3 {
		steps = steps[:1]
	}
	for range s.readers {
		steps[n.rand.IntN(len(steps))].readers++
	}
	s.idleHosts = len(s.hosts) - len(steps)
	return steps
}

// enter lets a write start at any of some hosts, and reach the others through a tree of a given width.
func (s *space) enter(hosts []*step, width int) {
	s.entries = nil
	width = min(width, len(hosts))
	for first := range hosts {
		tree := make([]*step, len(hosts))
		for i := range tree {
			own := *hosts[(first+i)%len(hosts)]
			tree[i] = &own
		}
		for i, at := range tree {
			at.onward = slices.Concat(tree[min(i*width+1, len(tree)):min((i+1)*width+1, len(tree))], at.onward)
		}
		tree[0].idle = s.idleHosts - s.carryingHosts
		s.entries = append(s.entries, tree[0])
	}
	s.charge(1)
}

func hostsOnly(n *network, count func(*space) int, width int) {
	for _, s := range n.spaces {
		n.place(s, count(s), 0)
		s.enter(n.primaries(s), width)
	}
}

// readersPassOn gives each reader in turn to whoever could send it soonest, other readers included.
// It takes every reader to be reachable, and to have an idle uplink.
func readersPassOn(n *network) {
	type sender struct {
		*step
		free float64
	}
	for _, s := range n.spaces {
		n.place(s, firstRule(s), 0)
		hosts := n.primaries(s)
		for _, host := range hosts {
			senders, readers := []*sender{{step: host}}, host.readers
			host.readers = 0
			for range readers {
				done := func(from *sender) float64 { return from.free + meanWrite/from.peer.up }
				from := slices.MinFunc(senders, func(a, b *sender) int { return int(1e6 * (done(a) - done(b))) })
				reader := &step{peer: &peer{up: deviceUp}}
				from.free, from.onward = done(from), append(from.onward, reader)
				senders = append(senders, &sender{reader, from.free + oneWay})
			}
			s.feeds += readers - len(host.onward)
		}
		s.enter(hosts, math.MaxInt)
	}
}

// carried lets every host plan in turn, a few times over, by the loads that the others' plans leave.
func carried(n *network, hosts func(*space) int, relays func(devices int) int) {
	own := map[*space][]*step{}
	for _, s := range n.spaces {
		n.place(s, hosts(s), relays(s.devices))
		own[s] = n.primaries(s)
		s.enter(own[s], math.MaxInt)
	}
	for range 4 {
		for _, s := range n.spaces {
			s.charge(-1)
			s.enter(s.plan(own[s]), math.MaxInt)
		}
	}
}

func (s *space) plan(hosts []*step) (planned []*step) {
	uplink := func(p *peer) fanout.Uplink { return fanout.Uplink{Capacity: p.up, Free: p.up - p.load} }
	busy := map[*peer]int{}
	for _, host := range hosts {
		busy[host.peer] = host.readers
	}
	s.feeds, s.relaysUsed, s.carryingHosts = 0, 0, 0
	for i, host := range hosts {
		first := i * len(s.pool) / len(s.hosts)
		peers := slices.DeleteFunc(slices.Concat(s.hosts, s.pool[first:], s.pool[:first]), func(p *peer) bool { return p == host.peer })
		problem := fanout.Problem{Traffic: fanout.Traffic{Size: 41e3, Rate: s.writes * meanWrite}, Own: uplink(host.peer), Readers: host.readers}
		for _, p := range peers {
			problem.Carriers = append(problem.Carriers, fanout.Carrier{Uplink: uplink(p), Busy: busy[p], Hop: oneWay * 1000 * time.Millisecond})
		}
		at := *host
		for k, share := range problem.Solve() {
			if share == 0 {
				continue
			}
			at.readers, at.onward = at.readers-share, append(at.onward, &step{peer: peers[k], readers: share})
			if slices.Contains(s.hosts, peers[k]) {
				if len(hosts) == 1 {
					s.carryingHosts++
				}
			} else if s.feeds += share + 1; busy[peers[k]] == 0 {
				s.relaysUsed++
			}
			busy[peers[k]] += share
		}
		busy[host.peer] += at.readers + len(at.onward) - host.readers
		planned = append(planned, &at)
	}
	return planned
}
