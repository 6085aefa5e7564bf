// Command fanout compares ways of getting a write to a space's readers, in a queueing model of
// real-links.json's steady phase. It uses the product's placement and planner. It has uplinks,
// downlinks and distance, but no TCP, CPU, disks, groups or catch-up, so its figures are optimistic.
package main

import (
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"text/tabwriter"
)

func main() {
	scale := flag.Float64("scale", 1, "the share of the full network")
	rate := flag.Float64("rate", 1, "a factor for the rate of writes")
	mixed := flag.Bool("mixed", false, "give a fifth of the community peers 20 Mbit/s, and a fifth 180")
	flag.Parse()
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(out, "design\tp50 ms\tp99 ms\tbusiest uplink\tstored copies\tmost voters\tsee the largest graph\tchannels\t")
	for _, d := range designs {
		n := newNetwork(*scale, *rate, *mixed)
		d.build(n)
		waits := n.simulate()
		slices.Sort(waits)
		c := n.cost()
		fmt.Fprintf(out, "%s\t%.0f\t%.0f\t%.0f%%\t%.1f\t%d\t%d\t%d\t\n", d.name, 1e3*waits[len(waits)/2], 1e3*waits[len(waits)*99/100],
			100*c.busiest, c.copies, c.voters, c.seers, c.channels)
	}
	_ = out.Flush()
}

// cost is what a design takes.
type cost struct {
	// busiest is the most that a community peer's uplink is asked for, and copies how often the mean write is stored on one.
	busiest, copies float64
	// voters and seers are the community peers that count in the largest space's lease, and that hold its records.
	voters, seers int
	channels      int
}

func (n *network) cost() (c cost) {
	for _, p := range n.community {
		c.busiest = math.Max(c.busiest, p.load/p.up)
	}
	var writes float64
	for _, s := range n.spaces {
		writes, c.copies = writes+s.writes, c.copies+s.writes*float64(len(s.hosts))
		c.channels += 2*s.readers + len(s.hosts)*(len(s.hosts)-1)/2 + s.feeds
	}
	c.copies /= writes
	c.voters, c.seers = len(n.spaces[0].hosts), len(n.spaces[0].hosts)+n.spaces[0].relaysUsed
	return c
}
