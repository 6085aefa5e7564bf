//go:build linux

// Command storesync measures ways to make a small append durable, when
// thousands of logs share one disk and most appends are synced only lazily.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var (
	modes   = flag.String("modes", "fsync,fdatasync,fallocate,zeroed,store", "ways to compare")
	root    = flag.String("dir", os.TempDir(), "where to write")
	device  = flag.String("device", "", "the disk's name under /sys/block, to count its requests")
	count   = flag.Int("logs", 3000, "logs")
	age     = flag.Int("age", 6, "rounds of appends and syncs before measuring")
	size    = flag.Int("size", 6000, "bytes in an append")
	prompt  = flag.Float64("prompt", 4000, "appends a second that are synced at once")
	lazy    = flag.Float64("lazy", 10000, "appends a second that are only flushed")
	every   = flag.Duration("every", 3*time.Second, "how often each log is synced anyway")
	runTime = flag.Duration("for", 3*time.Second, "length of a run")
)

func main() {
	flag.Parse()
	for mode := range strings.SplitSeq(*modes, ",") {
		run(mode)
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func run(mode string) {
	dir, err := os.MkdirTemp(*root, "storesync")
	must(err)
	defer func() { must(os.RemoveAll(dir)) }()
	payload := make([]byte, *size)
	rand.Read(payload)

	logs := make([]appendLog, *count)
	for i := range logs {
		logs[i] = open(mode, filepath.Join(dir, strconv.Itoa(i)))
	}
	// Age the logs unevenly, so that they do not all need more space at once.
	for range *age {
		var round sync.WaitGroup
		for part := range slices.Chunk(logs, 100) {
			round.Go(func() {
				for _, l := range part {
					for range 1 + mathrand.IntN(20) {
						l.write(payload)
					}
					l.sync()
				}
			})
		}
		round.Wait()
	}
	anyLog := func() appendLog { return logs[mathrand.IntN(len(logs))] }

	var mu sync.Mutex
	var waits []time.Duration
	var turn atomic.Int64
	var all sync.WaitGroup
	cpu, requests, written := usage()
	began := time.Now()
	all.Go(func() { offer(*lazy, func() { anyLog().write(payload) }) })
	all.Go(func() {
		offer(float64(len(logs))/every.Seconds(), func() { logs[int(turn.Add(1))%len(logs)].sync() })
	})
	offer(*prompt, func() {
		start, l := time.Now(), anyLog()
		l.write(payload)
		l.sync()
		took := time.Since(start)
		mu.Lock()
		defer mu.Unlock()
		waits = append(waits, took)
	})
	all.Wait()
	elapsed := time.Since(began).Seconds()
	cpuAfter, requestsAfter, writtenAfter := usage()
	for _, l := range logs {
		l.close()
	}
	slices.Sort(waits)
	ms := func(q float64) float64 { return waits[int(q*float64(len(waits)-1))].Seconds() * 1000 }
	fmt.Printf("%-10s p50 %7.2f ms  p99 %8.2f ms  max %8.1f ms  %4.1f cores  %6.0f writes/s %5.0f MB/s\n",
		mode, ms(0.5), ms(0.99), ms(1),
		(cpuAfter-cpu)/elapsed, (requestsAfter-requests)/elapsed, (writtenAfter-written)/1e6/elapsed)
}

// offer starts work at a rate, whether or not earlier work has ended.
func offer(rate float64, work func()) {
	var running sync.WaitGroup
	start := time.Now()
	for started := 0.0; time.Since(start) < *runTime; time.Sleep(100 * time.Microsecond) {
		for ; started < rate*time.Since(start).Seconds(); started++ {
			running.Go(work)
		}
	}
	running.Wait()
}

// usage returns this process's CPU seconds, and the disk's write requests and bytes.
func usage() (cpu, requests, written float64) {
	var u unix.Rusage
	must(unix.Getrusage(unix.RUSAGE_SELF, &u))
	if *device != "" {
		stat, err := os.ReadFile(filepath.Join("/sys/block", *device, "stat"))
		must(err)
		var skip float64
		_, err = fmt.Sscan(string(stat), &skip, &skip, &skip, &skip, &requests, &skip, &written)
		must(err)
	}
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9, requests, written * 512
}
