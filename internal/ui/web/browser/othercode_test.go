//go:build browser

package browser

import (
	"testing"

	"github.com/chromedp/chromedp"

	"harborline/client"
)

func TestASourcesCodeIsRefusedWithAnotherReportersLink(t *testing.T) {
	t.Parallel()
	n, m := newNewsroom(t), newMachine(t)
	tips := client.SourceRequest{Name: "Tip line", Confirmed: true}
	first, second := must(n.reporter.InviteSource(t.Context(), tips))(t).Link, must(n.editor.InviteSource(t.Context(), tips))(t).Link
	b, _ := m.start("Source")
	connect := func(link, code string) {
		b.click("I am a source")
		b.set("link", link)
		if code != "" {
			b.click("I have been here before")
			b.set("code", code)
		}
		b.click("Directly")
		b.click("Connect")
	}
	connect(first, "")
	b.see("Your code", "Nothing has been sent yet")
	code := b.text(".passcode")

	b.do(chromedp.Navigate(must(evaluate[string](b, `async () => (await (await import('/api.js')).call('source/back')).url`))(t)))
	connect(second, code)
	b.see("This code belongs to a conversation that began with another link")
	b.until(`() => !document.querySelector('.compose, .conversation')`)

	b.click("Start again")
	connect(second, "")
	b.see("Your code", "Nothing has been sent yet")
	b.say("For the editor only.")
	editor := open(t, n.editor)
	editor.click("Tip line")
	editor.click("Conversation")
	editor.seeIn(".conversation", "For the editor only.")
}
