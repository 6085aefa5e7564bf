// Command catchup compares three ways for a returning device to learn which
// versions it lacks: a cursor checked by a digest, a tree ordered by ID, and the
// tree ordered by rank that the product uses. The versions' own bytes are the
// same for all three, and are not counted.
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

var (
	held   = flag.Int("held", 100_000, "versions in the scope")
	trials = flag.Int("trials", 9, "histories for each row; medians are printed")
)

type version struct {
	rank uint64
	id   [32]byte
}

// traffic says how far the order of writing and the orders of arrival differ.
type traffic struct {
	name    string
	overlap int     // an author has not yet seen up to this many of the latest versions
	offline float64 // the share written offline, up to 5,000 versions ago
	hostile int     // how many of the first versions claim the highest rank
}

// arrivals returns the order in which two hosts stored one history.
func (tr traffic) arrivals(r *rand.Rand) (first, second []version) {
	for i := range *held {
		behind := r.IntN(tr.overlap + 1)
		if r.Float64() < tr.offline {
			behind = r.IntN(5000)
		}
		first = append(first, version{uint64(max(i-behind, 0)), sha256.Sum256(fmt.Append(nil, r.Uint64()))})
	}
	for i := range min(tr.hostile, *held) {
		first[i].rank = math.MaxUint64
	}
	second = slices.Clone(first)
	for run := range slices.Chunk(second, tr.overlap+1) {
		r.Shuffle(len(run), func(i, j int) { run[i], run[j] = run[j], run[i] })
	}
	return first, second
}

// cost is what one catch-up took, on both sides together.
type cost struct {
	bytes, trips int
	cpu          time.Duration
	found        [][32]byte
}

func main() {
	flag.Parse()
	fmt.Println("| Traffic | Missing | Cursor, same host | Cursor, other host | Tree by ID | Tree by rank |")
	fmt.Println("|---|---|---|---|---|---|")
	for _, tr := range []traffic{
		{name: "in turn"},
		{name: "concurrent", overlap: 3},
		{name: "1% offline", overlap: 3, offline: 0.01},
		{name: "hostile ranks", overlap: 3, hostile: 1000},
	} {
		for _, missing := range []int{0, 1, 100, 10_000} {
			fmt.Printf("| %s | %d |", tr.name, missing)
			for _, costs := range measure(tr, min(missing, *held)) {
				fmt.Printf(" %d B, %d, %d µs |",
					median(costs, func(c cost) int { return c.bytes }),
					median(costs, func(c cost) int { return c.trips }),
					median(costs, func(c cost) int { return int(c.cpu.Microseconds()) }))
			}
			fmt.Println()
		}
	}
}

// measure returns the costs for each column. The trees do not depend on the
// order of arrival, so they cost the same at either host, and use the other one.
func measure(tr traffic, missing int) (columns [4][]cost) {
	for trial := range *trials {
		first, second := tr.arrivals(rand.New(rand.NewPCG(uint64(trial), 0)))
		has, lacks := first[:len(first)-missing], first[len(first)-missing:]
		for i, c := range []cost{
			byCursor(has, first, len(has)),
			byCursor(has, second, noCursor),
			byID(has, second),
			byRank(has, second),
		} {
			verify(c.found, lacks)
			columns[i] = append(columns[i], c)
		}
	}
	return columns
}

func verify(found [][32]byte, lacks []version) {
	seen := map[[32]byte]bool{}
	for _, id := range found {
		seen[id] = true
	}
	if len(seen) != len(lacks) || slices.ContainsFunc(lacks, func(v version) bool { return !seen[v.id] }) {
		log.Fatalf("found %d versions, and %d are missing", len(seen), len(lacks))
	}
}

func median(costs []cost, of func(cost) int) int {
	var values []int
	for _, c := range costs {
		values = append(values, of(c))
	}
	slices.Sort(values)
	return values[len(values)/2]
}
