package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// Cam has a retired laptop's succession, and has not heard that it is void. He calls a new host first, and offers it those records.
func TestANewHostTakesASpaceThatWasFirstOfferedWithAVoidSuccessionInForce(t *testing.T) {
	w, n := newBureau(t, 3)
	n.linkLaptop()
	w.run(5 * time.Second)
	r, next := n.turnRogue(n.laptop), n.spare[0]
	w.net.split(n.laptop, n.cam, next)
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return succession(g, n.owner, n.owner) })
	w.must(err)
	n.retireLaptop()
	r.sign(succession(r.graph, r.peer, n.cam))
	rival := r.signed[0].ID()
	w.within(time.Minute, "Cam has the rival", func() bool { return n.cam.graphs[n.id].Has(rival) })
	n.laptop.crash()

	w.must(n.grant(n.owner, next, n.root, authority.Hold))
	var all []*authority.Record
	for g, i := n.owner.graphs[n.id], 0; i < g.Len(); i++ {
		all = append(all, g.At(i))
	}
	w.must(n.owner.node.ImportRecords(r.signed))
	n.owner.settle()
	w.within(time.Minute, "the owner finds it void", func() bool { return n.owner.graphs[n.id].IsVoid(rival) })
	w.must(n.grant(n.owner, n.ben, n.root, authority.Admin)) // It is well formed only where the rival is void.

	offered := false
	w.onSend = func(from, to *peer, m protocol.Message) {
		_, records := m.(*protocol.RawRecords)
		offered = offered || records && from == n.cam && to == next
	}
	w.must(n.cam.node.ImportRecords(all))
	w.must(n.cam.node.Join(n.id, []identity.DeviceID{next.id}))
	n.cam.settle()
	w.within(10*time.Second, "Cam offers the space", func() bool { return offered })
	n.cam.pause(time.Minute) // His offer stays open.
	w.net.heal()
	w.within(30*time.Second, "the new host has the space", func() bool { return next.graphs[n.id] != nil && n.holdsAll(next) })
	r.changedNothing(next)
}
