//go:build browser

package browser

import (
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/sync/store"
	"harborline/tools/testnet"
)

func TestOnlyAnAdminsRemovalClaimsToCoverTheGroupsInside(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	intern := n.hire(t, "Intern", n.reporter, "Courier", client.Read)
	must(n.editor.CreateGroup(t.Context(), "Courier/Legal"))(t)
	admit(t, n.editor, intern, "Courier/Legal", client.Read)
	admin, writer := open(t, n.editor), open(t, n.reporter)
	for _, b := range []*tab{admin, writer} {
		b.click("Courier")
		b.click("Who can see this")
		b.click("Remove Intern")
	}
	admin.seeIn("dialog", "covers the groups inside")
	writer.seeIn("dialog", "closed to you, they may stay in it")
	writer.seeNo("dialog", "covers the groups inside")
	writer.inspect("remove-as-writer")
	writer.submit("Remove")
	n.can(t, intern, client.Read, "Courier", false)
	n.can(t, intern, client.Read, "Courier/Legal", true)
}

func TestAGroupThatAHandOverLeftLockedSaysSo(t *testing.T) {
	t.Parallel()
	ctx, host, key := t.Context(), testnet.Community(t, 1)[0], identity.NewRecovery()
	founder, deputy := testnet.Device(t, "Founder", host), testnet.New(t, peer.InitOptions{Name: "Deputy", Recovery: key}, host).Start()
	must(founder.CreateSpace(ctx, client.SpaceRequest{Name: "Courier", Hosts: []string{host.Self.Card}, Trustees: client.Quorum{People: []string{deputy.Self.Card}}}))(t)
	legal := must(founder.CreateGroup(ctx, "Courier/Legal"))(t)
	founder.Write("Courier/Legal:advice.md", "Do not print it.\n", client.Replicated)
	admit(t, founder, deputy, "Courier", client.Write)
	founder.Stop()
	must(deputy.ProposeOwners(ctx, client.OwnersRequest{Space: "Courier", Remove: []string{founder.Self.Person}, Add: []string{"me"}, Recovery: key.Secret()}))(t)

	b := open(t, deputy)
	b.until(`async scope => Boolean(location.hash = (await import('/words.js')).scopeHref(scope))`, legal.Scope)
	b.seeIn("main .sync", "1 document is locked")
	b.seeIn("main", "Nobody who is in it has the key")
	b.seeNo("main", "Up to date")
	b.seeNo("main", "No documents yet")
	b.click("Courier")
	b.see("Up to date", "No documents yet")
	b.click("Recent")
	b.see("Only locked documents")
}

// pausableDisk finishes no sync while its lock is held.
type pausableDisk struct {
	store.FS
	paused *sync.RWMutex
}

type pausableFile struct {
	store.File
	paused *sync.RWMutex
}

func (d pausableDisk) Open(name string) (store.File, error) {
	f, err := d.FS.Open(name)
	return pausableFile{f, d.paused}, err
}

func (d pausableDisk) Create(name string) (store.File, error) {
	f, err := d.FS.Create(name)
	return pausableFile{f, d.paused}, err
}

func (f pausableFile) Sync() error {
	f.paused.RLock()
	defer f.paused.RUnlock()
	return f.File.Sync()
}

func TestALeavingOwnerSeesHerHandOverConfirmed(t *testing.T) {
	t.Parallel()
	hosts, key, disks := testnet.Community(t, 3), identity.NewRecovery(), new(sync.RWMutex)
	for _, host := range hosts[1:] {
		host.Stop()
		host.Config.FS = pausableDisk{store.OS, disks}
		host.Start()
	}
	founder, deputy := testnet.New(t, peer.InitOptions{Name: "Founder", Recovery: key}, hosts...).Start(), testnet.Device(t, "Deputy", hosts...)
	must(founder.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier", Hosts: []string{hosts[0].Self.Card, hosts[1].Self.Card, hosts[2].Self.Card}}))(t)
	admit(t, founder, deputy, "Courier", client.Admin)
	founder.Write("Courier:a.md", "Text.\n", client.Replicated)
	b := open(t, founder)
	b.click("Courier")
	b.click("Owners")
	b.click("Remove the owner Founder")
	b.set("who", "Deputy")
	b.submit("Continue")
	b.set("recovery", key.Secret())
	disks.Lock()
	resume := sync.OnceFunc(disks.Unlock)
	defer resume()
	b.submit("Go ahead")
	b.seeIn("dialog", "of 3 hosts") // The one whose disk works may not have answered yet.
	resume()
	b.seeIn("dialog", "The hosts have confirmed it")
}

func TestAWriterIsToldThatAVersionWasHeldBackFromTheGuest(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	lawyer := testnet.Device(t, "Lawyer", n.host)
	first := n.editor.Write(draft, "Ines says that the port paid.\n", client.Saved)
	n.editor.Write(draft, "The port paid.\n", client.Saved)
	share := client.ShareRequest{Doc: testnet.Doc(draft), Who: lawyer.Self.Card, Level: client.Read, Confirmed: true}
	must(n.editor.ShareDocument(ctx, share))(t)
	b := open(t, n.reporter)
	b.click("draft.md")
	b.see("Shared outside.")
	b.seeNo(".banner", "has not been sent")

	must(n.editor.Restore(ctx, testnet.Doc(draft), first.Version, client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	b.seeIn(".banner", "has not been sent. An admin can send it.")
	b.seeNo(".banner", "Review")
	must(n.editor.ShareDocument(ctx, share))(t)
	b.seeNo(".banner", "has not been sent")
}
