package peer_test

import (
	"path/filepath"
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
	t.Parallel()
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
