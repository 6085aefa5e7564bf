package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestAHostAddedInAPartitionDoesNotMakeTheMinorityCurrent(t *testing.T) {
	w, n := newNewsroom(t, 3)
	senior, added := n.hosts[0], w.host("added")
	w.net.split(senior, added, n.owner)
	w.must(n.grant(n.owner, added, n.root, authority.Hold))
	w.run(6 * time.Second)
	for i := range 20 {
		n.writeSized(n.ada, fmt.Sprint("story", i), 60_000)
	}
	w.run(15 * time.Second)
	for _, p := range []*peer{n.hosts[1], n.hosts[2]} {
		p.uplink.rate = mbit(1) // The records that confirm the new host come long before the content.
	}
	for _, p := range []*peer{n.ada, n.ben, n.cam} {
		p.crash()
	}
	w.net.heal()
	w.within(time.Minute, "both are current", func() bool {
		current := 0
		for _, p := range []*peer{senior, added} {
			if !p.node.Freshness(n.id, n.root).State.Current() {
				continue
			}
			for _, wr := range n.writes {
				if p.stored[wr.entry.Version] == 0 {
					t.Fatalf("%s calls itself current without %s, which two of the three hosts had", p, wr.entry.Path)
				}
			}
			current++
		}
		return current == 2
	})
}
