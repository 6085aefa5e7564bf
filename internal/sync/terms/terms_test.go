package terms

import (
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/votes"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestARevocationWaitsForEachDeviceFromBeforeTheFirstHost(t *testing.T) {
	device := func() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }
	owner, removed, early, host, newcomer := device(), device(), device(), device(), device()
	g := must(authority.New(must(authority.Genesis(owner, nil, identity.NewSeed()))))
	v := View{Tightenings: &Tightenings{}, Graph: g, Votes: &votes.Book{}, Self: host.ID(), Membership: authority.Member}
	add := func(records ...*authority.Record) {
		for _, r := range records {
			if err := g.Add(r); err != nil {
				t.Fatal(err)
			}
			v.Tightenings.Note(g, r)
		}
	}
	grant := func(to *identity.Device, level authority.Level) authority.RecordID {
		r, all, err := g.GrantCard(owner, to.Card(), authority.Terms{Scope: g.Space().Root(), Level: level})
		add(must(all, err)...)
		return r.ID()
	}
	toRemove := grant(removed, authority.Read)
	grant(early, authority.Read)
	grant(host, authority.Hold)
	grant(newcomer, authority.Read)
	revocation := must(g.Revoke(owner, toRemove, false))
	add(revocation)

	if got := v.Unheard(revocation.ID()); !slices.Equal(got, []identity.DeviceID{early.ID()}) {
		t.Errorf("it waits for %d devices, and should for the early reader alone", len(got))
	}
	vote, onEarly := votes.Sign(early, g.Space(), votes.Vote{Serial: 1, Heads: g.Heads()}), v
	if onEarly.Self = early.ID(); !onEarly.OwesWord(nil) || onEarly.OwesWord(vote) {
		t.Error("the early reader should owe its word until it has voted")
	}
	if v.Votes.Add(vote, false); len(v.Unheard(revocation.ID())) > 0 {
		t.Error("it still waits after that vote")
	}
}
