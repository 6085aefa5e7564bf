package accesslog

import (
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// story is a space whose owner lets people in and out, at stated times. Zero is an unknown time.
type story struct {
	t       *testing.T
	owner   *identity.Device
	graph   *authority.Graph
	records []*authority.Record
	times   map[authority.RecordID]int64
	people  map[identity.PersonID]string
}

func newStory(t *testing.T) *story {
	s := &story{t: t, owner: identity.NewDevice(identity.NewRecovery()), times: map[authority.RecordID]int64{}, people: map[identity.PersonID]string{}}
	genesis, err := authority.Genesis(s.owner, nil, [32]byte{1})
	if err == nil {
		s.graph, err = authority.New(genesis)
	}
	if s.records = append(s.records, genesis); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *story) add(at int64, r *authority.Record, err error) authority.RecordID {
	if err == nil {
		err = s.graph.Add(r)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	s.records, s.times[r.ID()] = append(s.records, r), at
	return r.ID()
}

func (s *story) grant(at int64, name string) authority.RecordID {
	person := identity.NewRecovery().Person()
	s.people[person] = name
	r, err := s.graph.Grant(s.owner, authority.Terms{To: authority.Audience{Person: person}, Scope: s.graph.Space().Root(), Level: authority.Read})
	return s.add(at, r, err)
}

func (s *story) revoke(at int64, grant authority.RecordID) {
	r, err := s.graph.Revoke(s.owner, grant, false)
	s.add(at, r, err)
}

func (s *story) wantReaders(from, until int64, wantCertain bool, want ...string) {
	s.t.Helper()
	line := newTimeline(s.records, func(r *authority.Record) (int64, bool) { return s.times[r.ID()], s.times[r.ID()] != 0 })
	who, certain, err := line.readers([]authority.ScopeID{s.graph.Space().Root()}, from, until)
	var got []string
	for _, access := range who {
		if !access.Owner {
			got = append(got, s.people[access.Person])
		}
	}
	if slices.Sort(got); err != nil || certain != wantCertain || !slices.Equal(got, want) {
		s.t.Errorf("from %d until %d: %v, certain: %v, %v", from, until, got, certain, err)
	}
}

func TestNobodyIsListedAfterTheirLastDay(t *testing.T) {
	s, person := newStory(t), identity.NewRecovery().Person()
	s.people[person] = "freelancer"
	r, err := s.graph.Grant(s.owner, authority.Terms{To: authority.Audience{Person: person}, Scope: s.graph.Space().Root(), Level: authority.Read, Until: 20})
	s.revoke(25, s.add(10, r, err)) // a host revokes it a little later
	s.wantReaders(19, 20, true, "freelancer")
	s.wantReaders(20, 22, true)
	s.wantReaders(20, 40, true)
}

func TestEveryoneWhoCouldReadAtAnyMomentOfThePeriodIsListed(t *testing.T) {
	s := newStory(t)
	early := s.grant(10, "early")
	s.revoke(25, s.grant(22, "brief"))
	s.revoke(28, early)
	s.grant(40, "late")
	s.wantReaders(1, 10, true)
	s.wantReaders(20, 30, true, "brief", "early")
	s.wantReaders(30, 40, true)
	s.wantReaders(50, 60, true, "late")
}

func TestAnUnknownOrImpossibleTimeHidesNoReader(t *testing.T) {
	s := newStory(t)
	s.grant(10, "first")
	s.revoke(0, s.grant(0, "untimed"))
	s.revoke(5, s.grant(50, "backdated")) // Its revocation claims to be from before it.
	s.wantReaders(1, 10, true)
	s.wantReaders(20, 30, false, "first", "untimed")
	s.wantReaders(50, 51, false, "backdated", "first", "untimed")
	s.wantReaders(60, 70, true, "first")
}
