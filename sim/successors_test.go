package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
)

// replace has the other hosts put a new peer in the place of one, which dies or is drained.
func (d office) replace(gone *peer, drained bool) {
	d.w.t.Helper()
	d.w.host(fmt.Sprint("next", len(d.w.peers)))
	if d.leaving[gone] = true; !drained {
		gone.crash()
	}
	d.whileDelivering(testWaits.Urgent+3*reviewEvery, "a host is replaced", d.replaced(gone, 3))
	d.w.run(10 * time.Second)
}

func (d office) statusAt(p *peer) replicate.SpaceStatus {
	st, _ := p.node.SpaceStatus(d.id)
	return st
}

// findsHosts stands in for a peer's search for the hosts that have replaced those that it knew.
func (d office) findsHosts(p *peer) {
	d.w.must(p.node.Join(d.id, slices.Clone(d.ada.graphs[d.id].Hosts())))
	p.settle()
}

// replaceOthers replaces so many hosts, the oldest first.
func (d office) replaceOthers(count int, drained bool) {
	for range count {
		d.replace(d.w.peers[slices.IndexFunc(d.w.peers, func(p *peer) bool { return slices.Contains(d.hosts(), p) })], drained)
	}
}

func TestAHostThatReturnsAfterManyReplacementsIsNotNeededForEver(t *testing.T) {
	for _, drained := range []bool{false, true} {
		for later := 1; later <= 3; later++ {
			t.Run(fmt.Sprintf("%d later, drained: %v", later, drained), func(t *testing.T) {
				w, d := newOffice(t, 3, 3, 3)
				away := d.peers[0]
				away.node.Commit()
				d.replace(away, false)
				d.replaceOthers(later, drained)
				away.start()
				w.run(time.Minute)
				d.findsHosts(away)
				w.run(time.Minute)
				st := d.statusAt(away)
				if st.Membership != authority.Former || st.Needed || away.node.Copies() != (replicate.Copies{}) {
					t.Errorf("it is %v, needed: %v, with %+v", st.Membership, st.Needed, away.node.Copies())
				}
				if st.Outlived != (st.Bytes > 0) || st.Outlived != (later == 3) {
					t.Errorf("it keeps %d bytes, and is outlived: %v", st.Bytes, st.Outlived)
				}
			})
		}
	}
}

// An owner may remove a host that has the only copy, so the word of later hosts says nothing of what it holds.
func TestAHostThatAnOwnerRemovedStaysNeededThoughItsSuccessorsAreWell(t *testing.T) {
	w, d := newOffice(t, 3, 3, 3)
	away := d.peers[0]
	away.node.Commit()
	away.crash()
	d.owner.start()
	w.run(10 * time.Second)
	w.must(d.remove(d.owner, away, d.root))
	d.leaving[away] = true
	w.host("spare")
	d.whileDelivering(testWaits.Urgent+3*reviewEvery, "the host is replaced", d.replaced(away, 3))
	w.run(10 * time.Second)
	d.owner.crash()
	d.replaceOthers(2, false)
	away.start()
	d.findsHosts(away)
	if w.run(time.Minute); !d.statusAt(away).Needed {
		t.Errorf("it is not needed: %+v", d.statusAt(away))
	}
}

func TestAMemberWhoIsRemovedWhileAwayErasesThoughItKnewNoneOfTheHosts(t *testing.T) {
	w, d := newOffice(t, 3, 3, 3)
	away := w.person("away")
	d.owner.start()
	w.must(d.grant(d.owner, away, d.root, authority.Read))
	d.converge(20 * time.Second)
	away.node.Commit()
	away.crash()
	d.replaceOthers(3, false)
	w.must(d.remove(d.owner, away, d.root))
	w.run(10 * time.Second)
	d.owner.crash()
	away.start()
	d.findsHosts(away)
	w.within(time.Minute, "it has erased the space", func() bool { return d.statusAt(away).Membership == authority.Former && d.statusAt(away).Bytes == 0 })
}
