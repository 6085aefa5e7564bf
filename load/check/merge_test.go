package check

import (
	"encoding/json"
	"math/rand/v2"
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
		s.pack()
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

func TestEverySpaceIsComparedHoweverManyAMachineHas(t *testing.T) {
	const spaces = 9000
	summaries := []Summary{{Machines: 2}, {Machine: 1, Machines: 2}}
	for i := range summaries {
		s := &summaries[i]
		for space := range uint64(spaces) {
			s.spaces = append(s.spaces, spaceDigest{Space: space, Here: 1, Records: uint32(i), Scopes: make([]scopeDigest, 3)})
		}
		s.pack()
	}
	if r := Merge(summaries).Checks[ExactHoldings]; r.Violations != spaces {
		t.Errorf("%d of %d differences were found", r.Violations, spaces)
	}
}

func TestManyUnconfirmedWritesLeaveAVerdict(t *testing.T) {
	const saved = key(0xabcdef0100000005)
	for hosted, want := range map[bool]Verdict{true: Pass, false: Fail} {
		summaries := twoMachines(func(a, b *spaceDigest) {
			r, first := rand.New(rand.NewPCG(1, 2)), &a.Scopes[0]
			for i := range 2 * maxDoubtful {
				k := r.Uint32()
				first.Doubtful, first.Held = append(first.Doubtful, k), first.Held+k*uint32(i%2)
			}
			b.Scopes[0].Held = first.Held
		})
		author, host := newStock(), newStock()
		author.bin(versionsBin(8, 0)).Saved = []key{saved}
		if hosted {
			host.bin(versionsBin(8, 0)).add(Set{Sketch: sketch{saved}, Hosts: 1, Disks: 1})
		}
		summaries[0].Whereabouts.Stock, summaries[1].Whereabouts.Stock = author, host
		if r := Merge(summaries).Checks[NothingLost]; r.Verdict != want || !hosted && (len(r.Unread) != 1 || r.Unread[0].Fate != Lost) {
			t.Errorf("hosted=%t gives %+v", hosted, r)
		}
	}
}
