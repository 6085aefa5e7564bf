package authority

import (
	"slices"
	"testing"
)

// give is a grant by name, which replaces the person's earlier terms.
func (s *story) give(by, to string, level Level) error {
	terms := s.g.WithinTeam(dev(by).Chain(), Terms{To: Audience{Person: who(to)}, Scope: s.scope("/"), Level: level, Replaces: true})
	grant, err := s.g.Grant(dev(by), terms)
	if err == nil {
		s.add(slices.Concat([]*Record{grant}, must(s.g.Replace(dev(by), grant, grant)))...)
	}
	return err
}

func TestNothingThatComesByATeamUndoesWhatWasTakenByName(t *testing.T) {
	team := TeamID(seed("red"))
	passOn := func(s *story, lead, place string) {
		for _, terms := range s.g.MissingPlaces(who(lead), team, []Place{{ID: seed(place), Person: who("sam")}}) {
			s.add(must(s.g.Grant(dev(lead), terms)))
		}
	}
	endPlace := func(s *story, by string) {
		if cut := must(s.g.EndPlace(dev(by), team, func(place [32]byte) bool { return place == seed("first") })); cut != nil {
			s.add(cut)
		}
	}
	takings := map[string]struct {
		take func(*story)
		left Level
	}{
		"nothing":        {func(*story) {}, Write},
		"its place ends": {func(s *story) { endPlace(s, "olga") }, Write},
		"a removal":      {func(s *story) { s.then("r: olga remove sam /") }, None},
		"a revoke": {func(s *story) {
			s.add(must(s.g.Revoke(dev("olga"), s.g.LiveGrantsTo(Audience{Person: who("sam")})[0].ID, false)))
		}, None},
		"a lowering": {func(s *story) { equal(s.t, "lowering", s.give("olga", "sam", Read), nil) }, Read},
		"a change of owners": {func(s *story) {
			s.then("in: olga succeed olga,sam follows / by olga\nout: olga succeed olga follows in by olga,sam")
		}, None},
		"a removal, and a grant by name": {func(s *story) { s.then("r: olga remove sam /\nback: olga grant sam write / overrides r") }, Write},
	}
	routes := map[string]func(*story){
		"a new place":    func(s *story) { passOn(s, "ann", "second") },
		"a lead's grant": func(s *story) { _ = s.give("ann", "sam", Write) },
		"a lead's invitee's grant": func(s *story) {
			s.then("gus: ann grant gus write+ / via a")
			_ = s.give("gus", "sam", Write)
		},
		"the team let in again": func(s *story) {
			s.add(must(s.g.RemoveTeam(dev("olga"), team, s.scope("/")))...)
			s.then("again: olga grant ann write+ / team red")
			passOn(s, "ann", "first")
			passOn(s, "ann", "second")
		},
	}
	for taking, c := range takings {
		for route, try := range routes {
			t.Run(taking+"/"+route, func(t *testing.T) {
				s := tell(t, "owners olga\na: olga grant ann write+ / team red")
				passOn(s, "ann", "first")
				c.take(s)
				try(s)
				if got := s.g.Level(who("sam"), s.scope("/")); got > c.left || c.left == Write && got != Write {
					t.Errorf("Sam has %v, and should have %v", got, c.left)
				}
			})
		}
	}
}

func TestLoweredTermsEndWithThePlaceInTheTeam(t *testing.T) {
	s, team := tell(t, "owners olga\na: olga grant ann write+ / team red"), TeamID(seed("red"))
	s.add(must(s.g.Grant(dev("ann"), s.g.MissingPlaces(who("ann"), team, []Place{{ID: seed("sam"), Person: who("sam")}})[0])))
	equal(t, "lowering", s.give("olga", "sam", Read), nil)
	s.add(must(s.g.EndPlace(dev("ann"), team, func(place [32]byte) bool { return place == seed("sam") })))
	equal(t, "level", s.g.Level(who("sam"), s.scope("/")), None)
}

func TestALeadWhoLeavesTakesNobodyAlong(t *testing.T) {
	s := tell(t, "owners olga\na: olga grant ann write+ / team red\nc: ann grant cat write / via a team red\nadmin: olga grant ann admin /")
	equal(t, "grant", s.give("ann", "gus", Write), nil)
	s.add(must(s.g.endPlace(dev("ann"), lookup[grant](s.g, s.id("a")))))
	s.then("? dead a\n? live c")
	equal(t, "the admin's own invitee", s.g.Level(who("gus"), s.scope("/")), Write)
	equal(t, "teams without a lead", len(s.g.Leaderless()), 1)
}

func TestASuspensionOwesNothingOfAnOwner(t *testing.T) {
	s := tell(t, "owners olga\na: olga grant olga write+ / team red\nc: olga grant cat write / via a team red")
	equal(t, "owed of the owner", s.g.Owes(who("olga"), 1), false)
	equal(t, "owed of her staff", s.g.Owes(who("cat"), 1), true)
}

func TestFalloutOutlastsASecondSuspension(t *testing.T) {
	s := tell(t, "owners olga\nh: olga grant hal hold /\nf: olga follow kim\na: olga grant ada admin /\nb: ada grant ben write+ / via a\nc: ben grant cy write / via b")
	s.suspend("ben")
	s.suspend("ada")
	if fallout := s.g.Fallout(); len(fallout) != 1 || len(fallout[0].Lost) != 1 || fallout[0].Lost[0].ID != s.id("c") {
		t.Errorf("the fallout is %+v", fallout)
	}
}

func TestATeamsOwnRevokeHasItsTargetsMark(t *testing.T) {
	s := tell(t, "owners olga\na: olga grant ann write+ / team red\nb: olga grant bob write /")
	s.then("! olga revoke b team red\n! olga revoke a team blue\nr: olga revoke a team red\n? dead a")
}

func TestTermsByNameAreATeamsOnlyIfTheyLowerWhatItAloneGave(t *testing.T) {
	const read, write = "owners olga\nr: olga grant sam read / team red\n", "owners olga\nr: olga grant sam write / team red\n"
	for diagram, want := range map[string]bool{write: true, read: false, write + "b: olga grant sam write / team blue": false, write + "own: olga grant sam read /": false} {
		s := tell(t, diagram)
		terms := s.g.WithinTeam(dev("olga").Chain(), Terms{To: Audience{Person: who("sam")}, Scope: s.scope("/"), Level: Write, Until: maxEndDate})
		equal(t, diagram, terms.Team != TeamID{}, want)
	}
}

func TestAChangeOfPlaceKeepsWhatAnAdminLeft(t *testing.T) {
	team := TeamID(seed("red"))
	for name, c := range map[string]struct {
		take func(*story)
		left Level
	}{
		"a stint as admin ends": {func(s *story) { s.then("stint: olga grant sam admin /\nr: olga revoke stint") }, Write},
		"no longer to share":    {func(s *story) { equal(s.t, "lowering", s.give("olga", "sam", Write), nil) }, Write},
		"only to read":          {func(s *story) { equal(s.t, "lowering", s.give("olga", "sam", Read), nil) }, Read},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, "owners olga\na: olga grant ann write+ / team red")
			passOn := func(lead string, place Place) {
				for _, terms := range s.g.MissingPlaces(who(lead), team, []Place{place}) {
					s.add(must(s.g.Grant(dev(lead), terms)))
				}
			}
			passOn("ann", Place{ID: seed("lead"), Person: who("sam"), Lead: true})
			c.take(s)
			passOn("ann", Place{ID: seed("member"), Person: who("sam")})
			s.add(must(s.g.EndPlace(dev("ann"), team, func(place [32]byte) bool { return place == seed("lead") })))
			equal(t, "level as a member", s.g.Level(who("sam"), s.scope("/")), c.left)

			s.add(must(s.g.RemoveTeam(dev("olga"), team, s.scope("/")))...)
			s.then("again: olga grant ann read+ / team red")
			passOn("ann", Place{ID: seed("member"), Person: who("sam")})
			equal(t, "level once the team only reads", s.g.Level(who("sam"), s.scope("/")), Read)
		})
	}
}

func TestOnlyTheLastDayOfWhatATeamGaveKeepsAPersonOut(t *testing.T) {
	const byName, byTeam = "own: olga grant sam write /\n", "in: ann grant sam write / via a team red\n"
	for had, want := range map[string]bool{"": false, byName: false, byTeam: true, byTeam + byName: true, byName + byTeam: true} {
		s := tell(t, "owners olga\na: olga grant ann write+ / team red\n"+had)
		terms := Terms{To: Audience{Person: who("sam")}, Scope: s.scope("/"), Level: Write, Until: maxEndDate, Replaces: true}
		dated := must(s.g.Grant(dev("olga"), s.g.WithinTeam(dev("olga").Chain(), terms)))
		s.add(slices.Concat([]*Record{dated}, must(s.g.Replace(dev("olga"), dated, dated)))...)
		s.add(must(s.g.Revoke(dev("olga"), dated.ID(), false))) // as without hosts, when the day has come
		terms.Until, terms.Team = 0, seed("red")
		equal(t, "put out after "+had, s.g.IsPutOut(terms), want)
	}
}
