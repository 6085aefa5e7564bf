package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/net/wire"
	"harborline/tools/testnet"
)

func TestRevokeReportsAccessThatItHeardOfWhileItWaited(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, sam := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Sam")
	line := new(testnet.Network)
	ben.Stop()
	ben.Config.Network, ben.Config.Listen = line, "off"
	ben.Start()
	space := newSpace(t, ana, "desk", host).Space
	ana.Share(ben, "desk", client.Admin)
	ana.Share(sam, "desk", client.Write)
	awaitAnswer(t, ben, sam.Self.Card, "desk", true)

	resume := line.Silence(wire.Sync)
	must(ana.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "desk", Level: client.Admin}))(t)
	until(t, "the host to have the grant", func() bool { return must(host.Can(ctx, sam.Self.Person, client.Admin, space))(t).Allowed })
	outcome := make(chan error, 1)
	go func() {
		_, err := ben.Revoke(ctx, client.RevokeRequest{Who: sam.Self.Card, Scope: "desk", Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}})
		outcome <- err
	}()
	ben.AwaitStatus("to have a removal pending", func(s client.Status) bool { return len(s.Spaces[0].Pending) > 0 })
	resume()
	wantCode(t, <-outcome, client.CodeStillHasAccess)
}

func TestRevokeDoesNotPassOffAccessAsGone(t *testing.T) {
	testnet.Virtual(t, testRevokeDoesNotPassOffAccessAsGone)
}

func testRevokeDoesNotPassOffAccessAsGone(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, sam := testnet.Device(t, "Ana"), testnet.Device(t, "Sam")
	newSpace(t, ana, "desk", host)
	ana.Share(sam, "desk", client.Read)
	_, err := ana.Revoke(ctx, client.RevokeRequest{Grant: ana.Share(sam, "desk", client.Write).Grant})
	wantCode(t, err, client.CodeStillHasAccess)

	all := client.RevokeRequest{Who: sam.Self.Card, Scope: "desk"}
	must(ana.Revoke(ctx, all))(t)
	_, err = ana.Revoke(ctx, all)
	wantCode(t, err, client.CodeNotFound)
	ana.Stop()
	host.Stop()
	sam.Stop()
	_, err = ana.Start().Revoke(ctx, all)
	wantCode(t, err, client.CodeUnavailable)
}
