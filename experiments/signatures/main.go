// Command signatures compares Ed25519 libraries with the standard one: how long
// each takes to verify, and on how many edge cases it gives another verdict.
//
//	go -C experiments/signatures run .
package main

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"text/tabwriter"
	"time"
)

const (
	signatures = 4096
	batchSize  = 64
)

func main() {
	rounds := flag.Int("rounds", 5, "how often to time each library, in turn")
	vectors := flag.Bool("vectors", false, "print internal/identity/testdata/edges.txt instead")
	if flag.Parse(); *vectors {
		printVectors()
		return
	}
	honest, edges := honestClaims(), edgeCases()
	times := make([][]float64, len(candidates)+1)
	for range max(1, *rounds) {
		for i, c := range candidates {
			verify := c.prepare(honest[0].key)
			times[i] = append(times[i], timeEach(honest, 1, func(one []claim) bool { return verify(one[0]) }))
		}
		times[len(candidates)] = append(times[len(candidates)], timeEach(honest, batchSize, batch))
	}

	fmt.Printf("%d edge cases, of which the standard library accepts %d\n\n", len(edges), count(edges, standard))
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "library\tµs, best\tworst\tother verdicts")
	row := func(name string, times []float64, verify func(claim) bool) {
		differs := count(edges, func(c claim) bool { return verify(c) != standard(c) })
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%d\n", name, slices.Min(times), slices.Max(times), differs)
	}
	for i, c := range candidates {
		row(c.name, times[i], func(edge claim) bool { return c.prepare(edge.key)(edge) })
	}
	row(fmt.Sprint("voi, cofactored, batches of ", batchSize), times[len(candidates)], func(edge claim) bool { return batch([]claim{edge, honest[0]}) })
	if err := table.Flush(); err != nil {
		log.Fatal(err)
	}
}

// honestClaims returns one author's signatures of messages as long as a record's.
func honestClaims() (claims []claim) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for i := range signatures {
		msg := fmt.Appendf(nil, "%050d", i)
		claims = append(claims, claim{key[ed25519.SeedSize:], msg, ed25519.Sign(key, msg)})
	}
	return claims
}

// timeEach returns the microseconds that a signature takes, judged so many at a time.
func timeEach(claims []claim, atOnce int, verify func([]claim) bool) float64 {
	start := time.Now()
	for some := range slices.Chunk(claims, atOnce) {
		if !verify(some) {
			log.Fatal("an honest signature was refused")
		}
	}
	return float64(time.Since(start).Microseconds()) / float64(len(claims))
}

func count(claims []claim, counts func(claim) bool) (n int) {
	for _, c := range claims {
		if counts(c) {
			n++
		}
	}
	return n
}
