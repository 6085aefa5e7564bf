package sim

import (
	"testing"
	"time"
)

// builtOnApart has Ben go on from an edit of Ada's, which is from just before her removal or after it, while they and one host are cut off.
func builtOnApart(t *testing.T, late bool) (n bureau, hers, his *write) {
	t.Helper()
	w, n := newBureau(t, 3)
	w.net.split(n.hosts[0], n.ada, n.ben)
	w.run(10 * time.Second)
	if late {
		n.cut(n.ada)
		w.run(5 * time.Second)
	}
	hers = n.edit()
	w.within(20*time.Second, "he has her edit", hers.reaches(n.ben))
	for range 12 { // Some peers archive it.
		his = n.write(n.ben, n.root, "first")
		w.run(time.Second)
	}
	if !late {
		n.cut(n.ada)
	}
	w.net.heal()
	w.run(30 * time.Second)
	n.converge(30 * time.Second)
	return n, hers, his
}

func TestBuildingOnALateEditUnawaresDoesNotApproveIt(t *testing.T) {
	n, hers, _ := builtOnApart(t, true)
	check := func(when string, peers ...*peer) {
		for _, p := range append(peers, n.hosts...) {
			if !hers.lateOn(p) {
				t.Errorf("%s her edit is not late on %s", when, p)
			} else if d, _ := p.node.Reader.Document(n.id, hers.entry.Resource); len(d.Disputed) == 0 {
				t.Errorf("%s %s shows a text that lacks his changes", when, p)
			}
		}
	}
	check("after the heal", n.owner, n.ben, n.cam)
	n.checkRestartChangesNothing()
	n.cut(n.ben)
	n.w.run(30 * time.Second)
	check("after he has left too", n.owner, n.cam)
}

func TestWhatWasBuiltOnAnEditInTimeStaysTheDocument(t *testing.T) {
	n, _, his := builtOnApart(t, false)
	if n.checkRestartChangesNothing(); !his.currentOn(n.owner) || !his.currentOn(n.ben) {
		t.Error("his edit is not current")
	}
}

func TestALateEditThatAColleagueGotFromAFileIsNotApprovedEither(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada)
	w.net.split(n.ben)
	n.cut(n.ada)
	w.run(5 * time.Second)
	hers := n.write(n.ada, n.root, "first")
	it, blobs, err := n.ada.node.Reader.Load(n.id, hers.entry.Version)
	w.must(err)
	w.must(n.ben.node.Import(it, blobs))
	n.ben.settle()
	n.write(n.ben, n.root, "first")
	n.ada.crash()
	w.net.heal()
	w.within(time.Minute, "it is disputed", func() bool { return hers.disputedOn(n.owner) && hers.disputedOn(n.ben) })
}
