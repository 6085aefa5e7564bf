package check

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
)

// twoMachines share a scope. The first wrote 5, which is saved, and 7, which may be lost.
func twoMachines(edit func(first, second *spaceDigest)) []Summary {
	first := spaceDigest{Space: 8, Members: 2, Here: 1, Records: 3, Scopes: []scopeDigest{{Holds: true, Held: 5, Authored: 5, Doubtful: []uint32{7}}}}
	second := spaceDigest{Space: 8, Members: 2, Here: 1, Records: 3, Scopes: []scopeDigest{{Holds: true, Held: 5}}}
	edit(&first, &second)
	var summaries []Summary
	for i, d := range []spaceDigest{first, second} {
		s := Summary{Machine: i, Machines: 2, Checks: tally{}, spaces: []spaceDigest{d}}
		for _, id := range IDs() {
			s.Checks.pass(id)
		}
		s.fit()
		var received Summary
		if err := json.Unmarshal(must(json.Marshal(s)), &received); err != nil {
			panic(err)
		}
		summaries = append(summaries, received)
	}
	return summaries
}

func TestMergeComparesMachines(t *testing.T) {
	for _, c := range []struct {
		name  string
		edit  func(first, second *spaceDigest)
		fails ID
	}{
		{"agreement", func(_, _ *spaceDigest) {}, ""},
		{"an unconfirmed write that arrived", func(a, b *spaceDigest) { a.Scopes[0].Held, b.Scopes[0].Held = 12, 12 }, ""},
		{"different records", func(_, b *spaceDigest) { b.Records++ }, ExactHoldings},
		{"different versions", func(_, b *spaceDigest) { b.Scopes[0].Held = 0 }, ExactHoldings},
		{"a member that never heard of the space", func(_, b *spaceDigest) { *b = spaceDigest{Space: 9} }, ExactHoldings},
		{"a saved write that nobody holds", func(a, b *spaceDigest) { a.Scopes[0].Held, b.Scopes[0].Held = 0, 0 }, NothingLost},
	} {
		for id, result := range Merge(twoMachines(c.edit)).Checks {
			if want := map[bool]Verdict{true: Fail, false: Pass}[id == c.fails]; result.Verdict != want {
				t.Errorf("%s: %s is %q, want %q: %v", c.name, id, result.Verdict, want, result.Notes)
			}
		}
	}
}

func TestNothingPassesWithoutItsData(t *testing.T) {
	both := twoMachines(func(_, _ *spaceDigest) {})
	for _, summaries := range [][]Summary{nil, both[:1], {both[0], both[0]}, {{Machines: 1}}} {
		for id, verdict := range Merge(summaries).Verdicts() {
			if verdict != string(NotChecked) {
				t.Errorf("%d summaries: %s is %q", len(summaries), id, verdict)
			}
		}
	}
}

func TestASummaryFitsItsLimit(t *testing.T) {
	// 200 spaces are about one machine's share of the full-scale workload. The larger
	// case also fails every check, at length.
	for spaces, sampled := range map[int]bool{200: false, 9000: true} {
		s := Summary{Checks: tally{}}
		for _, id := range IDs() {
			s.Checks.pass(id)
			for range spaces / 1000 {
				s.Checks.fail(id, "%s", strings.Repeat("x", 1000))
			}
		}
		for range spaces {
			scope := scopeDigest{Scope: rand.Uint32(), Holds: true, Held: rand.Uint32(), Authored: rand.Uint32()}
			s.spaces = append(s.spaces, spaceDigest{Space: rand.Uint64() >> digestShift, Records: rand.Uint32(), Scopes: []scopeDigest{scope, scope, scope}})
		}
		s.fit()
		if size := len(must(json.Marshal(s))); size > MaxSummary || len(s.Digests) == 0 || (s.Sample > 0) != sampled {
			t.Errorf("%d spaces take %d bytes, sampled by %d bits", spaces, size, s.Sample)
		}
	}
}
