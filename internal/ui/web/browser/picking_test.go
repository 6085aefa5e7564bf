//go:build browser

package browser

import (
	"testing"

	"harborline/client"
)

func TestAMemberWhoIsNoContactIsPickedInTheShareDialog(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	intern := n.hire(t, "Intern", n.reporter, "Courier", client.Read)
	n.editor.AwaitIntroduction(intern, "Courier")
	must(n.editor.CreateGroup(t.Context(), "Courier/Legal"))(t)
	b := open(t, n.editor)
	b.click("Legal")
	b.click("Share")
	b.set("who", "Intern (member "+intern.Self.Person[:12]+", not a contact)")
	b.set("level", "Can comment")
	b.click("Share")
	n.can(t, intern, client.Commenter, "Courier/Legal", true)
	n.can(t, intern, client.Write, "Courier/Legal", false)
}
