//go:build browser

package browser

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

func TestBackAndTheKeyboardKeepTheirPlace(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:port/drafts/dredging.md", story, client.Saved)
	b := open(t, n.editor)
	back := func() { b.until(`() => (history.back(), true)`) }
	focusIsOn := func(label string) {
		b.until(`label => document.activeElement.matches('button') && document.activeElement.innerText === label`, label)
	}
	b.click("Courier")
	b.click("port")
	b.click("drafts")
	b.see("dredging.md")
	b.until(`() => !/port|drafts/.test(location.href)`)
	b.do(chromedp.Reload())
	b.click("dredging.md")

	b.click("Delete")
	b.see("Delete dredging.md?")
	at := must(evaluate[[]float64](b, `() => { const box = document.querySelector('dialog .danger').getBoundingClientRect(); return [box.x + 9, box.y + 9] }`))(t)
	b.do(chromedp.MouseEvent("mouseMoved", at[0], at[1]))
	b.until(`() => { const el = document.querySelector('.danger:hover'); return el && getComputedStyle(el).backgroundColor === 'rgb(168, 38, 29)' }`)
	back()
	b.until(`() => !document.querySelector('dialog')`)
	b.seeIn(".rows", "dredging.md")
	back()
	b.seeIn(".rows", "drafts")

	b.click("New document")
	b.set("title", "   ")
	b.click("Create")
	b.seeIn("dialog", "The title is empty")
	b.press(kb.Escape)
	focusIsOn("New document")
	b.click("Rename") // which redraws the button
	b.set("name", "The Courier")
	b.submit("Rename")
	b.seeIn("h1", "The Courier")
	focusIsOn("Rename")
}

func TestAnyTwoVersionsAreCompared(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	var versions []string
	for _, sum := range []string{"one", "two", "three", "four"} {
		versions = append(versions, n.editor.Write("Courier:sum.md", "It cost "+sum+" million.", client.Saved).Version)
	}
	b := open(t, n.editor)
	b.click("sum.md")
	b.click("History")
	b.click("Show every save")
	for _, pair := range [][2]string{{versions[0], versions[2]}, {versions[2], versions[0]}} {
		b.until(`id => (document.querySelector('[data-key="' + id + '"]').click(), true)`, pair[0])
		b.until(`id => { const el = document.querySelector('[name=rival]'); el.value = id; return el.dispatchEvent(new Event('change')) }`, pair[1])
		b.seeIn(".change del", "one")
		b.seeIn(".change ins", "three")
	}
	b.inspectWidths("compare-two")
}

func TestARemovedWriterGetsTheirWorkAndAReaderGetsNoCard(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	n.host.Stop()
	n.editor.Stop()
	n.reporter.Write("Courier:port/late.md", "Written on the ferry.", client.Local)
	n.reporter.Stop()
	n.host.Start()
	n.editor.Start()
	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: "Reporter", Scope: "Courier"}))(t)
	n.reporter.Start()
	n.reporter.AwaitStatus("to keep the work", func(s client.Status) bool { return len(s.Problems) > 0 })

	editor := open(t, n.editor)
	editor.click("Inbox")
	editor.click("Read the change")
	editor.click("Accept this version")
	n.editor.AwaitText("Courier:port/late.md", "Written on the ferry.")

	b := open(t, n.reporter) // long after the event
	b.click("Inbox")
	b.see("Your work on port/late.md was not saved in time", "who can accept or decline it")
	b.inspectWidths("unsent-work")
	b.click("Download")
	b.downloaded("late.md", "Written on the ferry.")
	b.click("Discard")
	b.submit("Discard")
	b.see("Nothing waits for you")

	for level, cards := range map[string]int{"read": 0, "write": 1} {
		if got := must(evaluate[int](b, `async level => {
			const [{store}, {waiting}] = [await import('/store.js'), await import('/review.js')];
			Object.assign(store, {scopes: [{scope: 's', level}], set_aside: [{scope: 's', resource: 'r', author: 'a'}]});
			return waiting();
		}`, level))(t); got != cards {
			t.Errorf("someone who may %s has %d cards", level, got)
		}
	}
}

func TestErrorsNameTheAppsPagesAndNoIDs(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.reporter)
	space := must(n.reporter.Resolve(t.Context(), "Courier"))(t).Scope
	for _, c := range []struct {
		operation string
		input     map[string]any
		want      string
	}{
		{"group", map[string]any{"scope": space + "/probe"}, "You do not have permission to do this here. An admin of the space can give it to you."},
		{"document", map[string]any{"scope": space, "resource": space[1:] + "0"}, ""},
		{"grant", map[string]any{"scope": space, "who": "Nobody", "level": "read"}, ""},
		{"contact", map[string]any{"name": "Auditor", "card": "hello"}, ""},
		{"recover", map[string]any{}, "This takes your recovery code."},
		{"recover", map[string]any{"recovery": "hlrecovery1qq"}, "The recovery code is incomplete or mistyped. Check each group; it starts with hlrecovery1."},
		{"recover", map[string]any{"recovery": identity.NewRecovery().Secret()}, "That recovery code is another person's. Give your own."},
		{"device/retire", map[string]any{"device": "phone --old"}, `You have no device "phone --old" that this one has heard from. One that was just linked appears once it and this one have been online. Devices and recovery are under Settings.`},
	} {
		got := must(evaluate[string](b, `async (operation, input) => (await import('/api.js')).call(operation, input).catch((await import('/words.js')).explain)`, c.operation, c.input))(t)
		if t.Log(got); got == "" || jargon.MatchString(got) || c.want != "" && got != c.want {
			t.Errorf("%s: %s", c.operation, got)
		}
	}
}

func TestALateAnswerToAnInvitationIsOnTheFirstPage(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	link := must(n.editor.Invite(ctx, client.InviteRequest{Scope: "Courier"}))(t).Link
	must(testnet.Device(t, "Interceptor", n.host).JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t)
	n.editor.Stop()
	newcomer := testnet.Device(t, "Photographer", n.host)
	must(newcomer.JoinWith(ctx, client.JoinRequest{Link: link, NoWait: true}))(t)
	b := open(t, newcomer)
	b.see("completes when the inviter’s device is online")
	n.editor.Start()
	b.see("Someone else used it first")
}
