// Command sealedindex compares two indexes that search does not use: one in memory, and one sealed in a single file. See journal/search.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"harborline/tools/prose"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

func timed(label string, work func() any) {
	began := time.Now()
	result := work()
	fmt.Printf("%-50s %12v  %v\n", label, time.Since(began).Round(10*time.Microsecond), result)
}

func main() {
	documents := flag.Int("documents", 100_000, "how many stories of 500 words")
	flag.Parse()
	stories := make([]string, *documents)
	for i := range stories {
		stories[i] = prose.Story(i, 500)
	}
	inMemory(stories)
	onDisk(stories)
	runtime.KeepAlive(stories)
}

func inMemory(stories []string) {
	var index Index
	before := heap()
	timed("memory: build, at every start", func() any {
		for _, story := range stories {
			index.Add(Prepare(story))
		}
		return ""
	})
	fmt.Printf("memory: %.0f MB of heap\n", heap()-before)
	for _, q := range prose.Queries {
		timed("memory: "+q.Name, func() any {
			var found [][]bool
			for _, term := range parse(q.Text) {
				found = append(found, index.Find(term))
			}
			return inAll(found)
		})
	}
	timed("memory: erase one", func() any { index.Remove(1); return "" })
}

func onDisk(stories []string) {
	dir := must(os.MkdirTemp("", "sealedindex"))
	defer func() { _ = os.RemoveAll(dir) }()
	var index *sealed
	before := heap()
	timed("disk: build, once", func() any { index = build(filepath.Join(dir, "1"), stories); return "" })
	timed("disk: open, at every start", func() any { index.open(); return "" })
	fmt.Printf("disk: %.0f MB of heap, %d MB of file\n", heap()-before, index.size/1e6)
	for _, q := range prose.Queries {
		timed("disk: "+q.Name, func() any { return inAll(index.find(q.Text)) })
	}
	timed("disk: erase one", func() any { return fmt.Sprint(index.erase(filepath.Join(dir, "2"), 0).size/1e6, " MB written") })
}

// inAll counts the texts that have every term.
func inAll(found [][]bool) (n int) {
	for text := range found[0] {
		all := true
		for _, term := range found {
			all = all && text < len(term) && term[text]
		}
		if all {
			n++
		}
	}
	return n
}
