package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// The readers lose their relays, and each asks a slow host for the writes that it misses, one at a time.
// The host needs ten seconds to send all those copies, but no time to list them. The readers cannot reach each other, so only the host can answer.
func TestAHostWithAFullUplinkListsAMissedWriteAtOnce(t *testing.T) {
	slow.Test(t)
	w, s := tellStory(newWorld(t, 1), 1, 20, 4)
	w.net.apart = func(a, b *peer) bool { return !a.community && !b.community }
	host := s.hosts[0]
	host.restartWith(mbit(2.8))
	host.uplink.rate = mbit(3)
	s.releaseIfWaiting(host)
	w.run(15 * time.Second)
	for range 8 {
		s.edit(10*time.Second, s.readers...)
	}
	w.net.withhold = func(from *end, frame []byte) bool {
		return slices.Contains(s.relays, from.owner) && len(frame) > 1000
	}
	var writes []*write
	asked, late := 0, 0
	w.onSend = func(from, _ *peer, m protocol.Message) {
		for _, wr := range writes {
			if m, ok := m.(*protocol.Want); ok && slices.Contains(m.IDs, wr.entry.Version) {
				asked++
				w.after(2*time.Second, func() {
					if !wr.currentOn(from) {
						late++
					}
				})
			}
		}
	}
	for i := range 3 {
		writes = append(writes, s.writeSized(s.readers[0], fmt.Sprint("doc", i), 60_000))
		w.run(500 * time.Millisecond)
	}
	for _, wr := range writes {
		w.within(30*time.Second, "every reader can read the write", wr.reaches(s.readers...))
	}
	if w.run(2 * time.Second); asked == 0 || late > 0 {
		t.Errorf("%d of %d requests for a write had no answer within 2 s", late, asked)
	}
}

func TestAWriteIsSavedAsSoonAsARestartedHostWithNoLeaseTakesIt(t *testing.T) {
	for outage := range 8 {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			w, n := newBureau(t, 1)
			host := n.hosts[0]
			for _, p := range []*peer{n.owner, n.ben, n.cam, host} {
				p.crash()
			}
			work := n.write(n.ada, n.root, "story")
			w.run(pastLease + time.Duration(outage)*time.Second)
			willing := false
			w.onSend = func(from, _ *peer, m protocol.Message) {
				update, is := m.(*protocol.Update)
				willing = willing || is && from == host && update.Standing&protocol.Saving != 0
			}
			host.start()
			w.within(time.Minute, "the host takes writes", func() bool { return willing || work.isSaved() })
			w.within(500*time.Millisecond, "it is saved", work.isSaved)
		})
	}
}
