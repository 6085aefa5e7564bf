package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// The host that has the grant in force adds no other host meanwhile, so it cannot count the third one's vote.
func TestAHostThatWasCutOffWithAThiefFindsHisAppointmentVoid(t *testing.T) {
	w, n := newBureau(t, 2)
	n.linkLaptop()
	r := n.turnRogue(n.laptop)
	w.must(n.grant(n.owner, n.spare[1], n.root, authority.Hold))
	n.awaitHosts(append(n.hosts, n.spare[1])...)
	w.net.split(n.laptop, n.hosts[1], n.spare[0])
	w.run(20 * time.Second)
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return n.relayedRetire(g, n.laptop) })
	w.must(err)
	n.awaitConfirmed()
	n.spare[0].hostile = true
	r.grant(n.spare[0], authority.Hold)
	w.run(20 * time.Second)
	w.net.heal()
	w.run(time.Minute)
	r.changedNothing(n.hosts[1])
}

func TestAHostThatWasDismissedUnseenDoesNotHelpToConfirmAThiefsHost(t *testing.T) {
	w, n := newBureau(t, 3)
	n.linkLaptop()
	r := n.turnRogue(n.laptop)
	dismissed, apart := n.hosts[1], []*peer{n.laptop, n.ben, n.hosts[2], n.spare[0]}
	w.net.split(apart...)
	w.must(n.grant(n.owner, n.spare[1], n.root, authority.Hold))
	w.run(20 * time.Second)
	n.cut(dismissed)
	w.run(20 * time.Second)
	n.retireLaptop()
	w.run(pastLease)
	r.takeOver(n.spare[0], n.hosts)
	secret := n.write(n.ben, n.root, "secret")
	w.run(20 * time.Second)
	w.net.heal()
	w.net.split(append(apart, dismissed)...)
	w.run(time.Minute)
	if id := secret.entry.Version; n.laptop.received[id]+n.spare[0].received[id] > 0 {
		t.Error("a new write reached the laptop, or its host")
	}
}
