package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// Nearly every community peer hosts some space with relays at hand. If all kept a reserve for it, hosts would find no relay worth using.
func TestARelayKeepsAReserveOnlyForACrowdThatItCouldNotServe(t *testing.T) {
	slow.Test(t)
	w, s := tellStory(newWorld(t, 1), 1, 25, 4)
	both := s.relays[0]
	own := &story{space: w.space(w.person("other owner"), both)}
	own.grantRelay(s.relays[1])
	for i := range 25 {
		own.readers = append(own.readers, w.person(fmt.Sprint("other reader", i)))
	}
	own.staff(own.readers...)
	taken := -1.0
	w.onSend = func(from, to *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Load); ok && from == both && to == s.hosts[0] {
			taken = float64(m.Taken) / mbit(100)
		}
	}
	w.run(2 * time.Second)
	if s.breaks(); taken > 0.1 {
		t.Errorf("with a quiet space of its own, it says that %.0f%% of its uplink is taken", 100*taken)
	}
	for i := range 60 {
		own.writeSized(own.readers[0], fmt.Sprint("photo", i), 60_000)
		w.run(80 * time.Millisecond)
		if i%5 == 0 {
			s.writeSized(s.readers[0], fmt.Sprint("note", i), 50_000)
		}
	}
	if taken < 0.25 {
		t.Errorf("with a crowd, it says that %.0f%% is taken", 100*taken)
	}
}
