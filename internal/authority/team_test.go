package authority

import (
	"slices"
	"testing"

	"harborline/internal/identity"
)

const ledByAnnAndBob = `
	owners olga
	h: olga grant hal hold /
	f: olga follow kim
	a: olga grant ann write+ / team red
	b: ann grant bob write+ / via a team red
	c: ann grant cat write / via a team red
	guest: ann grant gus read / via a
`

func (s *story) suspend(name string) {
	list := listKeptBy("kim")
	must(list.Add(must(list.Suspend(who(name), dev("kim")))))
	s.add(must(s.g.Suspend(dev("hal"), who(name), list.Prove(who(name)))))
}

func TestATeamOutlastsALeadWhileItHasAnother(t *testing.T) {
	for name, end := range map[string]func(*story, string){
		"suspended": (*story).suspend,
		"removed": func(s *story, lead string) {
			s.add(must(s.g.Remove(dev("olga"), Audience{Person: who(lead)}, s.scope("/"), false))...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, ledByAnnAndBob+"d: bob grant dan write / via b team red")
			end(s, "ann")
			s.then("? dead a guest\n? live b c d")
			equal(t, "teams without a lead", len(s.g.Leaderless()), 0)
			end(s, "bob")
			s.then("? dead b d") // Cat's grant is not below Bob's, so it is left for an admin.
			equal(t, "teams without a lead", len(s.g.Leaderless()), 1)
		})
	}
}

func TestRemovingATeamReachesThoseWhoWereKept(t *testing.T) {
	s := tell(t, ledByAnnAndBob+"r: olga revoke a keep b,c\ndirect: olga grant cat read /")
	s.add(must(s.g.RemoveTeam(dev("olga"), seed("red"), s.scope("/")))...)
	s.then("? dead b c\n? live direct")
	equal(t, "teams", len(s.g.Teams()), 0)
}

func TestAHostIsGivenNoSuspensionThatChangesNothing(t *testing.T) {
	s := tell(t, ledByAnnAndBob)
	s.suspend("cat")
	list := listKeptBy("kim")
	must(list.Add(must(list.Suspend(who("cat"), dev("kim")))))
	_, err := s.g.Suspend(dev("hal"), who("cat"), list.Prove(who("cat")))
	wantError(t, err, ErrForbidden, "")
}

func TestFalloutLastsUntilItIsMadeGood(t *testing.T) {
	s := tell(t, ledByAnnAndBob+"own: ann grant ida read / via a\nr: olga revoke own")
	s.suspend("ann")
	fallout := s.g.Fallout()
	if len(fallout) != 1 || fallout[0].Person != who("ann") || len(fallout[0].Lost) != 1 || fallout[0].Lost[0].ID != s.id("guest") {
		t.Fatalf("the fallout is %+v", fallout)
	}
	again, _, err := s.g.Reissue(dev("olga"), []RecordID{s.id("guest"), s.id("a")})
	equal(t, "reissue", err, nil)
	s.add(again...)
	s.then("? gus read /\n? ann none /")
	equal(t, "fallout", len(s.g.Fallout()), 0)
}

func TestALeadPassesOnNoPlaceThatWasTakenAway(t *testing.T) {
	s, team := tell(t, ledByAnnAndBob), TeamID(seed("red"))
	var places []Place
	for _, name := range []string{"dan", "eve", "fay", "gil", "ida"} {
		places = append(places, Place{ID: seed(name), Person: who(name)})
	}
	missing := func() (people []identity.PersonID) {
		for _, terms := range s.g.MissingPlaces(who("bob"), team, places) {
			people = append(people, terms.To.Person)
		}
		return people
	}
	equal(t, "missing at first", len(missing()), len(places))
	for _, terms := range s.g.MissingPlaces(who("ann"), team, places) {
		s.add(must(s.g.Grant(dev("ann"), terms)))
	}
	equal(t, "missing once they are passed on", len(missing()), 0)

	s.add(must(s.g.Remove(dev("olga"), Audience{Person: who("dan")}, s.scope("/"), false))...)
	s.suspend("eve")
	s.add(must(s.g.EndPlace(dev("bob"), team, func(place [32]byte) bool { return place == seed("fay") })))
	s.then("r: olga revoke a keep b") // The others fall only with the lead who passed them on.
	if got := missing(); !slices.Equal(got, []identity.PersonID{who("gil"), who("ida")}) {
		t.Errorf("%d are missing", len(got))
	}
}
