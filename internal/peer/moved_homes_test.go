package peer_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// copyStore leaves a peer stopped, with a copy of its store in place of the store, as on a new computer.
func copyStore(t *testing.T, p *testnet.Peer) {
	t.Helper()
	p.Stop()
	store, backup := peer.StoreDir(p.Config.Home), filepath.Join(t.TempDir(), "store")
	must(0, os.CopyFS(backup, os.DirFS(store)))(t)
	p.Wipe()
	must(0, os.CopyFS(store, os.DirFS(backup)))(t)
}

func TestASpaceWithoutHostsSyncsAgainOnceEveryMovedHomeHasMet(t *testing.T) {
	slow.Test(t)
	for _, third := range []string{"no third member", "a third has moved", "a third is away"} {
		testnet.RunVirtual(t, third, func(t *testing.T) {
			host := testnet.Community(t, 1)[0]
			ana, bo, cy := testnet.Device(t, "Ana", host), testnet.Device(t, "Bo", host), testnet.Device(t, "Cy", host)
			others := []*testnet.Peer{bo, cy}
			if third == "no third member" {
				others = others[:1]
			}
			must(ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper", NoHosts: true}))(t)
			ana.Write("paper:old", "old", client.Local)
			for _, p := range others {
				ana.Share(p, "paper", client.Write)
				p.AwaitText("paper:old", "old")
			}
			time.Sleep(time.Minute)
			if cy.Stop(); third == "a third has moved" {
				copyStore(t, cy)
			}
			copyStore(t, ana)
			copyStore(t, bo)
			written := ana.Start().Write("paper:old", "new", client.Local)
			bo.Start()
			if third != "no third member" { // Cy may be the only one left who knows of Bo's removal.
				if time.Sleep(2 * time.Minute); holds(t, bo, written.Blobs[0]) {
					t.Fatal("two copies that may both be old have proven each other")
				}
				cy.Start()
			}
			for _, p := range others {
				p.AwaitText("paper:old", "new")
			}
			bo.Write("paper:reply", "reply", client.Saved)
			ana.AwaitText("paper:reply", "reply")
		})
	}
}
