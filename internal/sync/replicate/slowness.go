package replicate

import (
	"math"
	"time"
)

// slowness is by how much a node's answers have lately been late, on any link that it dialled or from its own timer.
// Where CPU has run out all are, and no link's own history says so in time. A node that then gave up on
// its peers, dialled others and asked again would add to the load that made them late.
type slowness struct {
	late time.Duration
	at   time.Time
}

func (sl *slowness) faded(now time.Time) time.Duration {
	return time.Duration(float64(sl.late) * math.Exp2(-float64(now.Sub(sl.at))/float64(slownessHalfLife)))
}

// observe takes an answer that did come, so late. Silence proves nothing, so a peer that is cut off grows no more patient.
func (sl *slowness) observe(now time.Time, late time.Duration) {
	if was := sl.faded(now); late > was {
		sl.late, sl.at = (was+late)/2, now
	}
}

// slack is how long any answer may take just now before its absence means something.
func (n *Node) slack() time.Duration {
	return min(max(0, 4*(n.watch.slowness.faded(n.now)-usualLateness)), abandonedAfter/2)
}

// Slack is how much longer than usual anything from another peer may take just now.
func (n *Node) Slack() time.Duration {
	n.lock()
	defer n.unlock()
	return n.slack()
}
