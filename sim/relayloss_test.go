package sim

import (
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

func TestRelaysAreUsedAgainAsSoonAsTheyAnswer(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 60, 4)
	s.breaks()
	// The hosts settle on three relays, with 34 copies or so, or on four, with 39. Both are as quick, and they leave neither for the other.
	before := min(s.sentBy(s.relays), 34)
	w.net.split(s.relays...)
	for range 8 {
		s.edit(2*time.Second, s.readers...)
	}
	w.net.heal()
	for range 12 {
		s.edit(time.Second, s.readers...)
	}
	if relayed := s.sentBy(s.relays); before == 0 || relayed < before*3/4 {
		t.Errorf("the relays send %d copies, and sent %d before", relayed, before)
	}
	s.edit(70*time.Millisecond, s.readers...)
}

// The other hosts hint at a write that the primary cannot store yet, so no relay of the primary's can have it.
func TestNoRelayIsBlamedForWhatItsHostLacks(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 60, 4)
	count := w.onSend
	w.onSend = func(from, to *peer, m protocol.Message) {
		if m, ok := m.(*protocol.FeedFrom); ok && m.Failed != (identity.DeviceID{}) {
			t.Errorf("%s gives up its carrier", from.name)
		}
		count(from, to, m)
	}
	if s.breaks(); s.sentBy(s.relays) == 0 {
		t.Fatal("no host uses carriers")
	}
	primary := s.primary()
	w.net.withhold = func(from *end, frame []byte) bool { return from.other.owner == primary && len(frame) > 10_000 }
	s.edit(10*time.Second, s.readers...)
}

// Readers forget their carriers when they turn to another host, so the first must name them again when they come back.
func TestReadersThatReturnToAHostAreHandedToCarriersAgain(t *testing.T) {
	slow.Test(t)
	_, s := newStory(t, 60, 12)
	primary := s.primary()
	s.breaks()
	s.breaks()
	before := s.copies[primary]
	primary.pause(time.Second)
	for range 70 {
		s.edit(5*time.Second, s.readers...)
	}
	if after := s.copies[primary]; before == 0 || after > 2*before {
		t.Errorf("the host sends %d copies of a write, and sent %d before it stalled", after, before)
	}
}
