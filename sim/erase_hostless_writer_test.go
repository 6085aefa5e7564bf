package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestAWritersErasureYieldsToAnEditThatItHadNotSeen(t *testing.T) {
	for _, hosts := range []int{0, 3} {
		for _, whole := range []bool{true, false} {
			for _, edited := range []bool{true, false} {
				t.Run(fmt.Sprintf("hosts=%d,whole=%t,edited=%t", hosts, whole, edited), func(t *testing.T) {
					d := newDesk(t, hosts)
					story := d.story(d.ann, 2000)
					d.converge(20 * time.Second)
					d.w.net.split(d.ann)
					last := story
					if edited {
						last = d.edited(d.bert, story)
						d.w.within(time.Minute, "the owner has the edit", last.reaches(d.owner))
					}
					x := d.erase(d.ann, story, whole)
					d.w.run(5 * time.Second)
					d.w.net.heal()
					if !edited {
						d.w.within(time.Minute, "the erasure is confirmed", x.isConfirmed)
						return
					}
					if d.w.run(2 * time.Minute); !x.progress().Refused {
						t.Fatalf("the erasure is %+v", x.progress())
					}
					d.restartAll()
					d.converge(time.Minute)
					d.mustKeep(story, last)
					if !last.currentOn(d.ann) || !last.currentOn(d.owner) {
						t.Error("the edit is not current")
					}
				})
			}
		}
	}
}

func TestWithoutHostsOneDeviceOfAnOwnerThatHasAnEditStopsAWritersErasure(t *testing.T) {
	w, n := newHostlessBureau(t)
	story := n.save(n.ben, n.root, "story")
	n.converge(20 * time.Second)
	w.net.split(n.ben, n.laptop)
	edit, err := n.space.edit(n.ada, story)
	w.must(err)
	w.within(time.Minute, "the owner has the edit", edit.reaches(n.owner))
	x := n.erase(n.ben, story, true)
	w.run(time.Minute) // The laptop agrees.
	w.net.heal()
	if w.run(2 * time.Minute); !x.progress().Refused {
		t.Fatalf("the erasure is %+v", x.progress())
	}
	if n.converge(time.Minute); !edit.currentOn(n.laptop) || !edit.currentOn(n.ben) {
		t.Error("the edit is not current")
	}
}
