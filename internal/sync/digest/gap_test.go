package digest

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBoundedStepsFindTheSameDifferenceAndNameFew(t *testing.T) {
	all, r := clock(20_000), rand.New(rand.NewPCG(1, 2))
	for name, keeps := range map[string]func(i int) bool{
		"nothing":  func(int) bool { return false },
		"a prefix": func(i int) bool { return i < 3000 },
		"a few":    func(int) bool { return r.IntN(2000) == 0 },
		"the ends": func(i int) bool { return i < 500 || i > 19_000 },
	} {
		var kept, want, got []key
		for i, k := range all {
			if keeps(i) {
				kept = append(kept, k)
			} else {
				want = append(want, k)
			}
		}
		sides, named := [2]*Set{setOf(all), setOf(kept)}, map[[32]byte]bool{}
		var gaps []Gap
		for turn, msg := 0, sides[1].Probe(); msg != nil; turn++ {
			reply, lacks, err := sides[turn%2].BoundedStep(msg, 100)
			if err != nil {
				t.Fatal(err)
			}
			for _, id := range lacks.IDs {
				named[id] = true
			}
			msg, gaps = reply, append(gaps, lacks.Gaps...)
		}
		for _, k := range all {
			if named[k.id] || slices.ContainsFunc(gaps, func(g Gap) bool { return g.Has(k.rank, k.id) }) {
				got = append(got, k)
			}
		}
		if !slices.Equal(got, want) || len(named) > len(want)/10 {
			t.Errorf("against %s it finds %d of %d, and names %d", name, len(got), len(want), len(named))
		}
	}
}
