package peer_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/ui/cluster"
	"harborline/tools/testnet"
)

func TestASourcesSpaceFollowsTheOnlyCommunityPeerToItsNewAddress(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	rita := testnet.Device(t, "Rita", host)
	invited := must(rita.InviteSource(ctx, client.SourceRequest{Name: "tips"}))(t)
	rita.Write("tips:welcome", "welcome", client.Replicated)
	rita.Stop()
	host.Stop()
	host.Config.Listen = must(cluster.FreeAddress())(t)
	host.Config.Advertise = host.Config.Listen
	card := host.Start().Self.Card

	rita.Config.Peers, rita.Config.ReviewEvery = []string{card}, 100*time.Millisecond
	rita.Start().Write("tips:question", "who signed it?", client.Replicated)

	visit := peer.Visit{Link: invited.Link, Peers: []string{card}, Device: identity.NewDevice(identity.NewRecovery()), First: true}
	source := must(peer.StartSource(ctx, filepath.Join(t.TempDir(), "visit"), visit))(t)
	defer source.Close()
	until(t, "the source to reach the network", source.Self.Registered.Load)
	must(source.JoinReporter(ctx, testnet.Patience))(t)
}

func TestAHostThatWasDownFindsTheHostsThatWereNamedInItsPlace(t *testing.T) {
	testnet.Virtual(t, testAHostThatWasDownFindsTheHostsThatWereNamedInItsPlace)
}

func testAHostThatWasDownFindsTheHostsThatWereNamedInItsPlace(t *testing.T) {
	ctx, hosts := t.Context(), eagerCommunity(t, 5, time.Hour)
	old, next := hosts[:3], hosts[3:]
	ana := testnet.Device(t, "Ana", hosts...)
	newSpace(t, ana, "desk", old...)
	ana.Write("desk:a", "text", client.Replicated)
	old[0].Stop()
	remove := func(host *testnet.Peer) {
		must(ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: host.Self.Card, Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}))(t)
	}
	remove(old[0])
	for _, host := range next {
		must(ana.AddHost(ctx, "desk", host.Self.Card))(t)
		host.AwaitStatus("to catch up", func(s client.Status) bool { return len(s.Spaces) == 1 && s.Spaces[0].State == client.InSync })
	}
	for _, host := range old[1:] {
		remove(host)
		host.Stop()
	}
	old[0].Start()
	until(t, "it to hand over", func() bool {
		return len(must(old[0].Blobs(ctx))(t)) == 0 && !must(old[0].Status(ctx))(t).Spaces[0].Needed
	})
}

func TestARemovedDeviceFindsANamedHostThatItDealsWithAnyway(t *testing.T) {
	testnet.Virtual(t, testARemovedDeviceFindsANamedHostThatItDealsWithAnyway)
}

func testARemovedDeviceFindsANamedHostThatItDealsWithAnyway(t *testing.T) {
	ctx, hosts := t.Context(), eagerCommunity(t, 2, time.Hour) // Both are his home peers.
	ana, ben := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Ben", hosts...)
	space := newSpace(t, ana, "desk", hosts[0])
	must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Read}))(t)
	must(ben.Join(ctx, space.Link))(t)
	ana.Write("desk:a", "text", client.Replicated)
	ben.AwaitText("desk:a", "text")
	ben.Stop()
	patient := client.Waiting{Timeout: client.Duration(testnet.Patience)}
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk", Waiting: patient}))(t)
	must(ana.AddHost(ctx, "desk", hosts[1].Self.Card))(t)
	hosts[1].AwaitStatus("to catch up", func(s client.Status) bool { return len(s.Spaces) == 1 && s.Spaces[0].State == client.InSync })
	must(ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: hosts[0].Self.Card, Waiting: patient}))(t)
	hosts[0].Stop()
	ana.Stop()
	ben.Start()
	until(t, "his copy to be erased", func() bool { return len(must(ben.Blobs(ctx))(t)) == 0 })
}

func TestDevicesFindANamedHostThatTheyHaveNeverDealtWith(t *testing.T) {
	for name, removed := range map[string]bool{"a member": false, "a removed one": true} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			ctx, hosts := t.Context(), eagerCommunity(t, 5, time.Hour)
			ana, ben := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Ben", hosts...)
			space := newSpace(t, ana, "desk", hosts[0])
			must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Read}))(t)
			must(ben.Join(ctx, space.Link))(t)
			ana.Write("desk:a", "text", client.Replicated)
			ben.AwaitText("desk:a", "text")
			ben.AwaitStatus("to know every community peer", func(s client.Status) bool { return s.Directory == len(hosts) })
			homes := ben.Running.Following.Mesh.Homes(ben.Running.Guests.Device.Person())
			next := hosts[1+slices.IndexFunc(hosts[1:], func(p *testnet.Peer) bool { return !slices.Contains(homes, p.Running.Guests.Device.ID()) })]
			ben.Stop()
			patient := client.Waiting{Timeout: client.Duration(testnet.Patience)}
			if removed {
				must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk", Waiting: patient}))(t)
			}
			must(ana.AddHost(ctx, "desk", next.Self.Card))(t)
			next.AwaitStatus("to catch up", func(s client.Status) bool { return len(s.Spaces) == 1 && s.Spaces[0].State == client.InSync })
			must(ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: hosts[0].Self.Card, Waiting: patient}))(t)
			ana.Write("desk:a", "later", client.Replicated)
			hosts[0].Stop()
			ana.Stop()
			ben.Start()
			if removed {
				until(t, "his copy to be erased", func() bool { return len(must(ben.Blobs(ctx))(t)) == 0 })
			} else {
				ben.AwaitText("desk:a", "later")
			}
		})
	}
}
