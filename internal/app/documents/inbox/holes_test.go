package inbox

import (
	"testing"
	"time"
)

func TestTheFloorNeverCoversWhatIsUnread(t *testing.T) {
	at := func(i int) time.Time { return noon.Add(time.Duration(i-10_000) * time.Minute) }
	for _, unread := range []int{0, 1, maxHoles, maxHoles + 1} {
		all := 2*unread + maxMarks + 10
		isUnread := func(i int) bool { return i%2 == 0 && i < 2*unread }
		var more, m marks
		for i := range all {
			one := marksOver(map[subject][]time.Time{subject(i): {at(i)}}, noon)[0]
			if isUnread(i) {
				one = one.hole()
			}
			more.List = append(more.List, one)
		}
		m.Floor = at(all - maxMarks).UnixNano() // as an earlier release left it
		m.add(more)
		var c coverage
		c.add(m)
		for i := range all {
			if read := c.covers(subject(i), at(i)); read == isUnread(i) && (read || unread <= maxHoles) {
				t.Fatalf("with %d unread, number %d counts as read: %v", unread, i, read)
			}
		}
		if kept := c.holesBeside(marks{}); len(m.List) != all-unread+min(unread, maxHoles) || len(kept) != min(unread, maxHoles) {
			t.Errorf("with %d unread there are %d marks, and %d holes", unread, len(m.List), len(kept))
		}
	}
}
