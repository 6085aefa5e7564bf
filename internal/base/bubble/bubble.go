// Package bubble runs tests in virtual time. Use it in place of synctest.Test.
//
// Go 1.26 gives all the timers of a bubble one context of the race detector, and runs a timer that is already due
// on the goroutine that touches it. If two goroutines do that at once, the detector crashes (https://go.dev/issue/78156).
// So with the detector on, the process has one processor while any bubble runs. The detector goes by the order of
// synchronising events, and finds races just as well there.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

var (
	mu         sync.Mutex
	running    int // bubbles
	processors int // to go back to after the last
)

// Test runs test in a bubble of its own, as synctest.Test does.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if detectsRaces {
		enter()
		defer leave()
	}
	synctest.Test(t, test)
}

func enter() {
	mu.Lock()
	defer mu.Unlock()
	if running++; running == 1 {
		processors = runtime.GOMAXPROCS(1)
	}
}

func leave() {
	mu.Lock()
	defer mu.Unlock()
	if running--; running == 0 {
		runtime.GOMAXPROCS(processors)
	}
}
