package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// wantNothingAwaited has a new device recover, and retire the lost one.
func wantNothingAwaited(t *testing.T, next, lost *testnet.Peer, key *identity.Recovery) {
	t.Helper()
	req := client.RecoveryRequest{Recovery: key.Secret(), Timeout: client.Duration(testnet.Patience)}
	if found := must(next.Recover(t.Context(), req))(t); len(found.Spaces) > 0 {
		t.Fatalf("the recovery waits for %+v", found.Spaces)
	}
	testnet.Eventually(t, "the retirement", func() error { return tryRetiring(t, next, lost.Self.Device, key.Secret()) })
}

func TestTheSuccessorsOfALostSpacesHostsEndTheWaitForIt(t *testing.T) {
	testnet.Virtual(t, testTheSuccessorsOfALostSpacesHostsEndTheWaitForIt)
}

func testTheSuccessorsOfALostSpacesHostsEndTheWaitForIt(t *testing.T) {
	ctx, key, peers := t.Context(), identity.NewRecovery(), testnet.Community(t, 3)
	editor, lost := testnet.Device(t, "Ed", peers...), deviceOf(t, key, peers)
	newSpace(t, editor, "paper", peers[0])
	editor.Share(lost, "paper", client.Write)
	listsStored(t, lost)
	lost.Stop()
	must(editor.Revoke(ctx, client.RevokeRequest{Who: lost.Self.Person, Scope: "paper", Waiting: patiently}))(t)
	must(editor.AddHost(ctx, "paper", peers[1].Self.Card))(t)
	must(editor.RemoveHostWith(ctx, client.HostRequest{Space: "paper", Host: peers[0].Self.Device, Waiting: patiently}))(t)
	peers[0].Stop()
	wantNothingAwaited(t, testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, peers[1:]...).Start(), lost, key)
}

func TestASpaceWithNoHostsLeftIsAwaitedUntilThePersonGivesItUp(t *testing.T) {
	testnet.Virtual(t, testASpaceWithNoHostsLeftIsAwaitedUntilThePersonGivesItUp)
}

func testASpaceWithNoHostsLeftIsAwaitedUntilThePersonGivesItUp(t *testing.T) {
	ctx, key, homes, gone := t.Context(), identity.NewRecovery(), testnet.Community(t, 1), testnet.Community(t, 1)[0]
	lost := deviceOf(t, key, homes)
	spaces := []string{
		newSpace(t, lost, "paper", gone).Space,
		must(lost.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true, Hosts: []string{gone.Self.Card}}))(t).Space,
	}
	listsStored(t, lost)
	lost.Stop()
	gone.Stop()

	next := testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, homes...).Start()
	until(t, "both spaces to be awaited", func() bool {
		found, _ := next.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret(), Timeout: client.Duration(time.Second)})
		return len(found.Spaces) == len(spaces) && len(must(next.Status(ctx))(t).Spaces) == len(spaces)
	})
	wantCode(t, tryRetiring(t, next, lost.Self.Device, key.Secret()), client.CodeTimeout)
	for _, space := range spaces {
		must(0, next.CancelJoin(ctx, space))(t)
	}
	wantNothingAwaited(t, next, lost, key)
}
