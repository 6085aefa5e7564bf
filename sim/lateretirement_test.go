package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// retireBeforeTheSpaceComes has the only device of an owner stolen, in a space without hosts. A spare that lacks the space has its retirement.
// Ada has that too. The spare then gets the space from Ben, who has missed it and taken the thief's edit.
// It reports whether that edit counts once they have all met.
func retireBeforeTheSpaceComes(t *testing.T) bool {
	t.Helper()
	w, n := foundBureau(t, 0)
	n.create()
	for _, reader := range []*peer{n.ada, n.ben} {
		w.must(n.grant(n.owner, reader, n.root, authority.Read))
	}
	n.save(n.owner, n.root, "first")
	n.converge(20 * time.Second)

	stolen, spare := n.owner, w.addPeer("spare", n.recovery, false)
	notice, err := n.recovery.Retire(stolen.device.Chain(), spare.id)
	w.must(err)
	spare.card = identity.Card{Person: spare.device.Person(), Devices: []identity.Chain{stolen.device.Chain(), spare.device.Chain()}}
	spare.card.Retirements = []identity.Retirement{notice}
	passOn := func(by *peer) {
		_, err := n.change(by, func(g *authority.Graph) ([]*authority.Record, error) { return g.RelayNotices(spare.card) })
		w.must(err)
	}
	w.net.split(n.ada)
	passOn(n.ada)
	late := n.write(stolen, n.root, "late")
	w.within(time.Minute, "Ben has it", late.reaches(n.ben))
	stolen.crash()
	w.must(spare.node.Join(n.id, []identity.DeviceID{n.ben.id}))
	spare.settle()
	w.within(time.Minute, "the spare has it", func() bool { return spare.stored[late.entry.Version] != 0 })
	passOn(spare)
	w.net.heal()
	w.run(2 * time.Minute)
	return late.currentOn(spare) || late.currentOn(n.ada) || late.currentOn(n.ben)
}

func TestADeviceVouchesForNothingThatCameAfterARetirementOnItsCard(t *testing.T) {
	if retireBeforeTheSpaceComes(t) {
		t.Error("the thief's edit counts")
	}
}

// Here the thief's laptop itself brings the edit to the device that has its retirement.
func TestAThiefsEditDoesNotCountIfItComesBeforeTheRetirementIsPassedOn(t *testing.T) {
	n, _ := loseTheOnlyWriter(t)
	w := n.w
	notice, err := n.recovery.Retire(n.laptop.device.Chain(), n.owner.id)
	w.must(err)
	n.owner.card = identity.Card{Person: n.owner.device.Person(), Retirements: []identity.Retirement{notice}}
	passOn := func(by *peer) {
		_, err := n.change(by, func(g *authority.Graph) ([]*authority.Record, error) { return g.RelayNotices(n.owner.card) })
		w.must(err)
	}
	w.net.heal()
	w.net.split(n.ada)
	passOn(n.ada)
	late := n.write(n.laptop, n.root, "late")
	w.run(time.Minute)
	n.laptop.crash()
	passOn(n.owner)
	w.net.heal()
	if w.run(2 * time.Minute); late.currentOn(n.owner) || late.currentOn(n.ada) {
		t.Error("the thief's edit counts")
	}
}
