package sandbox

import (
	"bufio"
	"io"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The exit codes of a job's process. The Go runtime takes 2 for a crash.
const (
	exitFailed = 1
	exitTime   = 3
	exitMemory = 4
)

// serve is the whole life of a job's process. It gives up its rights before it reads any input.
func serve(limits Limits, work func([]byte, io.Writer) error) (exitCode int) {
	debug.SetGCPercent(100) // whatever package headroom has set
	debug.SetMemoryLimit(limits.Memory / 4 * 3)
	// The first timer makes the runtime open the descriptors that it could not open later.
	go watchMemory(time.Tick(memoryCheck), limits.Memory)
	time.Sleep(time.Nanosecond)
	if confine(limits) != nil {
		return exitFailed
	}
	input, err := io.ReadAll(os.Stdin)
	if err != nil {
		return exitFailed
	}
	// The parent keeps the time too, but it may have been killed.
	time.AfterFunc(limits.Time, func() { os.Exit(exitTime) })
	output := bufio.NewWriter(os.Stdout)
	if work(input, output) != nil || output.Flush() != nil {
		return exitFailed
	}
	return 0
}

// watchMemory is the cap that works on every platform. Where the system can, it
// enforces a looser one too, which holds for a process that has been taken over.
func watchMemory(ticks <-chan time.Time, limit int64) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for range ticks {
		metrics.Read(samples)
		if samples[0].Value.Uint64()-samples[1].Value.Uint64() > uint64(limit) {
			os.Exit(exitMemory)
		}
	}
}

// systemMemory leaves room for threads' stacks and for what the runtime has given back.
func (l Limits) systemMemory() uint64 { return 2*uint64(l.Memory) + 1<<30 }
