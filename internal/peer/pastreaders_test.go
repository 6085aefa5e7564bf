package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// nextSecond waits until the clock's second has changed, and returns it. Changes of access are dated in seconds.
func nextSecond() time.Time {
	next := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next))
	return next
}

func couldRead(t *testing.T, asked, who *testnet.Peer, scope string, at time.Time) bool {
	t.Helper()
	readers := must(asked.PastReaders(t.Context(), client.PastReadersRequest{Scope: scope, From: at, Until: at}))(t)
	return slices.ContainsFunc(readers.Access, func(a client.Access) bool { return a.Person == who.Self.Person })
}

// offline restarts a peer with no way to the others, and returns what brings it back.
func offline(p *testnet.Peer) (online func()) {
	p.Stop()
	p.Config.Network, p.Config.Listen = unplugged{}, "off"
	p.Start()
	return func() {
		p.Stop()
		p.Config.Network = nil
		p.Start()
	}
}

func TestPastReadersIncludeThoseWhoseRemovalWasPendingOrVoid(t *testing.T) {
	testnet.Virtual(t, testPastReadersIncludeThoseWhoseRemovalWasPendingOrVoid)
}

func testPastReadersIncludeThoseWhoseRemovalWasPendingOrVoid(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo, dan := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo"), testnet.Device(t, "Dan")
	newSpace(t, ana, "desk", host)
	ana.Share(cleo, "desk", client.Read)
	ana.Share(dan, "desk", client.Read)
	ana.Share(ben, "desk", client.Admin)
	noWait := client.Waiting{NoWait: true}
	benOnline := offline(ben)
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk"}))(t)
	must(ben.Revoke(ctx, client.RevokeRequest{Who: cleo.Self.Card, Scope: "desk", Waiting: noWait}))(t)
	benOnline()
	until(t, "the cut to be void", func() bool { late := must(ana.LateCuts(ctx, "desk"))(t); return len(late) == 1 && late[0].Held })

	anaOnline := offline(ana)
	must(ana.Revoke(ctx, client.RevokeRequest{Who: dan.Self.Card, Scope: "desk", Waiting: noWait}))(t)
	meanwhile := nextSecond()
	nextSecond()
	anaOnline()
	until(t, "the removal to show as done", func() bool { return !couldRead(t, ana, dan, "desk", nextSecond()) })
	if !couldRead(t, ana, dan, "desk", meanwhile) {
		t.Error("someone whose removal was pending is left out")
	}
	if !couldRead(t, ana, cleo, "desk", nextSecond()) {
		t.Error("someone whose removal was void is left out")
	}
}

func TestAnExpiryWithoutHostsIsLoggedOnceAndWithItsTime(t *testing.T) {
	testnet.Virtual(t, testAnExpiryWithoutHostsIsLoggedOnceAndWithItsTime)
}

func testAnExpiryWithoutHostsIsLoggedOnceAndWithItsTime(t *testing.T) {
	ctx, ana, ben := t.Context(), testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk")
	end := time.Now().Add(5 * time.Second).Truncate(time.Second)
	ana.Share(ben, "desk", client.Read)
	must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Read, Until: end}))(t)
	awaitAnswer(t, ana, ben.Self.Card, "desk", false)
	ends := slices.DeleteFunc(must(ana.AccessLog(ctx, "desk"))(t), func(c client.AccessChange) bool { return !strings.Contains(c.Text, "reached its end") })
	if len(ends) != 1 || !ends[0].Time.Equal(end) {
		t.Errorf("the log has %+v", ends)
	}
}

func TestALaptopFromABackupWipesNoTimesFromTheLog(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo, dan := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo"), testnet.Device(t, "Dan")
	newSpace(t, ana, "desk", host)
	ana.Share(dan, "desk", client.Admin)
	timed := func(who *testnet.Peer) bool {
		return slices.ContainsFunc(must(dan.AccessLog(ctx, "desk"))(t), func(c client.AccessChange) bool { return c.Person == who.Self.Person && !c.Time.IsZero() })
	}
	putBack := snapshotHome(t, ana)
	nextSecond()
	ana.Share(ben, "desk", client.Read)
	until(t, "Ben's grant to have a time", func() bool { return timed(ben) })

	ana.Config.Network, ana.Config.Listen = unplugged{}, "off"
	putBack()
	nextSecond()
	must(ana.Grant(ctx, client.GrantRequest{Who: cleo.Self.Card, Scope: "desk", Level: client.Read}))(t)
	must(ana.AccessLog(ctx, "desk"))(t) // It writes the times that wait.
	offline(ana)()
	until(t, "Cleo's grant to have a time", func() bool { return timed(cleo) })
	if !timed(ben) {
		t.Error("Ben's grant has lost its time")
	}
}
