package authority

import "testing"

func (s *story) grantOnTerms(by, to string, terms Terms) RecordID {
	terms.Scope = s.scope("/")
	grant, records, err := s.g.GrantCard(dev(by), dev(to).Card(), terms)
	s.add(must(records, err)...)
	return grant.ID()
}

func TestAHostEndsADatedGrantWithAllThatWasKeptBelowIt(t *testing.T) {
	s := tell(t, newsroom)
	dated := s.grantOnTerms("olga", "temp", Terms{Level: Admin, Until: 1e9})
	below := s.grantOnTerms("temp", "friend", Terms{Level: Read})
	s.add(must(s.g.Revoke(dev("temp"), dated, true)))
	equal(t, "the invitee that was kept", s.g.Live(below), true)

	_, err := s.g.Expire(dev("friend"), dated)
	wantError(t, err, ErrForbidden, "only a host")
	s.add(must(s.g.Expire(dev("host"), dated)))
	equal(t, "the invitee after the date", s.g.Live(below), false)
	equal(t, "a second revocation", must(s.g.Expire(dev("host"), dated)), nil)
}

func TestAHostCannotRevokeAGrantWithNoEndDate(t *testing.T) {
	s := tell(t, newsroom)
	dated, lasting := s.grantOnTerms("olga", "temp", Terms{Level: Read, Until: 1e9}), s.grantOnTerms("olga", "staff", Terms{Level: Read})
	cut := must(s.g.Expire(dev("host"), dated))
	d := Draft{Kind: KindRevoke, Space: cut.Space(), DeviceRecord: cut.DeviceRecord(), Via: cut.Via(), Target: lasting}
	wantError(t, s.g.Add(must(d.Sign(dev("host")))), ErrMalformed, "may not revoke")
}

func TestAReissuedGrantGivesNoMoreThanItsAncestorsAllowed(t *testing.T) {
	s := tell(t, newsroom)
	s.grantOnTerms("olga", "temp", Terms{Level: Admin, Until: 1e9, NoHistory: true})
	records, _, err := s.g.Reissue(dev("olga"), []RecordID{s.grantOnTerms("temp", "friend", Terms{Level: Read})})
	again := must(records, err)[0]
	equal(t, "its end date", again.Until(), 1e9)
	equal(t, "that it comes without history", again.NoHistory(), true)
}

func TestAGroupsMembersOverstayItsLastDay(t *testing.T) {
	s := tell(t, newsroom)
	s.add(must(s.g.Grant(dev("olga"), Terms{To: Audience{Scope: s.scope("legal")}, Scope: s.scope("/"), Level: Read, Until: 1e9})))
	equal(t, "a member, before", s.g.Overstays(dev("bob").ID(), 1e9-1), false)
	equal(t, "a member, after", s.g.Overstays(dev("bob").ID(), 1e9), true)
	equal(t, "someone else", s.g.Overstays(dev("cat").ID(), 1e9), false)
	s.add(must(s.g.Grant(dev("olga"), Terms{To: Audience{Scope: s.scope("desk")}, Scope: s.scope("/"), Level: Read})))
	equal(t, "a member whom another group lets in", s.g.Overstays(dev("bob").ID(), 1e9), false)
}
