package peer_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func acceptWithoutWaiting(t *testing.T, p *testnet.Peer, link string) {
	t.Helper()
	if joined := must(p.JoinWith(t.Context(), client.JoinRequest{Link: link, NoWait: true}))(t); !joined.Waiting {
		t.Fatalf("joined %+v with the inviter offline", joined)
	}
}

func awaitInvitation(t *testing.T, p *testnet.Peer, want client.InvitationState) {
	t.Helper()
	testnet.Eventually(t, "an invitation to be "+string(want), func() error {
		list := must(p.Invitations(t.Context()))(t)
		if !slices.ContainsFunc(list, func(i client.Invitation) bool { return i.State == want }) {
			return fmt.Errorf("they are %+v", list)
		}
		return nil
	})
}

func TestOneOfManyWhoAcceptAtOnceGetsIn(t *testing.T) {
	t.Parallel()
	hosts := testnet.Community(t, 3)
	editor := testnet.Device(t, "editor", hosts...)
	newSpace(t, editor, "paper")
	link := must(editor.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t).Link
	outcomes := make([]client.Code, 6)
	var guests []*testnet.Peer
	for range outcomes {
		guests = append(guests, testnet.Device(t, "editor")) // a name that must not become the contact's
	}
	var all sync.WaitGroup
	for i, guest := range guests {
		all.Go(func() {
			_, err := guest.JoinWith(t.Context(), client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)})
			outcomes[i] = client.CodeOf(err)
		})
	}
	all.Wait()
	if slices.Sort(outcomes); outcomes[0] != "" || outcomes[1] != client.CodeForbidden || outcomes[5] != client.CodeForbidden {
		t.Fatalf("the outcomes are %q", outcomes)
	}
	if contacts := must(editor.Contacts(t.Context()))(t); len(contacts) != 1 || contacts[0].Name == "editor" {
		t.Fatalf("the contacts are %+v", contacts)
	}
}

func TestExpiryGoesByWhenTheAcceptanceWasPosted(t *testing.T) {
	testnet.Virtual(t, testExpiryGoesByWhenTheAcceptanceWasPosted)
}

func testExpiryGoesByWhenTheAcceptanceWasPosted(t *testing.T) {
	hosts := testnet.Community(t, 2)
	editor, prompt := testnet.Device(t, "editor", hosts...), testnet.Device(t, "prompt", hosts...)
	tardy := testnet.New(t, peer.InitOptions{Name: "tardy"})
	tardy.Config.Network = unplugged{}
	tardy.Start()
	newSpace(t, editor, "paper")
	req := client.InviteRequest{Scope: "paper", Expires: client.Duration(4 * time.Second)}
	first, second := must(editor.Invite(t.Context(), req))(t), must(editor.Invite(t.Context(), req))(t)
	editor.Stop()
	acceptWithoutWaiting(t, prompt, first.Link)
	acceptWithoutWaiting(t, tardy, second.Link)
	tardy.Stop()
	time.Sleep(time.Until(second.Expires))

	tardy.Config.Network = nil
	tardy.Start().AwaitStatus("to send its acceptance", func(s client.Status) bool { return s.Attached && s.Outbox == 0 })
	editor.Start()
	awaitInvitation(t, prompt, client.InvitationAdmitted)
	awaitInvitation(t, tardy, client.InvitationExpired)
}

// unplugged is a network with no way out.
type unplugged struct{ testnet.TCP }

func (unplugged) Dial(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }

func TestAskingAgainSendsOneAcceptance(t *testing.T) {
	testnet.Virtual(t, testAskingAgainSendsOneAcceptance)
}

func testAskingAgainSendsOneAcceptance(t *testing.T) {
	editor := testnet.Device(t, "editor", testnet.Community(t, 1)...)
	newSpace(t, editor, "paper")
	link := must(editor.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t).Link
	guest := testnet.New(t, peer.InitOptions{Name: "guest"})
	guest.Config.Network = unplugged{}
	guest.Start()
	for range 3 {
		acceptWithoutWaiting(t, guest, link)
	}
	if sent := must(guest.Status(t.Context()))(t).Outbox; sent != 1 {
		t.Fatalf("%d notices wait", sent)
	}
}

func TestBadInvitationsAreRefusedAtOnce(t *testing.T) {
	testnet.Virtual(t, testBadInvitationsAreRefusedAtOnce)
}

func testBadInvitationsAreRefusedAtOnce(t *testing.T) {
	editor := testnet.Device(t, "editor", testnet.Community(t, 1)...)
	newSpace(t, editor, "paper")
	for _, bad := range []struct {
		req  client.InviteRequest
		code client.Code
	}{
		{client.InviteRequest{Scope: "none"}, client.CodeNotFound},
		{client.InviteRequest{Scope: "paper", Level: client.Hold}, client.CodeInvalid},
		{client.InviteRequest{Scope: "paper", Level: "owner"}, client.CodeInvalid},
		{client.InviteRequest{Scope: "paper", Expires: -1}, client.CodeInvalid},
		{client.InviteRequest{Scope: "paper", Expires: client.Duration(31 * 24 * time.Hour)}, client.CodeInvalid},
		{client.InviteRequest{Scope: "paper", For: "me"}, client.CodeExists},
	} {
		_, err := editor.Invite(t.Context(), bad.req)
		wantCode(t, err, bad.code)
	}
	if _, err := editor.Invite(t.Context(), client.InviteRequest{Scope: "paper/@public"}); err == nil {
		t.Error("the public scope takes invitations")
	}
	if made := must(editor.Invitations(t.Context()))(t); len(made) > 0 {
		t.Fatalf("made %+v", made)
	}
}
