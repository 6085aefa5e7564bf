package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// snapshotFile returns a function that stops a peer, and puts one file of its home back as it is now.
func snapshotFile(t *testing.T, p *testnet.Peer, name string) (putBack func()) {
	path := filepath.Join(p.Config.Home, name)
	old := must(os.ReadFile(path))(t)
	return func() {
		p.Stop()
		must(0, os.WriteFile(path, old, 0o600))(t)
	}
}

func TestInvitationsThatArePutBackArePausedAndNamed(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	editor := testnet.Device(t, "editor", host)
	newSpace(t, editor, "paper")
	invitation := must(editor.Invite(ctx, client.InviteRequest{Scope: "paper"}))(t)
	withdrawn := must(editor.Invite(ctx, client.InviteRequest{Scope: "paper"}))(t)
	putBack := snapshotFile(t, editor, "invitations.json")
	host.Stop()
	if got, _ := editor.WithdrawInvitation(ctx, withdrawn.ID); got.State != client.InvitationWithdrawn { // Offline, it fails too.
		t.Fatalf("it is %s", got.State)
	}
	putBack()
	for range 2 {
		editor.Stop()
		editor.Start()
		for _, i := range editor.Running.Invitations.List() {
			if i.State == client.InvitationOpen && !i.Paused {
				t.Fatalf("%+v admits whoever has it", i)
			}
		}
		if problems := must(editor.Status(ctx))(t).Problems; !strings.Contains(strings.Join(problems, "\n"), "invitations.json") {
			t.Fatalf("status says %q", problems)
		} else if named := must(editor.Verify(ctx))(t).LostFiles; !slices.Equal(named, []string{"invitations.json"}) {
			t.Fatalf("verify names %q", named)
		}
	}
	if must(editor.KeepInvitation(ctx, invitation.ID))(t).Paused {
		t.Error("it cannot be kept")
	}
}

func TestAWithdrawnPublicationThatIsPutBackStaysUnpublished(t *testing.T) {
	n, link := twoPublishers(t), ""
	var putBack func()
	n.whileAlone(func() {
		link = n.publishUnseen("paper:story.md", "Ines told us.").Link
		putBack = snapshotFile(t, n.reporter, "unreleased.json")
		must(0, n.reporter.Running.Publishing.Unreleased.Set(nil))(t) // A withdrawal also leaves a note, which may be lost.
	})
	putBack()
	n.reporterReturns()
	until(t, "the reporter to be told", n.isToldItIsNotPublic)
	n.serves(link, "")
}
