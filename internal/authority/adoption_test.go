package authority

import "testing"

func TestGivingUpAGrantIsLateOnlyIfItTakesWhatWasAdopted(t *testing.T) {
	for level, late := range map[Level]bool{Read: true, Write: false} {
		s := tell(t, newsroom)
		old := s.grantOnTerms("olga", "temp", Terms{Level: Admin})
		staff := s.grantOnTerms("temp", "friend", Terms{Level: Write})
		unaware := must(s.g.Revoke(dev("temp"), old, false))
		s.replace("olga", "temp", Terms{Level: level, CanShare: true})
		equal(t, "late before it is held", len(s.g.Enders(unaware)) > 0, late)

		leaving := must(s.g.Remove(dev("temp"), Audience{Person: who("temp")}, s.scope("/"), false))
		s.add(leaving...)
		equal(t, "the enders of a leaving that had seen it", len(s.g.Enders(leaving[0])), 0)
		equal(t, "the leaver", s.g.Membership(dev("temp").ID()), Former)
		equal(t, "the invitee is live", s.g.Live(staff), late)
	}
}

func TestARetireIsLateIfItTakesWhatWasAdopted(t *testing.T) {
	s := tell(t, newsroom)
	s.grantOnTerms("olga", "temp", Terms{Level: Admin})
	staff := s.grantOnTerms("temp", "friend", Terms{Level: Write})
	notice := must(recovery("temp").Retire(dev("temp").Chain()))
	unaware := must(s.g.Retire(recovery("temp"), notice, nil))
	_, lowering := s.replace("olga", "temp", Terms{Level: Read})
	sameIDs(t, "its enders", s.g.Enders(unaware), []RecordID{lowering[0].ID()})

	equal(t, "grants to review", len(s.g.SignedBy(dev("temp").ID())), 0)
	aware := must(s.g.Retire(recovery("temp"), notice, nil))
	s.add(aware)
	equal(t, "the enders of one that had seen it", len(s.g.Enders(aware)), 0)
	equal(t, "the invitee is live", s.g.Live(staff), true)
}

func TestAStolenDeviceAdoptsNobodyFromItsOwnRetirement(t *testing.T) {
	s := tell(t, newsroom)
	right := s.grantOnTerms("olga", "temp", Terms{Level: Admin})
	accomplice := s.grantOnTerms("temp", "friend", Terms{Level: Write})
	s.add(must(s.g.Revoke(dev("temp"), right, true)))
	retire := must(s.g.Retire(recovery("temp"), must(recovery("temp").Retire(dev("temp").Chain())), nil))
	s.add(retire)
	equal(t, "its enders", len(s.g.Enders(retire)), 0)
	equal(t, "the accomplice is live", s.g.Live(accomplice), false)
}
