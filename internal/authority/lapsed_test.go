package authority_test

import (
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// outpost is a space of one owner, to which a test adds records in the order that it likes.
type outpost struct {
	t     *testing.T
	g     *authority.Graph
	owner *identity.Device
}

func newOutpost(t *testing.T) outpost {
	t.Helper()
	o := outpost{t: t, owner: identity.NewDevice(identity.NewRecovery())}
	genesis, err := authority.Genesis(o.owner, nil, identity.NewSeed())
	o.check(err)
	o.g, err = authority.New(genesis)
	o.check(err)
	return o
}

func (o outpost) check(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o outpost) add(records ...*authority.Record) {
	for _, r := range records {
		o.check(o.g.Add(r))
	}
}

func (o outpost) admit(level authority.Level) *identity.Device {
	d := identity.NewDevice(identity.NewRecovery())
	card := identity.Card{Person: d.Person(), Devices: []identity.Chain{d.Chain()}}
	_, all, err := o.g.GrantCard(o.owner, card, authority.Terms{Scope: o.g.Space().Root(), Level: level})
	o.check(err)
	o.add(all...)
	return d
}

func (o outpost) removal(by, whom *identity.Device) []*authority.Record {
	records, err := o.g.Remove(by, authority.Audience{Person: whom.Person()}, o.g.Space().Root(), false)
	o.check(err)
	return records
}

func (o outpost) setting(length authority.LeaseSeconds) *authority.Record {
	r, err := o.g.SetLease(o.owner, length)
	o.check(err)
	return r
}

func TestTheLeaseIsTheLatestSettingOrTheShortestOfSeveral(t *testing.T) {
	o := newOutpost(t)
	expect := func(want authority.LeaseSeconds) {
		t.Helper()
		if got := o.g.Lease(); got != want {
			t.Errorf("the lease is %d, not %d", got, want)
		}
	}
	expect(authority.DefaultLease)
	o.add(o.setting(300), o.setting(authority.NoLease))
	expect(300)
	o.add(o.setting(600))
	expect(600)
	if _, err := o.g.SetLease(o.admit(authority.Admin), 600); err == nil {
		t.Error("an admin set the lease")
	}
	if _, err := o.g.SetLease(o.owner, authority.MinLease-1); err == nil {
		t.Error("a lease that is too short was set")
	}
}

func TestARemovedAdminsCutLapsesAndIsDisputedUntilAnAdminAgrees(t *testing.T) {
	o := newOutpost(t)
	admin, writer := o.admit(authority.Admin), o.admit(authority.Write)
	late, removal := o.removal(admin, writer)[0], o.removal(o.owner, admin)
	if len(o.g.Enders(late)) > 0 {
		t.Error("a live admin's cut has lapsed")
	}
	if o.add(removal...); len(o.g.Enders(late)) == 0 {
		t.Error("a removed admin's cut has not lapsed")
	}
	if o.add(late); !o.g.Disputed(late.ID()) || o.g.Disputed(removal[0].ID()) {
		t.Error("the late cut, and it alone, should be disputed")
	}
	agreement, _, err := o.g.AgreeToLateCuts(o.owner, late.ID())
	o.check(err)
	if o.add(agreement...); o.g.Disputed(late.ID()) {
		t.Error("it is still disputed")
	}
}

func TestTheSeniorHostIsTheFirstAppointedEvenAfterItsRemoval(t *testing.T) {
	o := newOutpost(t)
	first, second, third := o.admit(authority.Hold), o.admit(authority.Hold), o.admit(authority.Hold)
	o.add(o.removal(o.owner, first)...)
	hosts := []identity.DeviceID{third.ID(), second.ID(), first.ID()}
	for ; len(hosts) > 0; hosts = slices.Delete(hosts, len(hosts)-1, len(hosts)) {
		if o.g.Senior(hosts) != hosts[len(hosts)-1] {
			t.Errorf("of %d hosts, a later one is senior", len(hosts))
		}
	}
}
