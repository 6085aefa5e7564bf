package peer_test

import (
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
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

func TestWithoutHostsNoKeyIsLeftForASuccessorWhoIsAway(t *testing.T) {
	t.Parallel()
	ana, ben, ctx := newDecider(t, "Ana"), newDecider(t, "Ben"), t.Context()
	space := must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t).Space
	ana.Write("desk:story", "the clerk", client.Local)
	ana.Write("desk:story", "a source", client.Local)
	must(ben.Join(ctx, must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Admin, NoHistory: true}))(t).Link))(t)
	ben.AwaitText("desk:story", "a source")
	ben.Write("desk:hello", "here", client.Saved)
	ben.Stop()
	at, node := located(t, ana.Peer, "desk:story").Scope, ana.Running.Publishing.Node
	until(t, "Ben to be gone", func() bool {
		status, _ := node.SpaceStatus(at.Space)
		return !slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Connected })
	})

	before := len(node.Reader.Items(at.Space, at.ID, item.Epoch))
	_, err := ana.ProposeOwners(ctx, client.OwnersRequest{
		Space: space, Remove: []string{"me"}, Add: []string{ben.Self.Card}, Recovery: ana.secret, Waiting: client.Waiting{Timeout: client.Duration(time.Second)},
	})
	if wantCode(t, err, client.CodeUnavailable); len(node.Reader.Items(at.Space, at.ID, item.Epoch)) != before {
		t.Error("the hand-over failed, and left a bequest")
	}
}
