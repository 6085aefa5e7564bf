package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/people/invitations"
	"harborline/tools/testnet"
)

func TestAnInvitationOutlastsASpellOfAFastClock(t *testing.T) {
	testnet.Virtual(t, testAnInvitationOutlastsASpellOfAFastClock)
}

func testAnInvitationOutlastsASpellOfAFastClock(t *testing.T) {
	editor, guest := testnet.Device(t, "editor", testnet.Community(t, 1)...), testnet.Device(t, "guest")
	newSpace(t, editor, "paper")
	link := must(editor.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t)
	// To a clock that is a year fast, the invitation looks a year old.
	shift := func(by time.Duration) {
		err := editor.Running.Invitations.Table.Edit(func(all map[invitations.ID]invitations.Invitation) error {
			i := all[invitations.ID(link.ID)]
			i.Expires = i.Expires.Add(by)
			all[invitations.ID(link.ID)] = i
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	const year = 365 * 24 * time.Hour
	shift(-year)
	must(editor.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t) // This forgets the old ones.
	_, err := guest.JoinWith(t.Context(), client.JoinRequest{Link: link.Link})
	wantCode(t, err, client.CodeForbidden)
	shift(year)
	if joined := must(guest.JoinWith(t.Context(), client.JoinRequest{Link: link.Link}))(t); joined.Waiting {
		t.Fatal("the guest was not let in")
	}
}
