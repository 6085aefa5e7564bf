package sim

import (
	"testing"
	"time"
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
