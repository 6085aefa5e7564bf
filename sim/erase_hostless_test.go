package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// newHostlessBureau has an owner with two devices, and Ada as an admin.
func newHostlessBureau(t *testing.T) (*world, bureau) {
	t.Helper()
	w, n := newBureau(t, 0)
	n.linkLaptop()
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	n.converge(20 * time.Second)
	return w, n
}

func TestWithoutHostsARemovedAdminErasesNothing(t *testing.T) {
	d := newDesk(t, 0)
	d.w.net.split(d.admin, d.bert)
	d.w.must(d.remove(d.owner, d.admin, d.root))
	d.w.run(20 * time.Second)
	story := d.save(d.bert, d.root, "story")
	x := d.erase(d.admin, story, true)
	if d.w.run(time.Minute); x.isConfirmed() || !story.currentOn(d.bert) {
		t.Error("it is erased, and no owner has heard of that")
	}
	d.w.net.heal()
	d.converge(time.Minute)
	d.mustKeep(story)
}

func TestWithoutHostsOneDeviceOfAnOwnerThatHasTheRemovalStopsAnErasure(t *testing.T) {
	for name, remove := range map[string]func(bureau) *peer{
		"a removed admin": func(n bureau) *peer { n.cut(n.ada); return n.ada },
		"a stolen laptop": func(n bureau) *peer { n.retireLaptop(); return n.laptop },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newHostlessBureau(t)
			w.net.split(n.ada, n.ben, n.laptop)
			w.run(20 * time.Second)
			eraser := remove(n)
			story := n.save(n.ben, n.root, "story")
			w.within(20*time.Second, "the eraser has it", story.reaches(eraser))
			n.erase(eraser, story, true)
			w.run(time.Minute)
			n.ben.restart()
			w.net.heal()
			if n.converge(time.Minute); !story.currentOn(n.owner) || !story.reaches(n.owner, n.ben)() {
				t.Error("the story is lost")
			}
		})
	}
}

func TestWithoutHostsAnErasureHidesUntilEveryDeviceOfAnOwnerHasSeenIt(t *testing.T) {
	for _, whole := range []bool{true, false} {
		w, n := newHostlessBureau(t)
		story := n.save(n.ben, n.root, "story")
		n.converge(20 * time.Second)
		n.laptop.node.Commit()
		n.laptop.crash()
		x := n.erase(n.ada, story, whole)
		w.run(3 * time.Minute)
		if n.ben.restart(); x.isConfirmed() || story.readBy(n.ben) == nil || story.readBy(n.ada) == nil {
			t.Fatalf("with the laptop off it is %+v, and reading gives %v", x.progress(), story.readBy(n.ben))
		}
		n.owner.crash() // The two are never on together.
		n.laptop.start()
		w.within(time.Minute, "it is confirmed", x.isConfirmed)
		n.owner.start()
		n.converge(time.Minute)
	}
}
