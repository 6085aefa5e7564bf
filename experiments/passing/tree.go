package main

import (
	"fmt"
	"slices"
	"time"
)

const (
	author, primary = 0, 1
	usualHosts      = 3
	unused          = -1
	// hop is half the round trip, and what TCP's pacing adds.
	hop = 30 * time.Millisecond
	// Uplinks, in bytes a second that are left after headers.
	communityRate, deviceRate = 100e6 / 8 * 0.96, 10e6 / 8 * 0.96
)

// tree says who sends each machine its copy.
type tree struct {
	community, size int
	parent          []int
}

func (t *tree) copyTime(sender, bytes int) time.Duration {
	rate := deviceRate
	if sender != author && sender <= t.community {
		rate = communityRate
	}
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// plan gives each reader in turn to the sender that would reach it first. Every design has the three hosts.
func (t *tree) plan(design string, machines int) error {
	senders, known := map[string]int{"one-host": 1, "three-hosts": usualHosts, "readers": usualHosts, "more-hosts": t.community, "relays": t.community}[design]
	if !known || t.community < usualHosts || machines < t.community+2 {
		return fmt.Errorf("no design %q for %d machines", design, machines)
	}
	t.parent = slices.Repeat([]int{unused}, machines)
	t.parent[primary] = author
	// free is when each sender could start another copy.
	free := map[int]time.Duration{primary: 0}
	attach := func(child, sender int, sends bool) {
		t.parent[child] = sender
		if free[sender] += t.copyTime(sender, t.size); sends {
			free[child] = free[sender] + hop
		}
	}
	for peer := primary + 1; peer <= max(senders, usualHosts); peer++ {
		attach(peer, primary, peer <= senders)
	}
	for reader := t.community + 1; reader < machines; reader++ {
		best := primary
		for sender := primary; sender < reader; sender++ {
			if at, sends := free[sender]; sends && at+t.copyTime(sender, t.size) < free[best]+t.copyTime(best, t.size) {
				best = sender
			}
		}
		attach(reader, best, design == "readers")
	}
	return nil
}
