package sim

import (
	"testing"
	"time"

	"harborline/internal/sync/protocol"
)

// A host could match a reporter's alias with their everyday key by the error of the one clock that both use.
func TestADevicesVoteDoesNotShowItsClock(t *testing.T) {
	type stamp struct {
		at     int64
		serial uint64
	}
	vote := func(skew time.Duration) (first stamp) {
		w, n := newBureau(t, 3)
		n.ada.crash()
		n.ada.skew = skew
		n.ada.start()
		w.onSend = func(from, _ *peer, m protocol.Message) {
			if m, ok := m.(*protocol.Votes); ok && from == n.ada && first == (stamp{}) {
				for _, v := range m.List {
					if v.Voter == n.ada.id {
						first = stamp{v.At.UnixNano(), v.Serial}
					}
				}
			}
		}
		n.setLease(n.owner, 30)
		w.within(time.Minute, "Ada says that she has heard of the shorter lease", func() bool { return first != stamp{} })
		return first
	}
	if right, fast := vote(0), vote(7*time.Second); right != fast {
		t.Errorf("with a right clock the vote has %v, and with a fast one %v", right, fast)
	}
}
