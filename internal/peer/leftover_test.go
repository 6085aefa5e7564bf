package peer_test

import (
	"bytes"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAGroupThatARemovedAdminMakesIsNotListedAndHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo")
	newSpace(t, ana, "desk")
	ana.Share(ben, "desk", client.Admin)
	must(ben.CreateGroup(ctx, "desk/early"))(t)
	until(t, "the owner to have the first group", func() bool {
		return slices.ContainsFunc(must(ana.Scopes(ctx, "desk"))(t), func(s client.Scope) bool { return s.Name == "early" })
	})
	ben.Stop()
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk", Waiting: client.Waiting{NoWait: true}}))(t)
	before := len(must(ana.Scopes(ctx, "desk"))(t))

	ana.Stop()
	ben.Start()
	must(ben.CreateGroup(ctx, "desk/late"))(t)
	var export bytes.Buffer
	if err := ben.ExportRecords(ctx, "desk", &export); err != nil {
		t.Fatal(err)
	}
	ben.Stop()
	ana.Start()
	if got := must(ana.ImportRecords(ctx, &export))(t); got.Added == 0 {
		t.Fatal("the group's record did not get in")
	}
	if scopes := must(ana.Scopes(ctx, "desk"))(t); len(scopes) != before {
		t.Errorf("the scopes are %+v", scopes)
	}
	ana.Share(cleo, "desk", client.Admin) // A newcomer waits for the name of each group that it reads.
}
