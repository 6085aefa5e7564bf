package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// The owner is offline. She dismisses a host that has resigned meanwhile, and then appoints two hosts and dismisses them again.
// Those two have no vote until they know that the first is out, so that must not wait for them.
func TestADismissalThatCrossedAResignationIsConfirmedWithTheChangesAfterIt(t *testing.T) {
	w, n := newBureau(t, 2)
	resigns := n.hosts[1]
	w.net.split(n.owner)
	w.run(10 * time.Second)
	w.must(n.remove(resigns, resigns, n.root))
	w.must(n.remove(n.owner, resigns, n.root))
	for _, p := range n.spare {
		w.must(n.grant(n.owner, p, n.root, authority.Hold))
	}
	for _, p := range n.spare {
		w.must(n.remove(n.owner, p, n.root))
	}
	w.run(10 * time.Second)
	w.net.heal()
	w.net.split(n.spare...)
	w.run(10 * time.Second)
	w.net.heal()
	if w.run(2 * time.Minute); len(n.status(n.owner).Pending) > 0 || !n.status(n.hosts[0]).Serving {
		t.Errorf("%d changes are pending, and the host serves: %t", len(n.status(n.owner).Pending), n.status(n.hosts[0]).Serving)
	}
}
