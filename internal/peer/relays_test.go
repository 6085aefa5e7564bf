package peer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/people/access"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// admitCrowd lets in one person with enough devices for the space to want a pool of relays.
func admitCrowd(t *testing.T, owner *testnet.Peer, space string) {
	t.Helper()
	person := identity.NewRecovery()
	card := identity.Card{Person: person.Person()}
	for mesh.RelayCount(len(card.Devices)) == 0 {
		card = card.Merge(identity.NewDevice(person).Card())
	}
	holder := must(owner.Running.For(space))(t) // in a source's space, that person can only be the source
	must(holder.Access.Redeem(t.Context(), client.GrantRequest{Who: card.String(), Scope: space, Level: client.Read, Quiet: true}, access.Offer{Source: holder.Self.IsAlias}))(t)
}

func relaysOf(t *testing.T, p *testnet.Peer, name string) []string {
	t.Helper()
	var keys []string
	for _, relay := range must(p.Relays(t.Context(), name))(t) {
		keys = append(keys, relay.Device)
	}
	return keys
}

func TestALargeSpaceGetsAPoolOfRelaysUnlessItIsASourcesOrPlacedByHand(t *testing.T) {
	testnet.Virtual(t, testALargeSpaceGetsAPoolOfRelaysUnlessItIsASourcesOrPlacedByHand)
}

func testALargeSpaceGetsAPoolOfRelaysUnlessItIsASourcesOrPlacedByHand(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 9)
	ana := testnet.New(t, peer.InitOptions{Name: "Ana"}, peers[0])
	ana.Config.ReviewEvery = 50 * time.Millisecond
	ana.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached && s.Directory == len(peers) })
	must(ana.InviteSource(ctx, client.SourceRequest{Name: "harbour", Confirmed: true}))(t)
	must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "pinned", Hosts: []string{peers[0].Self.Card}}))(t)
	newSpace(t, ana, "small")
	newSpace(t, ana, "desk")
	for _, space := range []string{"harbour", "pinned", "desk"} {
		admitCrowd(t, ana, space)
	}
	testnet.Eventually(t, "three relays", func() error {
		if relays := relaysOf(t, ana, "desk"); len(relays) != 3 {
			return fmt.Errorf("there are %d, beside %d hosts, and the status is %+v", len(relays), len(hostKeys(t, ana, "desk")), must(ana.Status(ctx))(t))
		}
		return nil
	})
	relays := relaysOf(t, ana, "desk")
	if hosts := hostKeys(t, ana, "desk"); len(hosts) != 3 || slices.ContainsFunc(hosts, func(h string) bool { return slices.Contains(relays, h) }) {
		t.Errorf("the hosts are %v, and the relays %v", hosts, relays)
	}
	ana.Write("desk:a", "on every host, and on no relay", client.Replicated)

	must(ana.RemoveHost(ctx, "desk", relays[0]))(t)
	time.Sleep(10 * ana.Config.ReviewEvery)
	for space, want := range map[string]int{"harbour": 0, "pinned": 0, "small": 0, "desk": 2} {
		if got := relaysOf(t, ana, space); len(got) != want {
			t.Errorf("%s has %d relays, not %d", space, len(got), want)
		}
	}
}
