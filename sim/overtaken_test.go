package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestALaggingHostStopsSendingWhatTheOtherHasGotElsewhere(t *testing.T) {
	w, n := newNewsroom(t, 2)
	narrow, other := n.hosts[0], n.hosts[1]
	var writes []*write
	for i := range 20 {
		wr, err := n.tryWrite(n.ada, n.root, fmt.Sprint("photo", i), 200_000)
		w.must(err)
		writes = append(writes, wr)
	}
	n.converge(20 * time.Second)
	narrow.uplink.rate = mbit(1)
	narrow.restartWith(mbit(1))
	w.run(15 * time.Second)
	sent := map[item.ID]bool{}
	w.onSend = func(from, to *peer, m protocol.Message) {
		if m, isItem := m.(*protocol.Item); isItem && from == narrow && to == other {
			sent[m.Item.ID] = true
		}
	}
	for _, e := range other.ends { // Requests from before it had them.
		for _, wr := range writes {
			if e.other.owner == narrow {
				e.transmit(slices.Concat(protocol.Encode(1, &protocol.Want{IDs: []item.ID{wr.entry.Version}})...))
			}
		}
	}
	if w.run(time.Minute); len(sent) == 0 || len(sent) > len(writes)/2 {
		t.Errorf("it sent %d of the %d writes", len(sent), len(writes))
	}
}
