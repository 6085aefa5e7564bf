package colleagues

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestDevicesFindRoomInAShallowTreeThoughAFifthAreOffline(t *testing.T) {
	const devices, limit = 1000, 2
	luck := rand.New(rand.NewPCG(1, 2))
	online, children, depth := make([]bool, devices), make([]int, devices), make([]int, devices)
	crowded := 0
	for place := range devices {
		if online[place] = place == 0 || luck.IntN(5) > 0; !online[place] || place == 0 {
			continue
		}
		parents := Parents(place, limit)
		if slices.Max(parents) >= place {
			t.Fatalf("%d would try %v", place, parents)
		}
		i := slices.IndexFunc(parents, func(p int) bool { return online[p] && children[p] < limit })
		if i < 0 {
			crowded++
			continue
		}
		children[parents[i]]++
		depth[place] = depth[parents[i]] + 1
	}
	if deepest := slices.Max(depth); crowded > 0 || deepest > 24 {
		t.Errorf("%d found no room, and the tree is %d deep", crowded, deepest)
	}
}

func TestTheLimitFollowsTheTrafficAndTheUplinkButNotNoise(t *testing.T) {
	var l Limit
	now, changes := time.Unix(1e9, 0), 0
	write := func(bytes int, capacity float64) int {
		for range 1500 {
			if now = now.Add(40 * time.Millisecond); l.Add(now, bytes, func() float64 { return capacity }) {
				changes++
			}
		}
		return l.Children()
	}
	if got := write(15_000, 0); got != leastChildren {
		t.Errorf("at 3 Mbit/s, a usual uplink feeds %d", got)
	}
	if got := write(15_000, 10*usualUplink); got < 20 || got > 22 {
		t.Errorf("one that is ten times as fast feeds %d", got)
	}
	if changes = 0; write(10_000, 10*usualUplink) > 22 || changes > 0 {
		t.Errorf("a small fall in the traffic changed it %d times", changes)
	}
}
