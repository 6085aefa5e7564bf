package machine

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"harborline/load/check"
	"harborline/load/measure"
	"harborline/load/worker"
	"harborline/load/workload"
)

// totals are gauges counted from some earlier time.
type totals map[measure.Gauge]int64

// takeVitals notes what the machine does in each second of the load, and of the time that the peers have to converge.
func (m *machine) takeVitals(ctx context.Context) {
	var before totals
	for at := max(m.now()+time.Second, 0).Truncate(time.Second); at <= m.plan.End+check.Patience && m.sleepUntil(ctx, at) == nil; at += time.Second {
		now := kernelTotals()
		m.mu.Lock()
		now[measure.PeersCPU], now[measure.LockWait] = m.worked.CPU.Milliseconds(), m.worked.LockWait.Milliseconds()
		now[measure.Deliveries], now[measure.LateKB] = m.worked.Deliveries, m.worked.Bytes[worker.LateItems]/1000
		for _, bytes := range m.worked.Bytes[:worker.Useful] {
			now[measure.SentKB] += bytes / 1000
		}
		for gauge, was := range before {
			m.summary.Vitals.Raise(gauge, at-time.Second, now[gauge]-was)
		}
		uplinks := m.live(workload.Community).Uplink
		m.summary.Vitals.Raise(measure.UplinkWait, at-time.Second, uplinks.Wait.Milliseconds())
		m.summary.Vitals.Raise(measure.CapacityKB, at-time.Second, int64(uplinks.Capacity/1000))
		m.mu.Unlock()
		before = now
	}
}

// kernelTotals leaves out what the system does not tell, which is everything except on Linux.
func kernelTotals() totals {
	read := func(path string) string {
		text, _ := os.ReadFile(path)
		return string(text)
	}
	t := totals{}
	const tick = 10 // milliseconds
	var user, nice, system, idle, disk, hard, soft, stolen int64
	if _, err := fmt.Sscanf(read("/proc/stat"), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &disk, &hard, &soft, &stolen); err == nil {
		t[measure.User], t[measure.Kernel] = tick*(user+nice), tick*(system+hard+soft)
		t[measure.Idle], t[measure.OnDisk], t[measure.Withheld] = tick*idle, tick*disk, tick*stolen
	}
	for gauge, path := range map[measure.Gauge]string{measure.CoreWait: "/proc/pressure/cpu", measure.DiskWait: "/proc/pressure/io"} {
		var micros int64
		_, text, _ := strings.Cut(read(path), "total=")
		if _, err := fmt.Sscan(text, &micros); err == nil {
			t[gauge] = micros / 1000
		}
	}
	var names []string // A line of names comes before the line of their values.
	for line := range strings.Lines(read("/proc/net/snmp")) {
		values := strings.Fields(line)
		for gauge, name := range map[measure.Gauge]string{measure.Segments: "OutSegs", measure.Resent: "RetransSegs"} {
			var n int64
			if i := slices.Index(names, name); i >= 0 && i < len(values) {
				_, _ = fmt.Sscan(values[i], &n) // What is not read stays zero.
				t[gauge] = n
			}
		}
		names = values
	}
	return t
}

// timeSignature returns the least time in which this machine checked a signature, as a measure of its speed.
func timeSignature() time.Duration {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, nil)
	took := make([]time.Duration, 100)
	for i := range took {
		began := time.Now()
		ed25519.Verify(public, nil, signature)
		took[i] = time.Since(began)
	}
	return slices.Min(took)
}
