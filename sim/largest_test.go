package sim

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/load/measure"
)

var (
	largestHosts  = flag.Int("hosts", 2, "hosts in BenchmarkLargestSpace, each with 36 readers online and 3 relays")
	largestRate   = flag.Float64("rate", 10, "its writes a second")
	largestMixed  = flag.Bool("mixed", false, "give its relays uplinks of 20, 100 and 180 Mbit/s")
	largestSeed   = flag.Uint64("seed", 1, "its seed")
	largestLatest = flag.Bool("latest", false, "have its writes keep the chunks of the latest version")
	largestSteady = flag.Bool("steady", false, "end it before its first event")
)

// busySpace is a busy space on real links: hosts and relays at 100 Mbit/s, and devices at 10 up and 50 down.
type busySpace struct {
	*story
	docs  *rand.Zipf
	edits []*timedEdit
	byID  map[item.ID]*timedEdit
	// readable has when each version was announced on each device, and since when a device has been counted on.
	readable map[*peer]map[item.ID]time.Time
	since    map[*peer]time.Time
	// chunks has, for each version, the version that added each of its chunks.
	chunks map[item.ID][]item.ID
	sent   map[string]int
	steps  map[item.ID][]measure.Step
}

type timedEdit struct {
	version item.ID
	at      time.Time
	size    int
	readers []*peer
}

const busyDocs, busyChunks, editChunks = 50, 12, 4

func newBusySpace(w *world, hosts, readers, relays int) *busySpace {
	w.noArchives = true
	_, s := tellStory(w, hosts, readers, relays)
	c := &busySpace{story: s, docs: rand.NewZipf(w.rand, 1.01, 2, busyDocs-1), byID: map[item.ID]*timedEdit{},
		readable: map[*peer]map[item.ID]time.Time{}, since: map[*peer]time.Time{}, chunks: map[item.ID][]item.ID{}, sent: map[string]int{},
		steps: map[item.ID][]measure.Step{}}
	for doc := range busyDocs {
		c.commit(s.readers[0], doc, slices.Repeat([]vault.Chunk{{Data: []byte("first")}}, busyChunks))
	}
	w.run(5 * time.Second)
	for _, p := range s.readers {
		p.uplink.rate, p.downlink.rate, c.readable[p] = mbit(10), mbit(50), map[item.ID]time.Time{}
	}
	s.capLinks(mbit(93)) // What 100 Mbit/s leaves after the packets' headers.
	w.onReadable = func(p *peer, version item.ID) { c.readable[p][version] = cmp.Or(c.readable[p][version], w.now) }
	w.onSend = nil
	w.net.withhold = func(from *end, frame []byte) bool {
		c.noteSent(from.owner, from.other.owner, frame)
		return false
	}
	w.onAudit = func(p *peer, a replicate.Audit) {
		if kind := map[replicate.AuditKind]measure.Kind{replicate.AuditArrived: measure.Arrived, replicate.AuditItem: measure.Stored}[a.Kind]; kind != 0 {
			c.steps[a.ID] = append(c.steps[a.ID], measure.Step{Kind: kind, Peer: measure.TagOf(p.id), Other: measure.TagOf(a.Peer), At: w.now.Sub(epoch)})
		}
	}
	return c
}

func (c *busySpace) noteSent(from, to *peer, frame []byte) {
	_, m, _ := protocol.Decode(frame)
	if piece, ok := m.(*protocol.Piece); ok {
		if m = (&protocol.Item{Flags: piece.Flags, Item: c.w.items[piece.ID]}); piece.More {
			defer func(steps []measure.Step) { c.steps[piece.ID] = steps }(c.steps[piece.ID]) // Only the last piece is a step.
		}
	}
	if from.community {
		c.sent[cargoOf(m)] += len(frame)
	}
	step := measure.Step{Kind: measure.Sent, Peer: measure.TagOf(from.id), Other: measure.TagOf(to.id), At: c.w.now.Sub(epoch)}
	if m, ok := m.(*protocol.Item); ok && m.Flags&protocol.Bare == 0 {
		if m.Flags&protocol.Live == 0 {
			step.ID = measure.Asked
		}
		c.steps[m.Item.ID] = append(c.steps[m.Item.ID], step)
	}
}

func cargoOf(m protocol.Message) string {
	switch m, isItem := m.(*protocol.Item); {
	case !isItem:
		return "other"
	case m.Flags&protocol.Bare != 0:
		return "listed"
	case m.Flags&protocol.Live == 0:
		return "late"
	}
	return "live"
}

func (c *busySpace) commit(by *peer, doc int, chunks []vault.Chunk) item.ID {
	defer by.settle()
	entry, err := by.vault.Commit(c.w.t.Context(), vault.Scope{Space: c.id, ID: c.root}, vault.Write{Path: fmt.Sprint("doc", doc)}, chunks)
	if err != nil { // It has only just come back.
		return item.ID{}
	}
	sources := slices.Repeat([]item.ID{entry.Version}, len(chunks))
	for i, chunk := range chunks {
		if chunk.Keep {
			sources[i] = c.chunks[c.w.items[entry.Version].Parents[0]][i]
		}
	}
	c.chunks[entry.Version] = sources
	return entry.Version
}

// counted reports whether a device has been running and in reach of another for long enough to be waited for.
func (c *busySpace) counted(p, with *peer) bool {
	return p.running() && !c.w.now.Before(c.since[p]) && !c.w.net.cut[[2]*peer{p, with}]
}

// play makes edits at random times for a while, and returns them.
func (c *busySpace) play(length time.Duration, rate float64, latest bool) []*timedEdit {
	w, first := c.w, len(c.edits)
	for end := w.now.Add(length); w.now.Before(end); w.run(time.Duration(w.rand.ExpFloat64() / rate * float64(time.Second))) {
		author, from := pick(w, c.readers), busyChunks-editChunks
		if !c.counted(author, author) {
			continue
		}
		if latest {
			from = w.rand.IntN(from + 1)
		}
		e, chunks := &timedEdit{at: w.now}, make([]vault.Chunk, busyChunks)
		for i := range chunks {
			if chunks[i] = (vault.Chunk{Keep: true, Index: i}); from <= i && i < from+editChunks {
				chunks[i] = vault.Chunk{Data: make([]byte, 32+int(min(6700*math.Exp(w.rand.NormFloat64()), 200_000)))}
				e.size += len(chunks[i].Data)
			}
		}
		e.readers = slices.DeleteFunc(slices.Clone(c.readers), func(p *peer) bool { return p == author || !c.counted(p, author) })
		if e.version = c.commit(author, int(c.docs.Uint64()), chunks); e.version != (item.ID{}) {
			c.edits = append(c.edits, e)
		}
	}
	return c.edits[first:]
}

// delivery is how long an edit took until its last reader had every chunk, and where the time went.
type delivery struct {
	took  time.Duration
	route measure.Route
}

// delivered describes the small edits, the quickest first.
func (c *busySpace) delivered(edits []*timedEdit) (list []delivery) {
	for _, e := range edits {
		var last measure.Step
		for _, p := range e.readers {
			for _, source := range c.chunks[e.version] {
				at := c.readable[p][source]
				if at.IsZero() && source == e.version {
					at = e.at.Add(time.Hour)
				}
				if at.Sub(epoch) > last.At {
					last = measure.Step{Peer: measure.TagOf(p.id), At: at.Sub(epoch)}
				}
			}
		}
		if start := e.at.Sub(epoch); e.size <= 64<<10 && last.At > 0 {
			list = append(list, delivery{last.At - start, measure.RouteOf(c.steps[e.version], last, start)})
		}
	}
	slices.SortFunc(list, func(a, b delivery) int { return cmp.Compare(a.took, b.took) })
	return list
}

// mainLegs names the legs that took a twentieth of some deliveries' time or more, with their means.
func mainLegs(list []delivery) (text string) {
	var total time.Duration
	var legs [measure.Legs]time.Duration
	for _, d := range list {
		for leg, took := range d.route.Took {
			legs[leg], total = legs[leg]+took, total+took
		}
	}
	for leg, took := range legs {
		if 20*took >= total {
			text += fmt.Sprintf("; %v %d", measure.Leg(leg), took.Milliseconds()/int64(len(list)))
		}
	}
	return text
}

// holdAll reports whether every running device has been told of all these edits.
func (c *busySpace) holdAll(edits []*timedEdit) bool {
	return !slices.ContainsFunc(c.readers, func(p *peer) bool {
		return p.running() && slices.ContainsFunc(edits, func(e *timedEdit) bool { return c.readable[p][e.version].IsZero() })
	})
}

// playUntilCurrent is play, and also returns how long it took until every device had all earlier edits.
func (c *busySpace) playUntilCurrent(length time.Duration, rate float64, latest bool) (edits []*timedEdit, took *time.Duration) {
	before, start, took := c.edits, c.w.now, new(time.Hour)
	var look func()
	look = func() {
		if c.holdAll(before) {
			*took = c.w.now.Sub(start)
		} else {
			c.w.after(250*time.Millisecond, look)
		}
	}
	look()
	return c.play(length, rate, latest), took
}

// join admits a new reader, and returns how long it takes to have a first version. It is waited for after ten seconds.
func (c *busySpace) join(p *peer) (first *time.Duration) {
	w, start, note := c.w, c.w.now, c.w.onReadable
	p.uplink.rate, p.downlink.rate, c.readable[p] = mbit(10), mbit(50), map[item.ID]time.Time{}
	first, c.since[p], c.readers = new(time.Hour), w.now.Add(10*time.Second), append(c.readers, p)
	w.onReadable = func(on *peer, version item.ID) {
		if note(on, version); on == p {
			*first = min(*first, w.now.Sub(start))
		}
	}
	w.must(c.grant(c.owner, p, c.root, authority.Write))
	return first
}

// BenchmarkLargestSpace plays a share of the largest space of workloads/real-links.json in virtual time: steady, in a
// reconnect wave, through a partition, and with a joiner. It has no TCP and no CPU time.
func BenchmarkLargestSpace(b *testing.B) {
	w, hosts := worldOf(b, *largestSeed), *largestHosts
	c := newBusySpace(w, hosts, 45*hosts, 3*hosts)
	for i, relay := range c.relays {
		if *largestMixed {
			relay.uplink.rate = mbit(0.93 * float64(20+80*(i%3)))
		}
	}
	away := c.readers[:len(c.readers)/5]
	var joined *time.Duration
	for _, p := range away {
		p.node.Commit()
		p.crash()
	}
	type phase struct {
		name    string
		edits   []*timedEdit
		current *time.Duration
	}
	var phases []phase
	play := func(name string, length time.Duration) {
		edits, current := c.playUntilCurrent(length, *largestRate, *largestLatest)
		phases = append(phases, phase{name, edits, current})
	}
	play("first", 5*time.Second)
	play("steady", 12*time.Second)
	if !*largestSteady {
		for _, p := range away {
			p.start()
			c.since[p] = w.now.Add(10 * time.Second)
		}
		play("wave", 10*time.Second)
		var side []*peer
		for i, p := range slices.Concat(c.hosts, c.relays, c.readers) {
			if i%2 == 0 {
				side = append(side, p)
			}
		}
		w.run(time.Second)
		w.net.split(side...)
		play("split", 3*time.Second)
		play("apart", 12*time.Second)
		w.net.heal()
		play("healing", 10*time.Second)
		c.readable[c.owner] = map[item.ID]time.Time{}
		c.owner.start()
		play("after that", 5*time.Second)
		joined = c.join(w.person("joiner"))
		play("joining", 20*time.Second)
	}
	w.until(time.Minute, func() bool { w.run(time.Second); return c.holdAll(c.edits) })
	for _, p := range phases {
		waits := c.delivered(p.edits)
		at := func(percent int) int64 { return waits[(len(waits)-1)*percent/100].took.Milliseconds() }
		b.Logf("%-10s %3d edits: p50 %4d, p90 %5d, slowest %5d ms; current after %v. The slowest tenth%s",
			p.name, len(waits), at(50), at(90), at(100), *p.current, mainLegs(waits[len(waits)*9/10:]))
	}
	if joined != nil {
		b.ReportMetric(float64(joined.Milliseconds()), "first-document-ms")
	}
	for cargo, bytes := range c.sent {
		b.ReportMetric(float64(bytes)/1e6, cargo+"-MB")
	}
}
