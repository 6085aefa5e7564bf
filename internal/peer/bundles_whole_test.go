package peer_test

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// courier is a hosted space in which Ben has read a first text, and has then stopped.
type courier struct{ host, owner, ann, ben *testnet.Peer }

func newCourier(t *testing.T) courier {
	t.Helper()
	host := testnet.Community(t, 1)[0]
	c := courier{host, testnet.Device(t, "Olga", host), testnet.Device(t, "Ann", host), testnet.Device(t, "Ben", host)}
	newSpace(t, c.owner, "Courier", host)
	c.owner.Write("Courier:story", "first", client.Replicated)
	for _, p := range []*testnet.Peer{c.ann, c.ben} {
		c.owner.Share(p, "Courier", client.Write)
		p.AwaitText("Courier:story", "first")
	}
	c.ben.Stop()
	return c
}

// changeKey lets someone in, and removes them.
func (c courier) changeKey(t *testing.T) {
	t.Helper()
	cy := testnet.Device(t, "Cy", c.host)
	c.owner.Share(cy, "Courier", client.Read)
	must(c.owner.Revoke(t.Context(), client.RevokeRequest{Who: cy.Self.Card, Scope: "Courier"}))(t)
	c.owner.Write("Courier:story", "second", client.Replicated)
	c.ann.AwaitText("Courier:story", "second")
}

// carry has Ben take in a bundle with everyone else gone.
func (c courier) carry(t *testing.T, from *testnet.Peer) {
	t.Helper()
	var file []byte
	testnet.Eventually(t, "the export", func() error {
		made, err := from.ExportBundle(t.Context(), client.BundleRequest{Space: "Courier", Who: c.ben.Self.Card})
		if err == nil {
			defer made.Close()
			file, err = io.ReadAll(made)
		}
		return err
	})
	for _, p := range []*testnet.Peer{c.owner, c.ann, c.host} {
		p.Stop()
	}
	takeBundle(t, c.ben.Start(), file)
}

func TestABundleHasTheKeyThatAnotherDeviceMade(t *testing.T) {
	testnet.Virtual(t, testABundleHasTheKeyThatAnotherDeviceMade)
}

func testABundleHasTheKeyThatAnotherDeviceMade(t *testing.T) {
	c := newCourier(t)
	c.changeKey(t)
	c.ann.Write("Courier:story", "third", client.Replicated)
	c.carry(t, c.ann)
	c.ben.AwaitText("Courier:story", "third")
}

func TestABundleHasAllThatFollowsAnErasedVersion(t *testing.T) {
	testnet.Virtual(t, testABundleHasAllThatFollowsAnErasedVersion)
}

func testABundleHasAllThatFollowsAnErasedVersion(t *testing.T) {
	c := newCourier(t)
	first, last := c.owner.Write("Courier:layout.bin", "first", client.Saved), make([]byte, 200_000)
	for range 60 { // Each is one item, and together they are more than can wait in memory.
		rand.Read(last)
		c.owner.Write("Courier:layout.bin", string(last), client.Saved)
	}
	must(c.owner.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("Courier:layout.bin"), Version: first.Version}))(t)
	c.carry(t, c.owner)
	c.ben.AwaitText("Courier:layout.bin", string(last))
}

func TestABundleForSomeoneWhoWasLetInAgain(t *testing.T) {
	testnet.Virtual(t, testABundleForSomeoneWhoWasLetInAgain)
}

func testABundleForSomeoneWhoWasLetInAgain(t *testing.T) {
	c := newCourier(t)
	c.ben.Start()
	cy := testnet.Device(t, "Cy", c.host)
	c.ben.Share(cy, "Courier", client.Read)
	backup := filepath.Join(t.TempDir(), "store")
	c.ben.Stop()
	if err := os.CopyFS(backup, os.DirFS(peer.StoreDir(c.ben.Config.Home))); err != nil {
		t.Fatal(err)
	}
	must(c.ben.Start().Revoke(t.Context(), client.RevokeRequest{Who: cy.Self.Card, Scope: "Courier"}))(t)
	c.ben.Write("Courier:story", "under a key that he made", client.Replicated)
	c.owner.AwaitText("Courier:story", "under a key that he made")
	c.ben.Wipe()
	if err := os.CopyFS(peer.StoreDir(c.ben.Config.Home), os.DirFS(backup)); err != nil {
		t.Fatal(err)
	}
	must(c.owner.Revoke(t.Context(), client.RevokeRequest{Who: c.ben.Self.Card, Scope: "Courier"}))(t)
	must(c.owner.Grant(t.Context(), client.GrantRequest{Who: c.ben.Self.Card, Scope: "Courier", Level: client.Read, NoHistory: true}))(t)
	c.owner.Write("Courier:story", "latest", client.Replicated)
	c.ann.AwaitText("Courier:story", "latest")
	_, err := c.ann.ExportBundle(t.Context(), client.BundleRequest{Space: "Courier", Who: c.ben.Self.Card})
	wantCode(t, err, client.CodeUnavailable)
	c.carry(t, c.owner)
	c.ben.AwaitText("Courier:story", "latest")
}
