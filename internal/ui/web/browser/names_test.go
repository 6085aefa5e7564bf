//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestPublishProposesNoPrivateNameWhenThePublicOneIsLostOrTaken(t *testing.T) {
	t.Parallel()
	const private = "Courier:Ines.md"
	for name, lose := range map[string]func(*testing.T, *testnet.Peer){
		"erased": func(t *testing.T, p *testnet.Peer) {
			must(p.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("Courier/@public:port.md")}))(t)
		},
		"taken": func(t *testing.T, p *testnet.Peer) {
			must(p.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc(private)}))(t)
			p.Write("Courier:port.md", "Another story.", client.Replicated)
			must(p.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("Courier:port.md"), Wait: client.Replicated}))(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNewsroom(t)
			n.editor.Write(private, story, client.Replicated)
			must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(private), As: "port.md", Wait: client.Replicated}))(t)
			lose(t, n.editor)
			b := open(t, n.editor)
			b.click("Ines.md")
			b.click("Publish")
			b.seeIn("dialog", "Public name")
			if proposed := b.text("[name=as]"); proposed != "" {
				t.Fatalf("it proposes %q", proposed)
			}
			b.set("as", "  ")
			b.click("Publish")
			b.seeIn("dialog", "The name is empty")
			b.set("as", "harbor")
			b.submit("Publish")
			n.editor.AwaitText("Courier/@public:harbor.md", story)
		})
	}
}

func TestARenameKeepsTheExtension(t *testing.T) {
	t.Parallel()
	b, p := openLeak(t)
	p.Write("Leak:draft.md", story, client.Local)
	b.click("draft.md")
	b.click("Rename or move")
	b.set("path", "Budget 2.0")
	b.submit("Save")
	b.seeIn("h1", "Budget 2.0.md")
}
