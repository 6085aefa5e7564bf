package authority

import (
	"errors"
	"testing"
)

func TestAGrantThatHadEndedBeforeAnotherWasMadeIsNotItsHeir(t *testing.T) {
	s := tell(t, newsroom)
	first, admin := s.grantOnTerms("olga", "temp", Terms{Level: Write}), s.grantOnTerms("olga", "deputy", Terms{Level: Admin})
	removal := must(s.g.Revoke(dev("olga"), admin, false)) // It has seen the first grant live, and nobody hears of it yet.
	s.add(must(s.g.Revoke(dev("temp"), first, false)))
	late := s.grantOnTerms("deputy", "temp", Terms{Level: Write})
	s.add(removal)
	sameIDs(t, "the cuts that end what was written under the late grant", s.g.CutsEnding(dev("temp").ID(), s.scope("/"), Write, []RecordID{late}), []RecordID{removal.ID()})
}

// asReleased returns the draft of a retire or a succession as release 0.4.0 wrote it.
func asReleased(r *Record) Draft {
	return Draft{Kind: r.kind, Space: r.Space(), Seen: r.Seen(), Notice: r.Notice(), Follows: r.Follows(), Owners: r.Owners()}
}

func TestARetirementLeavesAnHeirUnlessAnEarlierReleaseMadeIt(t *testing.T) {
	for _, released := range []bool{true, false} {
		s := tell(t, `
			owners olga
			first: olga>laptop grant walt write /
			second: olga grant walt write /`)
		retire := must(s.g.Retire(dev("olga"), must(recovery("olga").Retire(dev("olga>laptop").Chain())), nil))
		if released {
			retire = must(asReleased(retire).Sign(dev("olga")))
		}
		s.add(must(Parse(retire.Bytes())))
		s.then("? dead first\n? live second")
		equal(t, "what was written under the first grant counts", s.g.Speaks(dev("walt").ID(), s.scope("/"), Write, s.list("first")), !released)
	}
}

// The proposal says which it is, since its approvals must hold after an upgrade.
func TestAChangeOfOwnersLeavesAnHeirUnlessAnEarlierReleaseProposedIt(t *testing.T) {
	for _, released := range []bool{true, false} {
		s := tell(t, `
			owners olga otto
			second: olga grant walt write /`)
		s.enrol("otto")
		proposal := must(s.g.Propose(dev("olga"), Charter{Owners: s.crowd("olga")}))
		if released {
			proposal = must(asReleased(proposal).Sign(dev("olga")))
		}
		s.then("first: otto grant walt write /")
		approvals := []Approval{proposal.Approve(recovery("olga")), proposal.Approve(recovery("otto"))}
		succession := must(s.g.Enact(dev("olga"), proposal, approvals, nil))[0]
		s.add(must(Parse(succession.Bytes())))
		s.then("? dead first\n? live second")
		equal(t, "what was written under the first grant counts", s.g.Speaks(dev("walt").ID(), s.scope("/"), Write, s.list("first")), !released)

		other := asReleased(succession)
		other.Approvals, other.Heritable = approvals, released
		_, err := Parse(other.Encode(dev("olga")))
		equal(t, "the approvals are refused for the other kind", errors.Is(err, ErrMalformed), true)
	}
}

// Olga gives Walt new terms, and Ann, who has not heard of them, revokes his old grant too.
func TestNewTermsThatCrossARemovalAreNotAmongTheCutsThatEndARight(t *testing.T) {
	for _, released := range []bool{true, false} {
		s := tell(t, `
			owners olga ann
			old: olga grant walt write /`)
		s.enrol("ann")
		old := s.list("old")
		ending := func() []RecordID { return s.g.CutsEnding(dev("walt").ID(), s.scope("/"), Write, old) }
		removal := must(s.g.Revoke(dev("ann"), old[0], false))
		heir := s.grantOnTerms("olga", "walt", Terms{Level: Admin})
		terms := must(s.g.Revoke(dev("olga"), old[0], false))
		want := []RecordID{removal.ID()}
		if released {
			terms = must(Draft{Kind: KindRevoke, Space: terms.Space(), Seen: terms.Seen(), DeviceRecord: terms.DeviceRecord(), Target: old[0]}.Sign(dev("olga")))
			want = append(want, terms.ID())
		}
		s.add(terms)
		end := must(s.g.Revoke(dev("olga"), heir, false))
		s.add(removal)
		sameIDs(t, "the cuts while the new grant lasts", ending(), want)
		if s.add(end); !released {
			want = append(want, end.ID())
		}
		sameIDs(t, "the cuts once it has ended too", ending(), want)
	}
}
