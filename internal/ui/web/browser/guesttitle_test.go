//go:build browser

package browser

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAGuestsOpenTabLosesANameThatIsTakenOutOfTheTitle(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	lawyer := testnet.Device(t, "Lawyer", n.host)
	must(n.editor.AddContact(ctx, "Lawyer", lawyer.Self.Card))(t)
	must(lawyer.AddContact(ctx, "Editor", n.editor.Self.Card))(t)
	named := testnet.Doc(draft)
	named.Path = "tip from Ines.md"
	n.editor.Write(named.String(), "The port paid.\n", client.Saved)
	must(n.editor.ShareDocument(ctx, client.ShareRequest{Doc: named, Who: "Lawyer", Level: client.Read}))(t)
	guest := open(t, lawyer)
	guest.click(named.Path)
	guest.see("The port paid.")

	must(n.editor.Move(ctx, named, client.Doc{Scope: named.Scope, Path: "tip.md"}, client.WriteOptions{}))(t)
	guest.seeIn("h1", "tip.md")
	guest.until(`() => !document.body.innerText.includes('Ines')`)
}
