//go:build browser && firefox

package browser

import (
	"strings"
	"testing"

	"harborline/client"
)

// Keys, as WebDriver names them.
const (
	keyControl = "\ue009"
	keyEnd     = "\ue010"
	keyEnter   = "\ue007"
)

// becomeNewcomer goes through the first run.
func (f *firefox) becomeNewcomer() {
	f.typeInto("[name=name]", "Newcomer")
	f.click("Continue")
	f.see("Your recovery code")
	var code string
	if err := f.call(&code, `() => document.querySelector('.recovery').innerText`); err != nil {
		f.t.Fatal(err)
	}
	f.click("I have kept it")
	f.see("Check your copy")
	f.until(`groups => [...document.querySelectorAll('input')].every(el => el.value = groups[el.name.slice('group'.length) - 1])`, strings.Fields(code))
	f.click("Finish")
}

func TestANewcomerInFirefoxWritesWithAColleagueInChromium(t *testing.T) {
	n, m := newNewsroom(t), newMachine(t)
	n.editor.Write("Courier:draft.md", "Lead.\n\nEnd.", client.Saved)
	invitation := must(n.editor.Invite(t.Context(), client.InviteRequest{Scope: "Courier"}))(t).Link

	m.run()
	f := openFirefox(t, m.opened())
	f.see("Welcome")
	f.until(`() => {
		window.faults = [];
		for (const kind of ['error', 'unhandledrejection', 'securitypolicyviolation']) addEventListener(kind, e => faults.push(kind + ': ' + (e.message ?? e.reason ?? e.blockedURI)));
		return true;
	}`)
	f.typeInto("[name=way_in]", invitation)
	f.becomeNewcomer()

	f.click("draft.md")
	colleague := open(t, n.editor)
	colleague.click("draft.md")
	colleague.caretAfter("Lead.")
	f.until(`() => document.querySelector('.cm-content')?.isContentEditable === true`)
	f.typeInto(".cm-content", keyControl+keyEnd)
	colleague.press(" From Chromium.")
	f.typeInto(".cm-content", " From Łódź."+keyEnter+"A new line.")
	const want = "Lead. From Chromium.\n\nEnd. From Łódź.\nA new line."
	colleague.editorReads(want)
	n.reporter.AwaitText("Courier:draft.md", want)
	f.see("From Chromium.")

	for _, step := range [][2]string{{"History", "Newcomer"}, {"Contacts", "Editor"}, {"Settings", "Devices"}, {"Devices", "Link"}, {"Courier", "draft.md"}, {"Who can see this", "Reporter"}} {
		f.click(step[0])
		f.see(step[1])
	}
	f.typeInto("[type=search]", "chromium"+keyEnter)
	f.until(`() => document.querySelector('main mark') !== null`)
	f.until(`() => window.faults?.length === 0 || (() => { throw new Error(window.faults) })()`)
}
