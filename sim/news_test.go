package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// checkNamed fails if a message of any kind names to a former member a record from after its removal.
func (p *peer) checkNamed(to *peer, m protocol.Message, frame []byte) {
	for _, g := range p.graphs {
		_, saysVoid := m.(*protocol.Voids)
		if g.Membership(to.id) != authority.Former || p.handsOverTo(to, g) {
			continue
		}
		for _, at := range g.Missing(g.Removal(to.id)) {
			if id := g.At(at).ID(); bytes.Contains(frame, id[:]) && (!saysVoid || !g.IsVoid(id) || !to.everHeld[id] && !slices.Contains(p.sentTo[to], id)) { // It may learn that one of its own copy is void.
				p.w.t.Fatalf("at %v, %s named to %s, in a %s, the record %.6s from after its removal", p.w.now.Sub(epoch), p, to, describe(m), id)
			}
		}
	}
}

// Ada loses a group on one side of a partition, and the space on the other. She is told nothing more of the first cut, and erases on the second.
func TestARemovedDeviceIsNotToldThatALaterCutIsConfirmed(t *testing.T) {
	w, n := newNewsroom(t, 3)
	group := n.group(n.owner)
	w.must(n.grant(n.owner, n.ada, group, authority.Write))
	w.must(n.grant(n.owner, n.ben, n.root, authority.Admin))
	w.run(time.Second)
	n.save(n.ada, group, "story")
	n.converge(5 * time.Second)

	w.net.split(n.ada, n.ben, n.hosts[0])
	w.must(n.remove(n.ben, n.ada, group))
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(15 * time.Second)
	w.net.heal()
	n.converge(30 * time.Second)
	if n.status(n.ada).Bytes > 0 {
		t.Error("the removed device kept content")
	}
}

func TestAWriteStaysLocalWhileItsRemovedAuthorHandsItOver(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.net.split(n.ada)
	late := n.write(n.ada, n.root, "late")
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(10 * time.Second)
	w.net.heal()
	w.within(20*time.Second, "Ada hears of her removal", func() bool { return n.status(n.ada).HandingOver })
	if state := late.state(); state != replicate.Local {
		t.Errorf("the write is %v, want local", state)
	}
}

// In this schedule a host finds a record void just after it has sent it, as part of the past of a device's removal.
func TestARemovedDeviceIsToldThatARecordOnItsWayIsVoid(t *testing.T) {
	runSchedule(t, 1200850, "with a removed signer", func(t *testing.T) { playLate(t, 1200850) })
}

// In this schedule a grant reaches a host while a device is a member, and is found void after its removal. The device never gets it.
func TestARemovedDeviceIsToldOfNoVoidGrantThatItNeverHad(t *testing.T) {
	runSchedule(t, 991025, "with a removed signer", func(t *testing.T) { playLate(t, 991025) })
}
