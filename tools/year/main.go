// Year plays years of a network's life with every owner away, to choose the number of hosts and the waits of repair.
// The steps are decided by package repair itself. Peers, their outages and the copying are models.
package main

import (
	"flag"
	"fmt"
	"strings"
	"time"

	"harborline/internal/app/spaces/replacehosts"
)

func main() {
	hosts := flag.Int("hosts", 5, "hosts of each space")
	usual := flag.String("usual", "24h", "the usual waits to try, separated by commas")
	urgent := flag.Duration("urgent", replacehosts.DefaultWaits.Urgent, "the urgent wait")
	outage := flag.Duration("outage", 2*time.Hour, "the mean length of an outage")
	years := flag.Int("years", 10, "how many years to play, each with another seed")
	providerDown := flag.Duration("provider-down", 0, "how long a provider with 40% of the peers is down, from the middle of the year; 5000h is for good")
	writeOff := flag.Duration("write-off", 0, "how soon operators then write it off; 0 is never")
	blind := flag.Bool("blind", false, "place spaces without regard to providers")
	flag.Parse()

	fmt.Println("| Hosts | Waits | Years with a space stuck | Stuck | Lost | Paused a year, mean | Worst | Recruits a year | Peers that saw it | GB a year to each peer |")
	for text := range strings.SplitSeq(*usual, ",") {
		wait, err := time.ParseDuration(text)
		if err != nil {
			fmt.Println(err)
			return
		}
		s := cooperative
		s.hosts, s.waits, s.outage = *hosts, replacehosts.Waits{Usual: wait, Urgent: min(*urgent, wait)}, *outage
		if *providerDown > 0 {
			s.providers, s.blind, s.providerDown, s.writeOffAfter = unevenProviders, *blind, *providerDown, *writeOff
		}
		var sum outcome
		badYears := 0
		for seed := range uint64(*years) {
			o := play(s, seed)
			badYears += min(o.stuck, 1)
			sum = outcome{sum.stuck + o.stuck, sum.lost + o.lost, sum.recruits + o.recruits, sum.saw + o.saw, sum.paused + o.paused, max(sum.worst, o.worst), sum.copied + o.copied}
		}
		each := float64(*years * s.spaces)
		fmt.Printf("| %d | %v, %v | %d of %d | %d | %d | %.1f h | %.0f h | %.1f | %.1f | %.0f |\n", s.hosts, s.waits.Usual, s.waits.Urgent, badYears, *years, sum.stuck, sum.lost,
			sum.paused/each, sum.worst, float64(sum.recruits)/each, float64(sum.saw)/each, sum.copied/1e9/float64(*years*s.peers))
	}
}
