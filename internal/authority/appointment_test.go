package authority

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/identity"
)

// council is a space of Olga's whose hosts a, b and c may replace each other.
type council struct {
	t *testing.T
	g *Graph
}

func newCouncil(t *testing.T) council {
	c := council{t, must(New(must(Genesis(dev("olga"), nil, seed("council")))))}
	c.add(must(c.g.Admit(dev("olga.2").Card()))...)
	var grants []RecordID
	for _, name := range []string{"a", "b", "c"} {
		grants = append(grants, c.appoint("olga", name))
	}
	c.add(must(c.g.SetPolicy(dev("olga"), Policy{Hosts: 3, Replaceable: grants})))
	return c
}

func (c council) add(records ...*Record) {
	c.t.Helper()
	for _, r := range records {
		if err := c.g.Add(must(Parse(r.Bytes()))); err != nil {
			c.t.Fatal(err)
		}
	}
}

// fork returns the space as a peer has it that hears nothing more.
func (c council) fork() council { return council{c.t, must(c.g.Revised(c.g.IsVoid, nil))} }

func (c council) merge(other council) {
	for i := range other.g.Len() {
		if r := other.g.At(i); !c.g.Has(r.ID()) {
			c.add(r)
		}
	}
}

func (c council) appoint(owner, name string) RecordID {
	grant, all, err := c.g.GrantCard(dev(owner), dev(name).Card(), Terms{Scope: c.g.Space().Root(), Level: Hold})
	c.add(must(all, err)...)
	return grant.ID()
}

func (c council) carry(m Motion, by ...string) *Record {
	var approvals []HostApproval
	for _, name := range by {
		approvals = append(approvals, must(ParseMotion(m.Bytes())).Approve(dev(name)))
	}
	r := must(m.Carry(dev(by[0]), approvals))
	c.add(r)
	return r
}

func (c council) elect(name string, learner bool, by ...string) RecordID {
	r := c.carry(must(c.g.MoveGrant(dev(by[0]), who(name), learner)), by...)
	if c.g.enrolmentOf(dev(name).Chain()) == nil {
		c.add(must(Draft{Kind: KindDevice, Space: c.g.Space(), Chain: dev(name).Chain(), Target: r.ID()}.Sign(nil)))
	}
	return r.ID()
}

func (c council) dismiss(name string, by ...string) *Record {
	return c.carry(must(c.g.MoveRevoke(dev(by[0]), dev(name).ID())), by...)
}

func (c council) revoke(by, whose string) {
	for _, x := range c.g.GrantsTo(Audience{Person: who(whose)}) {
		c.add(must(c.g.Revoke(dev(by), x.ID, false)))
	}
}

// wantHosts checks the hosts, with the records added in several orders.
func (c council) wantHosts(names ...string) {
	c.t.Helper()
	var want []identity.DeviceID
	for _, name := range names {
		want = append(want, dev(name).ID())
	}
	sameIDs(c.t, "the hosts", c.g.Hosts(), want)
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		g := must(New(c.g.At(0)))
		for g.Len() < c.g.Len() {
			_ = g.Add(c.g.At(random.IntN(c.g.Len()))) // It may be held, or lack its past.
		}
		sameIDs(c.t, "the hosts in another order", g.Hosts(), want)
		sameIDs(c.t, "the members in another order", g.Members(), c.g.Members())
	}
}

func TestMostHostsReplaceOneOfThem(t *testing.T) {
	c := newCouncil(t)
	equal(t, "the rule set", c.g.Rules(), RulesWithPolicy)
	c.elect("d", true, "a", "b")
	c.wantHosts("a", "b", "c")
	equal(t, "a learner", c.g.IsLearner(dev("d").ID()), true)
	equal(t, "its level", c.g.Level(who("d"), c.g.Space().Root()), Hold)
	c.elect("d", false, "a", "b")
	c.dismiss("c", "a", "b", "d")
	c.wantHosts("a", "b", "d")
	equal(t, "learners", len(c.g.Learners()), 0)
	equal(t, "late cuts", len(c.g.LateCuts()), 0)
	equal(t, "the hosts may choose c again", slices.Contains(c.g.Unwelcome(), dev("c").ID()), false)

	c.dismiss("d", "a", "b")
	c.wantHosts("a", "b", "d")
	c.dismiss("d", "a", "b", "d")
	c.wantHosts("a", "b")
	equal(t, "d afterwards", c.g.Membership(dev("d").ID()), Former)
	equal(t, "late cuts", len(c.g.LateCuts()), 0)
}

func TestTooFewHostsOrNoPolicyDoNothing(t *testing.T) {
	c := newCouncil(t)
	c.elect("x", false, "a")
	c.elect("d", true, "a", "b")
	c.elect("x", false, "a", "d", "olga")
	c.dismiss("b", "a")
	c.appoint("olga", "named")
	c.elect("x", false, "a", "b")
	c.dismiss("named", "a", "b", "c")
	c.add(must(c.g.SetPolicy(dev("olga"), Policy{})))
	c.elect("x", false, "a", "b", "c")
	c.dismiss("a", "b", "c", "named")
	c.wantHosts("a", "b", "c", "named")
	equal(t, "x", c.g.Membership(dev("x").ID()), Stranger)
}

func TestAnOnlyHostAppointsNobody(t *testing.T) {
	c := newCouncil(t)
	c.revoke("olga", "b")
	c.revoke("olga", "c")
	c.elect("x", false, "a")
	c.wantHosts("a")
}

func TestARecordByTheHostsNeedsTrueApprovalsAndAHoldersSignature(t *testing.T) {
	c := newCouncil(t)
	m, other := must(c.g.MoveGrant(dev("a"), who("d"), false)), must(c.g.MoveGrant(dev("a"), who("d"), true))
	_, err := Parse(must(m.Carry(dev("a"), []HostApproval{m.Approve(dev("a")), other.Approve(dev("b"))})).Bytes())
	wantError(t, err, ErrMalformed, "signature")
	_, err = m.Carry(dev("a"), []HostApproval{m.Approve(dev("b")), m.Approve(dev("c"))})
	wantError(t, err, ErrMalformed, "its signer")
	m = must(c.g.MoveGrant(dev("olga"), who("d"), false))
	wantError(t, c.g.Add(must(m.Carry(dev("olga"), []HostApproval{m.Approve(dev("olga"))}))), ErrMalformed, "granted hold")
	_, err = c.g.SetPolicy(dev("a"), Policy{Hosts: 1})
	wantError(t, err, ErrForbidden, "only an owner")
}

func TestDismissedHostsAppointNobodyWithAnOldPast(t *testing.T) {
	c := newCouncil(t)
	old := c.fork()
	c.elect("d", false, "a", "b")
	c.revoke("olga", "a")
	old.elect("x", false, "a", "b")
	old.elect("y", false, "x", "b", "c")
	late := old.dismiss("c", "a", "b", "x")
	equal(t, "what makes their dismissal late", len(c.fork().enders(old, late)), 1)
	c.merge(old)
	c.wantHosts("b", "d")
	c.g = must(c.g.Revised(func(id RecordID) bool { return id == late.ID() }, nil))
	equal(t, "c once that is void", c.g.IsHost(dev("c").ID()), true)
}

func (c council) enders(other council, r *Record) []RecordID {
	c.merge(other)
	return c.g.Enders(r)
}

func TestARetiredLaptopsOwnHostsAppointNobody(t *testing.T) {
	c := newCouncil(t)
	thief := c.fork()
	var kept []RecordID
	for _, x := range c.g.Grants() {
		kept = append(kept, x.ID)
	}
	c.add(must(Draft{Kind: KindRetire, Space: c.g.Space(), Seen: c.g.Heads(), Chain: dev("olga").Chain(), Keep: kept}.Sign(recovery("olga"))))
	for _, name := range []string{"p", "q", "r", "s"} {
		thief.appoint("olga", name)
	}
	thief.add(must(thief.g.SetPolicy(dev("olga"), Policy{Hosts: 1})))
	thief.elect("x", false, "p", "q", "r", "s")
	c.merge(thief)
	c.wantHosts("a", "b", "c")
	equal(t, "the policy that the retire had seen", c.g.Policy().Hosts, 3)
	c.elect("d", false, "a", "b")
	c.wantHosts("a", "b", "c", "d")
}

func TestOneHostCannotUndoWhatItApproved(t *testing.T) {
	c := newCouncil(t)
	old := c.fork()
	c.elect("d", false, "a", "b")
	old.revoke("a", "a")
	old.add(must(Draft{Kind: KindRetire, Space: c.g.Space(), Chain: dev("a").Chain()}.Sign(dev("a"))))
	c.merge(old)
	c.wantHosts("b", "c", "d")
	equal(t, "the hosts may not choose a again", slices.Contains(c.g.Unwelcome(), dev("a").ID()), true)
}

func TestWhatMakesARecordByTheHostsLate(t *testing.T) {
	setPolicy := func(p Policy) func(council) {
		return func(c council) { c.add(must(c.g.SetPolicy(dev("olga"), p))) }
	}
	for name, step := range map[string]struct {
		do                     func(council)
		appointment, dismissal bool
	}{
		"an approver resigns":  {func(c council) { c.revoke("a", "a") }, true, true},
		"another host resigns": {func(c council) { c.revoke("c", "c") }, false, false},
		"an approver's device is retired": {func(c council) {
			c.add(must(Draft{Kind: KindRetire, Space: c.g.Space(), Seen: c.g.Heads(), Chain: dev("b").Chain()}.Sign(dev("b"))))
		}, true, true},
		"the policy is withdrawn":      {setPolicy(Policy{}), true, true},
		"it lets no first host be cut": {setPolicy(Policy{Hosts: 3}), false, true},
	} {
		c := newCouncil(t)
		adding, dismissing := c.fork(), c.fork()
		appointment, dismissal := adding.elect("x", false, "a", "b"), dismissing.dismiss("c", "a", "b").ID()
		step.do(c)
		from := c.g.Len()
		c.merge(adding)
		c.merge(dismissing)
		for _, late := range [][]RecordID{c.g.LateSince(0), c.g.LateSince(from)} {
			equal(t, name+": the appointment is late", slices.Contains(late, appointment), step.appointment)
			equal(t, name+": the dismissal is late", slices.Contains(late, dismissal), step.dismissal)
		}
		equal(t, name+": it needs a review", c.g.Disputed(dismissal), false)
	}
}

func TestAVoidAppointmentIsDeadAndItsHolderIsToldSo(t *testing.T) {
	c := newCouncil(t)
	x := c.elect("x", false, "a", "b")
	c.elect("y", false, "a", "b", "x")
	c.g = must(c.g.Revised(func(id RecordID) bool { return id == x }, nil))
	equal(t, "x", c.g.Membership(dev("x").ID()), Former)
	sameIDs(t, "its removal", c.g.Removal(dev("x").ID()), []RecordID{x})
	equal(t, "y, whom most of the others approved", c.g.IsHost(dev("y").ID()), true)
}

func TestAMotionMustKnowOfEveryChangeOfHosts(t *testing.T) {
	c := newCouncil(t)
	m := must(c.g.MoveGrant(dev("a"), who("d"), true))
	c.add(must(c.g.Group(dev("olga"), c.g.Space().Root(), seed("desk"))))
	equal(t, "after another record", c.g.KnowsOfHosts(m), true)
	c.revoke("olga", "c")
	equal(t, "after a dismissal", c.g.KnowsOfHosts(m), false)
}

func TestAHostsOtherDevicesAddNothingToItsApproval(t *testing.T) {
	c := newCouncil(t)
	for _, name := range []string{"a.2", "a.3"} {
		c.add(must(c.g.Admit(dev(name).Card()))...)
	}
	if len(c.g.Hosts()) != 5 || c.g.Live(c.elect("d", false, "a", "a.2", "a.3")) {
		t.Errorf("one person with three of %d hosts appointed another", len(c.g.Hosts()))
	}
}
