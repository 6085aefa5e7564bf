package authority

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// drawVoid picks some of the records of certain kinds that are late.
func drawVoid(t *rapid.T, h history, g *Graph, kinds ...Kind) func(RecordID) bool {
	void := map[RecordID]bool{}
	for _, r := range h.records {
		if slices.Contains(kinds, r.Kind()) && len(g.Enders(r)) > 0 {
			void[r.ID()] = rapid.Bool().Draw(t, "void")
		}
	}
	return func(id RecordID) bool { return void[id] }
}

func TestAVoidCutKillsNothing(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		void := drawVoid(t, h, g, KindRevoke, KindRetire)
		revised := must(g.Revised(void, nil))
		sameIDs(t, "Heads", revised.Heads(), g.Heads())
		for _, x := range revised.Grants() {
			if x.EndedBy != nil && void(x.EndedBy.ID) {
				t.Fatalf("a void %s ended a grant", x.EndedBy.Kind)
			}
		}
		for _, r := range h.records {
			equal(t, "IsVoid", revised.IsVoid(r.ID()), void(r.ID()))
		}
	})
}

func TestTheSameVoidRecordsGiveTheSameAnswersInAnyOrder(t *testing.T) {
	property(t, func(t *rapid.T, h history, g *Graph) {
		void := drawVoid(t, h, g, KindRevoke, KindRemove, KindRetire, KindSetting, KindGrant)
		one, other := must(g.Revised(void, nil)), must(h.replay(t, drawOrder(t), nil).Revised(void, nil))
		sameIDs(t, "Members", one.Members(), other.Members())
		h.eachQuestion(one, func(name string, scope ScopeID, _ Level) {
			equal(t, "DeviceLevel", one.DeviceLevel(dev(name).ID(), scope), other.DeviceLevel(dev(name).ID(), scope))
		})
	})
}

func TestEveryLateCutIsFoundAsRecordsArrive(t *testing.T) {
	property(t, func(t *rapid.T, h history, _ *Graph) {
		var found []RecordID
		h.replay(t, drawOrder(t), func(g *Graph, _ *Record) {
			found = append(found, g.LateSince(g.Len()-1)...)
			for _, c := range g.cuts {
				// A retire's signer need not be enrolled, so a device record can be what makes it late.
				if len(g.Enders(c.record)) > 0 && c.record.kind != KindRetire && !slices.Contains(found, c.record.id) {
					t.Fatalf("a late %s was not found", c.record.kind)
				}
			}
		})
	})
}

func TestAVoidRivalUnseatsNobodyAndSeatsNobody(t *testing.T) {
	g := must(New(must(Genesis(dev("olga"), nil, seed("space")))))
	succession := func(owner string) *Record {
		d := Draft{Kind: KindSuccession, Space: g.Space(), Follows: []RecordID{RecordID(g.Space())}, Owners: append(g.Owners()[:0:0], who(owner))}
		d.Approvals = []Approval{must(d.Sign(dev("olga"))).Approve(recovery("olga"))}
		return must(d.Sign(dev("olga")))
	}
	heir, rival := succession("bob"), succession("mallory")
	enrol := must(Draft{Kind: KindDevice, Space: g.Space(), Seen: []RecordID{rival.ID()}, Chain: dev("mallory").Chain()}.Sign(nil))
	for _, r := range []*Record{rival, enrol, heir} {
		equal(t, "adding", g.Add(r), nil)
	}
	equal(t, "owners among rivals", len(g.Owners()), 0)
	sameIDs(t, "the rival's enders", g.Enders(rival), []RecordID{heir.ID()})

	g = must(g.Revised(func(id RecordID) bool { return id == rival.ID() }, nil))
	sameIDs(t, "owners", g.Owners(), heir.Owners())
	equal(t, "the rival's device", g.Membership(dev("mallory").ID()), Former)
	equal(t, "charters", len(g.Charters()), 1)
	equal(t, "the heir's enders", len(g.Enders(heir)), 0)
}

func TestAHostsRevokeStaysWellFormedAndDoesNothingIfTheCutBeforeItIsVoid(t *testing.T) {
	s := tell(t, newsroom)
	first := s.grantOnTerms("olga", "temp", Terms{Level: Write, CanShare: true})
	friend := s.grantOnTerms("temp", "friend", Terms{Level: Read})
	dated, cuts := s.replace("olga", "temp", Terms{Level: Write, CanShare: true, Until: spring})
	expiry := must(s.g.Expire(dev("host"), dated))
	for ; expiry.Target() != first; expiry = must(s.g.Expire(dev("host"), dated)) {
		s.add(expiry)
	}
	s.add(expiry)
	equal(t, "the invitee after the date", s.g.Live(friend), false)

	revised, err := s.g.Revised(func(id RecordID) bool {
		return slices.ContainsFunc(cuts, func(cut *Record) bool { return cut.ID() == id })
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the grant that has no date", revised.Live(first), true)
}

func TestAWriterWhomAVoidCutFencedSeemedEntitled(t *testing.T) {
	c := newCouncil(t)
	root := c.g.Space().Root()
	grant := func(c council) RecordID {
		r, all, err := c.g.GrantCard(dev("olga"), dev("ann").Card(), Terms{Scope: root, Level: Write})
		c.add(must(all, err)...)
		return r.ID()
	}
	first, other := grant(c), c.fork()
	other.remove("olga.2", "ann")
	equal(t, "add", c.g.AddVoid(must(c.g.Exclude(dev("olga.2"), dev("olga.2").Chain()))), nil)
	second := grant(c)
	c.merge(other)
	for id, want := range map[RecordID]bool{first: false, second: true} {
		equal(t, "Entitled", c.g.Entitled(dev("ann").ID(), root, Write, []RecordID{id}, c.g.Heads()), false)
		equal(t, "SeemedEntitled", c.g.SeemedEntitled(dev("ann").ID(), root, Write, []RecordID{id}, c.g.Heads()), want)
	}
}
