package tree

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Five hosts offer twelve relays more than they can carry. Each hears of the others' moves a little late, and the capacities are guesses.
func TestTreesComeToRestWhenEveryUplinkIsFull(t *testing.T) {
	const hosts, relays, readers = 5, 12, 60
	for seed := range uint64(10) {
		luck := rand.New(rand.NewPCG(seed, 0))
		var trees [hosts]Tree
		var problems [hosts]Problem
		for h := range problems {
			problems[h] = problem(Traffic{Size: 44e3, Rate: 900e3}, readers, relays)
		}
		moved := 0
		for at := time.Duration(0); at < 2*time.Minute; at += 250 * time.Millisecond {
			var copies [relays]int
			for _, p := range problems {
				for i, c := range p.Carriers {
					copies[i] += c.Readers
				}
			}
			for h := range problems {
				p, before := &problems[h], Shape{}
				for i := range p.Carriers {
					c := &p.Carriers[i]
					before, c.Copies, c.Capacity = append(before, c.Readers), copies[i]-c.Readers, uplink*(0.75+luck.Float64()/2)
				}
				for i, share := range step(&trees[h], at, p) {
					if at >= time.Minute {
						moved += max(0, before[i]-share)
					}
				}
			}
		}
		if moved > 2*hosts*readers { // A minute has room for two moves of each tree.
			t.Errorf("seed %d: in the second minute, %d readers moved %d times", seed, hosts*readers, moved)
		}
	}
}

func TestATreeThatHasRestedMovesAtOnceAgain(t *testing.T) {
	var r rest
	for range 100 {
		r.noteMove(start)
	}
	if r.over(start.Add(longestRest-1)) || !r.over(start.Add(longestRest)) {
		t.Error("the pause is not the longest")
	}
	later := start.Add(mostMoves * longestRest)
	if r.noteMove(later); !r.over(later) {
		t.Error("it still pauses")
	}
}
