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
	work := n.write(n.ada, n.root, "first")
	r.takeOver(own, n.hosts)
	w.within(20*time.Second, "it is called saved", work.isSaved)
	w.run(10 * time.Second)
	r.remove(n.ada)
	w.run(20 * time.Second)
	n.cut(n.ada)
	n.laptop.crash()
	own.crash()
	w.net.heal()
	w.within(time.Minute, "the owner has it", func() bool { return n.owner.has(n.id, work.entry.Version) })
}
