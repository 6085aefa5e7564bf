package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

// withFreelancer makes Ben the only member of desk/freelance, and returns that group and desk/style, which has a document.
func withFreelancer(d *desk) (freelance, style string) {
	freelance, style = must(d.ana.CreateGroup(d.Context(), "desk/freelance"))(d.T).Scope, must(d.ana.CreateGroup(d.Context(), "desk/style"))(d.T).Scope
	d.grant(freelance, client.Read)
	d.ana.Write(style+":guide", "before", client.Saved)
	return freelance, style
}

func TestDeletingAGroupEndsWhatWasOpenToIt(t *testing.T) {
	testnet.Virtual(t, testDeletingAGroupEndsWhatWasOpenToIt)
}

func testDeletingAGroupEndsWhatWasOpenToIt(t *testing.T) {
	d, ctx := newDesk(t), t.Context()
	freelance, style := withFreelancer(d)
	must(d.ana.Grant(ctx, client.GrantRequest{Group: freelance, Scope: style, Level: client.Read}))(t)
	d.ben.AwaitText(style+":guide", "before")
	reads := func() bool { return must(d.ana.Can(ctx, d.ben.Self.Person, client.Read, style))(t).Allowed }

	preview := must(d.ana.DeleteScope(ctx, client.DeleteScopeRequest{Scope: freelance, DryRun: true}))(t)
	if !slices.Equal(preview.Closes, []string{"desk/style"}) || !reads() {
		t.Errorf("the dry run says that %q close, and he still reads: %t", preview.Closes, reads())
	}
	must(d.ana.DeleteScope(ctx, client.DeleteScopeRequest{Scope: freelance, Waiting: patiently}))(t)
	if reads() || must(d.host.Can(ctx, d.ben.Self.Person, client.Read, style))(t).Allowed {
		t.Error("he still reads what was open to the deleted group")
	}
}

func TestAGrantThatCrossedItsGroupsDeletionIsEnded(t *testing.T) {
	testnet.Virtual(t, testAGrantThatCrossedItsGroupsDeletionIsEnded)
}

func testAGrantThatCrossedItsGroupsDeletionIsEnded(t *testing.T) {
	d, ctx := newDesk(t), t.Context()
	freelance, style := withFreelancer(d)
	laptop := linkedDevice(t, d.ana)
	laptop.AwaitText(style+":guide", "before")
	laptop.AwaitText(freelance+":story", "second")
	laptop.Stop()
	must(d.ana.DeleteScope(ctx, client.DeleteScopeRequest{Scope: freelance, Waiting: patiently}))(t)
	d.ana.Stop()
	d.host.Stop()
	must(laptop.Start().Grant(ctx, client.GrantRequest{Group: freelance, Scope: style, Level: client.Read, Waiting: client.Waiting{NoWait: true}}))(t)
	d.host.Start()
	laptop.Write(style+":guide", "after", client.Saved)
	d.ana.Start().AwaitText(style+":guide", "after")
	awaitAnswer(t, d.ana, d.ben.Self.Person, style, false)
}

func TestAGroupThatCrossedADeletionAboveItIsDeletedToo(t *testing.T) {
	for _, deleted := range []string{"news", "news/desk"} {
		t.Run(deleted, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			c.withGroups("desk")
			must(c.ana.Grant(ctx, client.GrantRequest{Who: c.ben.Self.Card, Scope: "news", Level: client.Admin}))(t)
			c.ana.Write("news/desk:later.md", "It follows the grant.", client.Saved)
			c.ben.AwaitText("news/desk:later.md", "It follows the grant.")
			var probe string
			c.apart(func() { must(c.ana.DeleteScope(ctx, client.DeleteScopeRequest{Scope: deleted, Waiting: patiently}))(t) }, func() {
				probe = must(c.ben.CreateGroup(ctx, "news/desk/probe"))(t).Scope
				c.ben.Write(probe+":tip.md", "Ines knows.", client.Local)
			})
			group := vault.Scope{Space: must(c.ana.Running.Names.Scope(c.story.Scope))(t).Space, ID: must(authority.ParseScopeID(probe))(t)}
			for _, p := range []*testnet.Peer{c.ana, c.ben, c.host} {
				until(t, "the group to be deleted for "+p.Self.Name, func() bool {
					return p.Running.Erasing.Catalog.Deleted(group) && len(p.Running.Erasing.Node.Reader.Documents(group.Space, group.ID)) == 0
				})
			}
		})
	}
}
