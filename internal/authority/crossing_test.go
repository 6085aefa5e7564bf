package authority

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/identity"
)

// A desk has two owners, two admins, a writer who may invite, and some whom they have let in.
func desk(t *testing.T) *story {
	s := tell(t, "owners olga omar")
	s.enrol("omar")
	s.grantOnTerms("olga", "host", Terms{Level: Hold})
	s.grantOnTerms("olga", "ada", Terms{Level: Admin})
	s.grantOnTerms("olga", "bob", Terms{Level: Admin})
	s.grantOnTerms("olga", "xavier", Terms{Level: Write})
	s.grantOnTerms("olga", "ida", Terms{Level: Write, CanShare: true})
	s.grantOnTerms("ida", "sam", Terms{Level: Read})
	s.grantOnTerms("ada", "dan", Terms{Level: Admin})
	s.grantOnTerms("olga", "temp", Terms{Level: Write, CanShare: true, Until: spring})
	return s
}

var deskPeople = []string{"olga", "omar", "ada", "bob", "xavier", "ida", "sam", "dan", "temp", "yuki"}

// change is something that one person does about access.
type change struct {
	name string
	// by does it, and needs to be someone who may invite, or an admin.
	by    string
	needs Level
	do    func(*story)
	// to gets these terms, if it is a grant.
	to    string
	terms Terms
	fresh bool
	// removes is set if it is meant to put someone out.
	removes bool
}

func deskChanges() []change {
	needs := map[string]Level{"ada": Admin, "bob": Admin, "ida": Read, "temp": Read}
	newTerms := func(by, to string, terms Terms) change {
		return change{name: fmt.Sprintf("%s gives %s %s, sharing %t, until %d, no history %t", by, to, terms.Level, terms.CanShare, terms.Until, terms.NoHistory),
			by: by, needs: needs[by], to: to, terms: terms, do: func(s *story) { s.replace(by, to, terms) }}
	}
	invite := func(by string) change {
		return change{name: by + " invites yuki", by: by, needs: Read, to: "yuki", terms: Terms{Level: Read}, fresh: true,
			do: func(s *story) { s.grantOnTerms(by, "yuki", Terms{Level: Read}) }}
	}
	removal := func(name, by string, cuts func(*story) []*Record) change {
		return change{name: name, by: by, needs: needs[by], removes: true, do: func(s *story) { s.add(cuts(s)...) }}
	}
	remove := func(by, whom string) change {
		return removal(by+" removes "+whom, by, func(s *story) []*Record {
			return must(s.g.Remove(dev(by), Audience{Person: who(whom)}, s.scope("/"), false))
		})
	}
	return []change{
		newTerms("omar", "ada", Terms{Level: Admin, Until: autumn}), newTerms("omar", "ada", Terms{Level: Admin, NoHistory: true}),
		newTerms("omar", "ada", Terms{Level: Read}), newTerms("omar", "dan", Terms{Level: Admin, Until: autumn}),
		newTerms("omar", "xavier", Terms{Level: Write, Until: autumn}), newTerms("bob", "xavier", Terms{Level: Read}),
		newTerms("omar", "ida", Terms{Level: Write, CanShare: true, Until: autumn}), newTerms("bob", "ida", Terms{Level: Read, CanShare: true}),
		newTerms("omar", "ida", Terms{Level: Write}), newTerms("omar", "sam", Terms{Level: Read, Until: autumn}),
		newTerms("omar", "temp", Terms{Level: Read, CanShare: true, Until: spring}),
		invite("ada"), invite("ida"), invite("temp"),
		remove("ada", "xavier"), remove("ada", "dan"), remove("ida", "sam"), remove("bob", "ida"), remove("olga", "ada"), remove("xavier", "xavier"),
		removal("olga revokes xavier's first grant", "olga", func(s *story) []*Record {
			first := s.g.GrantsTo(Audience{Person: who("xavier")})[0]
			return []*Record{must(s.g.Revoke(dev("olga"), first.ID, false))}
		}),
		removal("ada's device is retired", "olga", func(s *story) []*Record {
			return []*Record{must(s.g.Retire(recovery("ada"), must(recovery("ada").Retire(dev("ada").Chain())), nil))}
		}),
		removal("olga hands over", "olga", func(s *story) []*Record {
			return []*Record{must(Draft{Kind: KindSuccession, Space: s.g.Space(), Seen: s.g.Heads(), Follows: []RecordID{s.id("/")}, Heritable: true,
				Owners: []identity.PersonID{who("omar")}, Approvals: []Approval{{By: who("olga")}, {By: who("omar")}}}.Sign(dev("olga")))}
		}),
		{name: "spring comes", by: "host", removes: true, do: func(s *story) { s.reach(spring) }},
	}
}

// apart returns a copy of the story, in which some changes have been made.
func (s *story) apart(changes ...change) *story {
	other := *s
	other.g = must(s.g.Revised(func(RecordID) bool { return false }, nil))
	for _, c := range changes {
		c.do(&other)
	}
	return &other
}

func (s *story) has(name string) Level { return s.g.DeviceLevel(dev(name).ID(), s.scope("/")) }

// stillMay reports whether someone has the right to a change that they made elsewhere.
func (s *story) stillMay(c change) bool {
	return s.has(c.by) >= max(c.needs, Hold) && (c.needs != Read || slices.Contains(s.g.Sharers(), dev(c.by).ID()))
}

// checkMeeting has two sides meet that were apart. Nobody whom one side put out is back, and nobody loses what neither side took.
func checkMeeting(t *testing.T, start *story, order uint64, sides [2][]change) {
	t.Helper()
	ends := [2]*story{start.apart(sides[0]...), start.apart(sides[1]...)}
	met := &story{t: t, ids: start.ids, g: must(New(start.g.At(0)))}
	equal(t, "deliver", deliver(met.g, shuffled(slices.Concat(recordsOf(ends[0].g), recordsOf(ends[1].g)), order), func(*Record) {}), nil)
	var names []string
	inTime := true
	for i, side := range sides {
		for _, c := range side {
			names, inTime = append(names, fmt.Sprint(i, ": ", c.name)), inTime && (ends[1-i].stillMay(c) || !ends[i].stillMay(c))
		}
	}
	for _, r := range recordsOf(met.g) {
		if inTime && slices.ContainsFunc(met.g.Enders(r), func(id RecordID) bool { return !met.g.LateOnlyByAdoption(r, id) }) {
			t.Errorf("%q: a %s is late, though its signer had the right throughout", names, r.Kind())
		}
	}
	for _, name := range deskPeople {
		before, one, other, got := start.has(name), ends[0].has(name), ends[1].has(name), met.has(name)
		switch {
		case before != None && min(one, other) == None && got != None:
			t.Errorf("%q: %s was put out, and has %s", names, name, got)
		case before == None && !inTime && len(names) == 2 && one != other && got != None:
			t.Errorf("%q: %s was let in by someone who had lost the right, and has %s", names, name, got)
		case !inTime:
		case before == None && got != max(one, other), before != None && got < min(one, other):
			t.Errorf("%q: %s has %s, after %s on one side and %s on the other", names, name, got, one, other)
		}
	}
}

func TestAnyTwoChangesOfAccessThatCrossDoWhatBothMeant(t *testing.T) {
	start, all := desk(t), deskChanges()
	for i, a := range all {
		for j, b := range all {
			if i != j {
				checkMeeting(t, start, uint64(i*len(all)+j), [2][]change{{a}, {b}})
			}
		}
	}
}

func TestNoRunOfNewTermsUndoesAChangeThatItHadNotSeen(t *testing.T) {
	start, all := desk(t), deskChanges()
	byOmar := slices.DeleteFunc(slices.Clone(all), func(c change) bool { return c.by != "omar" })
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var run []change
		for _, i := range random.Perm(len(byOmar))[:3] {
			lastTerms := slices.ContainsFunc(run, func(c change) bool { return c.to == byOmar[i].to && !c.terms.Covers(byOmar[i].terms) })
			if !lastTerms { // Only terms that give less.
				run = append(run, byOmar[i])
			}
		}
		checkMeeting(t, start, seed, [2][]change{run, {all[len(byOmar)+2+random.IntN(len(all)-len(byOmar)-2)]}})
	}
}

// Whoever has had new terms can go on signing by the old grant, with an old past.
func TestWhatIsSignedByAReplacedGrantEndsWithItsSuccessor(t *testing.T) {
	ends := map[string]func(*story, RecordID){
		"a revoke":   func(s *story, y RecordID) { s.add(must(s.g.Revoke(dev("olga"), y, true))) },
		"a lowering": func(s *story, _ RecordID) { s.replace("olga", "ada", Terms{Level: Read}) },
		"its date":   func(s *story, _ RecordID) { s.reach(autumn) },
		"other terms": func(s *story, _ RecordID) {
			s.replace("olga", "ada", Terms{Level: Admin, Until: summer})
			s.reach(summer)
		},
	}
	for name, end := range ends {
		s := desk(t)
		old := s.apart()
		y, _ := s.replace("omar", "ada", Terms{Level: Admin, Until: autumn})
		end(s, y)
		friend := old.grantOnTerms("ada", "yuki", Terms{Level: Read})
		removal := must(old.g.Remove(dev("ada"), Audience{Person: who("xavier")}, s.scope("/"), false))[0]
		s.add(old.g.Record(friend))
		equal(t, "an invitation after "+name, s.g.Live(friend), false)
		equal(t, "a removal is late after "+name, len(s.g.Enders(removal)) > 0, true)
	}
}

func TestAnInviteeWhomNewTermsHadNotSeenIsLikeAnyOther(t *testing.T) {
	s := desk(t)
	old := s.apart()
	friend := old.grantOnTerms("ida", "yuki", Terms{Level: Read})
	s.replace("omar", "ida", Terms{Level: Write, CanShare: true, Until: autumn})
	s.add(old.g.Record(friend))
	equal(t, "her terms", s.liveTerms(t, "yuki"), Terms{Level: Read, Until: autumn})

	removed := s.apart()
	removed.add(must(removed.g.Remove(dev("ida"), Audience{Person: who("yuki")}, s.scope("/"), false))...)
	equal(t, "live once her inviter has removed her", removed.g.Live(friend), false)
	equal(t, "late cuts", len(removed.g.LateCuts()), 0)

	s.replace("omar", "ida", Terms{Level: Read, Until: summer})
	equal(t, "her terms once her inviter may not invite", s.liveTerms(t, "yuki"), Terms{Level: Read, Until: summer})
	s.reach(summer)
	equal(t, "live after the last day", s.g.Live(friend), false)
}

func TestALastDayIsTheEarliestOnTheChainOfTheNewTerms(t *testing.T) {
	for _, first := range []EndDate{0, spring, autumn} {
		for _, second := range []Terms{{Level: Write}, {Level: Write, CanShare: true}, {Level: Write, CanShare: true, Until: autumn}} {
			for _, datedFirst := range []bool{true, false} {
				s := desk(t)
				s.grantOnTerms("olga", "eve", Terms{Level: Write, CanShare: true, Until: first})
				friend := s.grantOnTerms("eve", "friend", Terms{Level: Read})
				steps := []func(){func() { s.replace("olga", "bob", Terms{Level: Admin, Until: summer}) }, func() { s.replace("bob", "eve", second) }}
				if !datedFirst {
					slices.Reverse(steps)
				}
				steps[0]()
				steps[1]()
				_, want := s.g.Bounds(Audience{Person: who("eve")}, s.scope("/"))
				name := fmt.Sprintf("%d, then %+v", first, second)
				equal(t, name+": the invitee's last day", s.liveTerms(t, "friend").Until, want)
				for _, date := range []EndDate{spring, summer, autumn} {
					stays := want == 0 || date < want
					equal(t, name+": overstays", s.g.Overstays(dev("friend").ID(), date), !stays && s.g.Live(friend))
					s.reach(date)
					equal(t, name+": the inviter stays", s.has("eve") != None, stays)
					equal(t, name+": the invitee stays", s.g.Live(friend), stays)
				}
			}
		}
	}
}

func TestNewTermsMakeNobodyHearOfAShorterLease(t *testing.T) {
	s := desk(t)
	shorter := must(s.g.SetLease(dev("olga"), MinLease))
	s.add(shorter)
	s.replace("olga", "xavier", Terms{Level: Write, Until: autumn})
	s.grantOnTerms("olga", "yuki", Terms{Level: Write})
	for name, older := range map[string]bool{"xavier": true, "yuki": false} {
		equal(t, name+" may be unaware", s.g.MayBeUnaware(dev(name).ID(), shorter.ID()), older)
		removal := must(s.g.Remove(dev("olga"), Audience{Person: who(name)}, s.scope("/"), false))
		s.add(removal...)
		equal(t, name+"'s removal ends older access", s.g.EndsOlder(removal[0].ID(), shorter.ID()), older)
	}
}

func TestAChangeOfOwnersKeepsThoseWhoseTermsChangedAfterItWasProposed(t *testing.T) {
	s := desk(t)
	proposal := must(s.g.Propose(dev("ada"), Charter{Owners: []identity.PersonID{who("ada")}}))
	s.replace("olga", "xavier", Terms{Level: Write, Until: autumn})
	s.replace("olga", "temp", Terms{Level: Admin, NoHistory: true})
	s.grantOnTerms("olga", "yuki", Terms{Level: Write})
	enacted := must(s.g.Enact(dev("ada"), proposal, []Approval{proposal.Approve(recovery("olga")), proposal.Approve(recovery("omar"))}, nil))
	s.add(append(enacted, must(s.g.CarryOver(dev("ada"), enacted))...)...)
	equal(t, "the terms of one who was given less", s.liveTerms(t, "xavier"), Terms{Level: Write, Until: autumn})
	equal(t, "one who was given more", s.has("temp"), None)
	equal(t, "a newcomer", s.has("yuki"), None)
}

func TestSomeoneWhoIsMadeAnOwnerKeepsWhatTheyDidByTheirGrant(t *testing.T) {
	for name, c := range map[string]struct {
		inviter, own Terms
		end          func(*story)
	}{
		"her last day":  {Terms{Level: Admin}, Terms{Level: Admin, Until: spring}, func(s *story) { s.reach(spring) }},
		"her inviter's": {Terms{Level: Admin, Until: spring}, Terms{Level: Admin}, func(s *story) { s.reach(spring) }},
		"her inviter's removal": {Terms{Level: Admin}, Terms{Level: Admin}, func(s *story) {
			s.add(must(s.g.Remove(dev("olga"), Audience{Person: who("eve")}, s.scope("/"), false))...)
		}},
	} {
		s := desk(t)
		s.grantOnTerms("olga", "eve", c.inviter)
		hers := s.grantOnTerms("eve", "fay", c.own)
		s.grantOnTerms("fay", "friend", Terms{Level: Read})
		removal := must(s.g.Remove(dev("fay"), Audience{Person: who("xavier")}, s.scope("/"), false))[0]
		proposal := must(s.g.Propose(dev("olga"), Charter{Owners: people("olga", "omar", "fay")}))
		s.add(must(s.g.Enact(dev("olga"), proposal, []Approval{proposal.Approve(recovery("olga")), proposal.Approve(recovery("omar"))}, nil))...)
		c.end(s)
		equal(t, "her work counts after "+name, s.g.Speaks(dev("fay").ID(), s.scope("/"), Write, []RecordID{hers}), true)
		equal(t, "what makes her removal late after "+name, len(s.g.Enders(removal)), 0)
		equal(t, "her invitee's terms after "+name, s.liveTerms(t, "friend"), Terms{Level: Read})
		equal(t, "her inviter is in after "+name, s.has("eve") != None, c.own.Until != 0)
	}
}

func TestInviteesOutlastTheDateOfWhoeverChangedTheTermsIfTheirInviterDoes(t *testing.T) {
	for _, ownerFirst := range []bool{true, false} {
		s := desk(t)
		s.replace("olga", "bob", Terms{Level: Admin, Until: summer})
		steps := []func(){func() { s.replace("bob", "ida", Terms{Level: Write}) }, func() { s.grantOnTerms("olga", "ida", Terms{Level: Write}) }}
		if ownerFirst {
			slices.Reverse(steps)
		}
		steps[0]()
		steps[1]()
		equal(t, "the invitee's terms", s.liveTerms(t, "sam"), Terms{Level: Read})
		equal(t, "he overstays", s.g.Overstays(dev("sam").ID(), summer), false)
		revoked := s.apart()
		grants := revoked.g.LiveGrantsTo(Audience{Person: who("ida")})
		lasting := grants[slices.IndexFunc(grants, func(x Grant) bool { return x.By == who("olga") })]
		revoked.add(must(revoked.g.Revoke(dev("olga"), lasting.ID, false)))
		equal(t, "his terms once the lasting grant is revoked", revoked.liveTerms(t, "sam"), Terms{Level: Read, Until: summer})
		s.reach(summer)
		equal(t, "his level after that date", s.has("sam"), Read)
	}
}
