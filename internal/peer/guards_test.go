package peer_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestACommunityPeerNeverReadsHoweverItIsNamed(t *testing.T) {
	testnet.Virtual(t, testACommunityPeerNeverReadsHoweverItIsNamed)
}

func testACommunityPeerNeverReadsHoweverItIsNamed(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana := testnet.Device(t, "Ana", host)
	newSpace(t, ana, "desk")
	bare := must(identity.ParseCard(host.Self.Card))(t)
	bare.Address = ""
	refused := func(who, name string) {
		t.Helper()
		_, err := ana.Grant(ctx, client.GrantRequest{Who: who, Name: name, Scope: "desk", Level: client.Read})
		wantCode(t, err, client.CodeInvalid)
	}
	refused(host.Self.Card, "Hal")
	refused(bare.String(), "")
	refused(host.Self.Person, "")
	if contacts := must(ana.Contacts(ctx))(t); len(contacts) != 0 {
		t.Errorf("a refused grant left the contacts %+v", contacts)
	}
	must(ana.AddContact(ctx, "Hal", host.Self.Card))(t)
	refused("Hal", "")
	_, err := ana.CreateSpace(ctx, client.SpaceRequest{Name: "other", Owners: []string{"Hal"}})
	wantCode(t, err, client.CodeInvalid)
	if must(ana.Can(ctx, "Hal", client.Read, "desk"))(t).Allowed {
		t.Error("the host may read")
	}
}

func TestAKnownCardKeepsItsName(t *testing.T) {
	testnet.Virtual(t, testAKnownCardKeepsItsName)
}

func testAKnownCardKeepsItsName(t *testing.T) {
	ctx, ana, ben := t.Context(), testnet.Device(t, "Ana"), testnet.New(t, peer.InitOptions{Name: "Ben"})
	newSpace(t, ana, "desk")
	befriend(t, ana, ben, ben)
	_, err := ana.AddContact(ctx, "The lawyer", ben.Self.Card)
	wantCode(t, err, client.CodeExists)
	_, err = ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Name: "The lawyer", Scope: "desk", Level: client.Read})
	wantCode(t, err, client.CodeExists)
	if must(ana.Can(ctx, "Ben", client.Read, "desk"))(t).Allowed {
		t.Error("Ben was let in as someone else")
	}
	must(ana.RenameContact(ctx, client.RenameContactRequest{Who: "Ben", Name: "Benedict"}))(t)
	if contacts := must(ana.Contacts(ctx))(t); len(contacts) != 1 || contacts[0].Name != "Benedict" {
		t.Errorf("the contacts are %+v", contacts)
	}
}

func TestANameMustBeVisible(t *testing.T) {
	testnet.Virtual(t, testANameMustBeVisible)
}

func testANameMustBeVisible(t *testing.T) {
	ana := testnet.Device(t, "Ana")
	for _, name := range []string{"   ", "\u00a0\u3000", "\u200b", "\u3164", "\u2800 \ufeff"} {
		_, err := ana.CreateSpace(t.Context(), client.SpaceRequest{Name: name})
		wantCode(t, err, client.CodeInvalid)
	}
}

func TestErrorsFromBelowShowShortIDs(t *testing.T) {
	id := strings.Repeat("ab", 32)
	got := apitypes.Error(errors.New("version " + id + " of " + id + ": open /store/" + id)).Message
	if want := "version abababababab of abababababab: open /store/" + id; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestRevokeTakesWhatWhoPrints(t *testing.T) {
	testnet.Virtual(t, testRevokeTakesWhatWhoPrints)
}

func testRevokeTakesWhatWhoPrints(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, namesake := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Read)
	ana.Share(namesake, "desk", client.Read)
	var readers []client.Access
	until(t, "both names", func() bool {
		readers = slices.DeleteFunc(must(ana.Who(ctx, "desk"))(t), func(a client.Access) bool { return a.Level != client.Read || a.Name == "" })
		return len(readers) == 2
	})
	for _, reader := range readers {
		for _, who := range []string{reader.Name, reader.Person[:12]} {
			if got := must(ana.Revoke(ctx, client.RevokeRequest{Who: who, Scope: "desk", DryRun: true}))(t); !slices.Equal(got.Lost, []string{reader.Person}) {
				t.Errorf("%s stands for %v", who, got.Lost)
			}
		}
		_, err := ana.Grant(ctx, client.GrantRequest{Who: reader.Name, Scope: "desk", Level: client.Admin})
		wantCode(t, err, client.CodeNotFound)
	}
	must(ana.Grant(ctx, client.GrantRequest{Who: readers[0].Person[:12], Scope: "desk", Level: client.Write}))(t)
	writers := slices.DeleteFunc(must(ana.Who(ctx, "desk"))(t), func(a client.Access) bool { return a.Level != client.Write })
	if len(writers) != 1 || writers[0].Person != readers[0].Person {
		t.Errorf("a grant to a short ID went to %v", writers)
	}
}

func TestARemovalSaysWhoIsOutAndWhatEachKeeps(t *testing.T) {
	testnet.Virtual(t, testARemovalSaysWhoIsOutAndWhatEachKeeps)
}

func testARemovalSaysWhoIsOutAndWhatEachKeeps(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	space := newSpace(t, ana, "desk", host).Space
	group := must(ana.CreateGroup(ctx, "desk/legal"))(t).Scope
	ana.Share(ben, "desk", client.Write)
	invite := func(name, alsoOn string) string {
		invitee := testnet.New(t, peer.InitOptions{Name: name}).Self
		if alsoOn != "" {
			must(ana.Grant(ctx, client.GrantRequest{Who: invitee.Card, Scope: alsoOn, Level: client.Read}))(t)
		}
		must(ben.Grant(ctx, client.GrantRequest{Who: invitee.Card, Scope: "desk", Level: client.Write}))(t)
		until(t, "Ana to hear of "+name, func() bool { return must(ana.Can(ctx, invitee.Card, client.Write, "desk"))(t).Allowed })
		return invitee.Person
	}
	lowered, inGroup := invite("Cleo", "desk"), invite("Dara", "desk/legal")
	req := client.RevokeRequest{Who: ben.Self.Card, Scope: "desk", DryRun: true}
	stale := must(ana.Revoke(ctx, req))(t)
	gone := invite("Eli", "")
	fresh := must(ana.Revoke(ctx, req))(t)

	req.DryRun, req.Expect = false, stale.Digest
	_, err := ana.Revoke(ctx, req)
	wantCode(t, err, client.CodeConflict)
	req.Expect = fresh.Digest
	done := must(ana.Revoke(ctx, req))(t)

	all := []client.Drop{{Scope: space, From: client.Write, To: client.None}}
	want := []client.Change{
		{Person: ben.Self.Person, Out: true, Drops: all, Keeps: []client.Holding{}},
		{Person: gone, Out: true, Drops: all, Keeps: []client.Holding{}},
		{Person: inGroup, Drops: all, Keeps: []client.Holding{{Scope: group, Path: "desk/legal", Level: client.Read}}},
		{Person: lowered, Drops: []client.Drop{{Scope: space, From: client.Write, To: client.Read}}, Keeps: []client.Holding{{Scope: space, Path: "desk", Level: client.Read}}},
	}
	slices.SortFunc(want, func(a, b client.Change) int { return strings.Compare(a.Person, b.Person) })
	if !reflect.DeepEqual(done.Changes, want) || !slices.Equal(done.Lost, slices.Sorted(slices.Values([]string{ben.Self.Person, gone}))) {
		t.Errorf("the revocation is %+v", done)
	}
}

func TestSharingAtALowerLevelLowersOrSaysWhyNot(t *testing.T) {
	testnet.Virtual(t, testSharingAtALowerLevelLowersOrSaysWhyNot)
}

func testSharingAtALowerLevelLowersOrSaysWhyNot(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.New(t, peer.InitOptions{Name: "Cleo"})
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Write)
	must(ben.Grant(ctx, client.GrantRequest{Who: cleo.Self.Card, Scope: "desk", Level: client.Write}))(t)
	writes := func(p *testnet.Peer) bool { return must(ana.Can(ctx, p.Self.Card, client.Write, "desk"))(t).Allowed }
	until(t, "Ana to hear of Cleo", func() bool { return writes(cleo) })

	req := client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Read}
	if granted := must(ben.Grant(ctx, req))(t); granted.Level != client.Write || granted.Why == "" {
		t.Errorf("the grant that could not lower is %+v", granted)
	}
	if granted := must(ana.Grant(ctx, req))(t); granted.Level != client.Read || writes(ben) || !writes(cleo) {
		t.Errorf("after lowering, the grant is %+v, Ben writes: %t, Cleo writes: %t", granted, writes(ben), writes(cleo))
	}
	ana.Write("desk:after", "still a reader", client.Saved)
	ben.AwaitText("desk:after", "still a reader")
}

func TestASpaceWhoseHostsWereRemovedStaysWithout(t *testing.T) {
	testnet.Virtual(t, testASpaceWhoseHostsWereRemovedStaysWithout)
}

func testASpaceWhoseHostsWereRemovedStaysWithout(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 5)
	owner := func(name string) *testnet.Peer {
		p := testnet.New(t, peer.InitOptions{Name: name}, peers...)
		p.Config.ReviewEvery = 20 * time.Millisecond
		return p.Start()
	}
	ana, ben := owner("Ana"), owner("Ben")
	space := must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", Owners: []string{ben.Self.Card}}))(t)
	must(ben.Join(ctx, space.Link))(t)
	hosts := func(p *testnet.Peer) int { return len(must(p.Hosts(ctx, space.Space))(t)) }
	reviewed := func(p *testnet.Peer) {
		p.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
		p.Running.ReviewHosts(ctx)
	}
	for i, host := range space.Hosts {
		must(ana.RemoveHost(ctx, "desk", host))(t)
		if reviewed(ana); hosts(ana) != len(space.Hosts)-1-i {
			t.Fatalf("after %d removals the space has %d hosts", i+1, hosts(ana))
		}
	}
	until(t, "Ben to hear of it", func() bool { return hosts(ben) == 0 })
	for _, p := range []*testnet.Peer{ana, ben} {
		p.Stop()
		if reviewed(p.Start()); hosts(p) != 0 {
			t.Fatalf("%s gave the space a host", p.Self.Name)
		}
	}
	for _, host := range must(ana.AutoHosts(ctx, "desk"))(t) {
		if slices.Contains(space.Hosts, host.Device) {
			t.Error("a dismissed host was picked again")
		}
	}
	ana.Write("desk:a", "hosted again", client.Saved)
}

func TestLoweringGivesNoMoreOfThePast(t *testing.T) {
	testnet.Virtual(t, testLoweringGivesNoMoreOfThePast)
}

func testLoweringGivesNoMoreOfThePast(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	first := ana.Write("desk:draft", "names the source", client.Saved)
	ana.Write("desk:draft", "does not", client.Saved)
	req := client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Write, NoHistory: true}
	must(ben.Join(ctx, must(ana.Grant(ctx, req))(t).Link))(t)
	req.Level, req.NoHistory, req.Lower = client.Read, false, true
	must(ana.Grant(ctx, req))(t)
	ana.Write("desk:draft", "after", client.Saved)
	ben.AwaitText("desk:draft", "after")
	if text, err := ben.ReadAll(ctx, testnet.Doc("desk:draft"), first.Version); err == nil {
		t.Errorf("Ben reads %q", text)
	}
}

// A record can outrun the note that was written before it.
func TestAnotherOwnersDeviceLeavesARemovalOfAHostAlone(t *testing.T) {
	testnet.Virtual(t, testAnotherOwnersDeviceLeavesARemovalOfAHostAlone)
}

func testAnotherOwnersDeviceLeavesARemovalOfAHostAlone(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 4)
	key := identity.NewRecovery()
	ana, ben := testnet.New(t, peer.InitOptions{Name: "Ana", Recovery: key}, peers...).Start(), testnet.Device(t, "Ben", peers...)
	ana.AwaitStatus("to attach to a home peer", func(s client.Status) bool { return s.Attached })
	space := must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", Owners: []string{ben.Self.Card}}))(t)
	must(ben.Join(ctx, space.Link))(t)
	ana.Write("desk:a", "text", client.Saved)
	ben.AwaitText("desk:a", "text")
	ana.Stop()
	ana.Config.Network, ana.Config.Listen = unplugged{}, peer.Off
	must(ana.Start().AbandonHosts(ctx, client.AbandonRequest{Space: "desk", Hosts: space.Hosts[:1], Recovery: key.Secret(), AcceptCost: true}))(t)
	var records bytes.Buffer
	if err := ana.ExportRecords(ctx, "desk", &records); err != nil {
		t.Fatal(err)
	}
	must(ben.ImportRecords(ctx, &records))(t)
	ben.AwaitStatus("to be in sync", func(s client.Status) bool { return s.Attached && s.Spaces[0].State == client.InSync })
	ben.Running.ReviewHosts(ctx)
	if hosts := must(ben.Hosts(ctx, "desk"))(t); len(hosts) != 2 {
		t.Errorf("the hosts are %+v", hosts)
	}
}

// The others may have appointed a host that the dismissal would end.
func TestAHostIsNotDismissedWhileMostHostsAreOutOfReach(t *testing.T) {
	testnet.Virtual(t, testAHostIsNotDismissedWhileMostHostsAreOutOfReach)
}

func testAHostIsNotDismissedWhileMostHostsAreOutOfReach(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 3)
	ana := testnet.Device(t, "Ana", peers...)
	newSpace(t, ana, "desk")
	ana.Write("desk:a", "text", client.Replicated)
	until(t, "three hosts", func() bool { return len(must(ana.Hosts(ctx, "desk"))(t)) == 3 })
	ana.Stop()
	for _, p := range peers {
		p.Stop()
	}
	peers[0].Start()
	ana.Start()
	until(t, "one host to be in reach", func() bool {
		return slices.ContainsFunc(must(ana.Hosts(ctx, "desk"))(t), func(h client.Host) bool { return h.Connected })
	})
	req := client.HostRequest{Space: "desk", Host: peers[1].Self.Card}
	req.Waiting = client.Waiting{Timeout: client.Duration(time.Second)}
	_, err := ana.RemoveHostWith(ctx, req)
	wantCode(t, err, client.CodeTimeout)
	if hosts := must(ana.Hosts(ctx, "desk"))(t); !slices.ContainsFunc(hosts, func(h client.Host) bool { return h.Device == peers[1].Self.Device && h.Leaving }) {
		t.Errorf("the hosts are %+v", hosts)
	}
	peers[2].Start()
	req.Waiting = client.Waiting{Timeout: client.Duration(testnet.Patience)}
	must(ana.RemoveHostWith(ctx, req))(t)
}
