package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// removeInTheRoom removes Ada while the hosts are out of reach, and returns when Ben has heard of it.
func (n bureau) removeInTheRoom() {
	n.w.t.Helper()
	n.w.must(n.remove(n.owner, n.ada, n.root))
	n.w.within(20*time.Second, "he hears of it", func() bool { return n.ben.graphs[n.id].Len() == n.owner.graphs[n.id].Len() })
}

func (p *peer) restartWithAll() {
	p.node.Commit()
	p.restart()
}

func TestARestartAwayFromTheHostsKeepsALeaversWorkInView(t *testing.T) {
	w, n := newBureau(t, 3)
	n.setLease(n.owner, 72*3600)
	story := n.save(n.ada, n.root, "story")
	w.run(time.Minute)
	w.net.split(n.owner, n.ada, n.ben)
	w.run(30 * time.Second)
	n.removeInTheRoom()
	for restarts := range 3 {
		if !story.currentOn(n.ben) || w.until(pastLease, func() bool { return !story.currentOn(n.ben) }) {
			t.Fatalf("it has gone from his view after %d restarts", restarts)
		}
		n.ben.restartWithAll()
	}
	w.net.heal()
	w.run(30 * time.Second)
	n.converge(30 * time.Second)
	if !story.currentOn(n.ben) {
		t.Error("it is set aside")
	}
}

func TestAViewThatIsKeptThroughARestartEndsForGood(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.hosts[0], n.ada, n.ben)
	w.run(10 * time.Second)
	n.cut(n.ada)
	w.run(5 * time.Second)
	late := n.edit()
	w.within(20*time.Second, "he has her edit", late.reaches(n.ben))
	w.net.heal()
	w.within(time.Minute, "he hears of the cut", func() bool { return n.ben.graphs[n.id].Len() == n.owner.graphs[n.id].Len() })
	n.ben.restartWithAll()
	if !late.currentOn(n.ben) {
		t.Fatal("the restart changed his view")
	}
	w.run(30 * time.Second)
	n.converge(30 * time.Second)
	if !late.setAsideOn(n.ben) || !late.setAsideOn(n.owner) {
		t.Fatal("her late edit counts")
	}
	w.net.split(n.ben)
	if n.ben.restartWithAll(); !late.setAsideOn(n.ben) {
		t.Error("a restart brought her late edit back")
	}
}

// The write that has the cut stops at each of many bytes in turn, and the process is then killed.
func TestATornWriteOfACutKeepsALeaversWorkInView(t *testing.T) {
	sawCut := false
	for room := int64(0); room < 1000; room += 50 {
		w, n := newBureau(t, 3)
		story := n.save(n.ada, n.root, "story")
		w.run(time.Minute)
		w.net.split(n.owner, n.ada, n.ben)
		w.run(30 * time.Second)
		n.ben.node.Commit()
		disk := n.ben.disk
		disk.SetCapacity(disk.Used() + room)
		n.ben.filled = true
		n.removeInTheRoom()
		w.run(time.Second)
		w.net.split(n.ben)
		disk.Kill()
		torn := disk.Snapshot()
		n.ben.replaceDisk(torn)
		sawCut = sawCut || n.ben.graphs[n.id].Len() == n.owner.graphs[n.id].Len()
		if !story.currentOn(n.ben) {
			t.Errorf("it has gone from his view after a write of %d bytes", room)
		}
	}
	if !sawCut {
		t.Error("the cut never reached his disk")
	}
}

func TestACutThatComesWhileTheDiskIsFullKeepsALeaversWorkInView(t *testing.T) {
	w, n := newBureau(t, 3)
	story := n.save(n.ada, n.root, "story")
	w.run(time.Minute)
	w.net.split(n.owner, n.ada, n.ben)
	w.run(30 * time.Second)
	n.ben.node.Commit()
	n.ben.disk.SetCapacity(n.ben.disk.Used())
	n.ben.filled = true
	n.write(n.owner, n.root, "other")
	w.must(n.grant(n.owner, n.cam, n.root, authority.Admin))
	w.run(30 * time.Second)
	n.removeInTheRoom()
	n.ben.disk.SetCapacity(-1)
	w.run(30 * time.Second)
	if n.ben.restartWithAll(); n.ben.graphs[n.id].Len() != n.owner.graphs[n.id].Len() || !story.currentOn(n.ben) {
		t.Errorf("he has lost the cut, or her work has gone from his view")
	}
}
