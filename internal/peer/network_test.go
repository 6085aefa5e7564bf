package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestAWriteStaysLocalUntilAnotherPeerHasIt(t *testing.T) {
	testnet.Virtual(t, testAWriteStaysLocalUntilAnotherPeerHasIt)
}

func testAWriteStaysLocalUntilAnotherPeerHasIt(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana := testnet.Device(t, "Ana")
	host.Stop()
	newSpace(t, ana, "desk", host)
	written, err := ana.Put(ctx, testnet.Doc("desk:a"), strings.NewReader("offline"), client.WriteOptions{Timeout: time.Nanosecond})
	wantCode(t, err, client.CodeTimeout)
	if status := must(ana.Status(ctx))(t).Spaces[0]; written.State != client.Local || status.Unsaved != 1 || status.State != client.Offline {
		t.Fatalf("the write is %s, and the status %+v", written.State, status)
	}
	host.Start()
	must(ana.Await(ctx, "desk", written.Version, client.WriteOptions{Wait: client.Replicated}))(t)
}

// awaitNames comes before an owner loses its store, since a write can reach a host ahead of its space's name.
func awaitNames(t *testing.T, owner, host *testnet.Peer) {
	t.Helper()
	until(t, "the host to have the spaces' names", func() bool { return host.Running.HasNotesOf(owner.Running) })
}

func TestWipedPeersBecomeWholeAgain(t *testing.T) {
	testnet.Virtual(t, testWipedPeersBecomeWholeAgain)
}

func testWipedPeersBecomeWholeAgain(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 2)
	ana := testnet.Device(t, "Ana", hosts[0])
	befriend(t, ana, testnet.New(t, peer.InitOptions{Name: "Ben"}))
	newSpace(t, ana, "desk")
	written := ana.Write("desk:a", "saved", client.Replicated)
	awaitNames(t, ana, hosts[0])

	ana.Wipe()
	ana.Start().AwaitText("desk:a", "saved")

	hosts[1].Wipe()
	hosts[1].Start()
	until(t, "the wiped host to be seeded", func() bool { return holds(t, hosts[1], written.Blobs[0]) })

	// With nothing left but the identity and one address, the sealed list is the only way back.
	attached := func(s client.Status) bool { return s.Attached }
	ana.AwaitStatus("to attach", attached)
	ana.Stop()
	ana.Start().AwaitStatus("to publish its list, as it does on attaching", attached)
	until(t, "the list to be at a home peer", ana.Running.ListPublished)
	ana.Wipe("spaces.json", "contacts.json")
	ana.Start().AwaitText("desk:a", "saved")
	until(t, "the contact to return", func() bool { return len(must(ana.Contacts(ctx))(t)) == 1 })
}

func TestASecondDeviceFindsThePersonsSpaces(t *testing.T) {
	testnet.Virtual(t, testASecondDeviceFindsThePersonsSpaces)
}

func testASecondDeviceFindsThePersonsSpaces(t *testing.T) {
	host, person := testnet.Community(t, 1)[0], identity.NewRecovery()
	laptop := testnet.New(t, peer.InitOptions{Name: "Ana", Recovery: person}, host).Start()
	newSpace(t, laptop, "desk")
	laptop.Write("desk:a", "from the laptop", client.Saved)
	phone := testnet.New(t, peer.InitOptions{Name: "Ana", Recovery: person}, host).Start()
	phone.AwaitText("desk:a", "from the laptop")
	phone.Write("desk:a", "from the phone", client.Saved)
	laptop.AwaitText("desk:a", "from the phone")
}

func TestDevicesSyncDirectlyWhenTheHostIsGone(t *testing.T) {
	testnet.Virtual(t, testDevicesSyncDirectlyWhenTheHostIsGone)
}

func testDevicesSyncDirectlyWhenTheHostIsGone(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo")
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Write)
	ana.Share(cleo, "desk", client.Write)
	ben.AwaitIntroduction(cleo, "desk")
	host.Stop()
	ana.Stop()
	ben.Write("desk:a", "no host", client.Saved)
	cleo.AwaitText("desk:a", "no host")
}

func TestDevicesThatCannotListenAreSpliced(t *testing.T) {
	testnet.Virtual(t, testDevicesThatCannotListenAreSpliced)
}

func testDevicesThatCannotListenAreSpliced(t *testing.T) {
	relay := testnet.Community(t, 1)[0]
	var devices []*testnet.Peer
	for _, name := range []string{"Ana", "Ben"} {
		device := testnet.New(t, peer.InitOptions{Name: name}, relay)
		device.Config.Listen = peer.Off
		device.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
		devices = append(devices, device)
	}
	ana, ben := devices[0], devices[1]
	must(ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	ana.Share(ben, "desk", client.Read)
	ana.Write("desk:a", "through the relay", client.Saved)
	ben.AwaitText("desk:a", "through the relay")
	if blobs := must(relay.Blobs(t.Context()))(t); len(blobs) != 0 {
		t.Errorf("the relay holds %v", blobs)
	}
}

func TestAHostThatStaysDeadIsReplaced(t *testing.T) {
	testnet.Virtual(t, testAHostThatStaysDeadIsReplaced)
}

func testAHostThatStaysDeadIsReplaced(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 4, 200*time.Millisecond)
	ana := testnet.New(t, peer.InitOptions{Name: "Ana", Recovery: anasKey}, peers...)
	ana.Start()
	space := newSpace(t, ana, "desk")
	isHost := func(p *testnet.Peer) bool { return slices.Contains(space.Hosts, p.Self.Device) }
	dead, spare := peers[slices.IndexFunc(peers, isHost)], peers[slices.IndexFunc(peers, func(p *testnet.Peer) bool { return !isHost(p) })]
	newSpace(t, ana, "pinned", dead)
	written := ana.Write("desk:a", "text", client.Replicated)

	dead.Stop()
	until(t, "the host to be replaced", func() bool {
		hosts := must(ana.Hosts(ctx, "desk"))(t)
		return len(hosts) == 3 && !slices.ContainsFunc(hosts, func(h client.Host) bool { return h.Device == dead.Self.Device })
	})
	until(t, "the new host to be seeded", func() bool { return holds(t, spare, written.Blobs[0]) })
	if hosts := must(ana.Hosts(ctx, "pinned"))(t); len(hosts) != 1 || hosts[0].Device != dead.Self.Device {
		t.Errorf("hosts that were named by hand became %+v", hosts)
	}

	if hosts := must(ana.AddHost(ctx, "pinned", spare.Running.Self.Address()))(t); !slices.ContainsFunc(hosts, func(h client.Host) bool { return h.Joining }) {
		t.Errorf("a dead host has seated another: %+v", hosts)
	}
	abandon := client.AbandonRequest{Space: "pinned", Hosts: []string{dead.Self.Card}, AcceptCost: true, Recovery: string(anasKey.Marshal())}
	if hosts := must(ana.AbandonHosts(ctx, abandon))(t); len(hosts) != 1 || hosts[0].Device != spare.Self.Device {
		t.Errorf("the hosts are %+v", hosts)
	}
	ana.Write("pinned:a", "text", client.Replicated)
}

func TestAnOperatorChoosesWhomToHostFor(t *testing.T) {
	testnet.Virtual(t, testAnOperatorChoosesWhomToHostFor)
}

func testAnOperatorChoosesWhomToHostFor(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, eve := testnet.Device(t, "Ana", host), testnet.Device(t, "Eve", host)
	policy := client.Policy{Restricted: true, HostFor: []string{ana.Self.Card}, SpaceQuota: 200 << 10}
	if got := must(host.SetSettings(ctx, client.Settings{Policy: policy}))(t); !slices.Equal(got.Policy.HostFor, []string{ana.Self.Person}) {
		t.Fatalf("the policy is %+v", got.Policy)
	}
	if space := newSpace(t, eve, "chosen"); len(space.Hosts) != 0 {
		t.Errorf("placement picked a host that refuses: %v", space.Hosts)
	}
	hasProblem := func(words string) func(client.Status) bool {
		return func(s client.Status) bool {
			return slices.ContainsFunc(s.Spaces, func(s client.SpaceStatus) bool { return strings.Contains(strings.Join(s.Problems, ";"), words) })
		}
	}
	refusedSpace(t, eve, "named", host)
	eve.AwaitStatus("to be told of the refusal", hasProblem("does not accept"))

	newSpace(t, ana, "desk")
	ana.Write("desk:small", "fits", client.Saved)
	large := ana.Write("desk:large", string(noise(1<<20)), client.Local)
	ana.AwaitStatus("to be told of the quota", hasProblem("no room"))
	if doc := must(ana.Stat(ctx, testnet.Doc("desk:large")))(t); doc.State != client.Local {
		t.Errorf("a write beyond the quota is %s", doc.State)
	}
	must(host.SetSettings(ctx, client.Settings{}))(t)
	must(ana.Await(ctx, "desk", large.Version, client.WriteOptions{}))(t)
}

func TestAHomeRemembersItsAddressAndRunsOnePeer(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	_, err := peer.Start(t.Context(), host.Config)
	wantCode(t, err, client.CodeExists)
	card := host.Self.Card
	host.Stop()
	if offline := must(peer.Identify(host.Config.Home))(t); offline.Card != card {
		t.Error("the card differs while the peer is stopped")
	}
	host.Config.Listen = ""
	if host.Start().Self.Card != card {
		t.Error("the card changed with a restart")
	}
}

func TestHostsThatWereNeverIntroducedBothGetTheWrite(t *testing.T) {
	testnet.Virtual(t, testHostsThatWereNeverIntroducedBothGetTheWrite)
}

func testHostsThatWereNeverIntroducedBothGetTheWrite(t *testing.T) {
	first, second := testnet.Community(t, 1)[0], testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", first, second)
	ana.Write("desk:a", "the owner's", client.Replicated)
	ana.Share(ben, "desk", client.Write)
	ana.Stop()
	written := ben.Write("desk:b", "a member's", client.Replicated)
	if !holds(t, first, written.Blobs[0]) || !holds(t, second, written.Blobs[0]) {
		t.Error("a replicated write is not on both hosts")
	}
}

func TestHostsAreFoundLater(t *testing.T) {
	testnet.Virtual(t, testHostsAreFoundLater)
}

func testHostsAreFoundLater(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 4)
	ana := testnet.Device(t, "Ana")
	if space := newSpace(t, ana, "desk"); len(space.Hosts) != 0 {
		t.Fatalf("with no community peer known, the hosts are %v", space.Hosts)
	}
	ana.Stop()
	ana.Config.Peers, ana.Config.ReviewEvery = []string{peers[0].Self.Card}, 50*time.Millisecond
	ana.Start()
	until(t, "three hosts", func() bool { return len(must(ana.Hosts(ctx, "desk"))(t)) == 3 })
}
