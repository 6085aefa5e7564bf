package peer_test

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestABackupFromBeforeTheFirstStartCountsAsARestore(t *testing.T) {
	t.Parallel()
	host := testnet.New(t, peer.InitOptions{Community: true})
	if err := os.RemoveAll(filepath.Join(host.Config.Home, home.StoreDir)); err != nil {
		t.Fatal(err)
	}
	if left := must(host.Start().SetDrain(t.Context(), client.DrainRequest{}))(t); left.Safe || !left.Restored {
		t.Errorf("the drain is %+v", left)
	}
}

func TestADeletedSpaceHoldsUpNoDrain(t *testing.T) {
	t.Parallel()
	ctx, peers := t.Context(), testnet.Community(t, 3)
	ana := testnet.Device(t, "Ana", peers...)
	newSpace(t, ana, "desk", peers[1:]...)
	ana.Write("desk:a", "text", client.Replicated)
	if left := must(peers[1].SetDrain(ctx, client.DrainRequest{}))(t); len(left.Stuck) != 1 {
		t.Fatalf("the drain is %+v", left)
	}
	must(ana.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "desk", Waiting: patiently}))(t)
	until(t, "the drain to end", func() bool { return must(peers[1].Drain(ctx))(t).Safe })
}
