package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
)

// bySeniority returns the senior host, and the others.
func (n bureau) bySeniority() (*peer, []*peer) {
	g := n.owner.graphs[n.id]
	senior := n.w.byID[g.Senior(g.Hosts())]
	return senior, slices.DeleteFunc(slices.Clone(n.hosts), func(p *peer) bool { return p == senior })
}

func TestDismissalsThatCrossResignationsAreConfirmed(t *testing.T) {
	for _, first := range []int{0, 1} {
		w, n := newBureau(t, 3)
		_, leaving := n.bySeniority()
		w.net.split(leaving[0])
		w.net.split(leaving[1])
		for _, host := range []*peer{leaving[first], leaving[1-first]} {
			w.must(n.remove(host, host, n.root))
			w.must(n.remove(n.owner, host, n.root))
		}
		w.run(10 * time.Second)
		w.net.heal()
		w.within(time.Minute, "nothing is pending, and neither is needed", func() bool {
			return n.nothingPending() && !leaving[0].node.Cuts.Needed(n.id) && !leaving[1].node.Cuts.Needed(n.id)
		})
		n.delivers(n.ada, n.ben)
	}
}

func TestTheOnlyHostLeftConfirmsADismissalThatItsTargetNeverHearsOf(t *testing.T) {
	w, n := newBureau(t, 2)
	senior, others := n.bySeniority()
	w.net.split(senior, n.cam)
	w.run(10 * time.Second)
	w.must(n.remove(senior, senior, n.root))
	for range 3 { // The resignation is then the earlier.
		w.must(n.grant(n.owner, w.person("reader"), n.root, authority.Read))
	}
	w.must(n.remove(n.owner, senior, n.root))
	w.run(10 * time.Second)
	w.net.heal()
	w.net.split(senior)
	w.run(30 * time.Second)
	w.net.heal()
	w.within(time.Minute, "nothing is pending", func() bool { return n.nothingPending() && len(n.status(others[0]).Pending) == 0 })
	n.delivers(n.ada, n.ben)
}
