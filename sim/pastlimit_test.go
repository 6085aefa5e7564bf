package sim

import (
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"harborline/tools/slow"
)

// TestPastTheLimit is a benchmark like TestDelivery. One large space and three smaller ones write half as much again as their ten uplinks can send, and then those who were away return.
func TestPastTheLimit(t *testing.T) {
	slow.Test(t)
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	const hosts, uplink = 3, 35
	w := newWorld(t, *trialSeed)
	w.noArchives = true
	community := w.hostsNamed("peer", 10)
	var spaces neighbours
	for i, sc := range []scenario{{readers: 150, relays: 7, rate: 4.6}, {readers: 60, relays: 7, rate: 4}, {readers: 15, rate: 6.7}, {readers: 15, rate: 6.7}} {
		order := slices.Concat(community[i*hosts:], community[:i*hosts])
		sc.hosts, sc.readers, sc.rate = hosts, scaled(sc.readers), sc.rate**trialRate
		sc.away, sc.deviceUp, sc.deviceDown, sc.blobs, sc.blobBytes, sc.latest = 0.2, 10, 50, 4, 6700, true
		spaces = append(spaces, preloadTrial(w, sc, order[:hosts], func(s *space) {
			for _, relay := range order[hosts:][:sc.relays] {
				s.grantRelay(relay)
			}
		}))
	}
	w.run(15 * time.Second)
	for _, p := range community {
		p.uplink.rate, p.uplink.carried = mbit(payloadShare*uplink), 0
	}
	spaces[0].follow(w)
	for _, tr := range spaces[1:] {
		tr.tally = spaces[0].tally
	}
	began := w.now
	spaces.phase("load", 35*time.Second)
	spaces.each((*trial).reconnect)
	spaces.each((*trial).drain)

	var report string
	for i, tr := range spaces {
		var times []time.Duration
		for _, e := range tr.edits {
			for _, d := range e.awaited {
				at, _ := tr.readableAt(d, e)
				times = append(times, at.Sub(e.madeAt))
			}
		}
		report += fmt.Sprintf("space %d: a reader waits %s ms, p90 %s, p99 %s. All have all %v after the last write\n",
			i+1, percentile(times, 50), percentile(times, 90), percentile(times, 99), tr.stopwatches[0].took.Round(time.Second))
	}
	sent := 0
	for _, p := range community {
		sent += p.uplink.carried
	}
	t.Logf("\n%sThe uplinks sent %d MB, and were %.0f%% used", report, sent/1e6, 100*float64(sent)/mbit(payloadShare*uplink)/float64(len(community))/w.now.Sub(began).Seconds())
	spaces.each((*trial).check)
}
