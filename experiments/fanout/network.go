package main

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// Rates are in bytes a second, and times in seconds.
const (
	mbit       = 1e6 / 8
	deviceUp   = 10 * mbit
	deviceDown = 50 * mbit
	oneWay     = 0.020
	meanWrite  = 47e3
	smallWrite = 64 << 10
	wireFactor = 1.08
	// slice is how much of a large write goes before a small one may pass it.
	slice = 16 << 10
)

type peer struct {
	up, load float64
	queues   [3][]*job // for those who pass on, for readers, and large writes
	busy     bool
}

// step is a peer's part in delivering a write: whom it sends to, in order.
type step struct {
	peer    *peer
	onward  []*step
	readers int
	// idle are hosts that only keep a copy.
	idle int
}

type space struct {
	readers, devices  int
	writes            float64
	hosts, pool       []*peer
	feeds, relaysUsed int
	// idleHosts are nobody's primary, and carryingHosts are those of them that have been handed readers.
	idleHosts, carryingHosts int
	// entries are the ways in, one for each host that writers use.
	entries []*step
}

type network struct {
	rand      *rand.Rand
	community []*peer
	spaces    []*space
	seconds   float64
	// avoidNarrow keeps devices from making a slow host their primary.
	avoidNarrow bool
}

func newNetwork(scale, rate float64, mixed bool) *network {
	n := &network{rand: rand.New(rand.NewPCG(1, 1)), seconds: 40 / scale}
	for i := range int(math.Round(350 * scale)) {
		up := 100.0
		if mixed {
			up = [...]float64{20, 100, 100, 100, 180}[i%5]
		}
		n.community = append(n.community, &peer{up: up * mbit})
	}
	var total float64
	for r := 1.0; r <= 9000*scale; r++ {
		devices := 1.5 * max(3, 300*math.Sqrt(scale/r))
		n.spaces = append(n.spaces, &space{devices: int(devices), readers: int(math.Round(0.8 * devices)), writes: math.Pow(r, -0.6)})
		total += math.Pow(r, -0.6)
	}
	for _, s := range n.spaces {
		s.writes *= 1000 * scale * rate / total
	}
	return n
}

// place draws a space's hosts and its pool, as rendezvous hashing would.
func (n *network) place(s *space, hosts, relays int) {
	drawn := slices.Clone(n.community)
	n.rand.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	hosts = min(hosts, len(drawn))
	s.hosts, s.pool = drawn[:hosts], drawn[hosts:min(hosts+relays, len(drawn))]
}

// charge adds a space's traffic to its peers' loads, or with a sign of -1 takes it off.
func (s *space) charge(sign float64) {
	var walk func(*step)
	walk = func(at *step) {
		at.peer.load += sign * s.writes * meanWrite / float64(len(s.entries)) * float64(len(at.onward)+at.readers+at.idle)
		for _, next := range at.onward {
			walk(next)
		}
	}
	for _, entry := range s.entries {
		walk(entry)
	}
}

type write struct{ at, size, last float64 }

// job is one copy. It is for a step, a reader, or nobody who waits.
type job struct {
	write  *write
	left   float64
	next   *step
	reader bool
}

type event struct {
	at float64
	do func(now float64)
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)        { *a = append(*a, x.(event)) }

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// simulate returns how long each small write took to reach its last reader.
func (n *network) simulate() (waits []float64) {
	var a agenda
	var upTo []float64
	var total float64
	for _, s := range n.spaces {
		total += s.writes
		upTo = append(upTo, total)
	}
	var writes []*write
	r := rand.New(rand.NewPCG(2, 2)) // the same writes for every design
	for t := 0.0; t < n.seconds; t += r.ExpFloat64() / total {
		w := &write{at: t}
		for range 4 {
			w.size += min(6700*math.Exp(r.NormFloat64()), 1<<20)
		}
		s := n.spaces[sort.SearchFloat64s(upTo, r.Float64()*total)]
		entry := s.entries[int(r.Float64()*float64(len(s.entries)))]
		writes = append(writes, w)
		heap.Push(&a, event{t + w.size*wireFactor/deviceUp + oneWay, func(now float64) { a.arrive(now, w, entry) }})
	}
	for len(a) > 0 {
		e := heap.Pop(&a).(event)
		e.do(e.at)
	}
	for _, w := range writes {
		if w.size <= smallWrite {
			waits = append(waits, w.last-w.at)
		}
	}
	return waits
}

func (a *agenda) arrive(now float64, w *write, at *step) {
	p := at.peer
	queue := func(class int, j job) {
		if j.write, j.left = w, w.size*wireFactor; w.size > smallWrite {
			class = 2
		}
		p.queues[class] = append(p.queues[class], &j)
	}
	w.last = max(w.last, now)
	for _, next := range at.onward {
		queue(0, job{next: next})
	}
	for i := range at.readers + at.idle {
		queue(1, job{reader: i < at.readers})
	}
	a.serve(now, p)
}

func (a *agenda) serve(now float64, p *peer) {
	class := slices.IndexFunc(p.queues[:], func(q []*job) bool { return len(q) > 0 })
	if p.busy || class < 0 {
		return
	}
	j := p.queues[class][0]
	part := j.left
	if class == 2 {
		part = min(part, slice)
	}
	if j.left -= part; j.left == 0 {
		p.queues[class] = p.queues[class][1:]
	}
	p.busy = true
	heap.Push(a, event{now + part/p.up, func(now float64) {
		switch size := j.write.size * wireFactor; {
		case j.left > 0:
		case j.next != nil:
			heap.Push(a, event{now + oneWay, func(now float64) { a.arrive(now, j.write, j.next) }})
		case j.reader:
			j.write.last = max(j.write.last, now+oneWay+max(0, size/deviceDown-size/p.up))
		}
		p.busy = false
		a.serve(now, p)
	}})
}
