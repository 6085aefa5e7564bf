package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// A host that has restarted shows its date for an edit without its own reading. The verdict on that is the verdict on the whole date.
func TestAHostThatIsBackDoesNotHearAgainWhatItShowedWhileDismissed(t *testing.T) {
	d := newDesk(t, 3)
	w, saver := d.w, d.hosts[2]
	w.run(30 * time.Second)
	w.net.split(saver, d.ann)
	w.must(d.remove(d.owner, d.ann, d.root))
	w.run(5 * time.Second)
	edit := d.story(d.ann, 100)
	w.within(10*time.Second, "it is saved", edit.isSaved)
	w.must(d.remove(d.owner, saver, d.root))
	w.run(5 * time.Second)
	saver.restart()
	w.net.heal()
	d.converge(time.Minute)
	verdicts := func() int { return len(d.owner.node.Reader.Items(d.id, d.root, item.Verdict)) }
	w.run(30 * time.Second)
	before := verdicts()

	w.must(d.grant(d.owner, saver, d.root, authority.Hold))
	if w.run(time.Minute); verdicts() != before || !edit.lateOn(d.owner) {
		t.Errorf("%d verdicts have become %d, and the edit is late: %t", before, verdicts(), edit.lateOn(d.owner))
	}
}

// healBut ends a partition, but for the ways between one peer and some others.
func (n *network) healBut(p *peer, others ...*peer) {
	n.heal()
	for _, other := range others {
		n.cut[[2]*peer{p, other}], n.cut[[2]*peer{other, p}] = true, true
	}
}

// editLateAndReplace has a host that is cut off save an edit 3 s after its author's removal. Then one of the hosts is replaced.
func (n bureau) editLateAndReplace(saver, replaced *peer) *write {
	w := n.w
	w.run(20 * time.Second)
	w.net.split(saver, n.ada, n.ben)
	n.cut(n.ada)
	w.run(3 * time.Second)
	edit := n.edit()
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	w.run(2 * time.Second)
	w.must(n.remove(n.owner, replaced, n.root))
	w.run(5 * time.Second)
	return edit
}

func TestASaverThatFirstReachesANewHostWaitsForOneThatVoted(t *testing.T) {
	w, n := newBureau(t, 3)
	edit := n.editLateAndReplace(n.hosts[0], n.hosts[1])
	w.net.healBut(n.hosts[0], n.hosts[2])
	w.net.split(n.ada)
	w.run(2 * time.Second)
	w.net.heal()
	if w.run(time.Minute); !edit.lateOn(n.owner) {
		t.Errorf("the edit is not late; it is disputed: %t", edit.disputedOn(n.owner))
	}
}

func TestADismissedSaverShowsItsDateAfterHandingOverToDevices(t *testing.T) {
	w, n := newBureau(t, 3)
	edit := n.editLateAndReplace(n.hosts[0], n.hosts[0])
	n.ada.crash() // She has the date too.
	w.net.healBut(n.hosts[0], n.hosts[1], n.hosts[2], n.spare[0])
	w.run(10 * time.Second)
	w.net.heal()
	if w.run(time.Minute); !edit.lateOn(n.owner) {
		t.Errorf("the edit is not late; it is disputed: %t", edit.disputedOn(n.owner))
	}
}

func TestACrowdThatWasSentLateEditsCostsFewVerdicts(t *testing.T) {
	w, s := tellStory(newWorld(t, 1), 3, 64, 0)
	s.owner.start()
	w.run(10 * time.Second)
	leaver := s.readers[0]
	w.net.split(append([]*peer{s.hosts[0]}, s.readers...)...)
	w.run(5 * time.Second)
	w.must(s.remove(s.owner, leaver, s.root))
	w.run(10 * time.Second)
	var late []*write
	for i := range 5 {
		late = append(late, s.write(leaver, s.root, fmt.Sprint("late", i)))
	}
	w.within(5*time.Second, "the crowd has the edits", storedBy(late, s.readers...))
	w.net.heal()
	w.run(time.Minute)
	for _, wr := range late {
		if !wr.lateOn(s.owner) || !wr.lateOn(s.readers[1]) {
			t.Error("an edit is not late")
		}
	}
	if got := len(s.owner.node.Reader.Items(s.id, s.root, item.Verdict)); got > 16*len(late) {
		t.Errorf("%d edits got %d verdicts", len(late), got)
	}
}

// After so long apart, only the comparisons of the run that voted show the crowd's receipts to be late.
func TestACrowdsReceiptsThatAreCloseToTheVoteStayLateAfterTheHostsRestart(t *testing.T) {
	w, s := tellStory(newWorld(t, 1), 3, 64, 0)
	s.owner.start()
	w.run(10 * time.Second)
	leaver := s.readers[0]
	w.net.split(append([]*peer{s.hosts[0]}, s.readers...)...)
	w.run(50 * time.Second)
	w.must(s.remove(s.owner, leaver, s.root))
	w.run(2 * time.Second)
	late := s.write(leaver, s.root, "late")
	w.within(5*time.Second, "the crowd has the edit", storedBy([]*write{late}, s.readers...))
	w.net.heal()
	if w.run(time.Minute); !late.lateOn(s.owner) {
		t.Fatal("the edit is not late")
	}
	if got := len(s.owner.node.Reader.Items(s.id, s.root, item.Verdict)); got > 32 {
		t.Errorf("it got %d verdicts", got)
	}
	for _, host := range s.hosts {
		host.node.Commit()
		host.crash()
	}
	for _, host := range s.hosts {
		host.start()
	}
	if w.run(2 * time.Minute); !late.lateOn(s.owner) {
		t.Errorf("the edit is no longer late; it is disputed: %t", late.disputedOn(s.owner))
	}
}
