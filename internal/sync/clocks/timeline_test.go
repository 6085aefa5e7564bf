package clocks

import (
	"testing"
	"time"
)

func TestATimelineStaysSmallAndMakesNothingOlderThanItIs(t *testing.T) {
	const step, steps = 10 * time.Minute, 365 * 24 * 6
	at := func(position uint64) time.Time { return epoch.Add(time.Duration(position) * step) }
	var line Timeline
	held := 0
	for position := range uint64(steps) {
		held += 1 - len(line.Add(Mark{position, at(position)}))
	}
	if held > 3*365 {
		t.Errorf("a year takes %d marks", held)
	}
	for position := range uint64(steps) {
		by, known := line.By(position)
		age := at(steps).Sub(at(position))
		if late := by.Sub(at(position)); !known || late < 0 || late > min(age/coarseness, maxGap) {
			t.Fatalf("at an age of %v it is %v late", age, late)
		}
	}
	if _, known := line.By(steps); known {
		t.Error("it dates what came after the last mark")
	}
}

func TestALaterMarkCorrectsOneFromAFastClock(t *testing.T) {
	var line Timeline
	line.Add(Mark{1, epoch.AddDate(1, 0, 0)})
	line.Add(Mark{2, epoch})
	if by, _ := line.By(0); !by.Equal(epoch) {
		t.Errorf("it is dated %v", by)
	}
}
