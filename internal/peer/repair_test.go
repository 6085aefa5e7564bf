package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// eagerPeer starts a community peer that looks at its spaces often, and replaces a host that has been down for so long.
func eagerPeer(t *testing.T, replaceAfter time.Duration, network ...*testnet.Peer) *testnet.Peer {
	p := testnet.New(t, peer.InitOptions{Community: true}, network...)
	p.Config.ReviewEvery, p.Config.ReplaceAfter = 600*time.Millisecond, replaceAfter
	return p.Start()
}

func eagerCommunity(t *testing.T, n int, replaceAfter time.Duration) (peers []*testnet.Peer) {
	t.Helper()
	for range n {
		peers = append(peers, eagerPeer(t, replaceAfter, peers[:min(1, len(peers))]...))
	}
	for _, p := range peers {
		p.AwaitStatus("to know every community peer", func(s client.Status) bool { return s.Directory >= n })
	}
	return peers
}

// hostsIn returns those of some peers that are among a space's hosts.
func hostsIn(space client.Space, peers []*testnet.Peer) []*testnet.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p *testnet.Peer) bool { return !slices.Contains(space.Hosts, p.Self.Device) })
}

// awaitReplaced waits until a host says that a space has three hosts again, without one that has gone.
func awaitReplaced(t *testing.T, at *testnet.Peer, space string, gone *testnet.Peer) {
	t.Helper()
	until(t, "the host to be replaced", func() bool {
		hosts, err := at.Hosts(t.Context(), space)
		return err == nil && len(hosts) == 3 && !slices.ContainsFunc(hosts, func(h client.Host) bool { return h.Device == gone.Self.Device })
	})
}

func TestADrainMovesWhatItCanAndSaysWhenItIsSafe(t *testing.T) {
	testnet.Virtual(t, testADrainMovesWhatItCanAndSaysWhenItIsSafe)
}

func testADrainMovesWhatItCanAndSaysWhenItIsSafe(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 4, time.Hour)
	ana := testnet.Device(t, "Ana", peers...)
	space := newSpace(t, ana, "desk")
	hosts := hostsIn(space, peers)
	leaving := hosts[0]
	named := newSpace(t, ana, "named", leaving, hosts[1])
	written := ana.Write("desk:a", "text", client.Replicated)
	ana.Write("named:a", "text", client.Replicated)
	_, err := ana.SetDrain(ctx, client.DrainRequest{})
	wantCode(t, err, client.CodeInvalid)
	ana.Stop()

	if began := must(leaving.SetDrain(ctx, client.DrainRequest{}))(t); began.Safe || !began.Draining || began.Spaces != 2 {
		t.Errorf("at the start: %+v", began)
	}
	awaitReplaced(t, hosts[1], space.Space, leaving)
	until(t, "only the space that named the peer to be left", func() bool { return must(leaving.Drain(ctx))(t).Spaces == 1 })
	if left := must(leaving.Drain(ctx))(t); left.Safe || len(left.Stuck) != 1 || left.Stuck[0].Space != named.Space || !strings.Contains(left.Stuck[0].Reason, "only an owner") {
		t.Errorf("with a space that named the peer: %+v", left)
	}
	for _, p := range peers {
		if holds(t, p, written.Blobs[0]) == (p == leaving) {
			t.Errorf("the write is on the wrong peers")
		}
	}

	must(ana.Start().AutoHosts(ctx, "named"))(t)
	until(t, "the drain to end", func() bool { return must(leaving.Drain(ctx))(t).Safe })
	if must(leaving.SetDrain(ctx, client.DrainRequest{Cancel: true}))(t).Safe {
		t.Error("a peer that hosts again is called safe to switch off")
	}
}

func TestAnOwnerFindsItsSpaceThroughAMemberAfterEveryHostHasBeenReplaced(t *testing.T) {
	testnet.Virtual(t, testAnOwnerFindsItsSpaceThroughAMemberAfterEveryHostHasBeenReplaced)
}

func testAnOwnerFindsItsSpaceThroughAMemberAfterEveryHostHasBeenReplaced(t *testing.T) {
	peers := eagerCommunity(t, 7, 200*time.Millisecond)
	ana := testnet.Device(t, "Ana", peers...)
	space := newSpace(t, ana, "desk")
	ben := testnet.Device(t, "Ben", peers...)
	ana.Share(ben, "desk", client.Write)
	ben.Write("desk:a", "first", client.Replicated)
	ana.Stop()

	for _, gone := range hostsIn(space, peers) {
		gone.Stop()
		awaitReplaced(t, ben, "desk", gone)
		ben.Write("desk:a", "after "+gone.Self.Device, client.Replicated)
	}
	ben.Write("desk:b", "last", client.Replicated)
	ana.Start().AwaitText("desk:b", "last")
	ana.Write("desk:c", "the owner is back", client.Replicated)
}

func TestItTakesTwoMembersToExpelAThirdWhoseSpacesThenMove(t *testing.T) {
	testnet.Virtual(t, testItTakesTwoMembersToExpelAThirdWhoseSpacesThenMove)
}

func testItTakesTwoMembersToExpelAThirdWhoseSpacesThenMove(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 4, time.Hour)
	ana := testnet.Device(t, "Ana", peers...)
	space := newSpace(t, ana, "desk")
	written := ana.Write("desk:a", "text", client.Replicated)
	ana.Stop()
	hosts := hostsIn(space, peers)
	out, first, second := hosts[0], hosts[1], hosts[2]
	stateAt := func(p *testnet.Peer) client.NetworkPeer {
		all := must(p.Network(ctx))(t).Peers
		return all[slices.IndexFunc(all, func(p client.NetworkPeer) bool { return p.Device == out.Self.Device })]
	}

	_, err := first.ExpelPeer(ctx, first.Self.Card)
	wantCode(t, err, client.CodeInvalid)
	_, err = first.ExpelPeer(ctx, "nobody")
	wantCode(t, err, client.CodeNotFound)
	for range 2 {
		if got := must(first.ExpelPeer(ctx, out.Self.Card))(t); got.State != client.PeerUp || got.Against != 1 {
			t.Fatalf("after one member's signature: %+v", got)
		}
	}
	until(t, "the signature to spread", func() bool { return stateAt(second).Against == 1 })
	if got := must(second.ExpelPeer(ctx, out.Self.Device))(t); got.State != client.PeerExpelled {
		t.Fatalf("after two: %+v", got)
	}
	awaitReplaced(t, first, space.Space, out)
	until(t, "the expelled peer to give up its copy", func() bool { return !holds(t, out, written.Blobs[0]) })
	out.AwaitStatus("to say that it is expelled", func(s client.Status) bool { return strings.Contains(strings.Join(s.Problems, ";"), "expelled") })
	_, err = out.ExpelPeer(ctx, first.Self.Card)
	wantCode(t, err, client.CodeInvalid)

	// The other two hosts can replace the expelled one before the second signature has come here.
	until(t, "the expulsion to spread", func() bool { return stateAt(first).State == client.PeerExpelled })
	for _, p := range peers { // So that none can tell it again.
		p.Stop()
	}
	if first.Start(); stateAt(first).State != client.PeerExpelled {
		t.Error("a restart undid the expulsion")
	}
	_, err = first.AdmitPeer(ctx, out.Self.Card)
	wantCode(t, err, client.CodeInvalid)
}

func TestAHostThatAnOwnerRemovesIsNotReplacedUntilTheyAsk(t *testing.T) {
	testnet.Virtual(t, testAHostThatAnOwnerRemovesIsNotReplacedUntilTheyAsk)
}

func testAHostThatAnOwnerRemovesIsNotReplacedUntilTheyAsk(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 4, 200*time.Millisecond)
	ana := testnet.Device(t, "Ana", peers...)
	space := newSpace(t, ana, "desk")
	ana.Write("desk:a", "text", client.Replicated)
	hosts := hostsIn(space, peers)
	must(ana.RemoveHost(ctx, "desk", hosts[0].Self.Card))(t)
	until(t, "a host to know that only an owner can replace it", func() bool {
		stuck := must(hosts[1].Drain(ctx))(t).Stuck
		return len(stuck) == 1 && strings.Contains(stuck[0].Reason, "only an owner")
	})
	must(ana.AutoHosts(ctx, "desk"))(t)
	awaitReplaced(t, hosts[1], space.Space, hosts[0])
}

func TestASourcesSpaceLetsItsHostsChooseOnlyPeersThatItsOwnerDid(t *testing.T) {
	testnet.Virtual(t, testASourcesSpaceLetsItsHostsChooseOnlyPeersThatItsOwnerDid)
}

func testASourcesSpaceLetsItsHostsChooseOnlyPeersThatItsOwnerDid(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 10, time.Hour)
	ana := testnet.Device(t, "Ana", peers...)
	everyday := newSpace(t, ana, "desk")
	invited := must(ana.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	spaces := must(ana.Spaces(ctx))(t)
	hosts := hostsIn(spaces[slices.IndexFunc(spaces, func(s client.Space) bool { return s.Space == invited.Space })], peers)

	for _, leaving := range hosts[:2] {
		must(leaving.SetDrain(ctx, client.DrainRequest{}))(t)
		awaitReplaced(t, hosts[2], invited.Space, leaving)
	}
	for _, host := range must(hosts[2].Hosts(ctx, invited.Space))(t) {
		if slices.Contains(everyday.Hosts, host.Device) {
			t.Error("the source's space moved to a host of the reporter's everyday space")
		}
	}
}

func TestASpaceFromBeforePoliciesShedsItsExtraHostsOnlyWhenAsked(t *testing.T) {
	testnet.Virtual(t, testASpaceFromBeforePoliciesShedsItsExtraHostsOnlyWhenAsked)
}

func testASpaceFromBeforePoliciesShedsItsExtraHostsOnlyWhenAsked(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 5, time.Hour)
	ana := testnet.Device(t, "Ana", peers...)
	old, named := newSpace(t, ana, "old", peers...), newSpace(t, ana, "named", peers...)
	if err := ana.Running.Hosting.ChooseHostsByHand(must(authority.ParseSpaceID(old.Space))(t), false); err != nil { // It writes only the note.
		t.Fatal(err)
	}
	ana.Write("old:a", "text", client.Replicated)
	ana.Write("named:a", "text", client.Replicated)
	var policy authority.Policy
	until(t, "the space to have a policy", func() bool {
		ana.Running.ReviewHosts(ctx)
		_ = ana.Running.Hosting.Node.Graph(must(authority.ParseSpaceID(old.Space))(t), func(g *authority.Graph) { policy = g.Policy() })
		return policy.InForce()
	})
	if len(policy.Replaceable) > 0 {
		t.Errorf("%d hosts that were named may be replaced", len(policy.Replaceable))
	}
	must(ana.AutoHosts(ctx, "old"))(t)
	until(t, "the space to have three hosts", func() bool {
		ana.Running.ReviewHosts(ctx)
		return len(must(ana.Hosts(ctx, "old"))(t)) == 3
	})
	if hosts := must(ana.Hosts(ctx, named.Space))(t); len(hosts) != len(peers) {
		t.Errorf("a space whose hosts were named has %d left", len(hosts))
	}
}
