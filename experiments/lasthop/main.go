//go:build linux

// Lasthop times one peer's live writes to its readers, through the real scheduler and the kernel's TCP.
// It runs on every machine of a testbed. The first sends, and each of the others is a reader.
//
//	testbed --machines 1x100/100,12x10/50 -- lasthop --up 100 --backlogs 6
//
// It prints by how much the writes were later than the links alone would have made them. See journal/pace.md.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

var (
	up       = flag.Float64("up", 100, "the sender's uplink in Mbit/s, for judging the results")
	down     = flag.Float64("down", 50, "a reader's downlink, likewise")
	oneWay   = flag.Duration("delay", 20*time.Millisecond, "half of the round trip, likewise")
	rate     = flag.Float64("rate", 10, "live writes a second")
	readers  = flag.Int("readers", 10, "how many machines are sent the live writes, from the first on")
	backlogs = flag.Int("backlogs", 0, "how many are sent an endless backlog, from the last back")
	idlers   = flag.Int("idle", 8, "nearly idle connections from each machine")
	pieces   = flag.Bool("pieces", true, "queue a write blob by blob")
	length   = flag.Duration("for", 20*time.Second, "how long to write")
	rest     = flag.Duration("rest", time.Second, "how long the connections are open before that")
	seed     = flag.Uint64("seed", 1, "of the writes' sizes and times")
	trace    = flag.Bool("trace", false, "print the scheduler's state as it goes")
)

// A frame's first byte.
const (
	ping = iota
	pong
	// hello has the machine's index, and which of its connections this is.
	hello
	filler
	// stamp has a number, for which the reader notes the time. The machines share a clock.
	stamp
	// report asks for those times, and brings them.
	report
)

const port = ":7000"

func main() {
	flag.Parse()
	index, err := strconv.Atoi(os.Getenv("INDEX"))
	check(err)
	machines := strings.Split(os.Getenv("MACHINES"), ",")
	endpoint, err := wire.New(wire.Config{Device: identity.NewDevice(identity.NewRecovery()), Network: network()})
	check(err)
	if *neighbour && index == len(machines)-1 {
		go download(machines[0])
	}
	if index == 0 {
		send(context.Background(), endpoint, len(machines)-1)
	} else {
		read(context.Background(), endpoint, machines[0]+port, index-1)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
