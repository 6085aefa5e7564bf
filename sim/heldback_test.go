package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
)

func TestWhatOneHostPlacedPastALateErasureReachesTheOthers(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 60_000)
	d.converge(20 * time.Second)
	d.w.net.split(d.ann)
	d.w.run(time.Minute)
	draft := d.edited(d.ann, first)
	clean := d.edited(d.ann, draft)
	d.erase(d.ann, draft, false)
	d.w.net.heal()
	d.w.net.split(d.ann, d.hosts[0])
	d.w.must(d.remove(d.owner, d.ann, d.root))
	d.w.within(time.Minute, "her host has the edit", func() bool { return d.hosts[0].has(d.id, clean.entry.Version) })
	d.ann.crash()
	d.w.net.heal()
	for _, p := range []*peer{d.hosts[1], d.hosts[2], d.owner} {
		d.w.within(time.Minute, fmt.Sprint(p, " has the edit"), func() bool { return p.has(d.id, clean.entry.Version) })
	}
}

// A host that was cut off catches up on an old write, while a large new one fills its link to a reader.
func TestAReaderIsNotCurrentBeforeItsHostHasPassedOnWhatItCaughtUpOn(t *testing.T) {
	for after := time.Duration(0); after < 1500*time.Millisecond; after += 100 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			w, n := newNewsroom(t, 3)
			host := n.primaryOf(n.ada)
			for _, p := range n.hosts {
				p.uplink.rate = mbit(8)
			}
			host.uplink.rate = mbit(1)
			w.net.split(host, n.ada)
			w.run(10 * time.Second)
			var old []*write
			for i := range 4 {
				old = append(old, n.writeSized(n.ben, fmt.Sprint("story", i), 60_000))
			}
			w.run(15 * time.Second)
			w.net.healBut(n.ada, slices.DeleteFunc(slices.Clone(w.peers), func(p *peer) bool { return p == host })...)
			w.after(after, func() { n.writeSized(n.ben, "photo", 250_000) })
			w.within(time.Minute, "she is current", func() bool { return n.ada.node.Freshness(n.id, n.root).State.Current() })
			for _, wr := range old {
				if id := wr.entry.Version; n.ada.stored[id] == 0 && !n.ada.listed[id] {
					t.Fatalf("she is current without %s", wr.entry.Path)
				}
			}
		})
	}
}

func TestAHandOverKeepsASavedVersionThatAnUnenactedErasureNames(t *testing.T) {
	d := newDesk(t, 3)
	leaving := d.hosts[2]
	first := d.story(d.ann, 60_000)
	d.converge(20 * time.Second)
	d.w.net.split(d.ann, leaving)
	d.w.run(time.Minute)
	draft := d.edited(d.ann, first)
	clean := d.edited(d.ann, draft)
	d.w.within(time.Minute, "both are saved", clean.isSaved)
	d.erase(d.ann, draft, false)
	d.w.run(10 * time.Second)
	d.ann.crash()
	d.w.must(d.remove(d.owner, d.ann, d.root))
	d.w.must(d.remove(d.owner, leaving, d.root))
	d.w.run(10 * time.Second)
	d.w.net.withhold = func(_ *end, frame []byte) bool { // The draft is far back in a queue.
		_, m, _ := protocol.Decode(frame)
		it, isItem := m.(*protocol.Item)
		return isItem && it.Item.ID == draft.entry.Version
	}
	d.w.net.heal()
	d.w.within(time.Minute, "the edit is placed without it", clean.reaches(d.owner))
	d.w.run(30 * time.Second)
	d.w.net.withhold = nil
	d.w.within(2*time.Minute, "the draft follows", func() bool { return d.owner.has(d.id, draft.entry.Version) })
}
