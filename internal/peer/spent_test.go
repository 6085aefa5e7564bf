package peer_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// snapshotHome copies a peer's home. The function that it returns puts the copy back, and starts the peer.
func snapshotHome(t *testing.T, p *testnet.Peer) (putBack func()) {
	t.Helper()
	p.Stop()
	backup := filepath.Join(t.TempDir(), "backup")
	if err := os.CopyFS(backup, os.DirFS(p.Config.Home)); err != nil {
		t.Fatal(err)
	}
	p.Start()
	return func() {
		t.Helper()
		p.Stop()
		if err := os.RemoveAll(p.Config.Home); err != nil {
			t.Fatal(err)
		}
		if err := os.Rename(backup, p.Config.Home); err != nil {
			t.Fatal(err)
		}
		p.Start()
	}
}

func joinPatiently(t *testing.T, p *testnet.Peer, link string) error {
	t.Helper()
	_, err := p.JoinWith(t.Context(), client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)})
	return err
}

func mayRead(t *testing.T, asked, about *testnet.Peer, scope string) bool {
	t.Helper()
	return must(asked.Can(t.Context(), about.Self.Person, client.Read, scope))(t).Allowed
}

func TestARestoredInviterAdmitsNobodyAgain(t *testing.T) {
	t.Parallel()
	hosts := testnet.Community(t, 1)
	editor, sam, other := testnet.Device(t, "editor", hosts...), testnet.Device(t, "sam", hosts...), testnet.Device(t, "other", hosts...)
	newSpace(t, editor, "paper")
	used := must(editor.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t)
	withdrawn := must(editor.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t)
	putBack := snapshotHome(t, editor)
	wantCode(t, joinPatiently(t, sam, used.Link), "")
	must(editor.WithdrawInvitation(t.Context(), withdrawn.ID))(t)
	must(editor.Revoke(t.Context(), client.RevokeRequest{Who: sam.Self.Person, Scope: "paper"}))(t)

	putBack()
	wantCode(t, joinPatiently(t, other, used.Link), client.CodeForbidden)
	awaitInvitation(t, editor, client.InvitationAdmitted)
	if mayRead(t, editor, sam, "paper") {
		t.Error("the removed person is back")
	}
	wantCode(t, joinPatiently(t, other, withdrawn.Link), client.CodeForbidden)
}

// An earlier version kept a withdrawal in the device's file alone, and so does a crash half-way through one.
func TestAWithdrawalThatOnlyTheDevicesFileHadOutlastsARestore(t *testing.T) {
	t.Parallel()
	hosts := testnet.Community(t, 1)
	editor, other := testnet.Device(t, "editor", hosts...), testnet.Device(t, "other", hosts...)
	newSpace(t, editor, "paper")
	link := must(editor.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t).Link
	putBack := snapshotHome(t, editor)
	editor.Stop()
	file := filepath.Join(editor.Config.Home, "invitations.json")
	unsummed, _, _ := bytes.Cut(must(os.ReadFile(file))(t), []byte("\ncrc32 "))
	withdrawn := bytes.ReplaceAll(unsummed, []byte(`"open"`), []byte(`"withdrawn"`))
	if err := os.WriteFile(file, withdrawn, 0o600); err != nil {
		t.Fatal(err)
	}
	editor.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	// On a device that is attached, this waits until a home peer has the person's list.
	must(editor.WithdrawInvitation(t.Context(), must(editor.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t).ID))(t)

	putBack()
	wantCode(t, joinPatiently(t, other, link), client.CodeForbidden)
}

func TestAnInvitationUndoesOnlyARemovalThatItHadSeen(t *testing.T) {
	testnet.Virtual(t, testAnInvitationUndoesOnlyARemovalThatItHadSeen)
}

func testAnInvitationUndoesOnlyARemovalThatItHadSeen(t *testing.T) {
	hosts := testnet.Community(t, 1)
	editor, admin, sam := testnet.Device(t, "editor", hosts...), testnet.Device(t, "admin", hosts...), testnet.Device(t, "sam", hosts...)
	newSpace(t, editor, "paper")
	editor.Share(admin, "paper", client.Admin)
	link := must(admin.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t).Link
	admin.Stop()
	acceptWithoutWaiting(t, sam, link)
	editor.Share(sam, "paper", client.Write)
	must(editor.Revoke(t.Context(), client.RevokeRequest{Who: sam.Self.Person, Scope: "paper"}))(t)

	admin.Start()
	awaitInvitation(t, sam, client.InvitationBarred)
	if mayRead(t, admin, sam, "paper") {
		t.Fatal("the removed person is back")
	}
	wantCode(t, joinPatiently(t, testnet.Device(t, "other", hosts...), link), "")
	wantCode(t, joinPatiently(t, sam, must(admin.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t).Link), "")
}

func TestAnInvitationOutlivesNewTermsButNotItsInvitersRemoval(t *testing.T) {
	testnet.Virtual(t, testAnInvitationOutlivesNewTermsButNotItsInvitersRemoval)
}

func testAnInvitationOutlivesNewTermsButNotItsInvitersRemoval(t *testing.T) {
	hosts := testnet.Community(t, 1)
	editor, admin, holder := testnet.Device(t, "editor", hosts...), testnet.Device(t, "admin", hosts...), testnet.Device(t, "holder", hosts...)
	newSpace(t, editor, "paper")
	editor.Share(admin, "paper", client.Admin)
	early := must(admin.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t).Link
	late := must(admin.Invite(t.Context(), client.InviteRequest{Scope: "paper"}))(t).Link
	lowered := must(editor.Grant(t.Context(), client.GrantRequest{Who: admin.Self.Card, Scope: "paper", Level: client.Write, CanShare: true}))(t)
	wantCode(t, joinPatiently(t, admin, lowered.Link), "")
	wantCode(t, joinPatiently(t, testnet.Device(t, "early", hosts...), early), "")

	must(editor.Revoke(t.Context(), client.RevokeRequest{Who: admin.Self.Person, Scope: "paper"}))(t)
	editor.Share(admin, "paper", client.Admin)
	wantCode(t, joinPatiently(t, holder, late), client.CodeForbidden)
}

func TestAnInvitationThatWasWithdrawnOfflineAdmitsNobodyAfterARestore(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	editor, sam, kim := testnet.Device(t, "editor", host), testnet.Device(t, "sam", host), testnet.Device(t, "kim", host)
	newSpace(t, editor, "paper")
	withdrawn := must(editor.Invite(ctx, client.InviteRequest{Scope: "paper"}))(t)
	kept := must(editor.Invite(ctx, client.InviteRequest{Scope: "paper"}))(t)
	// A host that stopped before it had proved itself could not be proved by a restored owner.
	host.AwaitStatus("to serve the space", func(s client.Status) bool {
		return len(s.Spaces) == 1 && s.Spaces[0].Serving && s.Spaces[0].State == client.InSync
	})
	putBack := snapshotHome(t, editor)
	host.Stop()
	if got, err := editor.WithdrawInvitation(ctx, withdrawn.ID); client.CodeOf(err) != client.CodeTimeout || got.State != client.InvitationWithdrawn {
		t.Errorf("offline it is %s, with the error %v", got.State, err)
	}
	putBack()
	host.Start()

	for _, p := range []*testnet.Peer{editor, sam, kim} {
		p.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	}
	editor.Write("paper:a", "text", client.Replicated)
	for p, link := range map[*testnet.Peer]string{sam: withdrawn.Link, kim: kept.Link} {
		if !must(p.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(2 * time.Second)}))(t).Waiting {
			t.Fatalf("%s is let in", p.Self.Name)
		}
	}
	if problems := must(editor.Status(ctx))(t).Spaces[0].Problems; !strings.Contains(strings.Join(problems, "\n"), "2 invitations are paused") {
		t.Errorf("status says %q", problems)
	}
	must(editor.KeepInvitation(ctx, kept.ID))(t)
	wantCode(t, joinPatiently(t, kim, kept.Link), "")
	if mayRead(t, editor, sam, "paper") {
		t.Error("the withdrawn invitation let him in")
	}
}
