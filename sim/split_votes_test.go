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

// The two hosts that saved the notes are away in turn, for longer than a judge waits for a witness.
func TestWhatMostHostsSavedCountsThoughWitnessesRestart(t *testing.T) {
	slow.Test(t)
	for name, afterHeal := range map[string]func(w *world, stayed, crashed *peer){
		"one comes back": func(_ *world, _, crashed *peer) { crashed.start() },
		"the other has restarted since its verdict": func(w *world, stayed, crashed *peer) {
			stayed.restartWithAll()
			w.run(time.Minute)
			crashed.start()
		},
		"each rules while the other is away": func(w *world, stayed, crashed *peer) {
			stayed.node.Commit()
			stayed.crash()
			crashed.start()
			w.run(2 * time.Minute)
			stayed.start()
		},
		"both restart after their verdicts": func(w *world, stayed, crashed *peer) {
			stayed.node.Commit()
			stayed.crash()
			crashed.start()
			w.run(2 * time.Minute)
			crashed.restartWithAll()
			w.run(2 * time.Minute)
			stayed.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			w.net.split(n.owner, n.hosts[0])
			w.run(20 * time.Second)
			w.must(n.remove(n.owner, n.ada, n.root))
			w.run(5 * time.Second)
			var notes []*write
			for i := range 10 {
				notes = append(notes, n.save(n.ada, n.root, fmt.Sprint("note", i)))
				w.run(200 * time.Millisecond)
			}
			n.ada.crash()
			n.hosts[2].node.Commit()
			n.hosts[2].crash()
			w.net.heal()
			w.run(30 * time.Second)
			afterHeal(w, n.hosts[1], n.hosts[2])
			w.run(2 * time.Minute)
			for i, note := range notes {
				if !note.currentOn(n.owner) || !note.currentOn(n.ben) {
					t.Fatalf("note %d does not count", i)
				}
			}
		})
	}
}

func TestAWitnessThatRestartsDoesNotMakeLateWorkCount(t *testing.T) {
	slow.Test(t)
	w, n := newBureau(t, 3)
	w.net.split(n.ada, n.hosts[2])
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(10 * time.Second)
	note := n.save(n.ada, n.root, "note")
	n.ada.crash()
	n.hosts[2].restartWithAll()
	w.net.heal()
	for _, host := range n.hosts {
		w.run(time.Minute)
		host.restartWithAll()
	}
	if w.run(2 * time.Minute); !note.lateOn(n.ben) || note.currentOn(n.owner) {
		t.Fatal("what one host saved after the removal was confirmed is not late")
	}
}
