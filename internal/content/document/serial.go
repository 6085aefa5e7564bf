package document

import (
	"math"
	"time"
)

// Serial orders the versions of a public document for outsiders, who see no history. Its high half is the version's
// [Run]. Its low half is a time where it can be, so that it does not tell how many versions there were.
type Serial uint64

// Run numbers the stretches of a public document's life. A withdrawal begins a new one, and so does another
// document's taking over the link. So either comes after every version that was written without knowing of it.
type Run uint32

// Run returns the one that the serial is in.
func (s Serial) Run() Run { return Run(s >> 32) }

// Next returns the serial of a version that follows s, in the same run or the next.
func (s Serial) Next(now time.Time, newRun bool) Serial {
	run := s.Run()
	if newRun {
		run++
	}
	return max(s+1, Serial(run)<<32|Serial(min(max(0, now.Unix()), math.MaxUint32/4*3)))
}

// Prevails reports whether p is shown in place of a concurrent version. A withdrawal wins over any text, and otherwise the later one does.
func (p Publication) Prevails(over Publication) bool {
	if p.Deleted != over.Deleted {
		return p.Deleted
	}
	return p.Serial > over.Serial
}
