package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// chance is a world's randomness. What people and faults do is drawn apart from what the network and
// the disks do, so that a seed keeps its faults when a change of protocol sends one frame more.
type chance struct {
	// rand draws the machines, what people do, and the faults.
	rand *rand.Rand
	// traffic draws the delay and loss of each packet, and the length of each fsync.
	traffic *rand.Rand
	// actions seeds rand anew for each action of a schedule.
	actions *rand.Rand
}

// foundWithOneGenerator are the seeds in found_test.go, and two more that found bugs. They show their bugs only if one generator draws everything.
var foundWithOneGenerator = []uint64{731, 1646, 2888, 9030}

func newChance(seed uint64) chance {
	stream := func(n uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, n)) }
	if only := stream(1); slices.Contains(foundWithOneGenerator, seed) {
		return chance{rand: only, traffic: only}
	}
	return chance{rand: stream(1), traffic: stream(3), actions: stream(4)}
}

// nextAction makes the draws that follow independent of how many came before, which depends on the peers' state.
func (c *chance) nextAction() {
	if c.actions != nil {
		c.rand = rand.New(rand.NewPCG(c.actions.Uint64(), c.actions.Uint64()))
	}
}

func drawBetween(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)+1))
}

func (c *chance) between(least, most time.Duration) time.Duration {
	return drawBetween(c.rand, least, most)
}

func pick[T any](w *world, list []T) T { return list[w.rand.IntN(len(list))] }

func TestOtherTrafficLeavesASeedItsFaults(t *testing.T) {
	var faults [2][]string
	var bytesIn [2]int
	for i := range faults {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			r := newSchedule(t, 7, 0, brief)
			w, began := r.w, r.w.now
			w.net.delay += time.Duration(i) * 7 * time.Millisecond
			r.alsoAct = func() {
				down := slices.DeleteFunc(slices.Clone(w.peers), (*peer).running)
				faults[i] = append(faults[i], fmt.Sprint(w.now.Sub(began), down, len(w.net.cut)))
			}
			r.play()
			bytesIn[i] = r.owner.bytesIn
		})
	}
	if bytesIn[0] == bytesIn[1] || !slices.Equal(faults[0], faults[1]) {
		t.Errorf("the owner got %d bytes, and the faults were\n%q\n%q", bytesIn, faults[0], faults[1])
	}
}
