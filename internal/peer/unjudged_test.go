package peer_test

import (
	"bytes"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestWithoutHostsALateRemovalStandsUntilAnAdminRejectsIt(t *testing.T) {
	t.Parallel()
	ctx, noWait := t.Context(), client.Waiting{NoWait: true}
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo")
	newSpace(t, ana, "desk")
	ana.Share(cleo, "desk", client.Write)
	ana.Share(ben, "desk", client.Admin)
	ana.Stop()
	cleo.Stop()
	must(ben.Revoke(ctx, client.RevokeRequest{Who: cleo.Self.Card, Scope: "desk", Waiting: noWait}))(t)
	var export bytes.Buffer
	must(0, ben.ExportRecords(ctx, "desk", &export))(t)
	ben.Stop()
	must(ana.Start().Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk", Waiting: noWait}))(t)
	must(ana.ImportRecords(ctx, &export))(t)

	mayWrite := func() bool { return must(ana.Can(ctx, cleo.Self.Card, client.Write, "desk"))(t).Allowed }
	cuts := must(ana.LateCuts(ctx, "desk"))(t)
	if len(cuts) != 1 || cuts[0].Held || mayWrite() {
		t.Fatalf("these wait for review: %+v", cuts)
	}
	if must(ana.ReviewLateCut(ctx, client.LateCutReview{Space: "desk", Record: cuts[0].Record, Waiting: noWait}))(t); !mayWrite() {
		t.Error("rejecting it did not let her in again")
	}
}
