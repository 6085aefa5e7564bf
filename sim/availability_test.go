package sim

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkAvailability measures what the lease costs where each host is up 97% of the time, by
// itself, and the only admin is online for a third of each day. Each iteration is a day.
// It reports the share of the time in which no host serves, and
// that in which no host runs, which is when delivery would stop without a lease too.
func BenchmarkAvailability(b *testing.B) {
	for _, outage := range []time.Duration{time.Minute, 10 * time.Minute} {
		for _, hosts := range []int{1, 2, 3, 5} {
			for _, reboots := range []bool{true, false} {
				b.Run(fmt.Sprintf("hosts=%d/outage=%v/reboots=%t", hosts, outage, reboots), func(b *testing.B) { measureAvailability(b, hosts, outage, reboots) })
			}
		}
	}
}

func measureAvailability(b *testing.B, count int, outage time.Duration, reboots bool) {
	const up = 0.97
	w := worldOf(b, 1)
	var hosts []*peer
	for i := range count {
		hosts = append(hosts, w.host(fmt.Sprint("host", i)))
	}
	s := w.space(w.person("owner"), hosts...)
	s.converge(5 * time.Second)
	if !reboots {
		keepMachinesUp(hosts)
	}
	var workday func()
	workday = func() {
		w.after(8*time.Hour, s.owner.crash)
		w.after(24*time.Hour, func() { s.owner.start(); workday() })
	}
	workday()
	around := func(mean float64) time.Duration { return time.Duration(w.rand.ExpFloat64() * mean) }
	for _, host := range hosts {
		var fail func()
		fail = func() {
			host.node.Commit()
			host.crash()
			w.after(around(float64(outage)), func() {
				host.start()
				w.after(around(float64(outage)*up/(1-up)), fail)
			})
		}
		w.after(around(float64(outage)*up/(1-up)), fail)
	}
	var samples, unserved, down float64
	for b.Loop() {
		for end := w.now.Add(24 * time.Hour); w.now.Before(end); w.run(5 * time.Second) {
			running, serving := false, false
			for _, host := range hosts {
				if host.running() {
					st, _ := host.node.SpaceStatus(s.id)
					running, serving = true, serving || st.Serving
				}
			}
			if samples++; !serving {
				unserved++
			}
			if !running {
				down++
			}
		}
	}
	b.ReportMetric(100*unserved/samples, "%unserved")
	b.ReportMetric(100*down/samples, "%all-down")
}
