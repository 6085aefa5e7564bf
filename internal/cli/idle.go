package cli

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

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
