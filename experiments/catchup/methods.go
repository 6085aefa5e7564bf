package main

import (
	"log"
	"time"

	"harborline/internal/sync/digest"
)

// tree returns a set whose hashes are cached, as those of a running peer are.
func tree(versions []version, ranked bool) *digest.Set {
	s := new(digest.Set)
	for _, v := range versions {
		if !ranked {
			v.rank = 0
		}
		s.Add(v.rank, v.id)
	}
	s.Sum()
	return s
}

func byRank(device, host []version) cost {
	d := tree(device, true)
	return reconcile(d, tree(host, true), d.Probe())
}

// byID is plain range reconciliation: with all ranks equal, the order is by ID.
func byID(device, host []version) cost {
	d := tree(device, false)
	return reconcile(d, tree(host, false), evenProbe(d))
}

// evenProbe sets the round number of a probe to 1, which asks for an even split
// at once. The split that favours the newest members would only slow an order by ID.
func evenProbe(s *digest.Set) []byte {
	probe := s.Probe()
	probe[0] = 1
	return probe
}

func reconcile(device, host *digest.Set, msg []byte) (c cost) {
	start := time.Now()
	for turn := host; msg != nil; {
		c.bytes += len(msg)
		reply, send, err := turn.Step(msg)
		if err != nil {
			log.Fatal(err)
		}
		msg, c.found = reply, append(c.found, send...)
		if turn == host {
			turn = device
			c.trips++
		} else {
			turn = host
		}
	}
	c.cpu = time.Since(start)
	return c
}

// noCursor is the cursor of a device that has not used this host's store before.
const noCursor = -1

// A request has an incarnation and a position. Its reply ends with the new
// position and the sum that the device should then have.
const cursorBytes = 16 + 8 + 8 + 32

// byCursor resumes from a position in the host's order of arrival, and proves the
// result by a sum. With no cursor, or if the proof fails, it compares by ID.
func byCursor(device, host []version, cursor int) cost {
	if cursor == noCursor {
		return byID(device, host)
	}
	d, h := tree(device, false), tree(host, false)
	c := cost{bytes: cursorBytes, trips: 1}
	start := time.Now()
	for _, v := range host[cursor:] {
		c.found = append(c.found, v.id)
	}
	c.cpu = time.Since(start)
	// Every method adds what it received and hashes it, so that is not timed.
	for _, id := range c.found {
		d.Add(0, id)
	}
	if d.Sum() != h.Sum() {
		repair := reconcile(d, h, evenProbe(d))
		c = cost{c.bytes + repair.bytes, c.trips + repair.trips, c.cpu + repair.cpu, append(c.found, repair.found...)}
	}
	return c
}
