package foldersync

import (
	"os"
	"sync"
	"testing"
	"time"
)

// In the middle of an append a file has a new time and its old size. Taken for a rewrite, that puts a large file off for minutes.
func TestAGrowingFileOpensInTheMiddleOfAnAppend(t *testing.T) {
	d, path := testDisk(t)
	succeed(t, os.WriteFile(path("tape"), []byte("start"), 0o600))
	var touching sync.WaitGroup
	done := make(chan struct{})
	touching.Go(func() {
		for at := time.Now(); ; at = at.Add(time.Second) {
			select {
			case <-done:
				return
			default:
				_ = os.Chtimes(path("tape"), at, at) // a failure only makes the test easier
			}
		}
	})
	defer touching.Wait()
	defer close(done)
	for range 2000 {
		file, err := d.top.read("tape", true)
		succeed(t, err)
		file.close()
	}
}
