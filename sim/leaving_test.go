package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// Someone who has left is told of no later record, so the hosts that they know may no longer be the hosts.
func TestALeaverDoesNotCountAMajorityOfFormerHosts(t *testing.T) {
	w, n := newNewsroom(t, 3)
	stays, goes, added := n.hosts[0], n.hosts[2], w.host("host3")
	w.net.split(n.ada, goes)
	w.must(n.remove(n.ada, n.ada, n.root))
	w.must(n.remove(n.owner, goes, n.root))
	w.run(10 * time.Second)
	w.must(n.grant(n.owner, added, n.root, authority.Hold))
	w.run(20 * time.Second)

	w.net.heal()
	w.net.split(n.ada, goes, stays)
	w.run(90 * time.Second)
	if len(n.status(n.ada).Pending) == 0 {
		t.Fatal("the cut is called confirmed, and two of the three hosts lack it")
	}
	w.net.heal()
	w.within(2*time.Minute, "the cut is confirmed", func() bool { return len(n.status(n.ada).Pending) == 0 })
}
