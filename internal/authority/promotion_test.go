package authority

import (
	"slices"
	"testing"
)

func TestWhatANewOwnerDidByHerGrantOutlastsEveryCutThatHadSeenHerSeat(t *testing.T) {
	remove := func(name string) func(*story, RecordID) []*Record {
		return func(s *story, _ RecordID) []*Record {
			return must(s.g.Remove(dev("olga"), Audience{Person: who(name)}, s.scope("/"), false))
		}
	}
	for name, end := range map[string]func(s *story, hers RecordID) []*Record{
		"the removal of her inviter's inviter": remove("dora"),
		"a removal three steps above her":      remove("cleo"),
		"a revoke of her grant": func(s *story, hers RecordID) []*Record {
			return []*Record{must(s.g.Revoke(dev("olga"), hers, false))}
		},
		"the retirement of her inviter's device": func(s *story, _ RecordID) []*Record {
			return []*Record{must(s.g.Retire(recovery("eve"), must(recovery("eve").Retire(dev("eve").Chain())), nil))}
		},
	} {
		for _, seen := range []bool{true, false} {
			s := desk(t)
			s.grantOnTerms("olga", "cleo", Terms{Level: Admin})
			s.grantOnTerms("cleo", "dora", Terms{Level: Admin})
			s.grantOnTerms("dora", "eve", Terms{Level: Admin})
			hers := s.grantOnTerms("eve", "fay", Terms{Level: Admin})
			removal := must(s.g.Remove(dev("fay"), Audience{Person: who("xavier")}, s.scope("/"), false))[0]
			setOwners := func(names ...string) RecordID {
				proposal := must(s.g.Propose(dev("olga"), Charter{Owners: people(names...)}))
				enacted := must(s.g.Enact(dev("olga"), proposal, []Approval{proposal.Approve(recovery("olga")), proposal.Approve(recovery("omar"))}, nil))
				s.add(enacted...)
				return enacted[0].ID()
			}
			speaks := func() bool { return s.g.Speaks(dev("fay").ID(), s.scope("/"), Write, []RecordID{hers}) }
			cuts := end(s, hers)
			if setOwners("olga", "omar", "fay"); seen {
				cuts = end(s, hers)
			}
			s.add(cuts...)
			equal(t, "her work counts after "+name, speaks(), seen)
			equal(t, "her removal is in time after "+name, len(s.g.Enders(removal)) == 0, seen)
			equal(t, "her inviter's work counts after "+name, s.g.Speaks(dev("eve").ID(), s.scope("/"), Write, []RecordID{s.g.Record(hers).Via()}), s.g.DeviceLevel(dev("eve").ID(), s.scope("/")) == Admin)
			if unseating := setOwners("olga", "omar"); seen {
				equal(t, "her work counts once she is no owner", speaks(), false)
				equal(t, "that change alone ended it", slices.Equal(s.g.CutsEnding(dev("fay").ID(), s.scope("/"), Write, []RecordID{hers}), []RecordID{unseating}), true)
				equal(t, "it alone makes her removal late", slices.Equal(s.g.Enders(removal), []RecordID{unseating}), true)
			}
		}
	}
}
