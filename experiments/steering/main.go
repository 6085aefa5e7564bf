// Steering plays the planner that package tree replaced, for the hosts of three large spaces that share their relays. The spaces are
// quiet for ten seconds and then busy, and each host hears of the relays' loads a step or two late.
//
//	go -C experiments run ./steering
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/experiments/steering/fanout"
)

const (
	spaces, relays  = 3, 49
	quietFor, steps = 10, 70
	runs            = 12
	// capacity and quietRate are in bytes a second.
	capacity, quietRate = 100e6 / 8, 4096
	// overloaded is the share of an uplink above which its queue is long.
	overloaded = 0.85
)

var (
	// readers has each host's readers. Host h belongs to space h % spaces.
	readers = [...]int{32, 62, 90, 60, 95, 64, 65, 46, 62, 35, 44, 44, 64, 54, 46}
	rates   = [spaces]float64{330e3, 400e3, 480e3}
)

// shares says how many of each host's readers each relay has.
type shares [len(readers)][relays]int

// problem describes the relays, in a host's own order, as they were at a step.
func problem(host int, order []int, heard *shares, heardAt int, present fanout.Plan) (carriers []fanout.Carrier) {
	for i, relay := range order {
		c := fanout.Carrier{Uplink: fanout.Uplink{Capacity: capacity, Free: capacity}, Hop: 20 * time.Millisecond,
			Readiness: fanout.Called + fanout.Readiness(min(present[i], 1))}
		for other := range readers {
			switch n := heard[other][relay]; {
			case other == host:
			case other%spaces == host%spaces:
				c.Busy += n
			case heardAt < quietFor:
				c.Free, c.StandingBy = c.Free-float64(n)*quietRate, c.StandingBy+n
			default:
				c.Free -= float64(n) * rates[other%spaces]
			}
		}
		carriers = append(carriers, c)
	}
	return carriers
}

// play returns the shares after each step.
func play(luck *rand.Rand) []shares {
	var pacers [len(readers)]fanout.Pacer
	pools := [spaces][]int{luck.Perm(relays), luck.Perm(relays), luck.Perm(relays)}
	history := make([]shares, steps+1)
	for step := range steps {
		for host, count := range readers {
			pool, first := pools[host%spaces], host/spaces*10
			order, present := slices.Concat(pool[first:], pool[:first]), make(fanout.Plan, relays)
			for i, relay := range order {
				present[i] = history[step][host][relay]
			}
			own, traffic := float64(capacity), fanout.Traffic{Size: 35e3, Rate: rates[host%spaces]}
			if step < quietFor { // A host has yet to find out how fast it is.
				own, traffic = float64(25+host*7%30)*1e6/8, fanout.Traffic{}
			}
			p := fanout.Problem{Traffic: traffic, Own: fanout.Uplink{Capacity: own, Free: own}, Readers: count}
			heardAt := max(0, step-luck.IntN(2))
			p = p.Expecting().With(problem(host, order, &history[heardAt], heardAt, present))
			for i, n := range pacers[host].Choose(time.Unix(int64(step+1), 0), luck, p, present) {
				history[step+1][host][order[i]] = n
			}
		}
	}
	return history[1:]
}

// use returns the share of each relay's uplink that busy spaces would take.
func (s *shares) use() (use [relays]float64) {
	for host := range s {
		for relay, n := range s[host] {
			use[relay] += float64(n) * rates[host%spaces] / capacity
		}
	}
	return use
}

func main() {
	over, atStart := 0, 0.0
	for seed := range uint64(runs) {
		history := play(rand.New(rand.NewPCG(seed, 2)))
		first := history[quietFor-1].use()
		atStart += slices.Max(first[:])
		for _, s := range history[quietFor:] {
			use := s.use()
			over += len(slices.DeleteFunc(use[:], func(u float64) bool { return u <= overloaded }))
		}
	}
	fmt.Printf("busiest relay as the writes begin: %.0f%%; seconds that some relay is overloaded, summed: %.0f\n", 100*atStart/runs, float64(over)/runs)
}
