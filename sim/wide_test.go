package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

var trialAbsent = flag.Int("absent", 200, "the readers in TestDeliveryUnderNewKeys who are never online; 1,260 for a benchmark")

// addAbsent widens a space at little cost to the simulation. Every new key is sealed to these readers too.
func (s *space) addAbsent(count int) {
	own := s.owner.graphs[s.id]
	g, err := own.Revised(own.IsVoid, nil)
	s.w.must(err)
	var records []*authority.Record
	for range count {
		_, all, err := g.GrantCard(s.owner.device, identity.NewDevice(identity.NewRecovery()).Card(), authority.Terms{Scope: s.root, Level: authority.Write})
		s.w.must(err)
		for _, r := range all {
			s.w.must(g.Add(r))
		}
		records = append(records, all...)
	}
	s.w.must(s.owner.node.AddRecords(records))
	s.owner.settle()
}

// TestDeliveryUnderNewKeys times writes while removals keep changing the key of a wide space.
func TestDeliveryUnderNewKeys(t *testing.T) {
	slow.Test(t)
	sc := scenarios[slices.IndexFunc(scenarios, func(sc scenario) bool { return sc.name == "wide" })]
	sc.readers, sc.relays, sc.away, sc.rate, sc.community = scaled(90), scaled(7), 0, 14, 300
	w := newWorld(t, *trialSeed)
	tr := newTrial(w, sc)
	tr.begin("idle")
	tr.addAbsent(*trialAbsent)
	w.run(10 * time.Second)
	tr.phase("steady", 10*time.Second)
	const cuts, apart = 6, 2500 * time.Millisecond
	for i := range cuts {
		draw := w.rand.Int()
		w.after(time.Duration(i)*apart, func() { tr.removeOne(draw) })
	}
	tr.phase("removals", cuts*apart)
	tr.drain()
	tr.report()
	t.Logf("%d keys after %d removals", len(tr.owner.node.Reader.Items(tr.id, tr.root, item.Epoch))-1, cuts)
	tr.check()
}

func TestAWriterWaitsForAKeyAsLongAsItsEnvelopesMayTake(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	n.addAbsent(1400)
	w.run(2 * time.Second)
	w.net.withhold = func(from *end, frame []byte) bool { // Hers is the last of them.
		_, m, _ := protocol.Decode(frame)
		it, isItem := m.(*protocol.Item)
		return isItem && it.Item.Kind == item.Envelope && from.other.owner == n.ada
	}
	runs := countSent[*protocol.Envelopes](w)
	w.must(n.remove(n.owner, n.cam, n.root))
	scope := vault.Scope{Space: n.id, ID: n.root}
	if w.run(900 * time.Millisecond); !n.ada.vault.KeyIsComing(scope) {
		t.Error("she would make a second key while the first is being sent")
	}
	if w.run(650 * time.Millisecond); n.ada.vault.KeyIsComing(scope) {
		t.Error("she is still waiting")
	}
	if *runs == 0 {
		t.Error("no envelopes were packed")
	}
}
