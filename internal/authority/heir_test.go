package authority

import "testing"

func TestAGrantThatHadEndedBeforeAnotherWasMadeIsNotItsHeir(t *testing.T) {
	s := tell(t, newsroom)
	first, admin := s.grantOnTerms("olga", "temp", Terms{Level: Write}), s.grantOnTerms("olga", "deputy", Terms{Level: Admin})
	removal := must(s.g.Revoke(dev("olga"), admin, false)) // It has seen the first grant live, and nobody hears of it yet.
	s.add(must(s.g.Revoke(dev("temp"), first, false)))
	late := s.grantOnTerms("deputy", "temp", Terms{Level: Write})
	s.add(removal)
	sameIDs(t, "the cuts that end what was written under the late grant", s.g.CutsEnding(dev("temp").ID(), s.scope("/"), []RecordID{late}), []RecordID{removal.ID()})
}
