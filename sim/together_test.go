package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/tools/slow"
)

// takeTurns has some people add a word each in turn, at their own end of the story.
func (y *typist) takeTurns(saves int, people ...*peer) {
	for i := range saves {
		y.by = people[i%len(people)]
		y.w.within(5*time.Second, "the last save arrives", y.last.reaches(y.by))
		word := fmt.Appendf(nil, "word%d ", i)
		if i%2 == 0 {
			y.save(slices.Concat(word, y.last.content))
		} else {
			y.save(slices.Concat(y.last.content, word))
		}
		y.w.run(300 * time.Millisecond)
	}
}

func TestTypingByTurnsIsThinnedLikeOnePersons(t *testing.T) {
	d := newDesk(t, 3)
	y := d.newStory(d.admin, 20)
	y.takeTurns(100, d.admin, d.ann)
	d.w.run(9 * time.Minute)
	if thinned := d.thin(d.admin, y.last); thinned != 0 {
		t.Fatalf("%d saves were thinned before their time", thinned)
	}
	d.w.run(4 * time.Minute)
	if thinned := d.thin(d.admin, y.last); thinned != 98 {
		t.Fatalf("%d saves were thinned, and all but each person's last should be", thinned)
	}
	d.converge(10 * time.Second)
	d.mustKeep(y.last)
	d.newcomerReads(y.last)
}

func TestWhatAColleagueTookOutOutlivesEveryThinning(t *testing.T) {
	slow.Test(t)
	d := newDesk(t, 3)
	y := d.newStory(d.ann, 20)
	y.takeTurns(20, d.ann, d.bert)
	honest := y.last
	y.save([]byte("Nothing is left of it.\n"))
	for round := range 3 {
		y.takeTurns(20, d.ann, d.bert)
		d.w.run(time.Duration(round) * 2 * time.Hour)
		if thinned := d.thin(d.admin, y.last); round > 0 && thinned < 15 {
			t.Fatalf("%d saves were thinned", thinned)
		}
	}
	d.converge(10 * time.Second)
	d.mustKeep(honest, y.last)
}
