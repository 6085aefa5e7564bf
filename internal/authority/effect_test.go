package authority

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestOutcomeIsWhatThePreviewSaid(t *testing.T) {
	property(t, func(t *rapid.T, h history, _ *Graph) {
		g := must(New(h.records[0]))
		for _, r := range h.records[1:] {
			var foretold Effect
			previewed := r.IsCut() && r.Kind() != KindSuccession
			if previewed {
				foretold = must(g.Preview([]*Record{r}))
			}
			equal(t, "Add", g.Add(r), nil)
			if got := g.Outcome([]*Record{r, r}); !reflect.DeepEqual(got, foretold) && previewed {
				t.Fatalf("foretold %+v, and then reported %+v", foretold, got)
			}
		}
		// Asking long afterwards changes nothing.
		g.Outcome(h.records)
		h.compare(t, g)
	})
}

func TestNobodyLosesByACutThatTheyDoNotRelyOn(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		owner := newDeviceOfAnOwner(g)
		if owner == nil {
			return
		}
		enrolment, _ := g.Enrol(owner.Chain())
		equal(t, "enrol", g.Add(enrolment), nil)
		for _, x := range g.Grants() {
			cuts, _ := g.Remove(owner, x.To, g.Space().Root(), false) // there may be nothing left to remove
			cuts = append(cuts, must(g.Revoke(owner, x.ID, false)))
			for _, id := range must(g.Preview(cuts)).Lost {
				equal(t, "ReliesOn", g.ReliesOn(id, x.To), true)
			}
		}
	})
}

func TestWhoReliesOnAnInviter(t *testing.T) {
	s := tell(t, newsroom)
	relying := slices.DeleteFunc([]string{"olga", "ann", "ed", "bob", "cat", "host"}, func(name string) bool {
		return !s.g.ReliesOn(who(name), Audience{Person: who("bob")})
	})
	equal(t, "who relies on Bob", slices.Equal(relying, []string{"bob", "cat"}), true)
}
