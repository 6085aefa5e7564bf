package mesh

import (
	"errors"
	"slices"
	"testing"
)

func TestAWriteOffTakesTwoMembersOutlastsARestartAndEndsWhenThePeerReturns(t *testing.T) {
	t.Parallel()
	w := closedWorld(t, 3)
	first, second, third := w.hosts[0], w.hosts[1], w.hosts[2]
	gone := w.host(membersOnly, func(c *Config) { c.Policy = func() Policy { return Policy{Room: -1, Provider: "cheap"} } })
	ok(t, first.AdmitPeer(gone.seed()))
	at := func(p *peer) Entry {
		entries := p.Directory()
		return entries[slices.IndexFunc(entries, func(e Entry) bool { return e.Key == gone.id() })]
	}
	lose := func() {
		w.converge()
		gone.stop()
		eventually(t, "it to be down", func() bool {
			first.directory.markDown(first.directory.view().find(gone.id()))
			return all(w.hosts[:3], func(p *peer) bool { return at(p).Down })
		})
	}
	lose()
	for range 2 {
		if ok(t, first.WriteOff("cheap")); at(first).GivenUpBy != 1 || at(first).WrittenOff {
			t.Fatalf("after one member's signature: %+v", at(first))
		}
	}
	misnamed := first.writeOffs.all()[0]
	misnamed.By, misnamed.Signature[0] = second.id(), ^misnamed.Signature[0]
	if err := first.writeOffs.take([]writeOff{misnamed}); !errors.Is(err, errProtocol) {
		t.Errorf("a bad signature gave %v", err)
	}
	ok(t, second.WriteOff("cheap"))
	eventually(t, "both signatures to spread", func() bool { return at(third).WrittenOff })
	for _, p := range w.hosts[:3] {
		p.stop()
	}
	if !at(third.start()).WrittenOff {
		t.Error("a restart undid it")
	}

	first.start()
	second.start()
	gone.start()
	eventually(t, "it to be back", func() bool { return all(w.hosts, func(p *peer) bool { return !at(p).Down }) })
	if lose(); at(third).GivenUpBy > 0 {
		t.Error("the signatures counted for a later outage")
	}
}
