package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestNeitherRecoveryNorRetirementWaitsForASpaceThatThePersonHasLost(t *testing.T) {
	t.Parallel()
	ctx, host, key := t.Context(), testnet.Community(t, 1)[0], identity.NewRecovery()
	ed, lost := testnet.Device(t, "Ed", host), testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, host).Start()
	space := newSpace(t, ed, "paper", host)
	must(ed.Grant(ctx, client.GrantRequest{Who: lost.Self.Card, Scope: "paper", Level: client.Write}))(t)
	must(lost.Join(ctx, space.Link))(t)
	until(t, "the space to be listed", func() bool {
		return lost.Running.Following.Mesh.List()["space/"+space.Space] != nil && lost.Running.ListPublished()
	})
	lost.Stop()
	patient := client.Waiting{Timeout: client.Duration(testnet.Patience)}
	must(ed.Revoke(ctx, client.RevokeRequest{Who: lost.Self.Card, Scope: "paper", Waiting: patient}))(t)

	spare := testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, host).Start()
	if found := must(spare.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret(), Timeout: patient.Timeout}))(t).Spaces; len(found) > 0 {
		t.Errorf("the recovery waits for %+v", found)
	}
	must(spare.RetireDevice(ctx, client.RetireRequest{Device: lost.Self.Device, Recovery: key.Secret()}))(t)

	host.Stop()
	_, err := spare.RetireDevice(ctx, client.RetireRequest{Device: lost.Self.Device, Recovery: key.Secret()})
	wantCode(t, err, client.CodeTimeout) // Silence is no removal.
}

func TestFollowingAndUnfollowingReachAPersonsOtherDevices(t *testing.T) {
	t.Parallel()
	ctx, host, key := t.Context(), testnet.Community(t, 1)[0], identity.NewRecovery()
	ann, first := testnet.Device(t, "Ann", host), testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, host).Start()
	newSpace(t, ann, "paper", host)
	ann.Write("paper:story", "A story.", client.Replicated)
	link := must(ann.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper:story")}))(t).Link
	until(t, "the story to be served", func() bool { _, err := first.Follow(ctx, link); return err == nil })
	until(t, "the list to be published", first.Running.ListPublished)
	first.Stop()

	second := testnet.New(t, peer.InitOptions{Name: "Sam", Recovery: key}, host).Start()
	must(second.Recover(ctx, client.RecoveryRequest{Recovery: key.Secret()}))(t)
	until(t, "the follow to come along", func() bool { return len(must(second.Following(ctx))(t)) == 1 })
	wantCode(t, second.Unfollow(ctx, link), "")
	first.Start()
	until(t, "the first device to stop too", func() bool { return len(must(first.Following(ctx))(t)) == 0 })
}
