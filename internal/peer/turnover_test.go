package peer_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestAnOwnerRecoversASpaceWhoseHostsHaveAllChangedWithNobodyOnline(t *testing.T) {
	testnet.Virtual(t, testAnOwnerRecoversASpaceWhoseHostsHaveAllChangedWithNobodyOnline)
}

func testAnOwnerRecoversASpaceWhoseHostsHaveAllChangedWithNobodyOnline(t *testing.T) {
	ctx, peers, key := t.Context(), eagerCommunity(t, 7, 200*time.Millisecond), identity.NewRecovery()
	ana, lost := testnet.Device(t, "Ana", peers...), testnet.New(t, peer.InitOptions{Name: "Ben", Recovery: key}, peers...).Start()
	lost.AwaitStatus("to know every community peer", func(s client.Status) bool { return s.Directory == len(peers) })
	space := newSpace(t, lost, "desk")
	lost.Share(ana, "desk", client.Write)
	lost.Write("desk:story", "the story", client.Replicated)
	lost.Running.AwaitWayBack(ctx, testnet.Patience)
	lost.Stop()
	for _, gone := range hostsIn(space, peers) {
		must(gone.SetDrain(ctx, client.DrainRequest{}))(t)
		until(t, "the drain to end", func() bool { return must(gone.Drain(ctx))(t).Safe })
		awaitReplaced(t, ana, space.Space, gone)
		gone.Stop()
	}
	ana.Stop()

	again := testnet.New(t, peer.InitOptions{Recovery: key}, peers...)
	again.Config.ReviewEvery = 600 * time.Millisecond
	must(again.Start().Recover(ctx, client.RecoveryRequest{Recovery: string(key.Marshal()), Timeout: client.Duration(testnet.Patience)}))(t)
	again.AwaitText("desk:story", "the story")
}

func TestASourceWithNoRecordsFindsItsSpaceAfterEveryHostHasChanged(t *testing.T) {
	testnet.Virtual(t, testASourceWithNoRecordsFindsItsSpaceAfterEveryHostHasChanged)
}

func testASourceWithNoRecordsFindsItsSpaceAfterEveryHostHasChanged(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 7, 200*time.Millisecond)
	rita := testnet.Device(t, "Rita", peers...)
	invited := must(rita.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	source := testnet.New(t, peer.InitOptions{Source: true}, peers...)
	source.Config.ReviewEvery = 600 * time.Millisecond
	must(source.Start().JoinWith(ctx, client.JoinRequest{Link: invited.Link, Timeout: client.Duration(testnet.Patience)}))(t)
	source.Write(invited.Space+":ledger", "the ledger", client.Replicated)
	source.Running.AwaitWayBack(ctx, testnet.Patience)
	source.Wipe("spaces.json")
	spaces := must(rita.Spaces(ctx))(t)
	for _, gone := range hostsIn(spaces[slices.IndexFunc(spaces, func(s client.Space) bool { return s.Space == invited.Space })], peers) {
		must(gone.SetDrain(ctx, client.DrainRequest{}))(t)
		until(t, "the drain to end", func() bool { return must(gone.Drain(ctx))(t).Safe })
		awaitReplaced(t, rita, invited.Space, gone)
		gone.Stop()
	}
	rita.Stop()
	source.Start().AwaitText(invited.Space+":ledger", "the ledger")
}

func TestARestoredHostTakesBackItsSpacesThoughItHostsOnlyForOthersNow(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	ana, host := testnet.Device(t, "Ana", hosts...), hosts[0]
	newSpace(t, ana, "desk", hosts...)
	written := ana.Write("desk:a", "text", client.Replicated)
	settings := must(host.Settings(ctx))(t)
	settings.Policy.Restricted, settings.Policy.HostFor = true, []string{hosts[1].Self.Card}
	must(host.SetSettings(ctx, settings))(t)
	host.Wipe()
	host.Start()
	until(t, "the space to come back", func() bool { return holds(t, host, written.Blobs[0]) })
}

func TestADrainSaysSoIfNoSpareWillHostForTheOwner(t *testing.T) {
	testnet.Virtual(t, testADrainSaysSoIfNoSpareWillHostForTheOwner)
}

func testADrainSaysSoIfNoSpareWillHostForTheOwner(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 4, time.Hour)
	ana := testnet.Device(t, "Ana", peers...)
	hosts := hostsIn(newSpace(t, ana, "desk"), peers)
	ana.Write("desk:a", "text", client.Replicated)
	spare := peers[slices.IndexFunc(peers, func(p *testnet.Peer) bool { return !slices.Contains(hosts, p) })]
	settings := must(spare.Settings(ctx))(t)
	settings.Policy.Refuse = []string{ana.Self.Card}
	must(spare.SetSettings(ctx, settings))(t)
	must(hosts[0].SetDrain(ctx, client.DrainRequest{}))(t)
	until(t, "the drain to give its reason", func() bool {
		return slices.ContainsFunc(must(hosts[0].Drain(ctx))(t).Stuck, func(s client.StuckSpace) bool { return strings.Contains(s.Reason, "no other community peer") })
	})
}

func TestTheLastPeerIsNotSafeToSwitchOffWhileItHasSomeonesMail(t *testing.T) {
	testnet.Virtual(t, testTheLastPeerIsNotSafeToSwitchOffWhileItHasSomeonesMail)
}

func testTheLastPeerIsNotSafeToSwitchOffWhileItHasSomeonesMail(t *testing.T) {
	ctx, last := t.Context(), testnet.Community(t, 1)[0]
	testnet.Device(t, "Ana", last).Running.AwaitWayBack(ctx, time.Second)
	must(last.SetDrain(ctx, client.DrainRequest{}))(t)
	until(t, "the drain to say that mail is stuck", func() bool {
		left := must(last.Drain(ctx))(t)
		return !left.Safe && left.StuckMailboxes == 1
	})
}

func TestASpaceThatIsLeftWithTooFewHostsIsShortOfACopy(t *testing.T) {
	testnet.Virtual(t, testASpaceThatIsLeftWithTooFewHostsIsShortOfACopy)
}

func testASpaceThatIsLeftWithTooFewHostsIsShortOfACopy(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 3, time.Hour)
	ana := testnet.Device(t, "Ana", peers...)
	newSpace(t, ana, "desk")
	ana.Write("desk:a", "text", client.Replicated)
	for _, p := range peers[:2] {
		must(p.ExpelPeer(ctx, peers[2].Self.Card))(t)
	}
	until(t, "the expelled host to be dismissed", func() bool { return len(must(peers[0].Hosts(ctx, must(ana.Spaces(ctx))(t)[0].Space))(t)) == 2 })
	if short := peers[0].Running.Monitor.Own().ShortOfCopies; short != 1 {
		t.Errorf("%d spaces are short of a copy", short)
	}
}

func TestAHostThatHasLostItsStoreIsNotSafeToSwitchOff(t *testing.T) {
	testnet.Virtual(t, testAHostThatHasLostItsStoreIsNotSafeToSwitchOff)
}

func testAHostThatHasLostItsStoreIsNotSafeToSwitchOff(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 2)
	ana, host := testnet.Device(t, "Ana", peers...), peers[0]
	space := newSpace(t, ana, "desk", host).Space
	ana.Write("desk:a", "text", client.Saved)
	until(t, "the host to note the space", func() bool { return len(host.Running.Operator.Home.Settings.Get().Hosted) == 1 })
	ana.Stop()
	host.Stop()
	if err := os.RemoveAll(peer.StoreDir(host.Config.Home)); err != nil {
		t.Fatal(err)
	}
	if left := must(host.Start().SetDrain(ctx, client.DrainRequest{}))(t); left.Safe || len(left.Stuck) != 1 || left.Stuck[0].Space != space {
		t.Errorf("with no store: %+v", left)
	}
	ana.Start()
	until(t, "the space to be back", func() bool {
		return slices.ContainsFunc(must(host.Drain(ctx))(t).Stuck, func(s client.StuckSpace) bool { return strings.Contains(s.Reason, "only an owner") })
	})
}

func TestAHostThatDeclinesItsOwnSpaceIsNotSafeToSwitchOff(t *testing.T) {
	testnet.Virtual(t, testAHostThatDeclinesItsOwnSpaceIsNotSafeToSwitchOff)
}

func testAHostThatDeclinesItsOwnSpaceIsNotSafeToSwitchOff(t *testing.T) {
	for _, named := range []int{1, 3} {
		ctx, peers := t.Context(), testnet.Community(t, 3)
		ana, host := testnet.Device(t, "Ana", peers...), peers[0]
		space := newSpace(t, ana, "desk", peers[:named]...).Space
		written := ana.Write("desk:a", "text", client.Replicated)
		setPolicy := func(policy client.Policy) { must(host.SetSettings(ctx, client.Settings{Policy: policy}))(t) }
		setPolicy(client.Policy{Restricted: true})
		restoreOlderThanItsSpaces(t, host)
		host.Start()
		until(t, "the drain to name the space", func() bool {
			left := must(host.Drain(ctx))(t)
			return !left.Safe && len(left.Stuck) == 1 && left.Stuck[0].Space == space && strings.Contains(left.Stuck[0].Reason, "declines it")
		})
		if named == 1 {
			setPolicy(client.Policy{})
			until(t, "the space to come back", func() bool { return holds(t, host, written.Blobs[0]) })
			continue
		}
		must(ana.RemoveHost(ctx, "desk", host.Self.Device))(t)
		until(t, "the drain to let the space go", func() bool { return must(host.Drain(ctx))(t).Spaces == 0 })
	}
}

func TestARestoredHostNamesTheAdminsDeviceThatItWaitsFor(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana := testnet.Device(t, "Ana", host)
	newSpace(t, ana, "desk", host)
	ana.Write("desk:a", "text", client.Replicated)
	ana.Stop()
	host.Stop()
	if err := os.Remove(filepath.Join(peer.StoreDir(host.Config.Home), "control")); err != nil {
		t.Fatal(err)
	}
	host.Start()
	until(t, "status to name the device", func() bool {
		return slices.ContainsFunc(must(host.Status(ctx))(t).Spaces, func(s client.SpaceStatus) bool {
			return strings.Contains(strings.Join(s.Problems, "\n"), "out of reach: "+ana.Self.Device[:12])
		})
	})
}

// restoreOlderThanItsSpaces leaves a host stopped, with no store and no list of what it hosted.
func restoreOlderThanItsSpaces(t *testing.T, host *testnet.Peer) {
	t.Helper()
	host.Wipe()
	path := filepath.Join(host.Config.Home, "settings.json")
	var settings map[string]json.RawMessage
	if err := json.Unmarshal(must(os.ReadFile(path))(t), &settings); err != nil {
		t.Fatal(err)
	}
	delete(settings, "hosted")
	if err := os.WriteFile(path, must(json.Marshal(settings))(t), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestADrainAfterARestoreTakesItsSpacesBackAndAsksTheOperator(t *testing.T) {
	t.Parallel()
	ctx, peers := t.Context(), testnet.Community(t, 3)
	ana, host := testnet.Device(t, "Ana", peers...), peers[2]
	newSpace(t, ana, "desk", host)
	written := ana.Write("desk:a", "text", client.Replicated)
	if must(host.Drain(ctx))(t).Restored {
		t.Fatal("a new peer takes itself for a restored one")
	}
	ana.Stop()
	restoreOlderThanItsSpaces(t, host)
	must(host.Start().SetDrain(ctx, client.DrainRequest{}))(t)
	host.Stop()
	host.Start()
	emptyAndUnsafe := func() bool {
		left := must(host.Drain(ctx))(t)
		if left.Safe {
			t.Fatal("it is called safe")
		}
		return left.Spaces+left.Mailboxes == 0
	}
	until(t, "the mail to move", emptyAndUnsafe)
	ana.Start()
	until(t, "the space to come back", func() bool { return holds(t, host, written.Blobs[0]) })
	must(ana.AddHost(ctx, "desk", peers[0].Self.Card))(t)
	must(ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: host.Self.Device, Waiting: patiently}))(t)
	until(t, "the space to move", emptyAndUnsafe)
	must(host.SetDrain(ctx, client.DrainRequest{AllBack: true}))(t)
	until(t, "it to be safe", func() bool { return must(host.Drain(ctx))(t).Safe })
}
