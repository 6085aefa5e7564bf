//go:build browser

package browser

import (
	"bytes"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestFirstDay(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	editor, reporter := testnet.Device(t, "Editor", host), testnet.Device(t, "Reporter", host)
	a, b := open(t, editor), open(t, reporter)
	a.see("Start a space")
	a.inspect("welcome")
	a.click("New space")
	a.set("name", "a/b")
	a.click("Create space")
	a.seeIn("dialog", "has a / or a :")
	a.set("name", "Courier")
	a.submit("Create space")
	a.click("New group")
	a.set("name", "Investigations")
	a.submit("Create group")
	a.seeIn("h1", "Investigations")
	a.click("New document")
	a.press("Port" + kb.Enter)
	a.until(`() => document.activeElement.matches('.sheet textarea, .cm-content')`)
	a.press("First words.")
	editor.AwaitText("Courier/Investigations:Port.md", "# Port\n\nFirst words.")
	a.see("Saved on all hosts")

	a.click("Investigations")
	a.click("Share")
	a.set("who", "Someone new, by their card")
	a.set("name", "Reporter")
	a.set("card", "> "+b.text(".copy input")+"\n")
	a.set("level", "Can read")
	a.inspect("share")
	a.submit("Share")
	a.submit("Done")

	b.see("1 thing waits")
	b.click("Review")
	b.see("calls themselves “Editor”")
	b.inspect("notice")
	b.click("Accept")
	b.click("Investigations")
	b.click("Port.md")
	b.seeIn(".prose", "First words.")
	b.see("Read only")
}

func TestInvitationsAndSafetyCodes(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	newcomer := testnet.Device(t, "Photographer", n.host)
	a, b := open(t, n.editor), open(t, newcomer)
	invite := func() string {
		a.click("Share")
		a.submit("Share")
		a.until(`() => document.querySelector('.qr')?.naturalWidth > 0`)
		a.inspect("invitation")
		defer a.submit("Done")
		return a.text("dialog .copy input")
	}
	a.click("Courier")
	a.click("Who can see this")
	invite()
	a.click("Withdraw")
	a.seeNo("main", "Not used yet")

	b.click("Join with a link")
	b.set("link", invite())
	b.submit("Join")
	b.seeIn(".sidebar", "Courier")
	a.seeIn(".graph", "Photographer")

	a.click("Contacts")
	a.click("Safety code with Photographer")
	a.seeIn("dialog", must(newcomer.SafetyCode(t.Context(), n.editor.Self.Card))(t).Code)
	a.inspect("safety")
	a.submit("Done")
	a.click("Rename Photographer")
	a.set("name", "Picture desk")
	a.submit("Rename")
	a.seeIn(".people", "Picture desk")
	a.click("Invite a source")
	a.set("name", "Tip line")
	a.click("Create invitation")
	a.see("would also hold your other spaces")
	a.click("Make it anyway")
	a.see("Send this invitation")
	a.submit("Done")
	a.seeIn(".sidebar", "Tip line")
	a.see("A source")
	a.inspect("contacts")
}

func TestRemovalShowsWhatFollows(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	const group = "Courier/Investigations"
	must(n.editor.CreateGroup(ctx, group))(t)
	admit(t, n.editor, n.reporter, group, client.Write)
	photographer := n.hire(t, "Photographer", n.reporter, group, client.Write)
	intern := n.hire(t, "Intern", photographer, group, client.Read)
	n.hire(t, "Lawyer", n.editor, group, client.Read)
	b := open(t, n.editor)
	b.click("Investigations")
	b.click("Who can see this")
	b.seeIn(".graph li li li li", "Intern")
	b.see("5 people can read", "Reporter let Photographer edit Courier / Investigations")
	b.click("Can read")
	b.inspect("access")

	b.click("Remove Reporter")
	b.seeIn("dialog", "3 people lose access")
	b.seeIn(".chips", "Intern")
	b.inspect("remove")
	b.click("Keep the people they invited")
	b.seeIn("dialog", "1 person loses access")
	b.submit("Cancel")
	n.can(t, n.reporter, client.Write, group, true)

	// With the whole space let in, removal from the group leaves a route.
	b.click("Share")
	b.set("who", "Everyone in Courier")
	b.set("level", "Can read")
	b.submit("Share")
	b.click("Remove Reporter")
	b.seeIn("dialog", "Reporter keeps access")
	b.seeIn("dialog", "You let everyone in Courier read")
	b.seeIn("dialog h3", "2 people lose access")
	b.click("Keep the people they invited")
	b.seeNo("dialog h3", "lose")
	b.seeIn("dialog", "1 person keeps some access")
	b.seeIn(".lowered", "Can no longer edit Courier / Investigations. Can still edit Courier and read Courier / Investigations.")
	b.inspect("remove-route")
	b.submit("Remove what I can")
	b.seeIn("dialog", "Reporter can still get in")
	b.submit("Done")
	b.seeIn(".graph .ended", "Reporter")
	b.inspect("access-kept")
	n.can(t, n.reporter, client.Write, group, false)
	n.can(t, intern, client.Read, group, true)

	b.click("Remove everyone in Courier")
	b.submit("Remove")
	n.can(t, n.reporter, client.Read, group, false)
}

func TestAClosedGroupStaysClosedOnEveryPage(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	const group = "Courier/Investigations"
	must(n.editor.CreateGroup(ctx, group))(t)
	stringer := n.hire(t, "Stringer", n.editor, group, client.Read)
	must(n.reporter.AddContact(ctx, "Stringer", stringer.Self.Card))(t)
	intern := n.hire(t, "Intern", n.reporter, "Courier", client.Read)
	admit(t, n.editor, intern, group, client.Write)

	a := open(t, n.editor)
	a.click("Courier")
	a.click("Who can see this")
	a.see("1 person is only in groups inside it")
	a.seeIn(".guests", "Can read in Courier / Investigations")
	a.inspect("guests")
	must(n.editor.Grant(ctx, client.GrantRequest{Group: group, Scope: "Courier", Level: client.Write}))(t)

	b := open(t, n.reporter)
	b.click("Courier")
	b.click("Who can see this")
	b.see("3 people and a closed group can read", "Everyone in a closed group")
	b.inspect("closed-group")
	b.click("Remove Intern")
	b.seeIn("dialog", "1 person loses access")
	b.seeIn("dialog", "Whoever is in a closed group can still edit Courier")
	b.inspect("remove-closed")
	for _, secret := range []string{"Stringer", "Investigations", "Intern keeps"} {
		b.seeNo("body", secret)
	}
}

func TestSharingSaysWhatItWillNotDo(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.editor)
	b.click("Courier")
	b.click("Share")
	b.set("who", "Someone new, by their card")
	b.set("name", "Lawyer")
	b.set("card", n.host.Self.Card)
	b.click("Share")
	b.seeIn("dialog", "That is a community peer")
	b.set("card", n.reporter.Self.Card)
	b.click("Share")
	b.seeIn("dialog", `That is the card of your contact "Reporter"`)

	b.set("who", "Reporter")
	b.set("level", "Can read")
	b.submit("Share")
	b.see("Their terms are changed")
	n.can(t, n.reporter, client.Write, "Courier", false)
	n.can(t, n.reporter, client.Read, "Courier", true)
	n.can(t, n.host, client.Read, "Courier", false)
}

func TestARemovalThatNoHostHasIsShownAsPending(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.editor)
	b.click("Courier")
	b.click("Who can see this")
	n.reporter.Stop()
	n.host.Stop()
	b.see("This list is as of")
	b.click("Remove Reporter")
	b.submit("Remove")
	b.seeIn("dialog", "Not confirmed yet")
	b.seeIn("dialog", "So far it is on 0 of 1 host")
	b.inspect("remove-pending")
	n.host.Start()
	b.seeIn("dialog h2", "Confirmed")
	b.seeNo("body", "Not confirmed yet")
	b.inspect("remove-confirmed")
	b.submit("Done")
	n.can(t, n.reporter, client.Read, "Courier", false)
}

func TestAnOwnerManagesHostsAndTheLease(t *testing.T) {
	t.Parallel()
	host, spare, key := testnet.Community(t, 1)[0], testnet.Community(t, 1)[0], identity.NewRecovery()
	n := newsroom{host, testnet.New(t, peer.InitOptions{Name: "Editor", Recovery: key}, host).Start(), testnet.Device(t, "Reporter", host)}
	must(n.editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier", Hosts: []string{host.Self.Card}}))(t)
	admit(t, n.editor, n.reporter, "Courier", client.Write)
	a, b := open(t, n.editor), open(t, n.reporter)
	for _, tab := range []*tab{a, b} {
		tab.click("Courier")
		tab.click("Who can see this")
		tab.see("1 host keeps an encrypted copy", "at most 1 minute after")
	}
	b.seeNo("main", "Add a host")
	a.click("Change the time limit")
	a.set("length", "No limit")
	a.submit("Change")
	b.see("Removals have no time limit here")
	a.inspect("hosts")

	a.click("Add a host")
	a.set("host", spare.Self.Card)
	a.submit("Add")
	a.see("2 hosts keep")
	a.click("Remove the host " + n.host.Running.Self.Address())
	a.submit("Remove")
	a.see("1 host keeps")

	address := spare.Running.Self.Address()
	spare.Stop()
	testnet.Eventually(t, "the host to be missed", func() error {
		if must(n.editor.Hosts(t.Context(), "Courier"))(t)[0].Connected {
			return client.Errorf(client.CodeConflict, "it is connected")
		}
		return nil
	})
	a.click("Hosts are gone for good")
	a.seeIn("dialog", "A revocation that only those hosts had is forgotten")
	a.until(`(address) => [...document.querySelectorAll('dialog .choice')].some((label) => label.textContent === address && !label.click())`, address)
	a.inspect("abandon")
	a.set("recovery", string(key.Marshal()))
	a.submit("Give them up")
	a.see("No host keeps a copy")
}

func TestReviewOfACutThatWasHeldBack(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	lawyer := n.hire(t, "Lawyer", n.editor, "Courier", client.Read)
	deputy := n.hire(t, "Deputy", n.editor, "Courier", client.Admin)
	deputy.Stop()
	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: "Deputy", Scope: "Courier"}))(t)
	for _, p := range []*testnet.Peer{n.editor, n.reporter, lawyer, n.host} {
		p.Stop()
	}
	deputy.Start()
	for _, victim := range []*testnet.Peer{lawyer, n.reporter} {
		must(deputy.Revoke(ctx, client.RevokeRequest{Who: victim.Self.Card, Scope: "Courier", Waiting: client.Waiting{NoWait: true}}))(t)
	}
	n.host.Start()

	b := open(t, n.editor.Start())
	b.click("Review")
	b.see("Deputy tried to change who has access, from a device that had lost access", "Lawyer can read Courier", "Reporter can edit Courier")
	b.inspect("review-held")
	b.click("Agree to it")
	b.seeNo("dialog", "Reporter")
	b.submit("Agree")
	n.can(t, lawyer, client.Read, "Courier", false)
	b.seeNo("main", "Lawyer can read")
	b.click("Ignore it")
	b.see("Nothing waits for you")
	n.can(t, n.reporter, client.Write, "Courier", true)
}

func TestReviewOfWhatARemovedAdminDid(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	n.editor.Write("Courier:draft.md", "The port paid.\n", client.Saved)
	n.editor.Write("Courier:notes.md", "Sound.\n", client.Saved)
	deputy := n.hire(t, "Deputy", n.editor, "Courier", client.Admin)
	deputy.AwaitText("Courier:draft.md", "The port paid.\n")
	deputy.AwaitText("Courier:notes.md", "Sound.\n")
	n.reporter.Stop()
	deputy.Stop()
	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: "Deputy", Scope: "Courier"}))(t)
	n.editor.Write("Courier:after.md", "so that the host knows", client.Saved)
	n.editor.Stop()
	n.host.Stop()
	deputy.Start().Write("Courier:draft.md", "The port paid twice.\n", client.Local)
	deputy.Write("Courier:notes.md", "Spite.\n", client.Local)
	must(deputy.Revoke(ctx, client.RevokeRequest{Who: n.reporter.Self.Card, Scope: "Courier", Waiting: client.Waiting{NoWait: true}}))(t)
	var records bytes.Buffer
	if err := deputy.ExportRecords(ctx, "Courier", &records); err != nil {
		t.Fatal(err)
	}
	n.host.Start()
	must(n.editor.Start().ImportRecords(ctx, &records))(t)

	b := open(t, n.editor)
	b.click("Review")
	b.see("Deputy tried to change who has access, from a device that had lost access", "draft.md has a change that was set aside", "notes.md has a change")
	b.inspect("review")
	b.click("Read the change")
	b.see("Accept this version")
	b.until(`() => !history.back()`)
	b.click("Ignore it")
	n.can(t, n.reporter, client.Write, "Courier", true)
	b.seeNo("main", "from a device that had lost access")
	b.click("Courier")
	b.click("draft.md")
	b.click("Open history")
	b.seeIn("ins", "twice")
	b.inspect("set-aside")
	b.click("Accept this version")
	b.editorReads("The port paid twice.\n")
	b.click("Courier")
	b.click("notes.md")
	b.click("Open history")
	b.click("Keep the current text")
	b.editorReads("Sound.\n")
	b.click("Inbox")
	b.see("Nothing waits for you")
}
