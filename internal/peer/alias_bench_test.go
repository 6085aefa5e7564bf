package peer_test

import (
	"runtime"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// BenchmarkAliases measures what 50 sources cost a reporter's device. The memory includes the three hosts'.
func BenchmarkAliases(b *testing.B) {
	const sources, idle = 50, 20 * time.Second
	check := func(_ any, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	ctx, rita := b.Context(), testnet.Device(b, "rita", testnet.Community(b, 3)...)
	check(rita.CreateSpace(ctx, client.SpaceRequest{Name: "paper"}))
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	traffic := func() float64 {
		status, err := rita.Status(ctx)
		check(nil, err)
		return float64(status.BytesSent + status.BytesReceived)
	}
	each := func(n int, do func()) float64 {
		start := time.Now()
		for range n {
			do()
		}
		return time.Since(start).Seconds() * 1000 / float64(n)
	}
	lookUp := func() { check(rita.Resolve(ctx, "paper")) }
	b.ReportMetric(each(1000, lookUp), "ms/request-before")
	before := heap()
	b.ReportMetric(each(sources, func() { check(rita.InviteSource(ctx, client.SourceRequest{})) }), "ms/invite")
	time.Sleep(idle / 2)
	b.ReportMetric((heap()-before)/sources/1000, "KB/alias")
	sent := traffic()
	time.Sleep(idle)
	b.ReportMetric((traffic()-sent)/sources/idle.Seconds(), "B/s/alias")
	b.ReportMetric(each(1000, lookUp), "ms/request-after")
	b.ReportMetric(each(1, func() { rita.Stop(); rita.Start() }), "ms/restart")
}
