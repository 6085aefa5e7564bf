package authority

import "testing"

const (
	spring EndDate = 1e9 + iota
	summer
	autumn
)

// replace is grantOnTerms, with all that makes those the only terms.
func (s *story) replace(by, to string, terms Terms) (RecordID, Replacement) {
	terms.Scope = s.scope("/")
	grant, records, err := s.g.GrantCard(dev(by), dev(to).Card(), terms)
	change := must(s.g.Replace(dev(by), grant, must(records, err)[len(records)-1]))
	s.add(append(append(records, change.Regrants...), change.Cuts...)...)
	return grant.ID(), change
}

// liveTerms returns the terms of the one live grant to a person that no other renews.
func (s *story) liveTerms(t *testing.T, who string) (terms Terms) {
	t.Helper()
	found := 0
	for _, x := range s.g.grantsTo(Audience{Person: dev(who).Person()}) {
		if x.live() && s.g.current(x) == x {
			found, terms = found+1, Terms{Level: x.level, CanShare: x.canShare, NoHistory: x.terms().NoHistory, Until: s.g.endBelow(nil, x)}
		}
	}
	equal(t, "how many grants state the terms of "+who, found, 1)
	return terms
}

func TestNewTermsReplaceAnyOthersAndInviteesFollowTheDate(t *testing.T) {
	var all []Terms
	for i := range 24 {
		all = append(all, Terms{Level: []Level{Read, Write}[i&1], CanShare: i&2 != 0, NoHistory: i&4 != 0, Until: []EndDate{0, spring, summer}[i/8]})
	}
	for _, second := range all {
		for _, third := range all {
			first := Terms{Level: Write, CanShare: true, Until: spring}
			if second == first || third == second || third == first {
				continue
			}
			s := tell(t, newsroom)
			s.grantOnTerms("olga", "temp", first)
			s.grantOnTerms("temp", "friend", Terms{Level: Read})
			for _, terms := range []Terms{second, third} {
				_, change := s.replace("olga", "temp", terms)
				equal(t, "the terms", s.liveTerms(t, "temp"), terms)
				equal(t, "the invitee's terms", s.liveTerms(t, "friend"), Terms{Level: Read, Until: terms.Until})
				if len(change.Regrants) > 0 {
					break // From now on the invitee is the owner's.
				}
			}
		}
	}
}

func TestARenewalLastsOnlyWhileItIsLiveAndLeavesTheInviterInCharge(t *testing.T) {
	s := tell(t, newsroom)
	old := s.grantOnTerms("olga", "temp", Terms{Level: Write, CanShare: true, Until: spring})
	friend := s.grantOnTerms("temp", "friend", Terms{Level: Read})
	renewal, change := s.replace("olga", "temp", Terms{Level: Write, CanShare: true, Until: autumn})
	equal(t, "other records", len(change.Cuts)+len(change.Regrants), 0)
	equal(t, "renewed", s.g.Renewed(old), true)
	must(s.g.Revoke(dev("temp"), friend, false))

	s.add(must(s.g.Expire(dev("host"), renewal)))
	equal(t, "renewed by a grant that has ended", s.g.Renewed(old), false)
}

func TestNobodyRenewsAGrantThatTheyCannotCutOrThatIsTheirOwn(t *testing.T) {
	s := tell(t, newsroom)
	old := s.grantOnTerms("olga", "temp", Terms{Level: Write, CanShare: true, Until: spring})
	s.grantOnTerms("temp", "friend", Terms{Level: Write, CanShare: true})
	s.grantOnTerms("olga", "staff", Terms{Level: Write, CanShare: true})
	for _, by := range []string{"temp", "friend", "staff"} {
		s.replace(by, "temp", Terms{Level: Write, CanShare: true})
		equal(t, "renewed by "+by, s.g.Renewed(old), false)
		s.replace(by, "temp", Terms{Level: Read})
		equal(t, "live after less from "+by, s.g.Live(old), true)
	}
}

func TestALastingGrantOfLessRenewsNothing(t *testing.T) {
	s := tell(t, newsroom)
	old := s.grantOnTerms("olga", "temp", Terms{Level: Write, Until: spring})
	s.grantOnTerms("olga", "temp", Terms{Level: Read})
	equal(t, "renewed", s.g.Renewed(old), false)
}
