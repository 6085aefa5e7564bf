package peer_test

import (
	"errors"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAddingAHostThatCannotBeSeatedNamesTheCure(t *testing.T) {
	for cure, count := range map[string]int{"host replace": 2, "host release": 1} {
		testnet.RunVirtual(t, cure, func(t *testing.T) {
			peers := testnet.Community(t, 3)
			ana, admin := testnet.Device(t, "Ana", peers...), testnet.Device(t, "Ben", peers...)
			newSpace(t, ana, "desk", peers[:count]...)
			ana.Share(admin, "desk", client.Admin)
			ana.Write("desk:a", "text", client.Replicated)
			admin.AwaitText("desk:a", "text")
			admin.Stop()
			if peers[0].Stop(); count == 1 {
				peers[0].Reboot()
				ana.Write("desk:b", "text", client.Saved)
			} else { // That ends the leases.
				ana.Stop()
				peers[1].Reboot()
				ana.Start().Write("desk:b", "text", client.Saved)
			}
			_, err := ana.AddHost(t.Context(), "desk", peers[2].Self.Card)
			var told *client.Error
			if !errors.As(err, &told) || told.Code != client.CodeTimeout || !strings.Contains(told.Hint, cure) {
				t.Fatalf("the owner was told: %v", err)
			}
		})
	}
}

func TestALoneHostAtItsQuotaGetsAFellow(t *testing.T) {
	testnet.Virtual(t, testALoneHostAtItsQuotaGetsAFellow)
}

func testALoneHostAtItsQuotaGetsAFellow(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 2)
	ana := testnet.Device(t, "Ana", peers...)
	newSpace(t, ana, "desk", peers[0])
	ana.Write("desk:a", "text", client.Replicated)
	must(peers[0].SetSettings(ctx, client.Settings{Policy: client.Policy{Quota: 1}}))(t)
	refused := ana.Write("desk:b", "more", client.Local)
	if _, err := ana.AddHost(ctx, "desk", peers[1].Self.Card); err != nil && client.CodeOf(err) != client.CodeTimeout {
		t.Fatal(err)
	}
	must(ana.Await(ctx, "desk", refused.Version, client.WriteOptions{}))(t)
}
