package visible_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"harborline/internal/app/local/visible"
	"harborline/internal/authority"
	"harborline/internal/identity"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// world is a space whose records are all made by its owner.
type world struct {
	*authority.Graph
	owner *identity.Device
}

func (w world) add(records ...*authority.Record) {
	for _, r := range records {
		if err := w.Add(r); err != nil {
			panic(err)
		}
	}
}

// shown is everything that a view says of the people, with each grant's ID and order left out.
func shown(w world, viewer *identity.Device, people []*identity.Device, names authority.Names) (lines []string) {
	g, view := w.Graph, visible.From(w.Graph, viewer.ID())
	say := func(words ...any) { lines = append(lines, fmt.Sprint(words...)) }
	for _, scope := range view.Scopes(g) {
		say("unlisted", scope, view.Unlisted(g, scope), view.Guests(g, scope))
		for _, grant := range view.Grants(g, g.Grants(), scope) {
			say(scope, grant.Text(names), grant.EndedBy == nil)
		}
		for _, access := range view.Who(g, scope) {
			say("who", scope, access.Person, access.Level)
			for _, grant := range access.Through {
				say(scope, access.Person, grant.Text(names))
			}
		}
		for _, person := range people {
			for want := authority.Hold; want <= authority.Admin; want++ {
				why, certain := view.Why(g, person.Person(), scope, want)
				say("why", scope, person.Person(), want, certain, why.Level, why.Text(names))
				if certain && why.Allowed != (g.Level(person.Person(), scope) >= want) {
					say("WRONG")
				}
			}
			cuts, _ := g.Remove(w.owner, authority.Audience{Person: person.Person()}, scope, false) // there may be nothing to cut
			say("effect", scope, person.Person(), view.Shows(g, person.Person()), must(view.Effect(g, cuts, scope)))
			for _, route := range must(view.Remaining(g, cuts, person.Person(), scope)) {
				say("remaining", scope, route.Text(names))
			}
		}
	}
	slices.Sort(lines)
	return lines
}

func TestNothingShownDependsOnWhoIsInAClosedGroup(t *testing.T) {
	owner, viewer := identity.NewDevice(identity.NewRecovery()), identity.NewDevice(identity.NewRecovery())
	people := make([]*identity.Device, 4)
	for i := range people {
		people[i] = identity.NewDevice(identity.NewRecovery())
	}
	names := authority.Names{Person: identity.PersonID.String, Scope: authority.ScopeID.String}
	rapid.Check(t, func(t *rapid.T) {
		w := world{must(authority.New(must(authority.Genesis(owner, nil, [32]byte{1})))), owner}
		scopes := []authority.ScopeID{w.Space().Root()}
		for i := range 4 {
			group := must(w.Group(owner, rapid.SampledFrom(scopes).Draw(t, "parent"), [32]byte{byte(i + 1)}))
			w.add(group)
			scopes = append(scopes, authority.ScopeID(group.ID()))
		}
		grant := func(to *identity.Device, on []authority.ScopeID, best authority.Level) {
			level := authority.Level(rapid.IntRange(int(authority.Read), int(best)).Draw(t, "level"))
			_, records, err := w.GrantCard(owner, to.Card(), authority.Terms{Scope: rapid.SampledFrom(on).Draw(t, "scope"), Level: level})
			w.add(must(records, err)...)
		}
		grant(viewer, scopes, authority.Write)
		for range rapid.IntRange(0, 6).Draw(t, "grants") {
			grant(rapid.SampledFrom(people).Draw(t, "person"), scopes, authority.Admin)
		}
		for range rapid.IntRange(0, 4).Draw(t, "grants to groups") {
			terms := authority.Terms{Scope: rapid.SampledFrom(scopes).Draw(t, "on"), Level: rapid.SampledFrom([]authority.Level{authority.Read, authority.Write}).Draw(t, "level")}
			terms.To.Scope = rapid.SampledFrom(scopes).Draw(t, "to")
			w.add(must(w.Grant(owner, terms)))
		}
		closed := slices.DeleteFunc(slices.Clone(scopes), func(s authority.ScopeID) bool { return !visible.From(w.Graph, viewer.ID()).Closed(s) })
		if len(closed) == 0 {
			return
		}
		before := shown(w, viewer, people, names)
		for range rapid.IntRange(1, 4).Draw(t, "closed grants") {
			grant(rapid.SampledFrom(people).Draw(t, "insider"), closed, authority.Write)
		}
		after := shown(w, viewer, people, names)
		if !reflect.DeepEqual(before, after) {
			t.Fatalf("letting people into closed groups changed\n%s\ninto\n%s", strings.Join(before, "\n"), strings.Join(after, "\n"))
		}
		text := strings.Join(after, "\n")
		if strings.Contains(text, "WRONG") {
			t.Fatal("a certain answer is not the rules' answer")
		}
		for _, group := range closed {
			if strings.Contains(text, group.String()) {
				t.Fatalf("the closed group %s is shown in\n%s", group, text)
			}
		}
	})
}
