package clocks

import (
	"cmp"
	"slices"
	"time"
)

// A Timeline may overstate a time by one part in coarseness of its age, and by maxGap at most.
const (
	coarseness = 16
	maxGap     = 24 * time.Hour
)

// Mark says that all of a log before a position was there by some time.
type Mark struct {
	Position uint64
	By       time.Time
}

// Timeline says by when each position of a log had been written. Its marks are further apart the older they are.
// Leaving one out only makes some positions look newer than they are. The zero Timeline has none.
type Timeline struct{ marks []Mark }

// Add takes a mark that lies after all the others, and returns those that are no longer needed.
func (t *Timeline) Add(last Mark) (dropped []Mark) {
	t.marks = append(t.marks, last)
	all, kept := t.marks, t.marks[:0]
	for i, m := range all[:len(all)-1] {
		next := all[i+1].By
		if !m.By.Before(last.By) || len(kept) > 0 && next.Sub(kept[len(kept)-1].By) <= min(last.By.Sub(next)/coarseness, maxGap) {
			dropped = append(dropped, m)
		} else {
			kept = append(kept, m)
		}
	}
	kept = append(kept, last)
	t.marks = kept
	return dropped
}

// By returns a time by which a position had been written, unless it lies after every mark.
func (t *Timeline) By(position uint64) (time.Time, bool) {
	i, _ := slices.BinarySearchFunc(t.marks, position, func(m Mark, position uint64) int { return cmp.Compare(m.Position, position) })
	if i == len(t.marks) {
		return time.Time{}, false
	}
	return t.marks[i].By, true
}
