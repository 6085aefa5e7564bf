package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"harborline/internal/base/await"
)

// collector sets the garbage allowed before the next collection, again after
// each one. By default that equals the live heap, which has a device collect
// hundreds of times a second during a sync and a command collect before it has
// begun, and doubles a full host's memory.
// An operator's GOGC is left alone.
type collector struct {
	mu sync.Mutex
	// thrifty is set on a device, which allows only the garbage that keeps collections collectEvery apart.
	thrifty bool
	// allocated is the total at the time of the last look.
	allocated uint64
	at        time.Time
}

// run tunes until the context ends.
func (c *collector) run(ctx context.Context) {
	if ctx.Err() == nil {
		c.tune()
		runtime.AddCleanup(new([64]byte), c.run, ctx)
	}
}

func (c *collector) setThrifty(thrifty bool) {
	c.mu.Lock()
	c.thrifty = thrifty
	c.mu.Unlock()
	c.tune()
}

func (c *collector) tune() {
	if os.Getenv("GOGC") != "" {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocated, now, useful := samples[0].Value.Uint64(), time.Now(), uint64(ampleGarbage)
	if c.thrifty {
		useful = uint64(float64(allocated-c.allocated) * float64(collectEvery) / float64(max(now.Sub(c.at), time.Millisecond)))
	}
	c.allocated, c.at = allocated, now
	debug.SetGCPercent(gcPercent(samples[1].Value.Uint64(), useful))
}

// gcPercent allows no more garbage than is useful, within the limits.
func gcPercent(live, useful uint64) int {
	// The runtime treats a smaller heap as if it had this size.
	const smallestHeap = 4 << 20
	live = max(live, smallestHeap)
	return int(100 * max(min(max(live, busyGarbage), useful), leastGarbage, live/2) / live)
}

// releaseWhenIdle gives memory back to the system once a burst of work is over.
// Left alone, the runtime keeps the garbage until its next collection, which in
// an idle process is two minutes away, and returns it only slowly after that.
func releaseWhenIdle(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var pace allocationPace
	for await.Sleep(ctx, idleAfter) == nil {
		metrics.Read(samples)
		allocated := samples[0].Value.Uint64()
		quiet := pace.quiet(allocated)
		if pace.rested(allocated, samples[1].Value.Uint64()) {
			runtime.GC() // A sync.Pool lets go only in the second collection.
			debug.FreeOSMemory()
		}
		if quiet { // Any burst but a small one brings a collection.
			collected := await.NewBell()
			runtime.AddCleanup(new([64]byte), await.Bell.Ring, collected)
			collected.Wait(ctx, smallBurstStays)
		}
	}
}

// allocationPace holds the total of allocated bytes at the last look, and at the last release.
type allocationPace struct{ seen, released uint64 }

func (p *allocationPace) quiet(allocated uint64) bool { return allocated-p.seen <= idleAllocation }

// rested reports whether allocation has nearly stopped, after enough of it to be worth a release.
// The bar rises with the live heap, since that is what a collection costs.
func (p *allocationPace) rested(allocated, live uint64) bool {
	quiet := p.quiet(allocated)
	if p.seen = allocated; !quiet || allocated-p.released < max(minRelease, live/4) {
		return false
	}
	p.released = allocated
	return true
}
