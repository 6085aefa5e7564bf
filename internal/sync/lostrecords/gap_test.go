package lostrecords

import (
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// history is a space whose owner appoints a host, lets in two people, and removes the second.
type history struct {
	owner, host, member, leaver *identity.Device
	records                     []*authority.Record
}

func newHistory(t *testing.T) history {
	t.Helper()
	device := func() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }
	h := history{owner: device(), host: device(), member: device(), leaver: device()}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	genesis, err := authority.Genesis(h.owner, nil, identity.NewSeed())
	check(err)
	g, err := authority.New(genesis)
	check(err)
	h.records = append(h.records, genesis)
	add := func(records []*authority.Record, err error) {
		check(err)
		for _, r := range records {
			check(g.Add(r))
		}
		h.records = append(h.records, records...)
	}
	root := genesis.Space().Root()
	for i, to := range []*identity.Device{h.host, h.member, h.leaver} {
		_, records, err := g.GrantCard(h.owner, to.Card(), authority.Terms{Scope: root, Level: []authority.Level{authority.Hold, authority.Read, authority.Read}[i]})
		add(records, err)
	}
	add(g.Remove(h.owner, authority.Audience{Person: h.leaver.Person()}, root, false))
	return h
}

func TestAGapIsFilledWithAllThatWasLostAndNothingLater(t *testing.T) {
	all := newHistory(t).records
	for end := 1; end < len(all); end++ {
		for start := range end {
			g := Find(append(slices.Clone(all[:start]), all[end]), nil)
			for i, r := range all {
				if open := g.Len() > 0; open != (i < end) {
					t.Fatalf("without records %d to %d, and after %d have come, it is open: %t", start, end-1, i, open)
				}
				if err := g.Fill([]*authority.Record{r}); err != nil {
					t.Fatal(err)
				}
			}
			if len(g.Records()) != end+1 {
				t.Errorf("it has %d records of %d", len(g.Records()), end+1)
			}
		}
	}
}

func TestTheLastRecordIsMissedIfSomethingCitesIt(t *testing.T) {
	all := newHistory(t).records
	last := len(all) - 1
	if lost := Find(all[:last], []authority.RecordID{all[0].ID(), all[last].ID()}).Len(); lost != 1 {
		t.Errorf("%d are lost", lost)
	}
}

func TestHostsAreAskedFirstAndRemovedPeopleNever(t *testing.T) {
	h := newHistory(t)
	g := Find(h.records[1:], nil)
	if got := g.Sources(h.owner.ID(), true); !slices.Equal(got, []identity.Chain{h.host.Chain(), h.member.Chain()}) {
		t.Errorf("it asks %d devices", len(got))
	}
	if got := g.Sources(h.owner.ID(), false); !slices.Equal(got, []identity.Chain{h.host.Chain()}) {
		t.Errorf("it asks %d devices, and may call only hosts", len(got))
	}
}
