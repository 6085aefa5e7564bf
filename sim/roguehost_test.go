package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestWorkThatOnlyARetiredLaptopsHostTookIsHandedOverAgain(t *testing.T) {
	w, n := newBureau(t, 3)
	n.linkLaptop()
	w.run(15 * time.Second)
	own, r := n.spare[0], n.turnRogue(n.laptop)
	w.net.split(n.laptop, own, n.ada)
	n.retireLaptop()
	w.run(30 * time.Second) // So that no connection to a real host is left to carry it.
	work := n.write(n.ada, n.root, "first")
	r.takeOver(own, n.hosts)
	w.within(20*time.Second, "it is called saved", work.isSaved)
	w.must(n.remove(n.ada, n.ada, n.root))
	w.run(20 * time.Second)
	n.laptop.crash()
	own.crash()
	w.net.heal()
	w.within(time.Minute, "the owner has it", func() bool { return n.owner.has(n.id, work.entry.Version) })
}

func TestALeaverDoesNotRelyOnColleaguesWhoWereRemovedUnknownToHer(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada, n.ben, n.cam)
	w.must(n.remove(n.owner, n.ben, n.root))
	w.must(n.remove(n.owner, n.cam, n.root))
	w.run(20 * time.Second) // So that no connection to a host is left to carry it.
	work := n.write(n.ada, n.root, "first")
	w.within(10*time.Second, "it is called saved", work.isSaved)
	w.must(n.remove(n.ada, n.ada, n.root))
	w.run(10 * time.Second)
	n.ben.crash()
	n.cam.crash()
	hers := n.ada.graphs[n.id]
	_, err := n.change(n.owner, func(*authority.Graph) ([]*authority.Record, error) {
		return []*authority.Record{hers.At(hers.Len() - 1)}, nil // Once the hosts know that she has left, they tell her of no removal.
	})
	w.must(err)
	w.run(time.Second)
	w.net.heal()
	w.within(time.Minute, "the owner has it", func() bool { return n.owner.has(n.id, work.entry.Version) })
}
