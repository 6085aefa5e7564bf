package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// rent has each operator name the provider of one letter, and waits until all know of that.
func rent(t *testing.T, peers []*testnet.Peer, letters string) {
	t.Helper()
	for i, p := range peers {
		must(p.SetSettings(t.Context(), client.Settings{Policy: client.Policy{Provider: strings.ToUpper(letters[i : i+1])}}))(t)
	}
	for _, p := range peers {
		until(t, "every provider to be known", func() bool {
			return !slices.ContainsFunc(must(p.Network(t.Context()))(t).Peers, func(p client.NetworkPeer) bool { return p.Provider == "" })
		})
	}
}

func TestChosenHostsAreAtSeveralProvidersAndOthersAreWarnedOf(t *testing.T) {
	testnet.Virtual(t, testChosenHostsAreAtSeveralProvidersAndOthersAreWarnedOf)
}

func testChosenHostsAreAtSeveralProvidersAndOthersAreWarnedOf(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 5)
	_, err := peers[0].SetSettings(ctx, client.Settings{Policy: client.Policy{Provider: "two words"}})
	wantCode(t, err, client.CodeInvalid)
	rent(t, peers, "aaabc")
	ana := testnet.Device(t, "Ana", peers...)
	newSpace(t, ana, "chosen")
	newSpace(t, ana, "most", peers[0], peers[1], peers[3])
	newSpace(t, ana, "all", peers[:3]...)
	for space, want := range map[string]bool{"chosen": false, "most": true, "all": true} {
		if hosts := must(ana.Hosts(ctx, space))(t); slices.ContainsFunc(hosts, func(h client.Host) bool { return h.Crowded }) != want {
			t.Errorf("%s has %+v", space, hosts)
		}
	}
	want := []client.Provider{{Name: "a", Peers: 3, Spaces: 3, WouldPause: 2, WouldLoseAll: 1}, {Name: "b", Peers: 1, Spaces: 2}, {Name: "c", Peers: 1, Spaces: 1}}
	until(t, "each space to be counted once", func() bool { return slices.Equal(must(peers[4].NetworkHealth(ctx))(t).Providers, want) })
}

func TestTwoOperatorsWriteOffAProviderAndItsSpacesMove(t *testing.T) {
	testnet.Virtual(t, testTwoOperatorsWriteOffAProviderAndItsSpacesMove)
}

func testTwoOperatorsWriteOffAProviderAndItsSpacesMove(t *testing.T) {
	slow.Test(t)
	ctx, peers := t.Context(), eagerCommunity(t, 3, time.Hour)
	rent(t, peers, "abc")
	ana := testnet.Device(t, "Ana", peers...)
	space := newSpace(t, ana, "desk")
	written := ana.Write("desk:a", "text", client.Replicated)
	_, err := ana.WriteOff(ctx, "c")
	wantCode(t, err, client.CodeInvalid)
	_, err = peers[0].WriteOff(ctx, "c")
	wantCode(t, err, client.CodeNotFound)
	ana.Stop()
	peers[2].Stop()
	spare := eagerPeer(t, time.Hour, peers[0])

	for i, want := range []client.NetworkPeerState{client.PeerDown, client.PeerWrittenOff} {
		until(t, "the signature to count", func() bool {
			got, err := peers[i].WriteOff(ctx, "C")
			return err == nil && len(got) == 1 && got[0].State == want && got[0].GivenUpBy == i+1
		})
	}
	awaitReplaced(t, peers[0], space.Space, peers[2])
	if !holds(t, spare, written.Blobs[0]) {
		t.Error("the new host lacks the write")
	}
}

func TestOneCommandGivesASpaceNewHostsWhichItsMembersFill(t *testing.T) {
	for name, lost := range map[string]int{"most": 2, "all": 3} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			ctx, peers, key := t.Context(), testnet.Community(t, 6), identity.NewRecovery()
			ana, ben := testnet.New(t, peer.InitOptions{Name: "Ana", Recovery: key}, peers...).Start(), testnet.Device(t, "Ben", peers...)
			ana.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
			gone := hostsIn(newSpace(t, ana, "desk"), peers)[:lost]
			ana.Share(ben, "desk", client.Write)
			ana.Write("desk:a", "hers", client.Replicated)
			ben.AwaitText("desk:a", "hers")
			ana.Stop()
			ben.Write("desk:b", "his", client.Replicated)
			ben.Stop()
			for _, p := range gone {
				p.Stop()
			}

			req := client.ReplaceHostsRequest{Space: "desk", Recovery: string(key.Marshal())}
			_, err := ana.Start().ReplaceHosts(ctx, req)
			wantCode(t, err, client.CodeInvalid)
			_, err = ana.ReplaceHosts(ctx, client.ReplaceHostsRequest{Space: "desk", AcceptCost: true})
			wantCode(t, err, client.CodeForbidden)
			req.AcceptCost = true
			if hosts := must(ana.ReplaceHosts(ctx, req))(t); len(hosts) != 3 {
				t.Fatalf("the hosts are %+v", hosts)
			}
			ana.Write("desk:c", "later", client.Replicated)
			ben.Config.ReviewEvery = 600 * time.Millisecond
			ben.Start().AwaitText("desk:c", "later")
			ana.AwaitText("desk:b", "his")

			ana.Stop()
			_, err = ana.Start().ReplaceHosts(ctx, req)
			wantCode(t, err, client.CodeConflict)
		})
	}
}

func TestAnOwnerWhoReachesNobodyGivesUpNoHost(t *testing.T) {
	testnet.Virtual(t, testAnOwnerWhoReachesNobodyGivesUpNoHost)
}

func testAnOwnerWhoReachesNobodyGivesUpNoHost(t *testing.T) {
	hosts, ana, _ := hostedDesk(t)
	for _, p := range hosts {
		p.Stop()
	}
	ana.Stop()
	_, err := ana.Start().ReplaceHosts(t.Context(), client.ReplaceHostsRequest{Space: "desk", AcceptCost: true, Recovery: string(anasKey.Marshal())})
	if wantCode(t, err, client.CodeUnavailable); len(must(ana.Hosts(t.Context(), "desk"))(t)) != len(hosts) {
		t.Error("the hosts changed")
	}
}
