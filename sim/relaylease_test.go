package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// No removal waits for a relay to hear of a shorter lease, so a long one must not hold for it.
func TestARelayServesByNoLongLease(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 60, 12)
	s.breaks()
	s.owner.start()
	w.run(2 * time.Second)
	_, err := s.change(s.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		r, err := g.SetLease(s.owner.device, authority.NoLease)
		return []*authority.Record{r}, err
	})
	w.must(err)
	for range 5 {
		s.edit(2*time.Second, s.readers...)
	}
	relay, sent := s.busiest(s.relays), 0
	w.onSend = func(from, _ *peer, m protocol.Message) {
		if _, isItem := m.(*protocol.Item); isItem && from == relay {
			sent++
		}
	}
	w.net.withhold = func(from *end, frame []byte) bool {
		_, renewed := decoded[*protocol.Renewed](frame)
		return renewed && from.other.owner == relay
	}
	for range 60 {
		s.edit(2*time.Second, s.readers...)
	}
	before := sent
	if s.edit(2*time.Second, s.readers...); before == 0 || sent > before {
		t.Errorf("it sent %d writes, and %d more when a minute had passed without a lease", before, sent-before)
	}
}
