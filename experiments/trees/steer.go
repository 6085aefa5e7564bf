package main

import (
	"fmt"
	"slices"
	"time"

	"harborline/internal/sync/tree"
	"harborline/internal/sync/uplink"
	"harborline/load/plan"
)

// part is one peer's part in one space. It does what package replicate's steering does.
type part struct {
	*model
	peer    *peer
	traffic tree.Gauge
	// fellows are the space's hosts, if this is one.
	fellows       []*part
	shared        bool
	readers, kept int
	tree          tree.Tree
	// taken are its bookings of carriers, and given the hosts' of it.
	taken, given []*booking
	lookAt       time.Time
	sampledAt    time.Time
	reporting    bool
	calls        bool
}

type booking struct {
	host, carrier *part
	stage         tree.Stage
	readers       int
	told          tree.Load
}

func (m *model) place(p *plan.Plan, id plan.SpaceID, members int) (hosts []*part) {
	parts := func(ids []plan.PeerID) (list []*part) {
		for _, id := range ids {
			pt := &part{model: m, peer: m.peers[id], shared: members > crowdedMembers}
			list, pt.peer.parts = append(list, pt), append(pt.peer.parts, pt)
		}
		return list
	}
	hosts, pool := parts(p.Hosts(id)), parts(p.Relays(id))
	for range members {
		if host := hosts[0]; m.luck.Float64() < p.Workload.OnlineFraction {
			if host.shared {
				host = hosts[m.luck.IntN(len(hosts))]
			}
			host.readers++
		}
	}
	for i, host := range hosts {
		var candidates []*part
		if !host.shared {
			candidates = slices.Delete(slices.Clone(hosts), i, i+1)
		}
		if share := len(pool) / len(hosts); !host.shared || share*share < host.readers {
			first := i * len(pool) / len(hosts)
			candidates = slices.Concat(candidates, pool[first:], pool[:first])
		} else {
			for k := i; k < len(pool); k += len(hosts) {
				candidates = append(candidates, pool[k])
			}
		}
		for _, c := range candidates {
			host.taken = append(host.taken, &booking{host: host, carrier: c})
		}
		host.fellows, host.kept = hosts, host.readers
		host.lookIn(time.Duration(m.luck.Int64N(int64(time.Second))))
	}
	return hosts
}

// take passes a write on. It came from a host, or with nil from its author.
func (pt *part) take(w *write, from *part) {
	pt.noteLive(w)
	readers := pt.kept
	if from == nil {
		for _, other := range pt.fellows {
			class := uplink.Small
			if pt.shared || slices.ContainsFunc(pt.taken, func(b *booking) bool { return b.carrier == other && b.readers > 0 }) {
				class = uplink.Across
			}
			if other != pt && class == uplink.Across {
				pt.send(pt.peer, class, w, func() { other.take(w, pt) })
			} else if other != pt {
				defer pt.send(pt.peer, class, w, func() { other.take(w, pt) })
			}
		}
	}
	for _, b := range pt.taken {
		if relay, readers := b.carrier, b.readers; relay.fellows == nil && readers > 0 {
			pt.send(pt.peer, uplink.Onward, w, func() { relay.noteLive(w); relay.deliver(w, readers) })
		}
	}
	for _, b := range pt.given {
		readers += b.readers
	}
	pt.deliver(w, readers)
}

func (pt *part) deliver(w *write, readers int) {
	began := pt.now
	for range int(float64(readers)*w.share + pt.luck.Float64()) {
		pt.send(pt.peer, uplink.Small, w, func() {
			if at := pt.now.Add(seconds(float64(w.bytes) / deviceDown / 2)); at.After(w.last) {
				if w.last = at; *slow > 0 {
					w.lastBy = fmt.Sprintf("%d ms as one of %d copies from peer %d, host %v, %.0f%% taken", pt.now.Sub(began).Milliseconds(), readers, slices.Index(pt.peers, pt.peer), pt.fellows != nil, 100*pt.load().Taken/hostRate)
				}
			}
		})
	}
}

func (pt *part) noteLive(w *write) {
	if pt.traffic.Add(pt.now, w.bytes); pt.now.Sub(pt.sampledAt) >= 150*time.Millisecond {
		pt.sampledAt = pt.now
		if pt.reportLoad(); pt.readers > 0 && pt.tree.Outgrown(pt.traffic.Traffic(pt.now), pt.load()) {
			pt.lookIn(0)
		}
	}
}

func (pt *part) copies() int {
	own, booked := float64(pt.kept), 0
	for _, b := range pt.taken {
		if b.readers > 0 && b.carrier.fellows == nil {
			own++
		}
	}
	if pt.kept < pt.readers {
		own *= tree.HostWeight
	}
	for _, b := range pt.given {
		booked += b.readers
	}
	return int(own) + booked
}

// load is the uplink, and what the other spaces take of it.
func (pt *part) load() tree.Load {
	l := tree.Load{Capacity: pt.peer.estimate}
	for _, other := range pt.peer.parts {
		if other == pt || other.readers == 0 && len(other.given) == 0 {
			continue
		}
		if t := other.traffic.Traffic(pt.now); t != (tree.Traffic{}) {
			l.Taken += t.Rate * float64(other.copies())
		} else if other.fellows == nil {
			l.StandingBy += other.copies()
		}
	}
	return l
}

func (pt *part) reportLoad() {
	if len(pt.given) == 0 {
		return
	}
	load, copies := pt.load(), pt.copies()
	var capacity tree.Steady
	capacity.Read(pt.now, load.Capacity)
	if slices.ContainsFunc(pt.peer.parts, func(other *part) bool {
		return other != pt && other.calls && capacity.Crowd(other.traffic.Traffic(pt.now), other.readers)
	}) {
		load = load.WithReserve()
	}
	for _, b := range pt.given {
		if load.Copies = max(0, copies-b.readers); b.stage != tree.Ready || load.Differs(b.told) {
			wait := 50 * time.Millisecond
			if b.stage == tree.Ready {
				wait += time.Duration(pt.luck.Int64N(int64(500 * time.Millisecond)))
			}
			b.told, b.stage = load, tree.Ready
			b.host.lookIn(oneWay + wait)
		}
		if b.told.Deters(pt.traffic.Traffic(pt.now)) && !pt.reporting && pt.now.Before(pt.end) {
			pt.reporting = true
			pt.after(500*time.Millisecond, func() { pt.reporting = false; pt.reportLoad() })
		}
	}
}

func (pt *part) lookIn(d time.Duration) {
	if at := pt.now.Add(d); pt.readers > 0 && at.Before(pt.end) && (pt.lookAt.IsZero() || at.Before(pt.lookAt)) {
		pt.lookAt = at
		pt.after(d, func() {
			if pt.lookAt.Equal(at) {
				pt.lookAt = time.Time{}
				pt.look()
			}
		})
	}
}

func (pt *part) look() {
	p := tree.Problem{Traffic: pt.traffic.Traffic(pt.now), Own: pt.load(), Readers: pt.readers, Kept: pt.kept}
	if p.Own.Copies = len(pt.fellows) - 1; !p.Crowded() && pt.kept == pt.readers {
		return
	}
	for _, b := range pt.taken {
		p.Carriers = append(p.Carriers, tree.Carrier{Load: b.told, Readers: b.readers, Hop: oneWay, Host: b.carrier.fellows != nil, Stage: b.stage})
	}
	shape, call := pt.tree.Grow(pt.now, p)
	if pt.lookIn(5 * time.Second); pt.tree.Waiting() {
		pt.lookIn(tree.Patience/4 + time.Duration(pt.luck.Int64N(int64(tree.Patience/2))))
	}
	for _, i := range call {
		if b := pt.taken[i]; b.stage == tree.Uncalled {
			b.stage, pt.calls = tree.Called, pt.calls || b.carrier.fellows == nil
			pt.after(10*oneWay, func() { b.carrier.given = append(b.carrier.given, b); b.carrier.reportLoad() })
		}
	}
	kept, moved := pt.readers, 0
	for i, b := range pt.taken {
		if kept, moved = kept-shape[i], moved+max(0, shape[i]-b.readers); shape[i] != b.readers {
			b.readers = shape[i]
			pt.after(oneWay, b.carrier.reportLoad)
		}
	}
	if moved, pt.kept = moved+max(0, kept-pt.kept), kept; pt.now.After(pt.start) {
		pt.moves += moved
	}
}
