//go:build browser && phone && firefox

package browser

import (
	"testing"

	"harborline/client"
)

func TestPhoneAppInFirefoxJoinsAndWritesOffline(t *testing.T) {
	c := newCooperative(t)
	c.editor.Write("Courier:draft.md", "Lead.\n\nEnd.", client.Saved)
	f := openFirefox(t, c.invite(t))
	f.see("Welcome")
	f.becomeNewcomer()
	f.click("draft.md")
	f.until(`() => document.querySelector('.cm-content')?.isContentEditable === true`)
	restore := c.cutOffPhones()
	f.typeInto(".cm-content", keyControl+keyEnd)
	f.typeInto(".cm-content", "!")
	f.until(`() => document.querySelector('.sync .state.local') !== null`)
	c.editor.Write("Courier:draft.md", "A new lead.\n\nEnd.", client.Saved)
	for _, address := range []string{"about:blank", c.origin} {
		f.do("WebDriver:Navigate", map[string]string{"url": address})
	}
	f.click("draft.md")
	f.see("End.!")
	restore()
	c.editor.AwaitText("Courier:draft.md", "A new lead.\n\nEnd.!")
	f.see("A new lead.")
}
