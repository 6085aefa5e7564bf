package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// TestBurstSchedules has bursts of writes overrun the links of one busy space. Nothing fails, and every answer must stay honest.
func TestBurstSchedules(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playBursts(t, seed) })
	}
}

func playBursts(t *testing.T, seed uint64) {
	t.Helper()
	w := newWorld(t, seed)
	_, s := tellStory(w, pick(w, []int{3, 3, 4, 5}), 12, pick(w, []int{0, 3}))
	for _, p := range w.peers {
		if p.community {
			p.uplink.rate, p.downlink.rate = mbit(pick(w, []float64{1, 2, 4})), mbit(pick(w, []float64{2, 4, 20}))
		} else {
			p.uplink.rate, p.downlink.rate = mbit(2), mbit(pick(w, []float64{1, 10, 10}))
		}
	}
	s.watch()
	for range 3 {
		gap := pick(w, []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond})
		for range 60 {
			_, _ = s.tryWrite(pick(w, s.readers), s.root, fmt.Sprint("doc", w.rand.IntN(20)), pick(w, []int{500, 10_000, 10_000, 60_000}))
			w.run(w.between(0, gap))
		}
		w.run(w.between(0, 15*time.Second))
	}
	w.run(20 * time.Second)
}

// A version that has twice waited in vain no longer keeps its copy from being current. That must end when what it needs does come.
func TestAVersionThatWasDroppedIsMissedOnceItsParentComes(t *testing.T) {
	w, n := newNewsroom(t, 1)
	var deliverParent func()
	w.net.withhold = func(from *end, frame []byte) bool {
		_, m, _ := protocol.Decode(frame)
		it, ok := m.(*protocol.Item)
		if !ok || from.other.owner != n.ada || it.Item.Kind != item.Version || len(it.Item.Parents) > 0 {
			return false
		}
		deliverParent = func() { from.transmit(frame) }
		return true
	}
	parent, child := n.save(n.ben, n.root, "story"), n.save(n.ben, n.root, "story")
	w.within(time.Minute, "the child is sent again", func() bool { return n.ada.received[child.entry.Version] > 1 })
	w.run(12 * time.Second)
	deliverParent()
	w.within(time.Second, "the parent comes", parent.reaches(n.ada))
	w.within(5*time.Second, "the child follows", func() bool {
		if n.ada.stored[child.entry.Version] == 0 && n.ada.node.Freshness(n.id, n.root).State.Current() {
			t.Fatal("Ada calls her copy current without the child")
		}
		return child.reaches(n.ada)()
	})
}
