package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestASpaceIsNotCalledRecoveredWhileItsDocumentsAreLocked(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts, key := t.Context(), testnet.Community(t, 1), identity.NewRecovery()
		device := func() *testnet.Peer {
			return testnet.New(t, peer.InitOptions{Name: "Rita", Recovery: key}, hosts...).Start()
		}
		lost, ben := device(), testnet.Device(t, "Ben", hosts...)
		newSpace(t, ben, "paper", hosts...)
		ben.Share(lost, "paper", client.Admin)
		// The key that follows a removal opens to the recovery keys of its maker and of the owners.
		for _, admin := range []*testnet.Peer{lost, ben} {
			leaver := testnet.Device(t, "Leaver", hosts...)
			admin.Share(leaver, "paper", client.Read)
			must(admin.Revoke(ctx, client.RevokeRequest{Who: leaver.Self.Card, Scope: "paper"}))(t)
			admin.Write("paper:"+admin.Self.Name, "A story.", client.Replicated)
			time.Sleep(time.Minute)
			admin.Stop()
		}

		spare := device()
		locked := func() bool {
			return must(spare.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t).Spaces[0].Locked
		}
		said := locked()
		if _, err := spare.ReadAll(ctx, testnet.Doc("paper:Ben"), ""); err == nil || !said {
			t.Errorf("the space is called locked: %v, and reading gives %v", said, err)
		}
		ben.Start()
		if time.Sleep(time.Minute); locked() {
			t.Error("it is called locked with the keys here")
		}
	})
}
