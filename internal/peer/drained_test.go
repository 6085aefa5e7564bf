package peer_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/peer"
	"harborline/tools/crashfs"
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
	testnet.Virtual(t, testADeletedSpaceHoldsUpNoDrain)
}

func testADeletedSpaceHoldsUpNoDrain(t *testing.T) {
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

func TestADrainIsStuckWhileTheOnlySpareHasAFullDisk(t *testing.T) {
	testnet.Virtual(t, testADrainIsStuckWhileTheOnlySpareHasAFullDisk)
}

func testADrainIsStuckWhileTheOnlySpareHasAFullDisk(t *testing.T) {
	ctx, peers, disk := t.Context(), eagerCommunity(t, 3, time.Hour), crashfs.New(1)
	ana := testnet.Device(t, "Ana", peers...)
	newSpace(t, ana, "desk")
	ana.Write("desk:a", "text", client.Replicated)
	spare := eagerPeer(t, time.Hour, peers[0])
	spare.Stop()
	spare.Config.FS = disk
	spare.Start()
	for _, p := range peers {
		p.AwaitStatus("to know the spare", func(s client.Status) bool { return s.Directory == 4 })
	}
	disk.SetCapacity(0)
	must(peers[0].SetDrain(ctx, client.DrainRequest{}))(t)
	spare.AwaitStatus("to be recruited", func(s client.Status) bool { return len(s.Spaces) == 1 })
	until(t, "the drain to be stuck", func() bool { return len(must(peers[0].Drain(ctx))(t).Stuck) == 1 })
	disk.SetCapacity(-1)
	until(t, "the drain to end", func() bool { return must(peers[0].Drain(ctx))(t).Safe })
}

func TestAHostThatIsRestoredFromBeforeItsDismissalDrains(t *testing.T) {
	t.Parallel()
	ctx, peers := t.Context(), eagerCommunity(t, 3, time.Hour)
	ana, old := testnet.Device(t, "Ana", peers...), peers[1]
	space := must(authority.ParseSpaceID(newSpace(t, ana, "desk", old).Space))(t)
	ana.Write("desk:a", "text", client.Replicated)
	must(ana.AddHost(ctx, "desk", peers[2].Self.Card))(t)
	must(ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: old.Self.Device, Waiting: patiently}))(t)
	ana.Stop()
	until(t, "the space to leave its list", func() bool { return len(old.Running.Home().Settings.Get().Hosted) == 0 })
	old.Wipe()
	if err := old.Start().Running.Home().Settings.Update(func(s home.Settings) (home.Settings, error) { // as in the backup
		s.Hosted = []authority.SpaceID{space}
		return s, nil
	}); err != nil {
		t.Fatal(err)
	}
	must(old.SetDrain(ctx, client.DrainRequest{AllBack: true}))(t)
	until(t, "the drain to end", func() bool { return must(old.Drain(ctx))(t).Safe })
}
