package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// census counts the messages that some peers send and receive.
type census struct {
	sent map[string]int
	// packets counts the moments at which they write to a link, and bytes all that crosses their links.
	packets, bytes int
}

// What a connection adds to each frame, and TLS to each packet.
const frameOverhead, packetOverhead = 4, 22

func (w *world) census(counted func(*peer) bool) *census {
	c, last := &census{sent: map[string]int{}}, map[[2]*peer]time.Time{}
	w.onFrame = func(from, to *peer, m protocol.Message, size int) {
		packets := 0
		if way := [2]*peer{from, to}; !last[way].Equal(w.now) {
			last[way], packets = w.now, 1
		}
		if counted(from) {
			c.sent[describe(m)]++
			c.packets += packets
		}
		if counted(from) || counted(to) {
			c.bytes += size + frameOverhead + packets*packetOverhead
		}
	}
	return c
}

func (c *census) per(units float64) (text string) {
	all := 0
	for _, name := range slices.SortedFunc(maps.Keys(c.sent), func(a, b string) int { return cmp.Or(c.sent[b]-c.sent[a], cmp.Compare(a, b)) }) {
		all += c.sent[name]
		text += fmt.Sprintf(" %s %.2f", name, float64(c.sent[name])/units)
	}
	return fmt.Sprintf("%.0f B, %.2f packets, %.2f messages:%s", float64(c.bytes)/units, float64(c.packets)/units, float64(all)/units, text)
}

// TestUpkeep logs what many small spaces cost, each on five of twenty hosts. A few have most of the writes, and one reader is in eleven.
func TestUpkeep(t *testing.T) {
	slow.Test(t)
	const writes, busy, quiet = 1200, 30 * time.Second, time.Minute
	w := newWorld(t, *trialSeed)
	var hosts, people []*peer
	for i := range 20 {
		hosts = append(hosts, w.host(fmt.Sprint("host", i)))
	}
	for i := range 80 {
		people = append(people, w.person(fmt.Sprint("person", i)))
	}
	some := func(of []*peer, n int) (chosen []*peer) {
		for _, i := range w.rand.Perm(len(of))[:n] {
			chosen = append(chosen, of[i])
		}
		return chosen
	}
	reader, spaces, teams := w.person("reader"), make([]*space, 30), make([][]*peer, 30)
	for i := range spaces {
		if teams[i] = some(people, 10); i < 11 {
			teams[i] = append(teams[i], reader)
		}
		spaces[i] = w.space(teams[i][0], some(hosts, 5)...)
		spaces[i].staff(teams[i][1:]...)
		spaces[i].save(teams[i][0], spaces[i].root, "first")
	}
	w.run(quiet)

	counted, made, took := w.census(func(p *peer) bool { return p.community }), []*write(nil), []time.Duration(nil)
	for n := range writes {
		i, author := int(math.Pow(w.rand.Float64(), 2)*float64(len(spaces))), w.rand.IntN(10)
		w.after(drawBetween(w.rand, 0, busy), func() {
			wr := spaces[i].write(teams[i][author], spaces[i].root, fmt.Sprint("story", n))
			made = append(made, wr)
			var look func()
			look = func() {
				if wr.savedAndReaches(teams[i]...)() {
					took = append(took, w.now.Sub(wr.madeAt))
				} else {
					w.after(5*time.Millisecond, look)
				}
			}
			look()
		})
	}
	w.run(busy + 2*time.Second)
	t.Log("hosts, for each write:", counted.per(writes))
	w.run(quiet)
	if len(took) < writes || slices.ContainsFunc(made, func(wr *write) bool { return wr.state() != replicate.Replicated }) {
		t.Fatalf("%d of %d writes reached everyone, or some are not on every host", len(took), writes)
	}
	slices.Sort(took)
	t.Logf("delivered to all: p50 %v, p99 %v", took[writes/2], took[writes*99/100])

	counted = w.census(func(p *peer) bool { return p.community })
	w.run(quiet)
	t.Log("an idle host, each second:", counted.per(quiet.Seconds()*float64(len(hosts))))
	counted = w.census(func(p *peer) bool { return p == reader })
	w.run(quiet)
	t.Log("an idle device in 11 spaces, each second:", counted.per(quiet.Seconds()))
}
