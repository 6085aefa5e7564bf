//go:build browser

package browser

import (
	"testing"

	"harborline/client"
)

func TestSharingAgainStartsFromTheirTermsAndReplacesThem(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	intern := n.hire(t, "Intern", n.reporter, "Courier", client.Read)
	n.can(t, intern, client.Read, "Courier", true)
	b := open(t, n.editor)
	b.click("Courier")
	b.click("Who can see this")
	b.seeIn(".people", "You let Reporter edit Courier and invite others.")

	b.click("Share")
	b.set("who", "Reporter")
	b.seeIn("dialog", "They have access already")
	b.set("last_day", "2099-03-31")
	b.inspectWidths("share-again")
	b.submit("Share")
	b.seeIn(".people", "You let Reporter edit Courier and invite others until")
	b.seeIn(".people", "Reporter let Intern read Courier until")

	b.click("Share")
	b.set("who", "Reporter")
	b.click("May invite others")
	b.submit("Share")
	b.seeIn(".people", "You let Reporter edit Courier until")

	b.click("Share")
	b.set("who", "Reporter")
	b.seeIn("dialog input", "2099-03-31")
	b.set("last_day", "")
	b.submit("Share")
	b.seeIn(".people", "You let Reporter edit Courier.")
	b.seeIn(".people", "Reporter let Intern read Courier.")
	b.until(`() => document.querySelectorAll('.graph .node:not(.ended)').length === 3`)
}

func TestSharingLessSaysWhereTheyStillHaveMore(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	must(n.editor.CreateGroup(t.Context(), "Courier/Probe"))(t)
	deputy := n.hire(t, "Deputy", n.editor, "Courier", client.Admin)
	n.editor.Share(deputy, "Courier/Probe", client.Write)
	b := open(t, n.editor)
	b.click("Probe")
	b.click("Who can see this")
	lower := func(confirmation string) {
		b.click("Share")
		b.set("who", "Deputy")
		b.set("level", "Can read")
		b.submit("Share")
		b.seeIn("dialog h2", "They still have more")
		b.seeIn("dialog", "where they come from")
		b.seeIn("dialog", confirmation)
		b.inspect("still-more")
		b.submit("Done")
	}
	lower("The hosts have confirmed it")
	n.can(t, deputy, client.Admin, "Courier/Probe", true)

	n.editor.Share(deputy, "Courier/Probe", client.Write)
	n.host.Stop()
	lower("So far it is on 0 of 1 host")
}
