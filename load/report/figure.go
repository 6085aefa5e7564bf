package report

import (
	"math"
	"slices"
	"strconv"
	"time"

	"harborline/load/measure"
)

// Number is a figure that may be infinite. JSON has no infinity, so there it is
// 1e308, which still compares as worse than any target.
type Number float64

// MarshalJSON implements [json.Marshaler].
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 1) {
		return []byte("1e308"), nil
	}
	return []byte(n.String()), nil
}

// String gives three significant digits, or all of those before the point.
func (n Number) String() string {
	x := float64(n)
	switch size := math.Abs(x); {
	case math.IsInf(x, 1):
		return "never"
	case size >= 100 || x == 0:
		return strconv.FormatFloat(x, 'f', 0, 64)
	case size >= 10:
		return strconv.FormatFloat(x, 'f', 1, 64)
	}
	return strconv.FormatFloat(x, 'f', 2, 64)
}

func millis(d time.Duration) Number { return Number(d.Seconds() * 1000) }

// Figure describes a distribution.
type Figure struct {
	P50   Number `json:"p50"`
	P90   Number `json:"p90"`
	P99   Number `json:"p99"`
	Max   Number `json:"max"`
	Count int    `json:"count"`
	// Late counts those that were refused, lost or timed out, and so are infinite.
	Late int `json:"late"`
	// OneIn is set if the percentiles and counts are estimated from a sample.
	OneIn int `json:"sampled_one_in,omitempty"`
	// Target is the most that P99 should be, and Met whether it is.
	Target Number `json:"target_p99,omitempty"`
	Met    *bool  `json:"met,omitempty"`
}

// figureOf describes the points of a series whose keys are wanted; nil wants all.
func figureOf(s measure.Series, wanted func(key int32) bool) Figure {
	var values []measure.Value
	for _, p := range s.Points {
		if wanted == nil || wanted(p.Key) {
			values = append(values, p.Value)
		}
	}
	f := describe(values, s.Halvings)
	for _, p := range s.Slowest {
		if wanted == nil || wanted(p.Key) {
			f.Max = max(f.Max, Number(p.Value.Float()))
		}
	}
	return f
}

func describe(values []measure.Value, halvings int) Figure {
	if len(values) == 0 {
		return Figure{}
	}
	slices.Sort(values)
	at := func(percent int) Number { return Number(values[(len(values)*percent+99)/100-1].Float()) }
	onTime, _ := slices.BinarySearch(values, measure.Late)
	f := Figure{P50: at(50), P90: at(90), P99: at(99), Max: at(100), Count: len(values) << halvings, Late: (len(values) - onTime) << halvings}
	if halvings > 0 {
		f.OneIn = 1 << halvings
	}
	return f
}

// against judges the figure by a target. Zero is no target.
func (f Figure) against(target Number) Figure {
	if f.Target = target; target > 0 && f.Count > 0 {
		f.Met = new(f.P99 <= target)
	}
	return f
}
