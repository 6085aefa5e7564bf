package authority

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func devicesNamed(names string) (ids []identity.DeviceID) {
	for name := range strings.FieldsSeq(names) {
		ids = append(ids, dev(name).ID())
	}
	return codec.SortIDs(ids)
}

func newRostered(t *testing.T) council {
	c := newCouncil(t)
	c.add(must(c.g.FoundRoster(dev("olga"))))
	return c
}

func (c council) signed(hosts, by string) *Record {
	var approvals []HostApproval
	for name := range strings.FieldsSeq(by) {
		approvals = append(approvals, c.g.Roster().Next(devicesNamed(hosts)).Approve(dev(name), 1))
	}
	return must(c.g.Elect(dev(strings.Fields(by)[0]), devicesNamed(hosts), 1, approvals))
}

func (c council) seat(hosts, by string) *Record {
	c.t.Helper()
	r := c.signed(hosts, by)
	c.add(r)
	return r
}

func (c council) remove(owner, name string) *Record {
	cuts := must(c.g.Remove(dev(owner), Audience{Person: who(name)}, c.g.Space().Root(), false))
	c.add(cuts...)
	return cuts[0]
}

// retireKeepingAll retires a device of Olga's, and keeps all that it is known to have granted.
func (c council) retireKeepingAll(name string) {
	var keep []RecordID
	for _, x := range c.g.SignedBy(dev(name).ID()) {
		keep = append(keep, x.ID)
	}
	c.add(must(c.g.Retire(recovery("olga"), must(recovery("olga").Retire(dev(name).Chain())), keep)))
}

// expectEverywhere checks the hosts and the appointed, with the records delivered in many orders.
func (c council) expectEverywhere(hosts, appointed string) {
	c.t.Helper()
	for order := range uint64(20) {
		g := must(New(c.g.At(0)))
		equal(c.t, "deliver", deliver(g, shuffled(recordsOf(c.g), order), nil), nil)
		sameIDs(c.t, "Hosts", g.Hosts(), devicesNamed(hosts))
		sameIDs(c.t, "Appointed", g.Appointed(), devicesNamed(appointed))
		for _, e := range g.holderDevices() {
			id := e.chain.Device()
			equal(c.t, "holds", g.DeviceLevel(id, g.Space().Root()) == Hold, slices.Contains(devicesNamed(hosts+" "+appointed), id))
		}
	}
}

func TestOnlyARosterChangesTheHosts(t *testing.T) {
	c := newRostered(t)
	grant, cut := c.appoint("olga", "d"), c.remove("olga", "a")
	c.expectEverywhere("a b c", "b c d")
	equal(t, "the requests wait", c.g.AwaitsRoster(grant) && c.g.AwaitsRoster(cut.ID()) && c.g.IsLearner(dev("d").ID()), true)
	for _, by := range []string{"a", "c d"} {
		equal(t, "too few signers", errors.Is(c.g.Add(c.signed("b c d", by)), ErrMalformed), true)
	}
	equal(t, "a stranger", errors.Is(c.g.Add(c.signed("b c x", "b c")), ErrMalformed), true)

	roster := c.seat("b c d", "a b")
	c.expectEverywhere("b c d", "b c d")
	equal(t, "the requests wait", c.g.AwaitsRoster(grant) || c.g.AwaitsRoster(cut.ID()), false)
	sameIDs(t, "Removal", c.g.Removal(dev("a").ID()), []RecordID{roster.ID()})
	equal(t, "Rules", c.g.Rules(), RulesWithRosters)
}

func TestSignaturesOfTwoRoundsMakeNoRoster(t *testing.T) {
	c := newRostered(t)
	next := c.g.Roster().Next(devicesNamed("a b"))
	_, err := Parse(must(c.g.Elect(dev("a"), next.Hosts, 2, []HostApproval{next.Approve(dev("a"), 2), next.Approve(dev("b"), 1)})).Bytes())
	equal(t, "refused", errors.Is(err, identity.ErrSignature), true)
}

func TestARetirementEndsNoHostThatTheHostsHadSeated(t *testing.T) {
	c := newRostered(t)
	desk := c.fork()
	c.appoint("olga", "d")
	c.seat("a b c d", "a b")
	c.appoint("olga", "thiefs")
	desk.retireKeepingAll("olga")
	c.merge(desk)
	c.expectEverywhere("a b c d", "a b c d")
	_, speaks := c.g.Proof(dev("d").ID(), c.g.Space().Root(), Hold)
	equal(t, "it can sign as a host", speaks, true)

	c.elect("e", false, "d", "a", "b")
	c.seat("a b c d e", "d a b")
	c.remove("olga.2", "d")
	c.seat("a b c e", "a b c")
	c.expectEverywhere("a b c e", "a b c e")
}

func TestADismissalEndsOnlyTheAppointmentsThatNoRosterHasMet(t *testing.T) {
	c := newRostered(t)
	owner := c.fork()
	c.elect("d", false, "a", "b")
	c.seat("a b c d", "a b")
	c.elect("e", false, "a", "b", "d")
	owner.remove("olga", "a")
	c.merge(owner)
	c.expectEverywhere("a b c d", "b c d")
}

func TestARetiredDeviceStartsNoLineOfItsOwn(t *testing.T) {
	for name, start := range map[string]func(council){
		"founded": func(c council) { c.add(must(c.g.FoundRoster(dev("olga")))) },
		"elected": func(c council) { c.seat("x", "x") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t)
			thief := council{t, must(New(c.g.At(0)))}
			thief.appoint("olga", "x")
			start(thief)
			thief.appoint("olga", "y")
			thief.seat("x y", "x")
			c.retireKeepingAll("olga")
			c.merge(thief)
			c.expectEverywhere("a b c", "a b c")
		})
	}
}

func TestTheRecoveryKeyOutweighsTheHosts(t *testing.T) {
	c := newRostered(t)
	c.appoint("olga", "x")
	hosts := c.fork()
	hosts.seat("a b x", "a b")
	hosts.seat("x", "a x")
	for _, name := range []string{"a", "b", "x"} {
		c.remove("olga.2", name)
	}
	equal(t, "a host's key", errors.Is(c.g.Add(must(c.g.draftRoster(nil).Sign(recovery("c")))), ErrMalformed), true)
	byDevice := c.g.draftRoster(nil)
	byDevice.Chain = dev("olga").Chain()
	equal(t, "an owner's device", errors.Is(c.g.Add(must(byDevice.Sign(dev("olga")))), ErrMalformed), true)
	c.add(must(c.g.RecoverRoster(recovery("olga"))))
	c.merge(hosts)
	c.expectEverywhere("c", "c")
}

func TestALoneHostSeatsNobodyOfItsOwn(t *testing.T) {
	c := newRostered(t)
	c.remove("olga", "b")
	c.remove("olga", "c")
	c.seat("a", "a b")
	c.elect("friend", false, "a")
	c.seat("a friend", "a")
	c.expectEverywhere("a", "a")
}

func TestHostsSignOnlyWhatWasAskedFor(t *testing.T) {
	c := newRostered(t)
	c.appoint("olga", "d")
	c.remove("olga", "d")
	c.remove("olga", "a")
	c.add(must(c.g.Admit(dev("b.2").Card()))...)
	c.elect("friend", false, "b")
	for hosts, want := range map[string]bool{"a b c": true, "b c": true, "b c d": true, "b": false, "b b.2 c": false, "b c friend": false} {
		equal(t, hosts, c.g.AskedFor(devicesNamed(hosts)), want)
	}
	c.seat("b c", "b c")
	equal(t, "a request from before the roster", c.g.AskedFor(devicesNamed("b c d")) || c.g.AskedFor(devicesNamed("a b c")), false)
}

func TestTheSecondRosterOfOneNumberIsARival(t *testing.T) {
	c := newRostered(t)
	c.remove("olga", "a")
	again, former := c.signed("b c", "b c"), c.signed("a b", "a b")
	first := c.seat("b c", "a b")
	sameIDs(t, "the same list", c.g.RosterRivals(again), nil)
	sameIDs(t, "another", c.g.RosterRivals(former), []RecordID{first.ID()})
	equal(t, "add", c.g.AddVoid(former), nil)
	sameIDs(t, "Hosts", c.g.Hosts(), devicesNamed("b c"))
}

func TestAFormerMemberFollowsOnlyTrueRosters(t *testing.T) {
	successors := func(away, now council, skip int) (hosts []identity.DeviceID) {
		var s Successors
		for _, r := range now.g.RostersSince(away.g.Heads())[skip:] {
			s.Follow(away.g, r)
		}
		return slices.DeleteFunc(devicesNamed("a b c d e x"), func(id identity.DeviceID) bool { return !s.Has(id) })
	}
	c := newCouncil(t)
	before := c.fork()
	c.seat("a b c", "a b")
	away := c.fork()
	c.appoint("olga", "d")
	c.seat("d", "b c")
	for _, name := range []string{"a", "b", "c", "d"} {
		c.remove("olga", name)
	}
	c.seat("", "d")
	c.appoint("olga.2", "e")
	c.add(must(c.g.FoundRoster(dev("olga.2"))))
	sameIDs(t, "through a time without hosts", successors(away, c, 0), devicesNamed("e"))
	sameIDs(t, "from before the first roster", successors(before, c, 0), devicesNamed("e"))
	sameIDs(t, "with one left out", successors(away, c, 1), nil)

	thief := council{t, must(New(c.g.At(0)))}
	thief.appoint("olga", "x")
	own := thief.fork()
	own.seat("x", "x")
	thief.add(must(thief.g.FoundRoster(dev("olga"))))
	for _, member := range []council{before, away} {
		sameIDs(t, "a thief's", slices.Concat(successors(member, thief, 0), successors(member, own, 0)), nil)
	}
}

func TestADismissedHostIsListedForAsLongAsItHolds(t *testing.T) {
	c := newRostered(t)
	root := c.g.Space().Root()
	listed := func() bool {
		return slices.ContainsFunc(c.g.Who(root), func(a Access) bool { return a.Person == who("a") && a.Level == Hold && len(a.Through) == 1 })
	}
	c.remove("olga", "a")
	equal(t, "listed while the roster names it", listed(), true)
	names := Names{Person: func(identity.PersonID) string { return "A" }, Scope: func(ScopeID) string { return "news" }}
	equal(t, "the reason", c.g.Why(who("a"), root, Hold).Text(names), "A has hold on news until the hosts have agreed to go on without it.")
	c.seat("b c", "b c")
	equal(t, "listed afterwards", listed(), false)
}
