package inbox

import (
	"testing"
	"time"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func covering(times map[subject][]time.Time) (m marks, c coverage) {
	m.add(marks{List: marksOver(times, noon)})
	c.add(m)
	return m, c
}

func TestAWrongClockHidesNoLaterChange(t *testing.T) {
	morning, nextYear := noon.Add(-time.Hour), noon.AddDate(1, 0, 0)
	_, c := covering(map[subject][]time.Time{1: {morning, nextYear}})
	if !c.covers(1, morning) || !c.covers(1, nextYear) || c.covers(1, noon) || c.covers(2, morning) {
		t.Errorf("the marks are %v", c)
	}
}

func TestOnePastTheLimitNothingThatWasReadComesBack(t *testing.T) {
	times := map[subject][]time.Time{}
	for i := range maxMarks + 1 {
		times[subject(i)] = []time.Time{noon.Add(-time.Duration(i) * time.Minute)}
	}
	m, c := covering(times)
	for of, read := range times {
		if !c.covers(of, read[0]) {
			t.Errorf("%d is unread again", of)
		}
	}
	if len(m.List) != maxMarks+1 || c.covers(maxMarks+1, times[maxMarks][0]) {
		t.Errorf("there are %d marks, above %v", len(m.List), time.Unix(0, m.Floor))
	}
}

// Each source has one remark that is read, so folding saves nothing.
func TestWhatHasYetToComeIsUnreadHoweverManySourcesThereAre(t *testing.T) {
	at := func(i int) time.Time { return noon.Add(-time.Duration(i) * time.Minute) }
	for _, sources := range []int{maxMarks + 1, maxRuns, maxRuns + 1} {
		var added, m marks
		var read, c coverage
		var s stock
		for i := range sources {
			added.List = append(added.List, mark{Subject: subject(i), From: at(i).UnixNano(), To: at(i).UnixNano()})
		}
		read.add(added)
		for i := range sources {
			s.add(subject(sources+i), at(i), &read, new(coverage), subject(i))
		}
		m.add(m.makeRoom(added, func() stock { return s }, noon))
		c.add(m)
		for i := range sources {
			if c.covers(subject(2*sources), at(i), subject(2*sources+1)) || c.covers(subject(i), at(i), subject(sources+i)) != (i < maxRuns) {
				t.Fatalf("of %d, number %d is unread again, or a stranger's of its time counts as read", sources, i)
			}
		}
	}
}

func TestWatchingAColleagueTypeTakesOneMark(t *testing.T) {
	var m marks
	for i := range int64(maxMarks + 1) {
		var c coverage
		c.add(m)
		m.add(marks{List: []mark{c.joined(mark{Subject: 1, From: i + 1, To: i + 1})}})
	}
	if len(m.List) != 1 || m.List[0].From != 1 || m.Floor != 0 {
		t.Errorf("there are %d marks, above %d", len(m.List), m.Floor)
	}
}
