package inbox

import (
	"testing"
	"time"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func covering(times map[subject][]time.Time) (m marks, c coverage) {
	m.add(marks{List: marksOver(times, noon)}, noon)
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
	if len(m.List) != maxMarks || c.covers(maxMarks+1, times[maxMarks][0].Add(time.Second)) {
		t.Errorf("there are %d marks, above %v", len(m.List), time.Unix(0, m.Floor))
	}
}

func TestWatchingAColleagueTypeTakesOneMark(t *testing.T) {
	var m marks
	for i := range int64(maxMarks + 1) {
		var c coverage
		c.add(m)
		m.add(marks{List: []mark{c.joined(mark{Subject: 1, From: i + 1, To: i + 1})}}, noon)
	}
	if len(m.List) != 1 || m.List[0].From != 1 || m.Floor != 0 {
		t.Errorf("there are %d marks, above %d", len(m.List), m.Floor)
	}
}
