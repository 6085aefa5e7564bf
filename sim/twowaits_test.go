package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// A busy machine has made everyone patient. A host then loses its fellows, and its way to a reader fails just as it would say so.
func TestADeviceDoubtsWithinTenSecondsThoughItsHostWasPatientToo(t *testing.T) {
	for phase := time.Duration(0); phase < 3*time.Second; phase += 500 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			w, n := settledNewsroom(t, 3)
			host := n.primaryOf(n.ben)
			w.net.cut[[2]*peer{n.ada, host}], w.net.cut[[2]*peer{host, n.ada}] = true, true // She writes through another.
			for range 4 {
				for _, p := range w.peers {
					p.pause(3500 * time.Millisecond)
				}
				w.run(3700 * time.Millisecond)
			}
			w.run(time.Second + phase)
			if got := n.status(n.ben).State; got != replicate.Synced {
				t.Fatalf("the reader is %v, so the test shows nothing", got)
			}
			w.net.split(host, n.ben)
			lost := false
			w.net.withhold = func(from *end, frame []byte) bool {
				if from.owner != host || from.other.owner != n.ben {
					return false
				}
				update, is := decoded[*protocol.Update](frame)
				lost = lost || is && update.Standing&protocol.Current == 0
				return lost
			}
			wr := n.write(n.ada, n.root, "story")
			w.within(3*time.Second, "most hosts have the write", func() bool {
				return !slices.ContainsFunc(n.hosts, func(h *peer) bool { return h != host && !wr.currentOn(h) })
			})
			w.run(10 * time.Second)
			if n.ben.node.Freshness(n.id, n.root).State.UpToDate() {
				t.Error("10 s later, the reader calls itself current without it")
			}
		})
	}
}

// Every answer takes well over a second, and all come.
func TestSlowAnswersAloneLeaveADeviceInSync(t *testing.T) {
	w, n := settledNewsroom(t, 3)
	for w.net.delay < 750*time.Millisecond {
		w.net.delay += 50 * time.Millisecond
		w.run(4 * time.Second)
	}
	doubts := func(p *peer) bool { return !p.node.Freshness(n.id, n.root).State.UpToDate() }
	if w.until(2*time.Minute, func() bool { return slices.ContainsFunc(w.peers, doubts) }) {
		t.Errorf("%s doubts its copy", w.peers[slices.IndexFunc(w.peers, doubts)])
	}
}
