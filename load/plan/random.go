package plan

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// derive returns 32 bytes that depend only on the seed, a purpose and an index.
func derive(seed int64, purpose string, index int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "harborline-load/%d/%s/%d", seed, purpose, index))
}

// Seed returns 32 bytes that depend only on the plan's seed, a purpose and an index.
func (p *Plan) Seed(purpose string, index int) [32]byte {
	return derive(p.Workload.Seed, purpose, index)
}

// random returns a generator of its own for each purpose, so that changing one
// part of a workload leaves the draws of the others alone.
func (p *Plan) random(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(derive(p.Workload.Seed, purpose, index)))
}

// zipf draws index i with weight 1/(i+1)^s, from any number of indices.
type zipf struct {
	s    float64
	sums []float64
}

// total is the sum of the first n weights.
func (z *zipf) total(n int) float64 {
	for len(z.sums) < n {
		sum := z.weight(len(z.sums))
		if len(z.sums) > 0 {
			sum += z.sums[len(z.sums)-1]
		}
		z.sums = append(z.sums, sum)
	}
	return z.sums[n-1]
}

func (z *zipf) weight(i int) float64 { return math.Pow(float64(i+1), -z.s) }

func (z *zipf) draw(r *rand.Rand, n int) int {
	target := r.Float64() * z.total(n)
	return min(sort.SearchFloat64s(z.sums[:n], target), n-1)
}

// arrivals returns the times of a Poisson process.
func arrivals(r *rand.Rand, perSecond float64, span Span) []time.Duration {
	var times []time.Duration
	for t := span.From.Seconds(); perSecond > 0; {
		if t += r.ExpFloat64() / perSecond; t >= span.To.Seconds() {
			break
		}
		times = append(times, time.Duration(t*float64(time.Second)))
	}
	return times
}

func poisson(r *rand.Rand, mean float64) int { return len(arrivals(r, mean, Span{To: time.Second})) }

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func shuffle[T any](r *rand.Rand, s []T) []T {
	r.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	return s
}

// share is a fraction of n, rounded.
func share(fraction float64, n int) int { return int(math.Round(fraction * float64(n))) }
