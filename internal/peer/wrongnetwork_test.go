package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestARecoveryLeavesANetworkThatHasNoTraceOfThePerson(t *testing.T) {
	testnet.Virtual(t, testARecoveryLeavesANetworkThatHasNoTraceOfThePerson)
}

func testARecoveryLeavesANetworkThatHasNoTraceOfThePerson(t *testing.T) {
	ctx, right, wrong := t.Context(), testnet.Community(t, 2), testnet.Community(t, 2)
	key := identity.NewRecovery()
	device := func(hosts []*testnet.Peer) *testnet.Peer {
		return testnet.New(t, peer.InitOptions{Name: "Rita", Recovery: key}, hosts...).Start()
	}
	recoverThrough := func(p, host *testnet.Peer) []client.RecoveredSpace {
		return must(p.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret(), Peers: []string{host.Self.Card}}))(t).Spaces
	}
	lost, witness, spare := device(right), device(right), device(wrong)
	newSpace(t, lost, "paper", right...)
	lost.Write("paper:story.md", "A story.", client.Replicated)
	until(t, "the list to be published", func() bool { return len(recoverThrough(witness, right[0])) > 0 })
	lost.Stop()
	witness.Stop()

	if found := recoverThrough(spare, wrong[0]); len(found) > 0 {
		t.Fatalf("the wrong network has %+v", found)
	}
	if found := recoverThrough(spare, right[0]); len(found) != 1 || !found[0].Arrived {
		t.Fatalf("the right network has %+v", found)
	}
	spare.AwaitText("paper:story.md", "A story.")

	// With a space at stake, it stays.
	recoverThrough(spare, wrong[0])
	spare.Write("paper:story.md", "More.", client.Replicated)
	if peers := must(spare.Status(ctx))(t).Directory; peers != len(right) {
		t.Errorf("it knows %d community peers", peers)
	}
}
