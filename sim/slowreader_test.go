package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// Its echoes are as late as those of a reader that is cut off. If its relay gave up on it, it would have to ask its host for each version.
func TestAReaderThatIsFarBehindKeepsItsPlaceInItsRelaysFeed(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 60, 4)
	s.breaks()
	var reader, relay *peer
	fed := 0
	w.onSend = func(from, to *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Item); ok && m.Item.Kind == item.Version && m.Flags&protocol.Live != 0 && slices.Contains(s.relays, from) {
			if reader == nil {
				reader, relay = to, from
			} else if to == reader && from == relay {
				fed++
			}
		}
	}
	s.edit(time.Second, s.readers...)
	writer := s.readers[slices.IndexFunc(s.readers, func(p *peer) bool { return p != reader })]
	reader.downlink.rate = mbit(0.5)
	const writes = 800
	for range writes {
		s.writeSized(writer, "wire", 1500)
		w.run(25 * time.Millisecond)
	}
	if s.awaitAllWrites(); fed != writes {
		t.Errorf("the relay sent it %d of %d versions", fed, writes)
	}
}
