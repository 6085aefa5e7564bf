package wire

import (
	"fmt"
	"runtime"
	"testing"
)

// BenchmarkDeliver sends 11 KB frames over loopback. With -cpu 1 it counts both ends on one core.
func BenchmarkDeliver(b *testing.B) {
	for _, size := range []int{1, 4, 16} {
		b.Run(fmt.Sprintf("batch=%d", size), func(b *testing.B) {
			from, to := endpoint(b, Config{}), endpoint(b, Config{})
			done := make(chan struct{})
			c := dial(b, from, to, serve(b, to, func(c *Conn) {
				defer close(done)
				for frame := []byte{0}; len(frame) > 0; {
					frame, _ = c.ReadFrame()
				}
			}), Sync)
			frames := make([][][]byte, size)
			for i := range frames {
				frames[i] = [][]byte{random(300), random(11000)}
			}
			for b.Loop() {
				if err := c.WriteFrames(frames); err != nil {
					b.Fatal(err)
				}
			}
			c.Close()
			<-done
			b.ReportMetric(float64(b.N*size)/b.Elapsed().Seconds(), "frames/s")
		})
	}
}

// BenchmarkHandshake connects and exchanges one byte. It counts both ends.
func BenchmarkHandshake(b *testing.B) {
	from, to := endpoint(b, Config{}), endpoint(b, Config{HandshakesPerSecond: 1e6})
	addr := serve(b, to, echo)
	for b.Loop() {
		c := dial(b, from, to, addr, Sync)
		roundTrip(b, c, []byte{1})
		c.Close()
	}
	stats := from.Stats()
	b.ReportMetric(float64(stats.Sent+stats.Received)/float64(b.N), "wire-B/op")
}

// BenchmarkIdle reports the memory of one end of an idle connection that has carried one frame.
func BenchmarkIdle(b *testing.B) {
	inUse := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for _, size := range []int{100, 100_000} {
		b.Run(fmt.Sprintf("frame=%d", size), func(b *testing.B) {
			from, to := endpoint(b, Config{}), endpoint(b, Config{})
			addr := serve(b, to, echo)
			before := inUse()
			for b.Loop() {
				roundTrip(b, dial(b, from, to, addr, Sync), make([]byte, size))
			}
			b.ReportMetric((inUse()-before)/float64(2*b.N), "idle-B/end")
		})
	}
}
