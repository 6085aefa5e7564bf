package authority

import (
	"errors"
	"testing"

	"harborline/internal/identity"
)

func TestARaiseCountsUnlessItsSignerWasCutUnawareOfIt(t *testing.T) {
	recovery := identity.NewRecovery()
	phone, laptop := identity.NewDevice(recovery), identity.NewDevice(recovery)
	made := func(r *Record, err error) *Record {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	graphOf := func(records ...*Record) *Graph {
		g, err := New(records[0])
		for _, r := range records[1:] {
			err = errors.Join(err, g.Add(r))
		}
		if err != nil {
			t.Fatal(err)
		}
		return g
	}
	genesis := made(Draft{Kind: KindGenesis, Owners: []identity.PersonID{phone.Person()}, Chain: phone.Chain(), Rules: Rules}.Sign(phone))
	enrolled := made(Draft{Kind: KindDevice, Space: genesis.Space(), Chain: laptop.Chain()}.Sign(nil))
	raise := made(graphOf(genesis, enrolled).Raise(laptop, BaseRules+1))
	notice, err := recovery.Retire(laptop.Chain(), phone.ID())
	if err != nil {
		t.Fatal(err)
	}
	unaware, aware := made(graphOf(genesis, enrolled).Retire(phone, notice, nil)), made(graphOf(genesis, enrolled, raise).Retire(phone, notice, nil))

	for name, c := range map[string]struct{ got, want uint64 }{
		"before it is added":             {graphOf(genesis, enrolled).WouldRaise(raise), BaseRules + 1},
		"without its past":               {graphOf(genesis).WouldRaise(raise), 0},
		"after a retirement":             {graphOf(genesis, enrolled, unaware).WouldRaise(raise), 0},
		"added":                          {graphOf(genesis, enrolled, raise).Raised(), BaseRules + 1},
		"with a retirement that saw it":  {graphOf(genesis, enrolled, raise, aware).Raised(), BaseRules + 1},
		"with a retirement that did not": {graphOf(genesis, enrolled, raise, unaware).Raised(), 0},
		"the lease":                      {uint64(graphOf(genesis, enrolled, raise).Lease()), uint64(DefaultLease)},
	} {
		if c.got != c.want {
			t.Errorf("%s: %d, want %d", name, c.got, c.want)
		}
	}
	for _, d := range []Draft{{}, {Rules: BaseRules}, {Rules: maxRules + 1}, {Rules: BaseRules + 1, Lease: DefaultLease}} {
		d.Kind, d.Space, d.DeviceRecord = KindSetting, genesis.Space(), genesis.ID()
		if _, err := d.Sign(phone); !errors.Is(err, ErrMalformed) {
			t.Errorf("a setting of rule set %d and lease %d: %v", d.Rules, d.Lease, err)
		}
	}
}
