// Trees plays the steady writes of a workload over package tree, at any size, in seconds.
//
//	go -C experiments run ./trees -seed 1 ../workloads/real-links.json
//
// It is a queueing model, with the load tool's plan and the product's placement, gauges and reports of load. Each uplink sends small
// writes first, in order. It has no TCP, CPU, catch-up or pieces, and a move costs nothing, so it counts them.
package main

import (
	"container/heap"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/internal/sync/uplink"
	"harborline/load/check"
	"harborline/load/plan"
	"harborline/load/workload"
)

const (
	oneWay = 20 * time.Millisecond
	// Rates are in bytes a second, less the packets' headers.
	hostRate, deviceUp, deviceDown = 0.93 * 100e6 / 8, 0.93 * 10e6 / 8, 0.93 * 50e6 / 8
	// A version is framing larger than its content, and a large one leaves in turns.
	framing, turnBytes = 1.07, 32 << 10
	crowdedMembers     = 128
)

var (
	seed   = flag.Int64("seed", 1, "the workload's seed")
	factor = flag.Float64("rate-factor", 1, "multiplies the rate of writes")
	length = flag.Duration("duration", 90*time.Second, "how long to play")
	slow   = flag.Int("slow", 0, "how many of the slowest writes to list")
)

func main() {
	flag.Parse()
	w, err := workload.Load(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	w.Seed, w.Events, w.Duration = *seed, nil, workload.Seconds(length.Seconds())
	m := newModel(plan.New(w.Faster(*factor)))
	for len(m.events) > 0 {
		e := heap.Pop(&m.events).(event)
		m.now = e.at
		e.do()
	}
	m.report()
}

type event struct {
	at     time.Time
	serial int
	do     func()
}

type events []event

func (q events) Len() int { return len(q) }
func (q events) Less(a, b int) bool {
	return q[a].at.Before(q[b].at) || q[a].at.Equal(q[b].at) && q[a].serial < q[b].serial
}
func (q events) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q *events) Push(e any)   { *q = append(*q, e.(event)) }
func (q *events) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

type model struct {
	now, start, end time.Time
	events          events
	serial, moves   int
	luck            *rand.Rand
	peers           []*peer
	writes          []*write
}

func (m *model) after(d time.Duration, do func()) {
	m.serial++
	heap.Push(&m.events, event{m.now.Add(d), m.serial, do})
}

type write struct {
	space, bytes int
	timed        bool
	// share is the part of the space's readers who get it.
	share    float64
	at, last time.Time
	lastBy   string
}

type peer struct {
	estimate, sent float64
	// queues has the copies by their class.
	queues [uplink.Large + 1][]*parcel
	busy   bool
	parts  []*part
}

type parcel struct {
	left    int
	arrived func()
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (m *model) send(from *peer, class uplink.Class, w *write, arrived func()) {
	if w.bytes > uplink.SmallWrite {
		class = uplink.Large - min(uplink.Small-class, 1)
	}
	if from.queues[class] = append(from.queues[class], &parcel{w.bytes, arrived}); !from.busy {
		from.busy = true
		m.after(0, func() { m.serve(from) })
	}
}

func (m *model) serve(p *peer) {
	class := slices.IndexFunc(p.queues[:], func(q []*parcel) bool { return len(q) > 0 })
	if p.busy = class >= 0; !p.busy {
		return
	}
	next := p.queues[class][0]
	bytes := min(next.left, turnBytes)
	took := seconds(float64(bytes) / hostRate)
	if next.left, p.sent = next.left-bytes, p.sent+float64(bytes); next.left == 0 {
		p.queues[class] = p.queues[class][1:]
		m.after(took+oneWay, next.arrived)
	}
	m.after(took, func() { m.serve(p) })
}

func newModel(p *plan.Plan) *model {
	m := &model{start: time.Unix(1e9, 0), luck: rand.New(rand.NewPCG(uint64(*seed), 0))}
	m.now, m.end = m.start.Add(-5*time.Second), m.start.Add(*length)
	for range p.Workload.CommunityPeers {
		m.peers = append(m.peers, &peer{estimate: hostRate * (0.9 + 0.25*m.luck.Float64())})
	}
	hosts, members := make([][]*part, len(p.Spaces)), make([]int, len(p.Spaces))
	for id, space := range p.Spaces {
		members[id] = len(p.Readers(space.Root, plan.SetUp))
		hosts[id] = m.place(p, plan.SpaceID(id), members[id])
	}
	content := plan.NewContent(p, check.Marker)
	for id, planned := range p.Writes {
		if !planned.Timed() {
			continue
		}
		scope := p.ScopeOf(plan.WriteID(id))
		space, size := p.Scopes[scope].Space, content.AddedSize(plan.WriteID(id))
		w := &write{space: int(space), bytes: int(framing * float64(size)), timed: size <= 64<<10, at: m.start.Add(planned.At)}
		w.share, m.writes = float64(len(p.Readers(scope, plan.SetUp)))/float64(members[space]), append(m.writes, w)
		first := hosts[space][0]
		if members[space] > crowdedMembers {
			first = hosts[space][m.luck.IntN(len(hosts[space]))]
		}
		m.after(w.at.Sub(m.now)+seconds(float64(w.bytes)/deviceUp)+oneWay, func() { first.take(w, nil) })
	}
	return m
}

func (m *model) report() {
	figures := func(name string, wanted func(*write) bool) {
		var took []time.Duration
		for _, w := range m.writes {
			if wanted(w) && !w.last.IsZero() {
				took = append(took, w.last.Sub(w.at))
			}
		}
		slices.Sort(took)
		at := func(q float64) int64 { return took[int(q*float64(len(took)))].Milliseconds() }
		fmt.Printf("%s %d %d %d; ", name, at(0.5), at(0.9), at(0.99))
	}
	figures("small", func(w *write) bool { return w.timed })
	figures("top 3", func(w *write) bool { return w.timed && w.space < 3 })
	figures("large", func(w *write) bool { return !w.timed })
	var uses []float64
	for _, p := range m.peers {
		uses = append(uses, 100*p.sent/hostRate/length.Seconds())
	}
	slices.Sort(uses)
	fmt.Printf("use %.0f %.0f %.0f; moves %d\n", uses[0], uses[len(uses)/2], uses[len(uses)-1], m.moves)
	small := slices.DeleteFunc(slices.Clone(m.writes), func(w *write) bool { return !w.timed || w.last.IsZero() })
	slices.SortFunc(small, func(a, b *write) int { return int(b.last.Sub(b.at) - a.last.Sub(a.at)) })
	for _, w := range small[:*slow] {
		fmt.Printf("%5.1f s, space %d, %d KB: %d ms, %s\n", w.at.Sub(m.start).Seconds(), w.space+1, w.bytes/1000, w.last.Sub(w.at).Milliseconds(), w.lastBy)
	}
}
