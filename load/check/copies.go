package check

import (
	"fmt"
	"sync"

	"harborline/load/check/model"
)

// diskCounts says of each item how many permitted peers of this machine have it whole on their disks, connected or not.
type diskCounts func() map[*content]int

// countDisks does its work at the first call, since only a failure needs it.
func (m *machine) countDisks(s *space, truth *model.View) diskCounts {
	return sync.OnceValue(func() map[*content]int {
		counts := map[*content]int{}
		for _, p := range s.peers() {
			st, _ := m.stand(s, p)
			l, synced := p.lives[len(p.lives)-1], map[*content]bool{}
			for _, i := range s.trails[l] {
				if e := l.events[i]; e.Kind == evStored {
					synced[m.items[e.A]] = e.C&flagReplayed != 0 || l.durableAt(e.B) != never
				}
			}
			for c := range st.held {
				if synced[c] && truth.Holds(p.device, c.Scope) {
					counts[c]++
				}
			}
		}
		return counts
	})
}

// failUnread counts a saved version that could not be read, and is on so many disks. Late or lost, it is a violation.
func (t tally) failUnread(disks int, format string, args ...any) {
	found, word := Result{Examined: 1, Violations: 1}, "lost"
	if disks >= 2 {
		found.Late, word = 1, "late"
	} else if disks == 1 {
		word = "at risk"
	}
	found.Notes = note("%s, with %d copies on disk: %s", word, disks, fmt.Sprintf(format, args...))
	t.of(NothingLost).add(found)
}
