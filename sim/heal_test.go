package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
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

func TestAHostIsNotCurrentOnTheWordOfOneThatOnlyHintedAtAnImport(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(45 * time.Second) // The routine comparisons are over.
	n.watch()
	primary := n.primaryOf(n.ada)
	late := n.hosts[(slices.Index(n.hosts, primary)+1)%3]
	said := false
	w.net.withhold = func(from *end, frame []byte) bool { // To the late host, the primary's queue looks endless.
		number, m, err := protocol.Decode(frame)
		if _, isItem := m.(*protocol.Item); err == nil && !isItem || from.owner != primary || from.other.owner != late {
			return false
		}
		if !said {
			said = true
			lagging := protocol.Ready | protocol.Witness | protocol.Saving | protocol.Current | protocol.Lagging
			from.transmit(bytes.Join(protocol.Encode(number, &protocol.Update{Standing: lagging}), nil))
		}
		return true
	}
	photo := n.writeSized(n.ada, "photo", 600_000)
	w.run(15 * time.Second) // The watch checks every answer meanwhile.
	if !photo.isSaved() || late.stored[photo.entry.Version] != 0 {
		t.Fatal("the late host was not left behind, so the test shows nothing")
	}
	w.net.withhold = nil
	n.converge(time.Minute)
}
