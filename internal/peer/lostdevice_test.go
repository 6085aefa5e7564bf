package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// deviceOf starts another device that stands directly below a person's recovery key, and recovers on it.
func deviceOf(t *testing.T, key *identity.Recovery, hosts []*testnet.Peer) *testnet.Peer {
	t.Helper()
	p := testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, hosts...).Start()
	must(p.Recover(t.Context(), client.RecoveryRequest{Recovery: key.Secret()}))(t)
	return p
}

// independentOf links a device to another without placing it below that one.
func independentOf(t *testing.T, to *testnet.Peer, key *identity.Recovery) *testnet.Peer {
	t.Helper()
	p := testnet.New(t, peer.InitOptions{})
	p.SetHome(p.Config.Home + "-linked")
	request := must(peer.RequestLink(p.Config.Home))(t)
	linked := must(to.LinkDevice(t.Context(), client.LinkDeviceRequest{Request: request.String(), Recovery: key.Secret()}))(t)
	must(peer.FinishLink(p.Config.Home, linked.Answer, ""))(t)
	return p.Start()
}

// retireLost retires a device, and keeps all that it granted.
func retireLost(t *testing.T, by, lost *testnet.Peer, key *identity.Recovery) {
	t.Helper()
	lost.Stop()
	req := client.RetireRequest{Device: lost.Self.Device, Recovery: key.Secret(), DryRun: true, Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}
	for _, space := range must(by.RetireDevice(t.Context(), req))(t).Spaces {
		req.Reviewed = append(req.Reviewed, space.Space)
		for _, grant := range space.Grants {
			req.Keep = append(req.Keep, grant.Grant)
		}
	}
	req.DryRun = false
	must(by.RetireDevice(t.Context(), req))(t)
}

func wantLockedOut(t *testing.T, asked, lost *testnet.Peer, space string) {
	t.Helper()
	if asked.Running.Admits(must(authority.ParseSpaceID(space))(t), must(identity.ParseDeviceID(lost.Self.Device))(t)) {
		t.Error("the lost device is still in the space")
	}
}

func keepOff(t *testing.T, by, device *testnet.Peer, space string, key *identity.Recovery) {
	t.Helper()
	req := client.KeepOffRequest{Device: device.Self.Device, Space: space, Recovery: key.Secret(), Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}
	must(by.KeepOff(t.Context(), req))(t)
}

func TestARetirementReachesASpaceThatIsKeptOffTheRetiringDevice(t *testing.T) {
	t.Parallel()
	hosts, key := testnet.Community(t, 1), identity.NewRecovery()
	phone := deviceOf(t, key, hosts)
	space := newSpace(t, phone, "paper").Space
	phone.Write("paper:note", "note", client.Saved)
	laptop := independentOf(t, phone, key)
	laptop.AwaitText("paper:note", "note")
	keepOff(t, phone, phone, space, key)
	phone.Stop()
	retireLost(t, phone.Start(), laptop, key)
	wantLockedOut(t, hosts[0], laptop, space)
}

func TestAGrantToALostDeviceReachesItsSuccessor(t *testing.T) {
	t.Parallel()
	hosts, key := testnet.Community(t, 1), identity.NewRecovery()
	editor, lost := testnet.Device(t, "editor", hosts...), deviceOf(t, key, hosts)
	befriend(t, lost, editor)
	until(t, "the list to be at a home peer", lost.Running.ListPublished)
	lost.Stop()
	space := newSpace(t, editor, "probe").Space
	editor.Write("probe:note", "note", client.Saved)
	must(editor.Grant(t.Context(), client.GrantRequest{Who: lost.Self.Card, Scope: "probe", Level: client.Write}))(t)
	editor.AwaitStatus("to send its notice", func(s client.Status) bool { return s.Outbox == 0 })

	found := deviceOf(t, key, hosts)
	found.AwaitText("probe:note", "note")
	retireLost(t, found, lost, key)
	wantLockedOut(t, hosts[0], lost, space)
}

func TestAGrantWhoseNoticeIsGoneReachesARecoveredPerson(t *testing.T) {
	t.Parallel()
	ctx, hosts, key := t.Context(), testnet.Community(t, 1), identity.NewRecovery()
	editor, lost := testnet.Device(t, "editor", hosts...), deviceOf(t, key, hosts)
	until(t, "the list to be at a home peer", lost.Running.ListPublished)
	lost.Stop()
	space := newSpace(t, editor, "probe").Space
	editor.Write("probe:note", "note", client.Saved)
	must(editor.Grant(ctx, client.GrantRequest{Who: lost.Self.Card, Scope: "probe", Level: client.Write}))(t)
	editor.AwaitStatus("to send its notice", func(s client.Status) bool { return s.Outbox == 0 })
	editor.Stop()

	found := deviceOf(t, key, hosts)
	notice := func() string {
		until(t, "a notice", func() bool { return len(must(found.Notices(ctx))(t)) == 1 })
		return must(found.Notices(ctx))(t)[0].ID
	}
	notice()
	retireLost(t, found, lost, key)
	wantCode(t, found.DeclineNotice(ctx, notice()), "") // as if it had expired
	until(t, "the list to be at a home peer", found.Running.ListPublished)
	editor.Config.ReviewEvery = 50 * time.Millisecond
	editor.Start()
	must(found.AcceptNotice(ctx, notice()))(t)
	found.AwaitText("probe:note", "note")
	wantLockedOut(t, found, lost, space)
}

func TestAKeyIsNotRenewedOffline(t *testing.T) {
	t.Parallel()
	key := identity.NewRecovery()
	p := deviceOf(t, key, testnet.Community(t, 1))
	p.AwaitStatus("to attach to a home peer", func(s client.Status) bool { return s.Attached })
	offline(p)
	_, err := p.Running.Devices.ReplaceKey(t.Context(), client.RecoveryRequest{Recovery: key.Secret()})
	wantCode(t, err, client.CodeUnavailable)
	before := p.Self.Device
	if p.Stop(); p.Start().Self.Device != before {
		t.Error("the key was replaced")
	}
}

// reporterWithSource returns a first device that has made a source's space, with a note in it, and two independent devices that have it too.
func reporterWithSource(t *testing.T) (first, second, third *testnet.Peer, key *identity.Recovery) {
	t.Helper()
	key = identity.NewRecovery()
	first = deviceOf(t, key, testnet.Community(t, 3))
	must(first.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	first.Write("tips:note", "note", client.Replicated)
	second = independentOf(t, first, key)
	second.AwaitText("tips:note", "note")
	second.Stop() // or each of the two might give the third a key
	third = independentOf(t, first, key)
	third.AwaitText("tips:note", "note")
	until(t, "the list to be at a home peer", first.Running.ListPublished)
	second.Start()
	until(t, "the second device to know the third's key", func() bool { return second.Running.AliasKeysOf(third.Self.Device) > 0 })
	return first, second, third, key
}

func TestASourcesSpaceStaysOffADeviceWhenAnotherIsRetired(t *testing.T) {
	t.Parallel()
	first, desk, travel, key := reporterWithSource(t)
	keepOff(t, first, travel, "tips", key)
	until(t, "the other device to hear of it", func() bool { return desk.Running.HasExcludedKeyOf(travel.Self.Device) })
	before := desk.Running.AliasKeysOf(travel.Self.Device) // Two devices may each have given it one.
	retireLost(t, desk, first, key)
	// The same round of tending gives this device its key, and would give the travelling one another.
	independentOf(t, desk, key).AwaitText("tips:note", "note")
	if keys := desk.Running.AliasKeysOf(travel.Self.Device); keys != before {
		t.Fatalf("the travelling device had %d keys, and has %d", before, keys)
	}
}

func TestRenewingBringsBackASourcesSpace(t *testing.T) {
	t.Parallel()
	ctx, key := t.Context(), identity.NewRecovery()
	laptop := deviceOf(t, key, testnet.Community(t, 3))
	must(laptop.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	laptop.Write("tips:note", "note", client.Replicated)
	keepOff(t, laptop, laptop, "tips", key)
	must(laptop.Running.Devices.ReplaceKey(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
	laptop.Stop()
	must(laptop.Start().Recover(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
	laptop.AwaitText("tips:note", "note")
	if keys := laptop.Running.AliasKeysOf(laptop.Self.Device); keys != 1 {
		t.Errorf("it has been given %d keys", keys)
	}
}

func TestSpacesStayOffADeviceThatRetiresTheOneThatLinkedIt(t *testing.T) {
	t.Parallel()
	ctx, hosts, key := t.Context(), testnet.Community(t, 3), identity.NewRecovery()
	first := deviceOf(t, key, hosts)
	paper := newSpace(t, first, "paper").Space
	must(first.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	first.Write("paper:note", "note", client.Replicated)
	first.Write("tips:note", "note", client.Replicated)
	desk := independentOf(t, first, key)
	desk.AwaitText("tips:note", "note")
	travel := testnet.New(t, peer.InitOptions{})
	travel.SetHome(travel.Config.Home + "-linked")
	request := must(peer.RequestLink(travel.Config.Home))(t)
	must(peer.FinishLink(travel.Config.Home, must(first.LinkDevice(ctx, client.LinkDeviceRequest{Request: request.String()}))(t).Answer, ""))(t)
	travel.Start()
	for _, space := range []string{"paper", "tips"} {
		travel.AwaitText(space+":note", "note")
		keepOff(t, travel, travel, space, key)
	}
	first.Stop()

	must(travel.Running.Aliases.TakeOwnKey(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
	travel.Stop()
	retireLost(t, travel.Start(), first, key) // It waits for the hosts of both spaces.
	wantLockedOut(t, hosts[0], first, paper)
	wantLockedOut(t, hosts[0], travel, paper)
	until(t, "the other device to know that the new key is kept off", func() bool { return desk.Running.HasExcludedKeyOf(travel.Self.Device) })
	for _, space := range []string{"paper", "tips"} {
		if _, err := travel.ReadAll(ctx, testnet.Doc(space+":note"), ""); err == nil {
			t.Errorf("%s is back", space)
		}
	}
}

func TestOneDeviceAfterAnotherIsRetiredFromASourcesSpace(t *testing.T) {
	t.Parallel()
	first, second, third, key := reporterWithSource(t)
	retireLost(t, second, first, key)
	second.Write("tips:note", "later", client.Saved)
	third.AwaitText("tips:note", "later")
	retireLost(t, third, second, key)
	third.Write("tips:note", "last", client.Saved)
}

func TestASourcesUnusedLinkCanBeReplacedOnceItsDeviceIsRetired(t *testing.T) {
	t.Parallel()
	first, second, _, key := reporterWithSource(t)
	_, err := second.InviteSource(t.Context(), client.SourceRequest{Replace: "tips"})
	wantCode(t, err, client.CodeExists)
	retireLost(t, second, first, key)
	second.AwaitText("tips:note", "note")
	must(second.InviteSource(t.Context(), client.SourceRequest{Replace: "tips"}))(t)
}
