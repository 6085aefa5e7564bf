package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestAConfinedDeviceLearnsOfNothingButItsSpaces(t *testing.T) {
	testnet.Virtual(t, testAConfinedDeviceLearnsOfNothingButItsSpaces)
}

func testAConfinedDeviceLearnsOfNothingButItsSpaces(t *testing.T) {
	host, ctx := testnet.Community(t, 1)[0], t.Context()
	laptop, colleague := testnet.Device(t, "reporter", host), testnet.Device(t, "colleague", host)
	for _, name := range []string{"paper", "payroll"} {
		must(laptop.CreateSpace(ctx, client.SpaceRequest{Name: name}))(t)
	}
	must(laptop.AddContact(ctx, "colleague", colleague.Self.Card))(t)
	must(laptop.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	phone := testnet.New(t, peer.InitOptions{})
	phone.SetHome(phone.Config.Home + "-linked")
	request := must(peer.RequestLink(phone.Config.Home))(t).String()
	if _, err := laptop.LinkDevice(ctx, client.LinkDeviceRequest{Request: request, Spaces: []string{"tips"}}); err == nil {
		t.Error("a source's space was chosen")
	}
	must(peer.FinishLink(phone.Config.Home, must(laptop.LinkDevice(ctx, client.LinkDeviceRequest{Request: request, Spaces: []string{"paper"}}))(t).Answer, ""))(t)
	laptop.Write("paper:a", "first", client.Saved)
	phone.Start().AwaitText("paper:a", "first")
	phone.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	testnet.Eventually(t, "the laptop to know the phone", func() error { return laptop.RenameDevice(ctx, must(phone.Identity(ctx))(t).Device, "phone") })

	// All that follows is done by peers whose card has the phone.
	laptop.Self = must(laptop.Identity(ctx))(t)
	must(laptop.InviteSource(ctx, client.SourceRequest{Name: "later", Confirmed: true}))(t)
	must(colleague.CreateSpace(ctx, client.SpaceRequest{Name: "probe"}))(t)
	link := colleague.Share(laptop, "probe", client.Read).Link
	colleague.AwaitStatus("to post its notice", func(s client.Status) bool { return s.Outbox == 0 })
	phone.Stop()
	phone.Start().AwaitStatus("to read its mail", func(s client.Status) bool { return s.Attached })
	phone.Write("paper:b", "second", client.Saved)
	laptop.AwaitText("paper:b", "second")
	if s := must(phone.Status(ctx))(t); len(s.Spaces) != 1 || s.Notices+len(must(phone.Contacts(ctx))(t))+aliasHomes(t, phone) > 0 {
		t.Errorf("the phone has learned more: %+v", s)
	}
	_, creating := phone.CreateSpace(ctx, client.SpaceRequest{Name: "own"})
	_, joining := phone.Join(ctx, link)
	_, inviting := phone.InviteSource(ctx, client.SourceRequest{Confirmed: true})
	_, linking := phone.LinkDevice(ctx, client.LinkDeviceRequest{Request: must(peer.RequestLink(t.TempDir()))(t).String()})
	for i, err := range []error{creating, joining, inviting, linking} {
		if client.CodeOf(err) != client.CodeForbidden {
			t.Errorf("request %d: %v", i, err)
		}
	}
}

func beganOnAPhone(t *testing.T, host *testnet.Peer) decider {
	code := identity.NewBrowserRecovery()
	phone := testnet.New(t, peer.InitOptions{Name: "Pia", Recovery: code}, host).Start()
	phone.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	return decider{phone, code.Secret()}
}

func wantKeptFromPhones(t *testing.T, what string, err error) {
	t.Helper()
	if client.CodeOf(err) != client.CodeForbidden || !strings.Contains(err.Error(), "phone") {
		t.Errorf("%s: %v", what, err)
	}
}

func TestAnIdentityThatBeganOnAPhoneGetsNoAliasOnAnyDevice(t *testing.T) {
	testnet.Virtual(t, testAnIdentityThatBeganOnAPhoneGetsNoAliasOnAnyDevice)
}

func testAnIdentityThatBeganOnAPhoneGetsNoAliasOnAnyDevice(t *testing.T) {
	host, ctx := testnet.Community(t, 1)[0], t.Context()
	phone := beganOnAPhone(t, host)
	newSpace(t, phone.Peer, "paper", host)
	phone.Write("paper:a", "first", client.Saved)
	laptop := linkedDevice(t, phone.Peer)
	laptop.AwaitText("paper:a", "first")
	recovered := testnet.New(t, peer.InitOptions{Recovery: must(identity.ParseRecovery([]byte(phone.secret)))(t)}, host).Start()
	for name, p := range map[string]*testnet.Peer{"the phone": phone.Peer, "a linked laptop": laptop, "a recovered laptop": recovered} {
		_, err := p.InviteSource(ctx, client.SourceRequest{Confirmed: true})
		if wantKeptFromPhones(t, name+" invites a source", err); aliasHomes(t, p) > 0 {
			t.Errorf("%s has an alias", name)
		}
	}
}

func TestASourcesSpaceIsNotEntrustedToSomeoneWhoBeganOnAPhone(t *testing.T) {
	testnet.Virtual(t, testASourcesSpaceIsNotEntrustedToSomeoneWhoBeganOnAPhone)
}

func testASourcesSpaceIsNotEntrustedToSomeoneWhoBeganOnAPhone(t *testing.T) {
	host, ctx := testnet.Community(t, 1)[0], t.Context()
	rita, ann, pia := newDecider(t, "Rita", host), newDecider(t, "Ann", host), beganOnAPhone(t, host)
	must(rita.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	_, err := rita.ProposeOwners(ctx, client.OwnersRequest{Space: "tips", Recovery: rita.secret, Trustees: &client.Quorum{People: []string{pia.Self.Card}}})
	wantKeptFromPhones(t, "naming a trustee", err)
	shares := rita.propose(t, client.OwnersRequest{Space: "tips", Trustees: &client.Quorum{People: []string{ann.Self.Card}}}).Shares
	_, err = ann.ApproveOwners(ctx, client.ApprovalRequest{Text: shares[0].Text, Heir: pia.Self.Card, Recovery: ann.secret})
	wantKeptFromPhones(t, "naming an heir", err)
}

func TestASourcesSpaceFromBeforeAliasesIsKeptFromPhones(t *testing.T) {
	testnet.Virtual(t, testASourcesSpaceFromBeforeAliasesIsKeptFromPhones)
}

func testASourcesSpaceFromBeforeAliasesIsKeptFromPhones(t *testing.T) {
	host, ctx := testnet.Community(t, 1)[0], t.Context()
	rita, pia := newDecider(t, "Rita", host), beganOnAPhone(t, host)
	must(rita.Running.Spaces.CreateWith(ctx, client.SpaceRequest{Name: "old"}, peer.AnyHosts))(t)
	_, err := rita.LinkDevice(ctx, client.LinkDeviceRequest{Request: must(peer.RequestLink(t.TempDir()))(t).String(), Spaces: []string{"old"}})
	wantKeptFromPhones(t, "choosing it for a phone", err)
	_, err = rita.Grant(ctx, client.GrantRequest{Scope: "old", Who: pia.Self.Card, Level: client.Read})
	wantKeptFromPhones(t, "sharing it", err)
	_, err = rita.ProposeOwners(ctx, client.OwnersRequest{Space: "old", Recovery: rita.secret, Add: []string{pia.Self.Card}})
	wantKeptFromPhones(t, "adding an owner", err)
}
