package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// tuneCollector sets the garbage allowed before the next collection, again after
// each one. By default that equals the live heap, which has a device collect
// hundreds of times a second during a sync and a command collect before it has
// begun, and doubles a full host's memory.
// An operator's GOGC is left alone.
func tuneCollector(ctx context.Context) {
	if ctx.Err() != nil || os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(gcPercent(live[0].Value.Uint64()))
	runtime.AddCleanup(new([64]byte), tuneCollector, ctx)
}

func gcPercent(live uint64) int {
	// The runtime treats a smaller heap as if it had this size.
	const smallestHeap = 4 << 20
	live = max(live, smallestHeap)
	return int(100 * max(min(max(live, minGarbage), ampleGarbage), live/2) / live)
}

// releaseWhenIdle gives memory back to the system once a burst of work is over.
// Left alone, the runtime keeps the garbage until its next collection, which in
// an idle process is two minutes away, and returns it only slowly after that.
func releaseWhenIdle(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(idleAfter)
	defer ticker.Stop()
	var pace allocationPace
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if metrics.Read(samples); pace.rested(samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
			runtime.GC() // A sync.Pool lets go only in the second collection.
			debug.FreeOSMemory()
		}
	}
}

// allocationPace holds the total of allocated bytes at the last look, and at the last release.
type allocationPace struct{ seen, released uint64 }

// rested reports whether allocation has nearly stopped, after enough of it to be worth a release.
// The bar rises with the live heap, since that is what a collection costs.
func (p *allocationPace) rested(allocated, live uint64) bool {
	quiet := allocated-p.seen <= idleAllocation
	if p.seen = allocated; !quiet || allocated-p.released < max(minRelease, live/4) {
		return false
	}
	p.released = allocated
	return true
}
