package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

func (s *story) primary() *peer { return newsroom{space: s.space}.primaryOf(s.readers[0]) }

// flow makes ten writes a second for a while, and returns the longest that one took to reach some readers.
func (s *story) flow(lasts time.Duration, size int, readers ...*peer) (longest time.Duration) {
	w := s.w
	w.t.Helper()
	var open []*write
	arrived := func() bool {
		for len(open) > 0 && storedBy(open[:1], readers...)() {
			longest, open = max(longest, w.now.Sub(open[0].madeAt)), open[1:]
		}
		return len(open) == 0
	}
	for i := range int(lasts / (10 * time.Millisecond)) {
		if i%10 == 0 {
			open = append(open, s.writeSized(s.readers[0], fmt.Sprint("doc", i%7), size))
		}
		w.run(10 * time.Millisecond)
		arrived()
	}
	w.within(time.Minute, "every write arrives", arrived)
	return longest
}

func TestNoReaderMovesWhileNothingChanges(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 40, 6)
	s.flow(5*time.Second, 20_000, s.readers...)
	w.onSend = func(from, to *peer, m protocol.Message) {
		switch m.(type) {
		case *protocol.FeedFrom, *protocol.Carry, *protocol.Load:
			t.Fatalf("%s sends %s a %s", from, to, describe(m))
		}
	}
	s.flow(15*time.Second, 20_000, s.readers...)
}

func TestADeadRelaysReadersWaitAboutHalfASecond(t *testing.T) {
	w, s := newStory(t, 40, 6)
	s.breaks()
	relay := s.busiest(s.relays)
	s.flow(2*time.Second, 10_000, s.readers...)
	w.net.split(relay)
	if took := s.flow(3*time.Second, 10_000, s.readers...); took > 600*time.Millisecond {
		t.Errorf("a write took %v", took)
	}
}

func TestAReaderThatLosesAllItsSourcesSoonFindsTheLastHost(t *testing.T) {
	w, s := newStory(t, 6, 0)
	s.flow(4*time.Second, 1000, s.readers...)
	for _, reader := range s.readers[1:] {
		for _, source := range (newsroom{space: s.space}).status(reader).Peers {
			w.net.link(reader, w.byID[source.Device], !source.Connected)
		}
	}
	if took := s.flow(6*time.Second, 1000, s.readers...); took > 1500*time.Millisecond {
		t.Errorf("a write took %v", took)
	}
}

func TestAReaderWhoseRelayGoesOnSoonNoticesTheLossOfItsPrimary(t *testing.T) {
	w, s := newStory(t, 40, 6)
	s.breaks()
	primary, readers := s.primary(), s.readers[1:]
	for _, reader := range readers {
		w.net.link(reader, primary, false)
	}
	s.flow(1500*time.Millisecond, 10_000)
	for _, reader := range readers {
		if (newsroom{space: s.space}).primaryOf(reader) == primary {
			t.Fatalf("%s still relies on it", reader)
		}
	}
}

func TestAWriteIsStillLiveAfterTwoHostsHaveFailedToSaveIt(t *testing.T) {
	w, s := newStory(t, 6, 0)
	s.flow(time.Second, 1000, s.readers...)
	author := s.readers[0]
	for _, source := range (newsroom{space: s.space}).status(author).Peers {
		w.net.link(author, w.byID[source.Device], !source.Connected)
	}
	w.onSend = func(from, _ *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Item); ok && from == author && m.Flags&protocol.WantReceipt != 0 && m.Flags&protocol.Live == 0 {
			t.Errorf("it is sent with the flags %b", m.Flags)
		}
	}
	s.edit(1500*time.Millisecond, s.readers...)
}
