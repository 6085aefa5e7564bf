package peer_test

import (
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/testnet"
)

func TestASpaceIsNotHandedToSomeoneWhoHasNotAcceptedIt(t *testing.T) {
	testnet.Virtual(t, testASpaceIsNotHandedToSomeoneWhoHasNotAcceptedIt)
}

func testASpaceIsNotHandedToSomeoneWhoHasNotAcceptedIt(t *testing.T) {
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
	testnet.Virtual(t, testWithoutHostsNoKeyIsLeftForASuccessorWhoIsAway)
}

func testWithoutHostsNoKeyIsLeftForASuccessorWhoIsAway(t *testing.T) {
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

func TestWithoutHostsTheKeysOfAHandOverOpenOnlyWithTheChangeItself(t *testing.T) {
	for name, finish := range map[string]func(t *testing.T, ana, ben decider, change client.OwnersRequest){
		"the owner applies it": func(t *testing.T, ana, _ decider, change client.OwnersRequest) {
			change.Recovery = ana.secret
			if _, err := ana.ProposeOwners(t.Context(), change); err != nil { // It may be done here, and not yet confirmed.
				wantCode(t, err, client.CodeTimeout)
			}
		},
		"she gives the last approval": func(t *testing.T, ana, ben decider, change client.OwnersRequest) {
			must(ben.apply(t, ana.approve(t, ben.propose(t, change).Text, "")))(t)
		},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			ana, ben, ctx := newDecider(t, "Ana"), newDecider(t, "Ben"), t.Context()
			space := must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t).Space
			ana.Write("desk:story", "the clerk", client.Local)
			first := must(ana.Stat(ctx, testnet.Doc("desk:story")))(t)
			ana.Write("desk:story", "a source", client.Local)
			must(ben.Join(ctx, must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Admin, NoHistory: true}))(t).Link))(t)
			ben.AwaitText("desk:story", "a source")

			// A hand-over gets as far as this, and its succession never follows.
			at, heir := located(t, ana.Peer, "desk:story").Scope, ben.Running.Owners
			left := must(ana.Running.Owners.Vault.Bequeath(at.Space, []identity.PersonID{heir.Device.Person()}, authority.Enactment{1}))(t)[0]
			until(t, "the bequest to reach Ben", func() bool { return slices.Contains(heir.Node.Reader.Items(at.Space, at.ID, item.Epoch), left) })
			domain := seal.Domain{Purpose: seal.ForEpoch, Space: at.Space, Scope: at.ID}
			bequest := must(seal.ParseBequest(must(heir.Node.Reader.Item(at.Space, left))(t).Sealed))(t)
			for i, id := range bequest.Epochs {
				it := must(ana.Running.Owners.Node.Reader.Item(at.Space, id))(t)
				epoch := must(seal.ParseEpoch(it.Sealed, len(it.Parents)))(t)
				if _, err := domain.OpenLink(epoch.Commitment, bequest.Links[i], must(bequest.Open(domain, heir.Device))(t)); err == nil {
					t.Error("Ben's own key opens an epoch, though he owns nothing")
				}
			}

			finish(t, ana, ben, client.OwnersRequest{Space: space, Remove: []string{ana.Self.Person}, Add: []string{ben.Self.Card}})
			awaitOwners(t, ben.Peer, space, ben)
			ana.Stop()
			awaitVersion(t, ben.Peer, first)
			ben.Stop()
			ben.Start()
			awaitVersion(t, ben.Peer, first)
		})
	}
}
