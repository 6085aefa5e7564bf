package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/tools/slow"
)

func TestWhatMostHostsSavedCountsThoughOneHadTheRemovalFirst(t *testing.T) {
	slow.Test(t)
	for _, hosts := range []int{3, 5} {
		for _, authorStays := range []bool{true, false} {
			t.Run(fmt.Sprint(hosts, " hosts, the author stays ", authorStays), func(t *testing.T) {
				w, n := newBureau(t, hosts)
				w.net.split(append([]*peer{n.owner}, n.hosts[:hosts/2]...)...)
				w.run(20 * time.Second)
				w.must(n.remove(n.owner, n.ada, n.root))
				w.run(5 * time.Second)
				var notes []*write
				for i := range 30 {
					notes = append(notes, n.save(n.ada, n.root, fmt.Sprint("note", i)))
					w.run(200 * time.Millisecond)
				}
				if !authorStays {
					n.ada.crash()
				}
				w.net.heal()
				for range 600 {
					w.run(100 * time.Millisecond)
					for i, note := range notes {
						if note.lateOn(n.ben) {
							t.Fatalf("note %d is called late", i)
						}
					}
				}
				for i, note := range notes {
					if !note.currentOn(n.owner) || !note.currentOn(n.ben) {
						t.Fatalf("note %d does not count", i)
					}
				}
			})
		}
	}
}
