package plan

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/load/workload"
)

// Suspension ends all of a person's grants.
type Suspension struct {
	At     time.Duration
	Person PersonID
	// Spaces are those of others in which the person has had a grant since set-up.
	Spaces []SpaceID
}

// HasList reports whether there is a list of members, which every space then follows.
func (p *Plan) HasList() bool { return len(p.events(workload.Suspend)) > 0 }

// Keeper returns the device of the list's one keeper.
func (p *Plan) Keeper() PeerID { return p.FirstDevice(0) }

// Charter returns what the list's first charter says.
func (p *Plan) Charter() memberlist.Statement {
	return memberlist.Statement{Kind: memberlist.Charter, Under: derive(p.Workload.Seed, "members", 0), Keepers: []identity.PersonID{p.Keys.Person(0).Person()}}
}

// Member returns the key of someone on the list. Those beyond the workload's people have no devices.
func (p *Plan) Member(i int) identity.PersonID {
	if i < p.Workload.People {
		return p.Keys.Person(PersonID(i)).Person()
	}
	return derive(p.Workload.Seed, "member", i)
}

func (p *Plan) isSuspended(person PersonID) bool {
	return slices.ContainsFunc(p.Suspensions, func(s Suspension) bool { return s.Person == person })
}

// suspend draws someone whom no other event needs.
func (s *scheduler) suspend(t time.Duration) {
	needed := func(id GrantID) bool { return s.spared[id] || s.Grants[id].Cascaded }
	for range draws {
		person := PersonID(1 + s.changeRand.IntN(s.Workload.People-1))
		if s.isSuspended(person) || slices.ContainsFunc(s.People[person].Grants, needed) {
			continue
		}
		next := Suspension{At: t, Person: person}
		for _, id := range s.People[person].Grants {
			g := &s.Grants[id]
			if space := s.Scopes[g.Scope].Space; g.To == Forever && g.From == SetUp && !slices.Contains(next.Spaces, space) {
				next.Spaces = append(next.Spaces, space)
			}
			g.To = min(g.To, t)
		}
		s.Suspensions = append(s.Suspensions, next)
		return
	}
	s.Unplaced++
}
