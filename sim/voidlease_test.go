package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
)

// A stolen laptop twice tells Ben that the space needs no lease. He has been removed, so he never hears that it is retired.
// The hosts tell him that the first of those records is void, and have yet to get the second.
func TestAVoidLeaseLendsNothingToTheUnconfirmedOneAfterIt(t *testing.T) {
	w, n := newBureau(t, 3)
	n.linkLaptop()
	n.converge(20 * time.Second)
	r := n.turnRogue(n.laptop)
	w.net.split(n.laptop, n.ben)
	n.cut(n.ben)
	n.retireLaptop()
	for range 2 {
		r.sign(one(r.graph.SetLease(r.device, authority.NoLease)))
	}
	first := r.signed[0]
	w.must(n.owner.node.ImportRecords([]*authority.Record{first}))
	n.owner.settle()
	w.run(pastLease)
	w.net.withhold = func(from *end, frame []byte) bool {
		_, isRecords := decoded[*protocol.RawRecords](frame)
		return isRecords && from.owner == n.ben
	}
	w.net.heal()
	w.net.split(n.laptop)
	w.within(time.Minute, "he finds the first void", func() bool { return n.ben.graphs[n.id].IsVoid(first.ID()) })
	w.net.split(n.ben)
	if w.run(pastLease); n.status(n.ben).Serving {
		t.Error("he serves with no lease")
	}
}
