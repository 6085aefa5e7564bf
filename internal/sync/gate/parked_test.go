package gate_test

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
)

type heldLease struct{}

func (heldLease) Held() bool { return true }

func TestAParkedSenderOnlyAsksForRecords(t *testing.T) {
	owner := identity.NewDevice(identity.NewRecovery())
	genesis, err := authority.Draft{Kind: authority.KindGenesis, Owners: []identity.PersonID{owner.Person()}, Chain: owner.Chain(), Rules: authority.Rules}.Sign(owner)
	if err != nil {
		t.Fatal(err)
	}
	g, err := authority.New(genesis)
	if err != nil {
		t.Fatal(err)
	}
	root, records := g.Space().Root(), &protocol.Records{List: []*authority.Record{genesis}}
	if gate.Decide(owner.ID(), gate.View{Graph: g, Parked: true, OwnCuts: g.Heads()}, records) != gate.Send {
		t.Error("the past of its own cuts is kept back")
	}
	for m, whileParked := range map[protocol.Message]gate.Verdict{
		&protocol.Open{}: gate.Send, &protocol.Heads{Landmarks: g.Heads()}: gate.Send, &protocol.Heads{Heads: g.Heads()}: gate.Drop, records: gate.Drop,
		&protocol.Open{Summary: protocol.Summary{1}}: gate.Drop, &protocol.Same{}: gate.Drop, &protocol.Hint{Scope: root}: gate.Drop,
		&protocol.Compare{Set: protocol.Set{Scope: root}}: gate.Drop, &protocol.Receipt{}: gate.Drop, &protocol.Votes{}: gate.Drop, &protocol.Checked{}: gate.Drop,
	} {
		v := gate.View{Graph: g, Agreed: true, Lease: heldLease{}}
		usual := gate.Decide(owner.ID(), v, m)
		if v.Parked = true; usual != gate.Send || gate.Decide(owner.ID(), v, m) != whileParked {
			t.Errorf("%T %+v: %d as a rule, and %d while parked", m, m, usual, gate.Decide(owner.ID(), v, m))
		}
	}
}
