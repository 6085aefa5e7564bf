// Tree is a queueing model of live writes on their way from author to readers: through the author's host,
// the other hosts and each host's carriers. It has no TCP, CPU, disk, groups or faults, so it is a limit.
//
//	go -C experiments run ./tree [-peers 64 -spaces 3] [-rate 2]
package main

import (
	"cmp"
	"container/heap"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// Times are in seconds, and rates in bytes a second.
const (
	oneWay     = 0.020
	peerUp     = 100e6 / 8
	deviceUp   = 10e6 / 8
	deviceDown = 50e6 / 8
	overhead   = 1.08
	small      = 64 << 10
	allSpaces  = 9000
)

type design struct {
	name string
	// hosts is the most that a space has, and split how a write is cut up on the way.
	hosts int
	split func(blobs []float64) []float64
	// direct is the most readers that a host serves itself. Past it, it takes so many carriers for each square root of them.
	direct int
	spread float64
}

// node is a peer's part in one space.
type node struct {
	peer, readers int
	carriers      []*node
}

type write struct {
	at, last, size float64
	hosts          []*node
	space          int
}

// piece is a part of a write that is waiting at, or on its way to, a node. With no node it is for a reader.
type piece struct {
	*write
	bytes float64
	to    *node
	first bool
}

type event struct {
	key [3]float64
	do  func()
}

type events []event

func (q events) Len() int           { return len(q) }
func (q events) Less(i, j int) bool { return slices.Compare(q[i].key[:], q[j].key[:]) < 0 }
func (q events) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)        { *q = append(*q, e.(event)) }
func (q *events) Pop() (e any)      { e, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]; return e }

type model struct {
	design
	now, serial float64
	agenda      events
	queues      []events
	busy        []bool
}

func (m *model) at(t float64, do func()) { heap.Push(&m.agenda, event{[3]float64{t}, do}) }

// arrive queues a piece's copies: small writes first, and of those the copies that will be passed on.
func (m *model) arrive(p piece) {
	onward := p.to.carriers
	if p.first {
		onward = slices.Concat(slices.DeleteFunc(slices.Clone(p.hosts), func(h *node) bool { return h == p.to }), onward)
	}
	peer := p.to.peer
	for _, to := range slices.Concat(onward, make([]*node, p.to.readers)) {
		m.serial++
		key := [3]float64{math.Floor(min(p.size/small, 1)), 0, m.serial}
		if to == nil {
			key[1] = 1
		}
		heap.Push(&m.queues[peer], event{key, func() { m.send(peer, piece{p.write, p.bytes, to, false}) }})
	}
	m.next(peer)
}

func (m *model) next(peer int) {
	if !m.busy[peer] && len(m.queues[peer]) > 0 {
		heap.Pop(&m.queues[peer]).(event).do()
	}
}

func (m *model) send(peer int, p piece) {
	m.busy[peer] = true
	m.at(m.now+p.bytes/peerUp, func() {
		if p.to == nil {
			p.last = max(p.last, m.now+oneWay+p.bytes*(1/deviceDown-1/peerUp))
		} else {
			m.at(m.now+oneWay, func() { m.arrive(p) })
		}
		m.busy[peer] = false
		m.next(peer)
	})
}

// place draws each space's hosts at random, and then takes the least loaded peers as carriers.
func (d design) place(r *rand.Rand, peers int, shares []float64) (spaces [][]*node) {
	load := make([]float64, peers)
	for rank, share := range shares {
		readers, count := int(max(3, 300/math.Sqrt(float64(rank+1)))*1.2), 3
		if readers > 100 {
			count = d.hosts
		}
		var hosts []*node
		for _, peer := range r.Perm(peers)[:count] {
			hosts = append(hosts, &node{peer: peer})
		}
		for i := range readers {
			if readers <= d.direct {
				i = 0
			}
			hosts[i%count].readers++
		}
		for _, h := range hosts {
			if h.readers > d.direct {
				h.carriers = make([]*node, int(math.Round(d.spread*math.Sqrt(float64(h.readers)))))
			}
			load[h.peer] += share * float64(1+cmp.Or(len(h.carriers), h.readers))
		}
		spaces = append(spaces, hosts)
	}
	for rank, hosts := range spaces {
		for _, h := range hosts {
			for i := range h.carriers {
				c := &node{peer: slices.Index(load, slices.Min(load)), readers: h.readers / (len(h.carriers) - i)}
				h.carriers[i], h.readers = c, h.readers-c.readers
				load[c.peer] += shares[rank] * float64(c.readers)
			}
		}
	}
	return spaces
}

func (d design) run(peers, spaces int, factor float64) string {
	r, m := rand.New(rand.NewPCG(1, 1)), &model{design: d, queues: make([]events, peers), busy: make([]bool, peers)}
	var shares, sums []float64
	total := 0.0
	for rank := range allSpaces {
		share := math.Pow(float64(rank+1), -0.6)
		if total += share; rank < spaces {
			shares, sums = append(shares, share), append(sums, total)
		}
	}
	placed, rate := d.place(r, peers, shares), 1000*factor*sums[spaces-1]/total
	var writes []*write
	for t := 0.0; len(writes) < 12000; t += r.ExpFloat64() / rate {
		w, blobs := &write{at: t, space: sort.SearchFloat64s(sums, r.Float64()*sums[spaces-1])}, make([]float64, 4)
		for i := range blobs {
			blobs[i] = min(6700*math.Exp(r.NormFloat64()), 1<<20)
			w.size += blobs[i]
		}
		w.hosts, writes = placed[w.space], append(writes, w)
		host, sent := w.hosts[r.IntN(len(w.hosts))], t
		if host.readers+len(host.carriers) == 0 {
			host = w.hosts[0]
		}
		for _, bytes := range d.split(blobs) {
			sent += bytes * overhead / deviceUp
			m.at(sent+oneWay, func() { m.arrive(piece{w, bytes * overhead, host, true}) })
		}
	}
	for len(m.agenda) > 0 {
		e := heap.Pop(&m.agenda).(event)
		m.now = e.key[0]
		e.do()
	}
	return fmt.Sprintf("%-52s %s; in the three largest spaces %s", d.name, spreadOf(writes, spaces), spreadOf(writes, 3))
}

func spreadOf(writes []*write, spaces int) string {
	var waits []float64
	for _, w := range writes {
		if w.size <= small && w.space < spaces {
			waits = append(waits, 1000*(w.last-w.at))
		}
	}
	slices.Sort(waits)
	return fmt.Sprintf("%4.0f / %4.0f ms", waits[len(waits)/2], waits[len(waits)*99/100])
}

func whole(blobs []float64) []float64 {
	return []float64{blobs[0] + blobs[1] + blobs[2] + blobs[3]}
}

func byBlob(blobs []float64) []float64 { return blobs }

func evenly(blobs []float64) []float64 {
	size := whole(blobs)[0]
	count := math.Ceil(size / (8 << 10))
	return slices.Repeat([]float64{size / count}, int(count))
}

func main() {
	peers, spaces := flag.Int("peers", 350, "community peers"), flag.Int("spaces", allSpaces, "how many of the largest spaces run")
	factor := flag.Float64("rate", 1, "the factor on the rate of writes")
	flag.Parse()
	for _, d := range []design{
		{"3 hosts, whole writes", 3, whole, 12, 1},
		{"5 hosts, whole writes", 5, whole, 12, 1},
		{"13 hosts, whole writes", 13, whole, 12, 1},
		{"5 hosts, each blob passed on as it comes", 5, byBlob, 12, 1},
		{"5 hosts, each 8 KB passed on as it comes", 5, evenly, 12, 1},
		{"3 hosts, by blob", 3, byBlob, 12, 1},
		{"5 hosts, by blob, a third fewer carriers", 5, byBlob, 12, 2.0 / 3},
		{"5 hosts, by blob, half as many more carriers", 5, byBlob, 12, 1.5},
		{"5 hosts, by blob, carriers from 24 readers of a host", 5, byBlob, 24, 1},
	} {
		fmt.Println(d.run(*peers, *spaces, *factor))
	}
}
