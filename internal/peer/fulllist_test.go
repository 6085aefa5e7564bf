package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

// fillList offers a list more than it has room for, in ever smaller entries of a kind.
func fillList(p *testnet.Peer, kind string) {
	for size := 256 << 10; size > 0; size /= 2 {
		for range 3 {
			p.Running.Joining.OwnList.Publish(kind, identity.NewSeed(), make([]byte, size))
		}
	}
}

func TestAFullListKeepsSpacesAndSources(t *testing.T) {
	testnet.Virtual(t, testAFullListKeepsSpacesAndSources)
}

func testAFullListKeepsSpacesAndSources(t *testing.T) {
	ctx, key, hosts := t.Context(), identity.NewRecovery(), testnet.Community(t, 1)
	laptop, editor := deviceOf(t, key, hosts), testnet.Device(t, "editor", hosts...)
	fillList(laptop, ownlist.ContactEntry)
	newSpace(t, laptop, "own")
	laptop.Write("own:a", "text", client.Replicated)
	newSpace(t, editor, "paper")
	editor.Write("paper:a", "text", client.Replicated)
	link := must(editor.Invite(ctx, client.InviteRequest{Scope: "paper"}))(t).Link
	must(laptop.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t)
	admitSource(t, laptop, "tips")
	listsStored(t, laptop)
	laptop.AwaitStatus("to warn of contacts", warnsOf("would miss some contacts"))
	laptop.Stop()

	spare := deviceOf(t, key, hosts)
	spare.AwaitText("own:a", "text")
	spare.AwaitText("paper:a", "text")
	spare.AwaitText("tips:tip", "a tip")
	_, err := spare.Running.Contacts.Add(ctx, client.ContactRequest{Name: "one more", Card: identity.NewDevice(identity.NewRecovery()).Card().String()})
	wantCode(t, err, client.CodeTooLarge)

	fillList(spare, ownlist.AliasKeyEntry)
	spare.AwaitStatus("to warn of spaces", warnsOf("would miss some spaces"))
	_, err = spare.CreateSpace(ctx, client.SpaceRequest{Name: "more"})
	wantCode(t, err, client.CodeTooLarge)
	_, err = spare.InviteSource(ctx, client.SourceRequest{Confirmed: true})
	wantCode(t, err, client.CodeTooLarge)
}
