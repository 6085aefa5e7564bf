package check

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// someOf returns random keys, and every second one of them.
func someOf(n int) (all []key, some map[key]bool) {
	r, some := rand.New(rand.NewPCG(uint64(n), 1)), map[key]bool{}
	for i := range n {
		if all = append(all, r.Uint64()); i%2 == 0 {
			some[all[i]] = true
		}
	}
	return all, some
}

func TestASketchGivesBackItsSet(t *testing.T) {
	for _, n := range []int{0, 1, 40, 3070, 20_000} {
		all, some := someOf(n)
		for _, expected := range []int{n, n / 2} {
			s := newSketch(some, expected)
			in, unsure := s.members(all)
			if slices.Sort(in); len(unsure) > 0 || !slices.Equal(in, slices.Sorted(maps.Keys(some))) || 8*len(s) > 8+n {
				t.Errorf("%d words give %d of %d keys, and are unsure of %d", len(s), len(in), len(some), len(unsure))
			}
		}
	}
}

func TestNothingIsCalledLostWhileADiskIsUncounted(t *testing.T) {
	all, some := someOf(10 * maxCandidates)
	for why, names := range map[string][]key{"too many candidates": all, "keys that nobody names": all[:2]} {
		stock, misses := newStock(), []Miss{{Version: all[1]}}
		*stock.bin(0) = Bin{Others: names, Sets: []Set{{Sketch: newSketch(some, 1), Disks: 1}}}
		if got := newInventory([]Summary{{Whereabouts: Whereabouts{misses, stock}}}).findFates(misses)[0]; got.Fate != Unknown || got.Uncounted != 1 {
			t.Errorf("with %s: %+v", why, got)
		}
	}
}
