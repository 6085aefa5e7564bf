//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestARenameJustAfterSaveIsNotUndone(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	n.editor.Write("Courier:ines.pdf", "A tip.", client.Saved)
	b := open(t, n.editor)
	b.click("ines.pdf")
	b.click("Rename or move")
	b.set("path", "old/ines.pdf")
	b.hold("document")
	b.click("Save")
	b.until(`() => held.get('document').length > 0`)
	must(n.editor.Move(ctx, testnet.Doc("Courier:ines.pdf"), client.Doc{Path: "tip.pdf"}, client.WriteOptions{}))(t)
	b.release("document")
	b.see("has just renamed it")

	b.set("path", "old/tip.pdf")
	b.hold("document")
	b.click("Save")
	b.until(`() => held.get('document').length > 0`)
	n.editor.Write("Courier:tip.pdf", "An edit is no obstacle.", client.Saved)
	b.release("document")
	n.reporter.AwaitText("Courier:old/tip.pdf", "An edit is no obstacle.")
}

func TestAnErasedDocumentsNameLeavesAnOpenDialog(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.editor)
	for _, action := range []string{"Rename or move", "Delete"} {
		n.editor.Write("Courier:ines.md", "A tip.\n", client.Saved)
		b.click("Recent")
		b.click("ines.md")
		b.click(action)
		b.seeIn("dialog", "Cancel")
		must(n.editor.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("Courier:ines.md")}))(t)
		b.until(`() => !document.querySelector('dialog')`)
		b.see("This document has been erased")
	}
}

func TestARestoredStoryHasOneNameEverywhere(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	first := n.editor.Write("Courier:port.md", "The first.\n", client.Saved)
	must(n.editor.Remove(ctx, testnet.Doc("Courier:port.md"), client.WriteOptions{}))(t)
	n.editor.Write("Courier:port.md", "The second.\n", client.Saved)
	must(n.editor.Restore(ctx, client.Doc{Scope: "Courier", Resource: first.Resource}, first.Version, client.WriteOptions{}))(t)
	for _, listed := range must(n.editor.List(ctx, "Courier", client.ListOptions{}))(t) {
		if shown := must(n.editor.Stat(ctx, client.Doc{Scope: "Courier", Resource: listed.Resource}))(t); shown.Path != listed.Path {
			t.Errorf("the page of %q calls it %q", listed.Path, shown.Path)
		}
	}
}

func TestANameKeepsItsSpelling(t *testing.T) {
	t.Parallel()
	b := open(t, newNewsroom(t).editor)
	const sentence = `async () => (await import('/words.js')).grantSentence({issuer: 'a', person: 'b', level: 'read', scope: ''}, {a: 'carl', b: 'Carl'}).split(' ').slice(0, 3).join(' ')`
	if got := must(evaluate[string](b, sentence))(t); got != "carl let Carl" {
		t.Errorf("it says %q", got)
	}
}

func TestALostInvitationIsToldToSomeoneWhoHasASpace(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	link := must(n.editor.Invite(ctx, client.InviteRequest{Scope: "Courier"}))(t).Link
	must(testnet.Device(t, "Interceptor", n.host).JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t)
	n.editor.Stop()
	late := testnet.Device(t, "Photographer", n.host)
	must(late.CreateSpace(ctx, client.SpaceRequest{Name: "Photos"}))(t)
	must(late.JoinWith(ctx, client.JoinRequest{Link: link, NoWait: true}))(t)
	n.editor.Start()
	open(t, late).see("Someone else used it first")
}
