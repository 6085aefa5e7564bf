package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

func TestAPreviewBringsWhatHasYetToReachTheReadersCarrier(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 40, 6)
	for _, host := range s.hosts {
		host.previews = true
	}
	carriers := map[*peer]identity.DeviceID{}
	w.onSend = func(from, _ *peer, m protocol.Message) {
		if m, ok := m.(*protocol.FeedFrom); ok && !from.community {
			carriers[from] = m.Carrier
		}
	}
	s.capLinks(mbit(100))
	s.breaks()
	i := slices.IndexFunc(s.readers[1:], func(p *peer) bool { return carriers[p] != identity.DeviceID{} })
	if i < 0 {
		t.Fatal("no reader uses a carrier")
	}
	reader := s.readers[1+i]
	primary, carrier := newsroom{space: s.space}.primaryOf(reader), w.byID[carriers[reader]]
	reader.pause(4100 * time.Millisecond) // It compares when it wakes.
	w.run(3950 * time.Millisecond)
	w.net.cut[[2]*peer{primary, carrier}] = true
	w.net.cut[[2]*peer{carrier, reader}] = true
	wr := s.writeSized(s.readers[0], "photo", 50_000)
	s.writeSized(s.readers[0], "another", 50_000) // The host then waits for the carrier's word that the first has arrived.
	w.within(time.Second, "it wakes", reader.running)
	if !primary.has(s.id, wr.entry.Version) {
		t.Fatal("the host lacks the write, so the test shows nothing")
	}
	w.within(5*time.Second, "it is current", func() bool { return reader.node.Freshness(s.id, s.root).State.Current() })
	if !reader.has(s.id, wr.entry.Version) {
		t.Error("it is current without a write that its host had when they compared")
	}
}
