package authority

import "testing"

const (
	spring EndDate = 1e9 + iota
	summer
	autumn
)

// replace is grantOnTerms, with all that makes those the only terms.
func (s *story) replace(by, to string, terms Terms) (RecordID, []*Record) {
	terms.Scope, terms.Replaces = s.scope("/"), true
	grant, records, err := s.g.GrantCard(dev(by), dev(to).Card(), terms)
	cuts := must(s.g.Replace(dev(by), grant, must(records, err)[len(records)-1]))
	s.add(append(records, cuts...)...)
	return grant.ID(), cuts
}

// reach has the host end all that is due by a date.
func (s *story) reach(date EndDate) {
	for again := true; again; {
		again = false
		for _, x := range s.g.allGrants() {
			if until := x.record.Until(); until == 0 || until > date || s.g.Heir(x.id()) != x.id() {
				continue
			}
			if cut := must(s.g.Expire(dev("host"), x.id())); cut != nil {
				s.add(cut)
				again = true
			}
		}
	}
}

// liveTerms returns the terms of the one live grant to a person that no other renews.
func (s *story) liveTerms(t *testing.T, who string) (terms Terms) {
	t.Helper()
	found := 0
	for _, x := range s.g.grantsTo(Audience{Person: dev(who).Person()}) {
		if x.live() && s.g.current(x) == x {
			found, terms = found+1, Terms{Level: x.level, CanShare: x.canShare, NoHistory: x.terms().NoHistory, Until: s.g.lastDay(x)}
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
				s.replace("olga", "temp", terms)
				equal(t, "the terms", s.liveTerms(t, "temp"), terms)
				equal(t, "the invitee's terms", s.liveTerms(t, "friend"), Terms{Level: Read, Until: terms.Until})
			}
			for _, date := range []EndDate{spring, summer} {
				s.reach(date)
				want := map[bool]Membership{true: Former, false: Member}[third.Until != 0 && third.Until <= date]
				equal(t, "the inviter after a date", s.g.Membership(dev("temp").ID()), want)
				equal(t, "the invitee after a date", s.g.Membership(dev("friend").ID()), want)
			}
		}
	}
}

func TestARenewalLastsOnlyWhileItIsLiveAndLeavesTheInviterInCharge(t *testing.T) {
	s := tell(t, newsroom)
	old := s.grantOnTerms("olga", "temp", Terms{Level: Write, CanShare: true, Until: spring})
	friend := s.grantOnTerms("temp", "friend", Terms{Level: Read})
	renewal, cuts := s.replace("olga", "temp", Terms{Level: Write, CanShare: true, Until: autumn})
	equal(t, "other records", len(cuts), 0)
	equal(t, "renewed", s.g.Heir(old) != old, true)
	must(s.g.Revoke(dev("temp"), friend, false))

	s.add(must(s.g.Expire(dev("host"), renewal)))
	equal(t, "renewed by a grant that has ended", s.g.Heir(old) != old, false)
}

func TestNobodyRenewsAGrantThatTheyCannotCutOrThatIsTheirOwn(t *testing.T) {
	s := tell(t, newsroom)
	old := s.grantOnTerms("olga", "temp", Terms{Level: Write, CanShare: true, Until: spring})
	s.grantOnTerms("temp", "friend", Terms{Level: Write, CanShare: true})
	s.grantOnTerms("olga", "staff", Terms{Level: Write, CanShare: true})
	for _, by := range []string{"temp", "friend", "staff"} {
		s.replace(by, "temp", Terms{Level: Write, CanShare: true})
		equal(t, "renewed by "+by, s.g.Heir(old) != old, false)
		s.replace(by, "temp", Terms{Level: Read})
		equal(t, "live after less from "+by, s.g.Live(old), true)
	}
}

func TestALastingGrantOfLessRenewsNothing(t *testing.T) {
	s := tell(t, newsroom)
	old := s.grantOnTerms("olga", "temp", Terms{Level: Write, Until: spring})
	s.grantOnTerms("olga", "temp", Terms{Level: Read})
	equal(t, "renewed", s.g.Heir(old) != old, false)
}

func TestNewTermsBringBackNoInviteeWhoseRemovalTheyHadNotSeen(t *testing.T) {
	s := tell(t, newsroom)
	s.grantOnTerms("olga", "temp", Terms{Level: Write, CanShare: true})
	s.grantOnTerms("temp", "friend", Terms{Level: Read})
	unseen := must(s.g.Remove(dev("temp"), Audience{Person: who("friend")}, s.scope("/"), false))
	s.replace("olga", "temp", Terms{Level: Read, CanShare: true, Until: spring})
	s.add(unseen...)
	equal(t, "the invitee", s.g.Membership(dev("friend").ID()), Former)
}

func TestKeptInviteesEndByTheirInvitersLastTerms(t *testing.T) {
	s := tell(t, newsroom)
	s.grantOnTerms("olga", "temp", Terms{Level: Write, CanShare: true, Until: spring})
	s.replace("olga", "temp", Terms{Level: Write, CanShare: true, Until: autumn})
	friend := s.grantOnTerms("temp", "friend", Terms{Level: Read})
	s.add(must(s.g.Remove(dev("olga"), Audience{Person: who("temp")}, s.scope("/"), true))...)
	s.replace("olga", "temp", Terms{Level: Read, Until: summer})
	s.reach(summer)
	described, _ := s.g.Describe(friend)
	equal(t, "the day that is shown", described.Until, autumn)
	equal(t, "live before it", s.g.Live(friend), true)
	s.reach(autumn)
	equal(t, "live after it", s.g.Live(friend), false)
}

func TestAFellowAdminExtendsInviteesTooButNotBeyondTheirOwnLastDay(t *testing.T) {
	for own, outlasts := range map[EndDate]bool{0: true, spring: false} {
		s := tell(t, newsroom)
		s.grantOnTerms("olga", "staff", Terms{Level: Admin, Until: own})
		s.grantOnTerms("olga", "temp", Terms{Level: Admin, Until: spring})
		friend := s.grantOnTerms("temp", "friend", Terms{Level: Read})
		s.replace("staff", "temp", Terms{Level: Admin, Until: autumn})
		s.replace("temp", "staff", Terms{Level: Admin, Until: autumn})
		s.reach(summer)
		equal(t, "the invitee", s.g.Live(friend), outlasts)
	}
}

func TestAnInviterWhoWasGivenHistoryPassesItOn(t *testing.T) {
	s := tell(t, newsroom)
	s.grantOnTerms("olga", "temp", Terms{Level: Admin, NoHistory: true})
	s.replace("olga", "temp", Terms{Level: Admin})
	s.grantOnTerms("temp", "friend", Terms{Level: Read})
	equal(t, "the invitee's terms", s.liveTerms(t, "friend"), Terms{Level: Read})
}

func TestAHostsGrantIsReissuedWithNoDateThoughItsHolderWasGivenOne(t *testing.T) {
	s := tell(t, newsroom)
	hold := s.grantOnTerms("olga", "spare", Terms{Level: Hold})
	s.grantOnTerms("olga", "spare", Terms{Level: Read, Until: spring})
	s.add(must(s.g.Revoke(dev("olga"), hold, false)))
	records, _, err := s.g.Reissue(dev("olga"), []RecordID{hold})
	equal(t, "its end date", must(records, err)[0].Until(), 0)
}
