package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestARemovedAdminWhoLeavesUnawareTakesNobodyWhoWasKept(t *testing.T) {
	testnet.Virtual(t, testARemovedAdminWhoLeavesUnawareTakesNobodyWhoWasKept)
}

func testARemovedAdminWhoLeavesUnawareTakesNobodyWhoWasKept(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo")
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Admin)
	ben.Share(cleo, "desk", client.Write)
	awaitAnswer(t, ana, cleo.Self.Card, "desk", true)
	ben.Stop()
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk", KeepInvitees: true}))(t)

	ben.Config.Network, ben.Config.Listen = unplugged{}, "off"
	ben.Start()
	must(ben.Revoke(ctx, client.RevokeRequest{Who: "me", Scope: "desk", Waiting: client.Waiting{NoWait: true}}))(t)
	ben.Stop()
	ben.Config.Network = nil
	ben.Start()
	until(t, "the cut to be void, and wait for review", func() bool {
		late := must(ana.LateCuts(ctx, "desk"))(t)
		return len(late) == 1 && late[0].Held
	})
	ana.Write("desk:after", "for the staff", client.Saved)
	cleo.AwaitText("desk:after", "for the staff")
}
