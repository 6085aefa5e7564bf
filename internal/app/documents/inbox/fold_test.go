package inbox

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Eight sources write, one of them while it is offline for long spells, and the reader passes over some of what comes.
func TestJustWhatWasReadCountsAsReadHoweverLateItCame(t *testing.T) {
	type remark struct {
		of, source subject
		written    time.Time
		read       bool
	}
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		var m marks
		var here, away []remark
		for round := range 12 {
			for i := range 300 {
				n := round*300 + i
				r := remark{of: subject(100 + n), source: subject(random.IntN(8)), written: noon.Add(time.Duration(n/2-10_000) * time.Minute)}
				if r.source == 0 {
					away = append(away, r)
				} else {
					here = append(here, r)
				}
			}
			if round%6 == 5 {
				here, away = append(here, away...), nil
			}
			var before coverage
			var added marks
			before.add(m)
			for i, r := range here {
				if !r.read && before.covers(r.of, r.written, r.source) {
					t.Fatalf("seed %d, round %d: %+v counts as read", seed, round, r)
				} else if one := marksOver(map[subject][]time.Time{r.of: {r.written}}, noon)[0]; r.read && !before.covers(r.of, r.written, r.source) {
					t.Fatalf("seed %d, round %d: %+v is unread again", seed, round, r)
				} else if r.read {
					continue
				} else if here[i].read = random.IntN(10) > 0; here[i].read {
					added.List = append(added.List, one)
				} else {
					added.List = append(added.List, one.hole())
				}
			}
			m.add(m.makeRoom(added, func() (s stock) {
				unread := added.holed()
				before.add(added)
				for _, r := range here {
					s.add(r.source, r.written, &before, &unread, r.of)
				}
				return s
			}, noon))
		}
		if len(m.List) > maxMarks || m.Floor != 0 {
			t.Errorf("seed %d: there are %d marks, above %d", seed, len(m.List), m.Floor)
		}
	}
}
