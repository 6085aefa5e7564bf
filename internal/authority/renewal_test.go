package authority

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func TestTheCurrentGrantIsTheLatestOfAllThatRenewIt(t *testing.T) {
	property(t, func(t *rapid.T, h history, _ *Graph) {
		h.replay(t, drawOrder(t), func(g *Graph, _ *Record) {
			for _, x := range g.allGrants() {
				want := x
				for next := x; next != nil; next = g.latest(x.tally, func(y *grant) bool { return x.live() && y.live() && g.renews(y, want) }) {
					want = next
				}
				equal(t, "current", g.current(x), want)
			}
		})
	})
}

func TestShortQuestionsAgreeWithTheListOfGrants(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		heads, live := h.drawIDs(t), slices.DeleteFunc(g.Grants(), func(x Grant) bool { return x.EndedBy != nil })
		for _, name := range h.devices {
			var invitees []identity.PersonID
			cited := false
			for _, x := range live {
				cited = cited || x.To.Person == who(name) && g.Covers(heads, x.ID)
				if x.By == who(name) && x.Level >= Read && x.To.Person != (identity.PersonID{}) {
					invitees = append(invitees, x.To.Person)
				}
			}
			equal(t, "cited", g.CitesLiveGrant(heads, who(name)), cited)
			sameIDs(t, "invitees", g.Invitees(who(name)), slices.Compact(codec.SortIDs(invitees)))
		}
	})
}

func TestAPersonsManyGrantsAreComparedByTheirTerms(t *testing.T) {
	owner, reader := identity.NewDevice(identity.NewRecovery()), identity.NewDevice(identity.NewRecovery())
	g := must(New(must(Genesis(owner, nil, identity.NewSeed()))))
	for i := range 100 {
		_, all, err := g.GrantCard(owner, reader.Card(), Terms{Scope: g.Space().Root(), Level: []Level{Read, Write}[i%2]})
		for _, r := range must(all, err) {
			equal(t, "error", g.Add(r), nil)
		}
	}
	grants := g.allGrants()
	equal(t, "the first one's renewal", g.current(grants[0]), grants[len(grants)-1])
	equal(t, "lists to look through", len(grants[0].tally.sorts.lists), 2)
}
