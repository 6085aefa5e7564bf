package uplink

import (
	"math"
	"slices"
	"testing"
)

// shares serves requests that never end, and returns the share of the bytes that each gets.
func shares(waiting []Request) []float64 {
	var q Queue
	got, all := make([]float64, len(waiting)), 0.0
	for range 8000 {
		best := 0
		for i, r := range waiting {
			if q.Before(r, waiting[best]) {
				best = i
			}
		}
		q.Serve(waiting[best])
		got[best], all = got[best]+float64(waiting[best].Bytes), all+float64(waiting[best].Bytes)
	}
	for i := range got {
		got[i] /= all
	}
	return got
}

func TestAnyNumberOfBacklogsGetOneShareTogether(t *testing.T) {
	for _, live := range []Class{Late, Fellow, Upstream, Large} {
		for _, backlog := range []Class{Stock, CatchUp} {
			for _, count := range []int{1, 20} {
				waiting := []Request{{Class: live, Flow: new(Flow), Bytes: 3000}}
				for range count {
					waiting = append(waiting, Request{Class: backlog, Flow: new(Flow), Bytes: 2000})
				}
				if got := shares(waiting)[1:]; math.Abs(slices.Min(got)*float64(count*backlogShare)-1) > 0.1 || slices.Max(got) > 1.1*slices.Min(got) {
					t.Errorf("beside class %d, %d backlogs of class %d get %.3f", live, count, backlog, got)
				}
			}
		}
	}
}

func TestSmallWritesShareTheUplinkOnlyWhileTheyAreBehind(t *testing.T) {
	small, parents := Request{Class: Small, Flow: new(Flow), Bytes: 1000}, Request{Class: Fellow, Flow: new(Flow), Bytes: 1000}
	if got := shares([]Request{small, parents}); got[0] != 1 {
		t.Errorf("writes that are on time get %.2f", got[0])
	}
	small.Waited = lateAfter
	for _, spaces := range []int{1, 100} {
		waiting := []Request{small, {Class: CatchUp, Flow: new(Flow), Bytes: 1000}}
		for range spaces {
			waiting = append(waiting, Request{Class: Fellow, Flow: new(Flow), Bytes: 1000})
		}
		if got := shares(waiting); math.Abs(got[0]-(1-1.0/restShare)) > 0.02 || slices.Min(got) == 0 || 1-got[0]-got[1] < 0.2 {
			t.Errorf("late writes, a backlog and the parents of %d spaces get %.3f", spaces, got)
		}
	}
}
