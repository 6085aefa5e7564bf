package replicate

import (
	"encoding/binary"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

func openHost(t *testing.T) *space {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	owner, host := identity.NewDevice(identity.NewRecovery()), identity.NewDevice(identity.NewRecovery())
	genesis, err := authority.Genesis(owner, nil, identity.NewSeed())
	check(err)
	g, err := authority.New(genesis)
	check(err)
	_, records, err := g.GrantCard(owner, host.Card(), authority.Terms{Scope: g.Space().Root(), Level: authority.Hold})
	check(err)
	log, err := store.Open(crashfs.New(1), "store")
	check(err)
	t.Cleanup(func() { check(log.Close()) })
	n, err := Open(Config{Device: host, Store: log, Community: true})
	check(err)
	check(n.ImportRecords(append([]*authority.Record{genesis}, records...)))
	if !n.spaces[g.Space()].SignsAsHost() {
		t.Fatal("it is no host")
	}
	return n.spaces[g.Space()]
}

// Looking at a receipt allocates, so allocations count the receipts that are looked at.
func TestAReceiptCostsAHostNoMoreForThoseThatItHas(t *testing.T) {
	s, made := openHost(t), uint64(0)
	take := func() {
		m := &protocol.Dated{IDs: make([]item.ID, 1)}
		made++
		binary.BigEndian.PutUint64(m.Signature[:], made)
		s.Evidence.Take(&protocol.Evidence{Dated: m})
	}
	first := testing.AllocsPerRun(10, take)
	for range 1000 {
		take()
	}
	if later := testing.AllocsPerRun(10, take); len(s.Evidence.List) < 1000 || later > first+2 {
		t.Errorf("a receipt took %v allocations at first, and %v beside %d others", first, later, len(s.Evidence.List))
	}
}
