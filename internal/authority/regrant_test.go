package authority

import (
	"testing"

	"harborline/internal/identity"
)

func TestLettingSomeoneBackInCostsTheSameEachTime(t *testing.T) {
	owner, guest := identity.NewDevice(identity.NewRecovery()), Audience{Person: identity.NewSeed()}
	genesis := must(Genesis(owner, nil, identity.NewSeed()))
	g, root := must(New(genesis)), genesis.Space().Root()
	add := func(r *Record) {
		if err := g.Add(r); err != nil {
			t.Fatal(err)
		}
	}
	var grant *Record
	for range 200 {
		grant = must(g.Grant(owner, Terms{To: guest, Scope: root, Level: Read}))
		add(grant)
		equal(t, "level after a grant", g.Level(guest.Person, root), Read)
		add(must(g.Remove(owner, guest, root, false))[0])
		equal(t, "level after a remove", g.Level(guest.Person, root), None)
	}
	if size := len(grant.Bytes()); size > 400 {
		t.Errorf("the last grant has %d bytes", size)
	}

	// A remove that the grant has not seen still beats it.
	add(must(g.Grant(owner, Terms{To: guest, Scope: root, Level: Read})))
	remove, unaware := must(g.Remove(owner, guest, root, false))[0], must(g.Grant(owner, Terms{To: guest, Scope: root, Level: Write}))
	add(remove)
	add(unaware)
	equal(t, "level after a concurrent remove", g.Level(guest.Person, root), None)
}
