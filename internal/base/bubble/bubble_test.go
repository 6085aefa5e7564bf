package bubble

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// Under the race detector, this crashes if it calls synctest.Test.
func TestManyGoroutinesRunDueTimersAtOnce(t *testing.T) {
	before := runtime.GOMAXPROCS(0)
	Test(t, func(t *testing.T) {
		began := time.Now()
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				for range 50_000 {
					<-time.NewTimer(0).C
				}
				time.Sleep(time.Hour)
			})
		}
		all.Wait()
		if took := time.Since(began); took != time.Hour {
			t.Errorf("took %v of virtual time, want an hour", took)
		}
	})
	if after := runtime.GOMAXPROCS(0); after != before {
		t.Errorf("left %d processors of %d", after, before)
	}
}
