//go:build browser

package browser

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestTheAccessLogTellsWhoElseLostAccessAndDatesEveryDeparture(t *testing.T) {
	t.Parallel()
	ctx, host, key := t.Context(), testnet.Community(t, 1)[0], identity.NewRecovery()
	n := newsroom{host: host, editor: testnet.New(t, peer.InitOptions{Name: "Founder", Recovery: key}, host).Start()}
	must(n.editor.CreateSpace(ctx, client.SpaceRequest{Name: "Courier", Hosts: []string{host.Self.Card}}))(t)
	deputy, leaver := n.hire(t, "Deputy", n.editor, "Courier", client.Admin), n.hire(t, "Leaver", n.editor, "Courier", client.Read)
	freelancer := n.hire(t, "Freelancer", n.editor, "Courier", client.Write)
	intern := n.hire(t, "Intern", freelancer, "Courier", client.Read)
	must(deputy.AddContact(ctx, "Intern", intern.Self.Card))(t)
	n.can(t, intern, client.Read, "Courier", true)

	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: "Freelancer", Scope: "Courier"}))(t)
	must(leaver.Revoke(ctx, client.RevokeRequest{Who: "me", Scope: "Courier"}))(t)
	n.can(t, leaver, client.Read, "Courier", false)
	for _, change := range []client.OwnersRequest{
		{Trustees: &client.Quorum{People: []string{"me", "Deputy"}, Need: 1}},
		{Add: []string{"Deputy"}, Remove: []string{"me"}},
	} {
		change.Space, change.Recovery = "Courier", key.Secret()
		must(n.editor.ProposeOwners(ctx, change))(t)
	}

	b := open(t, deputy)
	b.click("Courier")
	b.click("Access log")
	b.see("With that, Intern lost access", "The trustees became")
	b.until(`() => {
		const rows = [...document.querySelectorAll('main .rows .row')].map(row => row.innerText);
		const departures = rows.filter(text => /owners became|removed Leaver/.test(text));
		return departures.length === 2 && !departures.some(text => /after|before|unknown/.test(text));
	}`)
	b.inspectWidths("access-log")
}

func TestThoseWhoCouldReadOnADayIncludeGuests(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	editor, lawyer := testnet.Device(t, "Editor", host), testnet.Device(t, "Lawyer", host)
	must(editor.CreateSpace(ctx, client.SpaceRequest{Name: "Courier", Hosts: []string{host.Self.Card}}))(t)
	editor.Write("Courier:story.md", "One.\n", client.Saved)
	must(editor.AddContact(ctx, "Lawyer", lawyer.Self.Card))(t)
	must(editor.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc("Courier:story.md"), Who: "Lawyer", Level: client.Read}))(t)

	b := open(t, editor)
	b.click("Courier")
	b.click("Access log")
	b.see("Who could read here on this day?")
	b.until(`day => { const el = document.querySelector('[name=day]'); el.value = day; return el.dispatchEvent(new Event('change')) }`, time.Now().Format(time.DateOnly))
	b.seeIn("[aria-live] .rows", "Lawyer")
	b.seeIn("[aria-live] .rows", "Guest: only what was shared with them")
}
