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

// A relay that says it is narrow gets no readers, and so no writes that would show it otherwise.
func TestARelayTakesBackAWordThatItIsNarrow(t *testing.T) {
	slow.Test(t)
	for _, borneOut := range []bool{false, true} {
		w, s := tellStory(newWorld(t, 1), 1, 25, 4)
		both := s.relays[0]
		own := &story{space: w.space(w.person("other owner"), both)}
		for i := range 12 {
			own.readers = append(own.readers, w.person(fmt.Sprint("other reader", i)))
		}
		own.staff(own.readers...)
		var told float64
		w.onSend = func(from, to *peer, m protocol.Message) {
			if m, ok := m.(*protocol.Load); ok && from == both && to == s.hosts[0] {
				told = float64(m.Capacity)
			}
		}
		both.restartWith(0)
		both.uplink.rate = mbit(8)
		w.run(15 * time.Second)
		write := func(times int) {
			for range times {
				own.writeSized(own.readers[0], "photo", 60_000)
				w.run(time.Second)
			}
		}
		if write(1); borneOut {
			write(15)
		}
		s.writeSized(s.readers[0], "note", 50_000)
		if w.run(3 * time.Second); told == 0 || told > mbit(12) {
			t.Fatalf("at 8 Mbit/s it claims %.0f bytes a second", told)
		}
		if both.uplink.rate = mbit(100); borneOut {
			write(40)
		}
		if w.run(20 * time.Second); told != 0 && told < mbit(60) {
			t.Errorf("borne out: %v. At 100 Mbit/s it still claims %.0f bytes a second", borneOut, told)
		}
	}
}
