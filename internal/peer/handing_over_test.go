package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAChangeOfOwnersUndoesNoChoiceOfHostsUnasked(t *testing.T) {
	for _, insists := range []bool{false, true} {
		testnet.Virtual(t, func(t *testing.T) {
			ctx, hosts := t.Context(), testnet.Community(t, 3)
			ed, ada := newDecider(t, "Ed", hosts...), newDecider(t, "Ada", hosts...)
			must(ed.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
			ed.Share(ada.Peer, "desk", client.Admin)
			ed.Write("desk:a", "text", client.Saved)
			ada.AwaitText("desk:a", "text")
			approved := func() string {
				return ed.approve(t, ada.propose(t, client.OwnersRequest{Space: "desk", Add: []string{ada.Self.Person}, Remove: []string{ed.Self.Person}}).Text, "")
			}
			early := approved()
			must(ed.AddHost(ctx, "desk", hosts[0].Self.Card))(t)
			time.Sleep(time.Minute)
			_, err := ada.apply(t, early)
			wantCode(t, err, client.CodeConflict)
			awaitOwners(t, ada.Peer, "desk", ed)
			if insists {
				_, _ = ada.ApplyOwners(ctx, client.ApplyRequest{Texts: []string{early}, Offline: true}) // Without hosts nobody may confirm it.
				awaitOwners(t, ada.Peer, "desk", ada)
				return
			}
			must(ada.apply(t, approved()))(t)
			awaitOwners(t, ada.Peer, "desk", ada)
			ed.Stop()
			ada.Write("desk:b", "text", client.Replicated)
		})
	}
}

func TestANewOwnersOfflineWorkOutlastsTheRemovalOfThoseAboveHer(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		device := func(name string) *testnet.Peer { return testnet.Device(t, name, hosts...) }
		ed, bob, eve, ada, sam := newDecider(t, "Ed", hosts...), device("Bob"), device("Eve"), device("Ada"), device("Sam")
		newSpace(t, ed.Peer, "desk", hosts...)
		ed.Write("desk:a", "first", client.Replicated)
		ed.Share(sam, "desk", client.Write)
		ed.Share(bob, "desk", client.Admin)
		bob.Share(eve, "desk", client.Admin)
		eve.Share(ada, "desk", client.Admin)
		ada.AwaitText("desk:a", "first")
		time.Sleep(time.Minute)
		reconnect := offline(ada)
		ada.Write("desk:a", "offline edit", client.Local)
		must(ada.Revoke(ctx, client.RevokeRequest{Who: sam.Self.Person, Scope: "desk", Waiting: client.Waiting{NoWait: true}}))(t)
		ed.propose(t, client.OwnersRequest{Space: "desk", Add: []string{ada.Self.Card}})
		must(ed.Revoke(ctx, client.RevokeRequest{Who: bob.Self.Person, Scope: "desk", Waiting: patiently}))(t)
		time.Sleep(2 * time.Minute)
		reconnect()
		ed.AwaitText("desk:a", "offline edit")
		if time.Sleep(time.Minute); allows(t, ed.Peer, sam, "desk") || allows(t, ed.Peer, eve, "desk") {
			t.Error("someone who was removed can read")
		}
	})
}
