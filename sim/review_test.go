package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestARetiredLaptopsCutWaitsForAnAdmin(t *testing.T) {
	for _, accept := range []bool{false, true} {
		t.Run(fmt.Sprint("accepted ", accept), func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.linkLaptop()
			w.net.split(n.laptop)
			n.retireLaptop()
			w.must(n.remove(n.laptop, n.ben, n.root))
			w.net.heal()
			w.run(pastLease)
			held := n.owner.node.Cuts.ToReview(n.id)
			if len(held) == 0 {
				t.Fatal("nothing waits for review")
			}
			if n.writes[0].readBy(n.ben) != nil {
				t.Fatal("the colleague lost a document before the review")
			}
			n.delivers(n.ada, n.ben)

			if accept {
				n.agree(held[0].ID())
			} else {
				w.must(n.owner.node.Cuts.Decline(n.id, held[0].ID()))
			}
			n.owner.settle()
			w.run(time.Minute)
			for _, p := range append(n.hosts, n.owner) {
				p.node.Commit()
				p.restart()
			}
			w.run(time.Minute)
			for _, p := range append(n.hosts, n.owner) {
				if cut := p.graphs[n.id].Membership(n.ben.id) != authority.Member; cut != accept || !p.graphs[n.id].IsVoid(held[0].ID()) {
					t.Errorf("on %s the colleague is cut: %v", p, cut)
				}
			}
			if left := n.owner.node.Cuts.ToReview(n.id); len(left) > 0 {
				t.Errorf("%d records wait for review again", len(left))
			}
		})
	}
}

// The hosts had her cut first, but the owner did not, so it may have been made in spite.
func TestALateCutThatGotInErasesNothingUntilAnAdminAgrees(t *testing.T) {
	w, n := newBureau(t, 3)
	desk := n.group(n.owner)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	w.run(3 * time.Second)
	w.net.split(n.owner, n.ben)
	w.must(n.remove(n.ada, n.ben, n.root))
	w.run(3 * time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.must(n.grant(n.owner, n.ada, desk, authority.Read))
	w.run(20 * time.Second)
	w.net.heal()
	w.run(pastLease)
	if st := n.status(n.ben); st.Membership != authority.Former || !st.HandingOver {
		t.Fatalf("the colleague should be cut, and keep the space on disk: %+v", st)
	}
	n.review()
	w.within(time.Minute, "the colleague erases it", func() bool { return !n.status(n.ben).HandingOver })
}
