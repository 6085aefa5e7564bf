package peer_test

import (
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestSharingAgainReplacesTheRightToInviteAndTheHistory(t *testing.T) {
	testnet.Virtual(t, testSharingAgainReplacesTheRightToInviteAndTheHistory)
}

func testSharingAgainReplacesTheRightToInviteAndTheHistory(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo")
	newSpace(t, ana, "desk", host)
	first := ana.Write("desk:draft", "names the source", client.Saved)
	ana.Write("desk:draft", "does not", client.Saved)
	req := client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Write, NoHistory: true}
	must(ben.Join(ctx, must(ana.Grant(ctx, req))(t).Link))(t)
	ben.AwaitText("desk:draft", "does not")

	req.NoHistory, req.CanShare = false, true
	if granted := must(ana.Grant(ctx, req))(t); granted.Confirmation != nil || granted.Why != "" {
		t.Errorf("giving more gave %+v", granted)
	}
	testnet.Eventually(t, "Ben to read the history", func() error {
		_, err := ben.ReadAll(ctx, testnet.Doc("desk:draft"), first.Version)
		return err
	})

	req.NoHistory, req.CanShare = true, false
	if granted := must(ana.Grant(ctx, req))(t); granted.Confirmation == nil || granted.Why != "" {
		t.Errorf("giving less gave %+v", granted)
	}
	ana.Write("desk:draft", "after", client.Saved)
	ben.AwaitText("desk:draft", "after")
	ben.Write("desk:reply", "still a writer", client.Saved)
	ana.AwaitText("desk:reply", "still a writer")
	if _, err := ben.Grant(ctx, client.GrantRequest{Who: cleo.Self.Card, Scope: "desk", Level: client.Read}); client.CodeOf(err) != client.CodeForbidden {
		t.Errorf("Ben's invitation gave %v", err)
	}
	if slices.ContainsFunc(must(ana.Graph(ctx, "desk"))(t).Grants, func(g client.Grant) bool { return g.Live && g.Person == ben.Self.Person && !g.NoHistory }) {
		t.Error("Ben keeps a grant with history")
	}
}

func TestALastDayThatAnotherRouteOutlastsIsNotPassedOffAsTheEnd(t *testing.T) {
	testnet.Virtual(t, testALastDayThatAnotherRouteOutlastsIsNotPassedOffAsTheEnd)
}

func testALastDayThatAnotherRouteOutlastsIsNotPassedOffAsTheEnd(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	must(ana.CreateGroup(ctx, "desk/style"))(t)
	ana.Share(ben, "desk", client.Read)
	must(ana.Grant(ctx, client.GrantRequest{Group: "desk", Scope: "desk/style", Level: client.Read}))(t)
	if granted := must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk/style", Level: client.Read, Until: time.Now().Add(time.Hour)}))(t); granted.Why == "" {
		t.Errorf("the grant is %+v", granted)
	}
}

func TestAcceptingAnInvitationTakesNothingAway(t *testing.T) {
	testnet.Virtual(t, testAcceptingAnInvitationTakesNothingAway)
}

func testAcceptingAnInvitationTakesNothingAway(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host)
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Admin)
	must(ben.Join(ctx, must(ana.Invite(ctx, client.InviteRequest{Scope: "desk", Level: client.Read}))(t).Link))(t)
	until(t, "the admission", func() bool { return must(ana.Invitations(ctx))(t)[0].State == client.InvitationAdmitted })
	if !must(ana.Can(ctx, ben.Self.Card, client.Admin, "desk"))(t).Allowed {
		t.Error("Ben is no longer an admin")
	}
}

func TestNewTermsFromADeviceThatIsBehindBringBackNoInvitee(t *testing.T) {
	testnet.Virtual(t, testNewTermsFromADeviceThatIsBehindBringBackNoInvitee)
}

func testNewTermsFromADeviceThatIsBehindBringBackNoInvitee(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo")
	space := newSpace(t, ana, "desk", host).Space
	ana.Share(ben, "desk", client.Admin)
	ben.Share(cleo, "desk", client.Read)
	awaitAnswer(t, ana, cleo.Self.Card, "desk", true)
	ana.Stop()
	must(ben.Revoke(ctx, client.RevokeRequest{Who: cleo.Self.Card, Scope: "desk"}))(t)
	ben.Stop()
	host.Stop()
	ana.Start()
	less := client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Write, Until: time.Now().Add(time.Hour), Quiet: true, Waiting: client.Waiting{NoWait: true}}
	must(ana.Grant(ctx, less))(t)
	host.Start()
	ana.Write("desk:after", "not for Cleo", client.Saved)
	awaitAnswer(t, ana, cleo.Self.Card, "desk", false)
	if mayRead(t, host, cleo, space) {
		t.Error("Cleo is back")
	}
}

func TestInviteesEndOnALastDayThatTheirInviterIsGivenLater(t *testing.T) {
	testnet.Virtual(t, testInviteesEndOnALastDayThatTheirInviterIsGivenLater)
}

func testInviteesEndOnALastDayThatTheirInviterIsGivenLater(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, cleo := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Device(t, "Cleo")
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Admin)
	ben.Share(cleo, "desk", client.Read)
	awaitAnswer(t, ana, cleo.Self.Card, "desk", true)
	must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Write, Until: time.Now().Add(5 * time.Second)}))(t)
	awaitAnswer(t, ana, cleo.Self.Card, "desk", false)
}
