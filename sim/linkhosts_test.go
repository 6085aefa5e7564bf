package sim

import (
	"testing"

	"harborline/internal/authority"
)

func TestAColleagueWhoIsCutOffWithAThiefLeadsNoNewcomerToTheThiefsHost(t *testing.T) {
	w, n := newBureau(t, 3)
	n.linkLaptop()
	newcomer, thiefs := w.person("newcomer"), n.spare[0]
	r := n.turnRogue(n.laptop)
	w.net.split(n.laptop, thiefs, n.ben, newcomer)
	n.retireLaptop()
	r.takeOver(thiefs, n.hosts)
	w.run(pastLease)
	w.must(n.grant(n.ben, newcomer, n.root, authority.Write))
	if w.until(pastLease, func() bool { return n.status(newcomer).Serving || newcomer.node.RecordFreshness(n.id).State.UpToDate() }) {
		t.Fatal("it goes by the word of the thief's host")
	}
	w.net.heal()
	w.run(pastLease)
	r.changedNothing(newcomer)
	n.delivers(n.ben, newcomer)
}
