//go:build browser

package browser

import (
	"errors"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestASlowJoinIsCancelledAndASpentLinkSaysWhy(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	newcomer := testnet.Device(t, "Photographer", n.host)
	link := must(n.editor.Invite(ctx, client.InviteRequest{Scope: "Courier"}))(t).Link
	hasInvitations := func(want int) {
		testnet.Eventually(t, "the join to begin or end", func() error {
			if len(must(newcomer.Invitations(ctx))(t)) != want {
				return errors.New("it has not")
			}
			return nil
		})
	}
	n.editor.Stop()
	b := open(t, newcomer)
	b.click("Join with a link")
	b.set("link", link)
	b.click("Join")
	hasInvitations(1)
	b.click("Cancel")
	hasInvitations(0)

	n.editor.Start()
	must(n.reporter.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t)
	b.click("Join with a link")
	b.set("link", link)
	b.click("Join")
	b.seeIn("dialog", "already been used by someone else")
}

func TestAReporterIsThemselfInASourcesSpace(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.reporter)
	must(n.reporter.InviteSource(t.Context(), client.SourceRequest{Name: "Tip line", Confirmed: true}))(t)
	n.reporter.Write("Tip line:questions.md", "Who signed it?", client.Saved)
	b.click("Tip line")
	b.see("questions.md")
	b.click("Who can see this")
	b.seeIn(".graph", "(you)")
}
