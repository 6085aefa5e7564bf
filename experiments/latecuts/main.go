// Command latecuts searches every run of a small model for a way to judge a late cut wrongly.
//
// R removes someone, and L is a cut that they sign. Each of three hosts gets the two in any order or not
// at all, and signs votes at any time. The hosts may also shrink to the first one, with the votes of most of them.
// A judge may hold any one vote that each host ever signed, however stale.
//
// A rule fails if it calls L void though L was confirmed, which gives access back wrongly; or if it cannot
// call L void from all the votes though L was signed after R was confirmed. See journal/late-cuts.md.
package main

import (
	"fmt"
	"math/bits"
)

const hosts = 3

// view is what a host holds, and so what a vote of its says.
type view uint8

const (
	hasR view = 1 << iota
	hasL
	withholdsL
	afterChange
	views = iota
)

func (v view) supportsL() bool { return v&hasL != 0 && v&withholdsL == 0 }
func (v view) opposesL() bool  { return v&hasR != 0 && !v.supportsL() }

type state struct {
	now [hosts]view
	// signed has a bit for each view that a host has signed.
	signed                     [hosts]uint16
	signedL, lateL, confirmedL bool
}

type rule struct {
	name string
	// need is how many of so many hosts must oppose.
	need func(hosts int) int
	// namesHosts makes a vote oppose only among the hosts that it was cast among.
	namesHosts bool
	// releases makes a host stop withholding what is undecided when the hosts change.
	releases bool
}

func most(n int) int { return n/2 + 1 }

var rules = []rule{
	{"void whenever late, with no votes", func(int) int { return 0 }, true, true},
	{"one host's word", func(int) int { return 1 }, true, true},
	{"every host's vote", func(n int) int { return n }, true, true},
	{"most hosts' votes", most, false, false},
	{"and a change of hosts releases", most, false, true},
	{"and a vote names its hosts", most, true, true},
}

// count returns how many of the first n hosts have ever signed a view that passes a test.
func (s state) count(n int, test func(view) bool) int {
	var found uint
	for h := range n {
		for v := range view(1 << views) {
			if s.signed[h]&(1<<v) != 0 && test(v) {
				found |= 1 << h
			}
		}
	}
	return bits.OnesCount(found)
}

func (s state) changed() bool { return s.now[0]&afterChange != 0 }

func (r rule) void(s state) bool {
	before := func(v view) bool { return v.opposesL() && (!r.namesHosts || v&afterChange == 0) }
	after := func(v view) bool { return v.opposesL() && (!r.namesHosts || v&afterChange != 0) }
	return s.count(hosts, before) >= r.need(hosts) || s.changed() && s.count(1, after) >= r.need(1)
}

func (r rule) steps(s state) (next []state) {
	voters := hosts
	confirms := view.supportsL
	if s.changed() { // Whoever has heard of the change has R if the host does, and then leaves L to an admin.
		voters, confirms = 1, func(v view) bool { return v == hasL|afterChange }
	}
	add := func(change func(*state)) {
		t := s
		change(&t)
		next = append(next, t)
	}
	if !s.signedL {
		add(func(t *state) {
			t.signedL, t.lateL = true, s.count(voters, func(v view) bool { return v&hasR != 0 }) >= most(voters)
		})
	}
	for h := range voters {
		add(func(t *state) { t.now[h] |= hasR })
		add(func(t *state) {
			t.signed[h] |= 1 << s.now[h]
			t.confirmedL = s.confirmedL || t.count(voters, confirms) >= most(voters)
		})
		if s.signedL && s.now[h]&hasL == 0 {
			add(func(t *state) { t.now[h] = withL(s.now[h]) })
		}
	}
	for other := 1; other < voters; other++ { // The first host counts another's vote, and so has its records.
		add(func(t *state) {
			if s.now[other]&^s.now[0]&hasL != 0 {
				t.now[0] = withL(s.now[0])
			}
			if t.now[0] |= s.now[other]&hasR | afterChange; r.releases {
				t.now[0] &^= withholdsL
			}
		})
	}
	return next
}

func withL(v view) view {
	if v&hasR != 0 {
		v |= withholdsL
	}
	return v | hasL
}

func main() {
	fmt.Printf("%-36s %8s %18s %15s\n", "rule", "states", "voids a confirmed", "misses a late")
	for _, r := range rules {
		seen, revived, missed := map[state]bool{{}: true}, 0, 0
		for todo := []state{{}}; len(todo) > 0; todo = todo[1:] {
			s := todo[0]
			if s.confirmedL && r.void(s) {
				revived++
			}
			if s.lateL && !s.changed() && !r.void(s) {
				missed++
			}
			for _, t := range r.steps(s) {
				if !seen[t] {
					seen[t], todo = true, append(todo, t)
				}
			}
		}
		fmt.Printf("%-36s %8d %18d %15d\n", r.name, len(seen), revived, missed)
	}
}
