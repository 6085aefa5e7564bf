package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestASpaceIsNotHandedToSomeoneWhoHasNotAcceptedIt(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	ana, ben := newDecider(t, "Ana", hosts...), newDecider(t, "Ben", hosts...)
	space := newSpace(t, ana.Peer, "desk", hosts...).Space
	granted := must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Admin}))(t)
	handOver := client.OwnersRequest{Space: space, Remove: []string{"me"}, Add: []string{ben.Self.Card}, Recovery: ana.secret}
	hasty := handOver
	hasty.Timeout = client.Duration(time.Second)
	_, err := ana.ProposeOwners(ctx, hasty)
	wantCode(t, err, client.CodeUnavailable)
	awaitOwners(t, ana.Peer, space, ana)

	must(ben.Join(ctx, granted.Link))(t)
	must(ana.ProposeOwners(ctx, handOver))(t)
	awaitOwners(t, ben.Peer, space, ben)
}
