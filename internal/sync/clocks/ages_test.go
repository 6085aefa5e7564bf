package clocks

import (
	"testing"
	"time"
)

func TestGrowthStaysSmallAndNeverAnswersEarly(t *testing.T) {
	const last = 200_000
	var g Growth
	at := func(value uint64) time.Time { return time.Unix(int64(value), 0) }
	for value := range uint64(last) {
		g.Note(value, at(value))
	}
	if len(g.steps) > maxSteps || !g.Reached(last).IsZero() {
		t.Fatalf("it has %d steps, and the next value is at %v", len(g.steps), g.Reached(last))
	}
	for value := range uint64(last) {
		if off := g.Reached(value).Sub(at(value)); off < 0 || off > at(last).Sub(at(value))/10 {
			t.Fatalf("%d is off by %v", value, off)
		}
	}
}
