//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestATrusteeReplacesTheOwner(t *testing.T) {
	t.Parallel()
	host, founderKey, trusteeKey := testnet.Community(t, 1)[0], identity.NewRecovery(), identity.NewRecovery()
	founder := testnet.New(t, peer.InitOptions{Name: "Founder", Recovery: founderKey}, host).Start()
	trustee := testnet.New(t, peer.InitOptions{Name: "Lawyer", Recovery: trusteeKey}, host).Start()
	deputy := testnet.Device(t, "Deputy", host)
	must(founder.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier", Hosts: []string{host.Self.Card}}))(t)
	must(founder.AddContact(t.Context(), "Lawyer", trustee.Self.Card))(t)
	must(deputy.AddContact(t.Context(), "Founder", founder.Self.Card))(t)
	founder.Share(deputy, "Courier", client.Admin)
	intern := testnet.Device(t, "Intern", host)
	founder.Share(intern, "Courier", client.Read)

	a, b, c := open(t, founder), open(t, deputy), open(t, trustee)
	a.click("Courier")
	a.click("Owners")
	a.see("There are no trustees")
	a.click("Name trustees")
	a.click("Lawyer")
	a.inspect("name-trustees")
	a.submit("Continue")
	a.click("Go ahead")
	a.seeIn("dialog", "takes your recovery")
	a.set("recovery", founderKey.Secret())
	a.submit("Go ahead")
	a.seeIn("dialog", "The hosts have confirmed it")
	a.submit("Done")

	b.click("Courier")
	b.click("Owners")
	b.see("Any one of these trustees")
	b.inspect("owners")
	b.click("Remove the owner Founder")
	b.set("who", "You")
	b.submit("Continue")
	b.seeIn("dialog", "will lose all access")
	b.inspect("remove-owner")
	b.submit("Go ahead")
	proposal := b.text("dialog .copy input")
	b.submit("Done")

	c.click("Settings")
	c.click("Approvals")
	c.click("Approve")
	c.set("text", proposal)
	c.set("recovery", trusteeKey.Secret())
	c.submit("Continue")
	c.seeIn("dialog", "Not among your contacts")
	c.inspect("approve-owners")
	c.submit("I approve")

	b.click("Apply approvals")
	b.set("text", c.text("dialog .copy input"))
	b.submit("Apply")
	b.seeIn("dialog", "The hosts have confirmed it")
	b.submit("Done")
	b.seeNo("main .rows", "Founder")
	if answer := must(deputy.Can(t.Context(), founder.Self.Person, client.Read, "Courier"))(t); answer.Allowed {
		t.Errorf("the founder still reads: %+v", answer)
	}

	b.click("Who can see this")
	b.seeIn(".graph", "Former owner")
	b.inspect("access-after-handover")
	b.click("Remove Intern")
	b.submit("Remove")
	b.seeNo(".people", "Intern")
}

func TestRemovingSomeoneFromEverything(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	editor, freelancer := testnet.Device(t, "Editor", host), testnet.Device(t, "Freelancer", host)
	must(editor.AddContact(t.Context(), "Freelancer", freelancer.Self.Card))(t)
	for _, name := range []string{"Courier", "Harbour"} {
		must(editor.CreateSpace(t.Context(), client.SpaceRequest{Name: name, Hosts: []string{host.Self.Card}}))(t)
		editor.Share(freelancer, name, client.Write)
	}
	a := open(t, editor)
	a.click("Contacts")
	a.click("Remove Freelancer from everything")
	a.seeIn("dialog", "Harbour")
	a.inspect("offboard")
	a.submit("Remove")
	a.seeIn("dialog", "They are removed")
	for _, name := range []string{"Courier", "Harbour"} {
		if must(editor.Can(t.Context(), "Freelancer", client.Read, name))(t).Allowed {
			t.Errorf("the freelancer still reads %s", name)
		}
	}
}
