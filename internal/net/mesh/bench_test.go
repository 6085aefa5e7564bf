package mesh

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// These run whole networks in real time with the product's intervals. Use -benchtime 1x.

func totalSent(peers []*peer) (sum uint64) {
	for _, p := range peers {
		sum += p.Mesh.config.Endpoint.Stats().Sent
	}
	return sum
}

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

// BenchmarkDirectory starts community peers that know only the first, lets them idle, and moves one.
func BenchmarkDirectory(b *testing.B) {
	const idleFor = 20 * time.Second
	for _, n := range []int{20, 100, 350} {
		b.Run(strconv.Itoa(n), func(b *testing.B) {
			var w *world
			b.ReportMetric(ms(timed(func() { w = newWorld(b, n, defaultTiming) })), "converge-ms")
			b.ReportMetric(float64(totalSent(w.hosts))/float64(n)/1000, "join-KB/peer")
			time.Sleep(5 * time.Second)
			before := totalSent(w.hosts)
			time.Sleep(idleFor)
			b.ReportMetric(float64(totalSent(w.hosts)-before)/float64(n)/idleFor.Seconds(), "idle-B/s/peer")
			open := 0
			for _, h := range w.hosts {
				open += h.Mesh.config.Endpoint.Stats().Open
			}
			b.ReportMetric(float64(open)/float64(n), "conns/peer")

			moved := w.hosts[n/2]
			moved.stop()
			moved.listen = "127.0.0.1:0"
			b.ReportMetric(ms(timed(func() { moved.start(); w.converge() })), "move-ms")

			d := w.device(newDevice())
			b.ReportMetric(float64(d.traffic()), "device-join-B")
			d.stop()
			b.ReportMetric(float64(d.start().ready().traffic()), "device-rejoin-B")
		})
	}
}

func (w *world) crowd(n int, options ...func(*Config)) []*peer {
	devices := make([]*peer, n)
	for i := range devices {
		devices[i] = w.peer(newDevice(), options...).start()
	}
	for _, d := range devices {
		d.ready()
	}
	return devices
}

// BenchmarkIdleDevices reports what an attached device costs, its home peer's side included.
func BenchmarkIdleDevices(b *testing.B) {
	const count, idleFor = 1000, 10 * time.Second
	inUse := func() float64 {
		var stats runtime.MemStats
		time.Sleep(3 * time.Second)
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for _, n := range []int{20, 350} {
		b.Run(strconv.Itoa(n), func(b *testing.B) {
			w := newWorld(b, n, defaultTiming)
			time.Sleep(poolIdle)
			memory := inUse()
			devices := w.crowd(count)
			time.Sleep(poolIdle)
			b.ReportMetric((inUse()-memory)/count/1000, "KB/device")
			before := totalSent(devices)
			time.Sleep(idleFor)
			b.ReportMetric(float64(totalSent(devices)-before)/count/idleFor.Seconds(), "idle-B/s/device")
		})
	}
}

// BenchmarkNotices sends 50 notices a second between 200 devices, on 20 community peers 40 ms apart.
// It then does the same in a partition, and times the stragglers from the healing.
func BenchmarkNotices(b *testing.B) {
	var arrivals sync.Map
	w := &world{t: b, timing: defaultTiming, rtt: 40 * time.Millisecond, at: map[string]*peer{}}
	for range 20 {
		w.host()
	}
	w.converge()
	devices := w.crowd(200, func(c *Config) {
		c.OnNotice = func(n Notice) error {
			arrivals.LoadOrStore(string(n.Payload), time.Now())
			return nil
		}
	})
	sendFor := func(name string, d time.Duration) map[string]time.Time {
		sent := map[string]time.Time{}
		var sending errgroup.Group
		sending.SetLimit(64) // each may hold a thread while the disk stalls
		for start, at := time.Now(), time.Duration(0); at < d; at += time.Second / 50 {
			time.Sleep(time.Until(start.Add(at)))
			id := fmt.Sprint(name, at)
			sent[id] = start.Add(at)
			sending.Go(func() error {
				return devices[rand.N(len(devices))].Notify(devices[rand.N(len(devices))].Card(), "test", []byte(id))
			})
		}
		ok(b, sending.Wait())
		return sent
	}
	report := func(name string, sent map[string]time.Time, notBefore time.Time) {
		var delays []time.Duration
		for id, at := range sent {
			eventually(b, "a notice arrives", func() bool { _, ok := arrivals.Load(id); return ok })
			arrived, _ := arrivals.Load(id)
			if at.Before(notBefore) {
				at = notBefore
			}
			if delay := arrived.(time.Time).Sub(at); delay >= 0 {
				delays = append(delays, delay)
			}
		}
		slices.Sort(delays)
		b.ReportMetric(ms(delays[len(delays)/2]), name+"-p50-ms")
		b.ReportMetric(ms(delays[len(delays)*99/100]), name+"-p99-ms")
		b.ReportMetric(ms(delays[len(delays)-1]), name+"-max-ms")
	}
	report("steady", sendFor("steady", 10*time.Second), time.Time{})
	w.partition(slices.Concat(w.hosts[:10], devices[:100])...)
	sent := sendFor("split", 20*time.Second)
	w.block(nil)
	report("healed", sent, time.Now())
}
