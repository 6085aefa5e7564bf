package authority_test

import (
	"errors"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

func TestAConfinedDeviceIsEnrolledOnlyWhereItHasAPass(t *testing.T) {
	laptop, seed, owners := identity.NewDevice(identity.NewRecovery()), identity.NewSeed(), make([]identity.PersonID, 1)
	owners[0] = laptop.Person()
	var graphs [2]*authority.Graph
	for i := range graphs {
		genesis, _ := authority.Genesis(laptop, owners, [32]byte{byte(i + 1)})
		graphs[i], _ = authority.New(genesis)
	}
	certificate, _ := laptop.Confine(identity.NewRequest(seed), [][]byte{graphs[0].At(0).Bytes()})
	phone, err := identity.Accept(seed, certificate)
	if err != nil {
		t.Fatal(err)
	}
	for i, g := range graphs {
		_, offered := g.Enrol(phone.Chain())
		record, err := authority.Draft{Kind: authority.KindDevice, Space: g.Space(), Seen: g.Heads(), Chain: phone.Chain()}.Sign(nil)
		if err != nil {
			t.Fatal(err)
		}
		chosen, err := i == 0, g.Add(record)
		if offered != chosen || errors.Is(err, authority.ErrMalformed) == chosen ||
			(g.Membership(phone.ID()) == authority.Member) != chosen || (g.Rules() == authority.RulesWithRosters) != chosen {
			t.Errorf("chosen %v: offered %v, added with %v, under rule set %d", chosen, offered, err, g.Rules())
		}
	}
	if _, err := authority.Genesis(phone, owners, [32]byte{3}); err == nil {
		t.Error("a confined device started a space")
	}
}
