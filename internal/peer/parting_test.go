package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
	"harborline/tools/testnet"
)

func TestAHostRestartsWhileAnotherOfThreeIsGone(t *testing.T) {
	testnet.Virtual(t, testAHostRestartsWhileAnotherOfThreeIsGone)
}

func testAHostRestartsWhileAnotherOfThreeIsGone(t *testing.T) {
	hosts := testnet.Community(t, 3)
	ana := testnet.Device(t, "Ana", hosts...)
	space := must(authority.ParseSpaceID(newSpace(t, ana, "desk", hosts...).Space))(t)
	ana.Write("desk:a", "text", client.Replicated)
	inSync := func(s client.Status) bool { return len(s.Spaces) == 1 && s.Spaces[0].State == client.InSync }
	for _, host := range hosts {
		host.AwaitStatus("to be in sync", inSync)
	}
	hosts[2].Stop()
	ana.Stop()
	for _, host := range hosts[:2] {
		for _, other := range hosts[:2] {
			other.AwaitStatus("to be in sync with one host", func(s client.Status) bool {
				status, _ := other.Running.Guests.Node.SpaceStatus(space)
				return inSync(s) && status.Serving && !slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool {
					if p.Device.String() == hosts[2].Self.Device {
						return p.Connected
					}
					return p.Host && (!p.Connected || p.Unproven || !p.Whole)
				})
			})
		}
		host.Stop()
		host.Start().AwaitStatus("to be in sync again", inSync)
	}
}
