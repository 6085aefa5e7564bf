package measure

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"
)

// Value is a positive number on a logarithmic scale, rounded up by at most 1%.
// Larger numbers have larger values.
type Value uint16

// Late is the value of an operation that was refused, lost or timed out.
const Late Value = 9999

const (
	smallest = 0.001
	growth   = 1.01
)

// ValueOf returns the value of x.
func ValueOf(x float64) Value {
	return Value(min(math.Ceil(math.Log(max(x, smallest)/smallest)/math.Log(growth)), float64(Late-1)))
}

// Millis returns the value of a duration in milliseconds.
func Millis(d time.Duration) Value { return ValueOf(d.Seconds() * 1000) }

// Float returns the number that v stands for; for Late, infinity.
func (v Value) Float() float64 {
	if v >= Late {
		return math.Inf(1)
	}
	return smallest * math.Pow(growth, float64(v))
}

// Point is one measurement. What its key means depends on the series.
type Point struct {
	Key   int32
	Value Value
}

// Points are in order of key. In JSON they are two columns, of steps between
// keys and of values, which compress to about 2.5 bytes a point.
type Points []Point

// MarshalJSON implements [json.Marshaler].
func (ps Points) MarshalJSON() ([]byte, error) {
	columns := [2][]int32{make([]int32, len(ps)), make([]int32, len(ps))}
	last := int32(0)
	for i, p := range ps {
		columns[0][i], columns[1][i], last = p.Key-last, int32(p.Value), p.Key
	}
	return json.Marshal(columns)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (ps *Points) UnmarshalJSON(text []byte) error {
	var columns [2][]int32
	if err := json.Unmarshal(text, &columns); err != nil {
		return err
	}
	if len(columns[0]) != len(columns[1]) {
		return errors.New("the columns of a series differ in length")
	}
	*ps = make(Points, len(columns[0]))
	key := int32(0)
	for i, step := range columns[0] {
		key += step
		(*ps)[i] = Point{key, Value(min(max(columns[1][i], 0), int32(Late)))}
	}
	return nil
}

func (ps Points) sort() {
	slices.SortStableFunc(ps, func(a, b Point) int { return cmp.Compare(a.Key, b.Key) })
}

// slowestKept is how many of its largest points a series keeps whatever the sample.
const slowestKept = 32

// Series is a set of measurements, or a sample of it.
type Series struct {
	// Shared is set if several machines measure the same keys, and the largest value counts.
	Shared bool `json:"shared,omitempty"`
	// Halvings is how often the sample was halved.
	Halvings int    `json:"halvings,omitempty"`
	Points   Points `json:"points"`
	// Slowest are the largest points from before any halving, so that maxima are exact.
	Slowest Points `json:"slowest,omitempty"`
}

// Add appends a point.
func (s *Series) Add(key int32, v Value) { s.Points = append(s.Points, Point{key, v}) }

// Halve drops half of the points. Every machine drops the same keys of a shared
// series, so the maximum for each key that remains is still exact.
func (s *Series) Halve() {
	if s.Halvings == 0 {
		byValue := slices.SortedFunc(slices.Values(s.Points), func(a, b Point) int { return cmp.Compare(b.Value, a.Value) })
		s.Slowest = slices.Clone(byValue[:min(len(byValue), slowestKept)])
		s.Slowest.sort()
	}
	s.Halvings++
	var kept Points
	for i, p := range s.Points {
		if s.Shared && s.Sampled(p.Key) || !s.Shared && i%2 == 0 {
			kept = append(kept, p)
		}
	}
	s.Points = kept
}

// Sampled reports whether a key of a shared series is in its sample.
func (s *Series) Sampled(key int32) bool {
	return uint64(uint32(key)*0x9e3779b1)>>(32-min(s.Halvings, 32)) == 0
}

// MergeSeries joins the series of several machines, at the coarsest sample among them.
func MergeSeries(parts []Series) Series {
	var all Series
	for _, part := range parts {
		all.Shared, all.Halvings = all.Shared || part.Shared, max(all.Halvings, part.Halvings)
	}
	for _, part := range parts {
		for part.Halvings < all.Halvings {
			part.Halve()
		}
		all.Points, all.Slowest = append(all.Points, part.Points...), append(all.Slowest, part.Slowest...)
	}
	all.Points.sort()
	if !all.Shared {
		return all
	}
	merged := all.Points[:0]
	for _, p := range all.Points {
		if n := len(merged); n > 0 && merged[n-1].Key == p.Key {
			merged[n-1].Value = max(merged[n-1].Value, p.Value)
		} else {
			merged = append(merged, p)
		}
	}
	all.Points = merged
	return all
}
