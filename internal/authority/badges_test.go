package authority

import (
	"fmt"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

func TestABadgeIsOneCacheLine(t *testing.T) {
	equal(t, "size", reflect.TypeFor[badge]().Size(), 64)
}

// Every device is asked about after every record and preview, so each meets a badge.
func TestBadgesFollowEveryChange(t *testing.T) {
	property(t, func(t *rapid.T, h history, _ *Graph) {
		h.replay(t, drawOrder(t), func(g *Graph, _ *Record) {
			for _, name := range h.devices {
				id := dev(name).ID()
				var member, host bool
				for _, e := range g.enrolmentsOf(id) {
					member, host = member || e.member(), host || e.appointed()
				}
				equal(t, "member", g.Membership(id) == Member, member)
				equal(t, "host", g.IsHost(id), host)
				for _, scope := range g.Scopes() {
					equal(t, "level", g.DeviceLevel(id, scope), g.deviceLevel(id, scope, liveOnly))
				}
			}
		})
	})
}

func TestHoldingsThatOutgrowABadgeStillCount(t *testing.T) {
	s := tell(t, "owners olga \n a: olga grant ann read /")
	ann, grants := dev("ann").ID(), []RecordID{}
	for i := range badgeScopes + 2 {
		s.then(fmt.Sprintf("g%d: olga group / \n x%[1]d: olga grant ann write g%[1]d", i))
		equal(t, "level on the newest", s.g.DeviceLevel(ann, s.scope(fmt.Sprint("g", i))), Write)
		grants = append(grants, s.id(fmt.Sprint("x", i)))
	}
	for i, id := range grants {
		s.add(must(s.g.Revoke(dev("olga"), id, false)))
		equal(t, "level after its revocation", s.g.DeviceLevel(ann, s.scope(fmt.Sprint("g", i))), None)
		equal(t, "level on the root", s.g.DeviceLevel(ann, s.scope("/")), Read)
	}
}

func TestAScopeWhoseIndexOutgrowsABadgeIsNotTakenForAnother(t *testing.T) {
	t.Parallel()
	s := tell(t, "owners olga")
	d := must(s.g.Draft(KindGroup, dev("olga")))
	d.Scope = s.scope("/")
	for range math.MaxUint16 + 1 {
		d.Seen = s.g.Heads()
		equal(t, "Add", s.g.Add(must(d.Sign(unsigned(dev("olga").ID())))), nil)
	}
	last := ScopeID(s.g.Heads()[0])
	_, records, err := s.g.GrantCard(dev("olga"), dev("ann").Card(), Terms{Scope: last, Level: Admin})
	equal(t, "Add", deliver(s.g, must(records, err), nil), nil)
	equal(t, "level on the last group", s.g.DeviceLevel(dev("ann").ID(), last), Admin)
	equal(t, "level on the root", s.g.DeviceLevel(dev("ann").ID(), s.scope("/")), None)
}
