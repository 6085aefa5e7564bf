package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestABareAddressIsTrustedOnlyTheFirstTime(t *testing.T) {
	testnet.Virtual(t, testABareAddressIsTrustedOnlyTheFirstTime)
}

func testABareAddressIsTrustedOnlyTheFirstTime(t *testing.T) {
	first := testnet.Community(t, 1)[0]
	address := first.Config.Listen
	rita := testnet.New(t, peer.InitOptions{Name: "rita"})
	rita.Config.Peers = []string{address} // at every start, as a service would
	rita.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	first.Stop()
	rita.Wipe() // so that no directory says who was there

	other := testnet.New(t, peer.InitOptions{Community: true})
	other.Config.Listen = address
	other.Start()
	rita.Start()
	if peers := rita.Running.Home().Settings.Get().Peers; len(peers) != 1 || peers[0].Key.String() != first.Self.Device {
		t.Fatalf("the device expects %+v", peers)
	}
	// It has tried, been shown the wrong key, and hung up.
	until(t, "the device to dial the address", func() bool { return must(other.Status(t.Context()))(t).BytesSent > 0 })
	if status := must(rita.Status(t.Context()))(t); status.Attached || status.Directory > 0 {
		t.Fatalf("another peer passed as the first: %+v", status)
	}

	rita.Stop()
	rita.Config.Peers = []string{other.Self.Card}
	rita.Start().AwaitStatus("to attach, given the new card", func(s client.Status) bool { return s.Attached })
}
