package await_test

import (
	"sync"
	"testing"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/base/bubble"
)

func TestHoldersOfAMutexTakeTurnsWhileVirtualTimePasses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu await.Mutex
		var holders sync.WaitGroup
		began := time.Now()
		for range 3 {
			holders.Go(func() {
				mu.Lock()
				defer mu.Unlock()
				time.Sleep(time.Hour)
			})
		}
		if holders.Wait(); time.Since(began) != 3*time.Hour {
			t.Errorf("three holds of an hour took %v", time.Since(began))
		}
	})
}
