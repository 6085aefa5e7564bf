//go:build linux

// Command storepebble measures the segment log against Pebble. Run it once for
// each engine, so that their memory is counted apart.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

var (
	name     = flag.String("engine", "log", "log, pebble or pebble-separated")
	which    = flag.String("run", "idle,bulk,commit,reopen", "measurements")
	root     = flag.String("dir", os.TempDir(), "where to write")
	memtable = flag.Uint64("memtable", 4, "Pebble's memtable in MiB")
	entries  = flag.Int("entries", 400_000, "entries of the store that is reopened")
	bodySize = flag.Int("body", 4000, "bytes in each of their bodies")
)

func main() {
	flag.Parse()
	measurements := map[string]func(dir string){"idle": idle, "bulk": bulk, "commit": commit, "reopen": reopen}
	for m := range strings.SplitSeq(*which, ",") {
		if measurements[m] == nil {
			log.Fatalf("unknown measurement %q", m)
		}
		dir, err := os.MkdirTemp(*root, "storepebble")
		must(err)
		fmt.Printf("%-17s %-7s", *name, m)
		measurements[m](dir)
		must(os.RemoveAll(dir))
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

const metaSize = 200

// idle opens many stores that hold a little, and leaves them alone.
func idle(dir string) {
	const stores = 300
	meta, body := random(metaSize), random(6000)
	resident, files, goroutines := residentBytes(), descriptors(), runtime.NumGoroutine()
	var all []engine
	for i := range stores {
		e := open(*name, filepath.Join(dir, strconv.Itoa(i)))
		for range 20 {
			e.append(meta, body)
		}
		e.sync()
		all = append(all, e)
	}
	fmt.Printf("%d KB resident, %d descriptors and %d goroutines a store\n", (residentBytes()-resident)/stores/1000,
		(descriptors()-files)/stores, (runtime.NumGoroutine()-goroutines)/stores)
	for _, e := range all {
		e.close()
	}
}

func bulk(dir string) {
	const size, count = 256 << 10, 840
	meta, body := random(metaSize), random(size)
	var rates []int
	before, written := usage()
	for i := range 3 {
		e := open(*name, filepath.Join(dir, strconv.Itoa(i)))
		start := time.Now()
		for range count {
			e.append(meta, body)
		}
		e.sync()
		rates = append(rates, int(size*count/1e6/time.Since(start).Seconds()))
		e.close()
	}
	after, writtenAfter := usage()
	fmt.Printf("%v MB/s, %.2f CPU-s for 220 MB, %.1f bytes written a byte\n",
		rates, (after-before).Seconds()/3, float64(writtenAfter-written)/(3*size*count))
}

func commit(dir string) {
	e := open(*name, dir)
	defer e.close()
	meta, body := random(metaSize), random(6000)
	waits := make([]time.Duration, 6000)
	for i := range waits {
		start := time.Now()
		e.append(meta, body)
		e.sync()
		waits[i] = time.Since(start).Round(10 * time.Microsecond)
	}
	slices.Sort(waits)
	fmt.Printf("p50 %v, p99 %v, max %v\n", waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
}

func reopen(dir string) {
	e := open(*name, dir)
	meta, body := random(metaSize), random(*bodySize)
	start := time.Now()
	for i := range *entries {
		if e.append(meta, body); i%10_000 == 0 {
			e.sync()
		}
	}
	e.sync()
	fmt.Printf("filled in %.1f s", time.Since(start).Seconds())
	e.close()
	evict(dir)
	for _, cache := range []string{"cold", "warm"} {
		heap, start := heapBytes(), time.Now()
		e := open(*name, dir)
		if n := e.replay(); n != *entries {
			log.Fatalf("replayed %d of %d entries", n, *entries)
		}
		fmt.Printf("; %s %.2f s", cache, time.Since(start).Seconds())
		fmt.Printf(" (%d descriptors, %d B of Go heap an entry)", descriptors(), (heapBytes()-heap) / *entries)
		e.close()
	}
	fmt.Println()
}

// evict drops the files of dir from the page cache.
func evict(dir string) {
	files, err := os.ReadDir(dir)
	must(err)
	for _, file := range files {
		f, err := os.Open(filepath.Join(dir, file.Name()))
		must(err)
		must(f.Sync())
		must(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(f.Close())
	}
}

func usage() (cpu time.Duration, written int64) {
	var u unix.Rusage
	must(unix.Getrusage(unix.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

func heapBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// residentBytes also counts what Pebble allocates outside the Go heap.
func residentBytes() int {
	debug.FreeOSMemory()
	statm, err := os.ReadFile("/proc/self/statm")
	must(err)
	var size, pages int
	_, err = fmt.Sscan(string(statm), &size, &pages)
	must(err)
	return pages * os.Getpagesize()
}

func descriptors() int {
	files, err := os.ReadDir("/proc/self/fd")
	must(err)
	return len(files)
}
