//go:build browser

package browser

import (
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAHitOpensAtItsWordsInMarkdown(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	filler := strings.Repeat("Nothing happened at the port.\n\n", 90)
	n.editor.Write(commented, filler+"He got a **golden** handshake.\n\n"+filler, client.Saved)
	reader := n.hire(t, "Reader", n.editor, "Courier", client.Read)
	reader.AwaitText(commented, filler+"He got a **golden** handshake.\n\n"+filler)
	for p, lines := range map[*testnet.Peer]string{reader: ".rendered p", n.editor: ".cm-line"} {
		must(p.Search(t.Context(), client.SearchRequest{Query: "golden", Wait: client.Duration(testnet.Patience)}))(t)
		b := open(t, p)
		b.see("Courier")
		b.press("k", chromedp.ModifierCtrl)
		b.press(`"golden handshake"` + kb.Enter)
		b.seeIn(".snippet", "golden handshake")
		b.click("dredging.md")
		b.until(`lines => [...document.querySelectorAll(lines)].some(el => {
			const box = el.getBoundingClientRect();
			return el.innerText.includes('handshake') && box.height > 0 && box.top > 0 && box.bottom < innerHeight;
		}) && String([...CSS.highlights.get('hit')][0]) === 'golden handshake'`, lines)
	}
}

func TestACommentQuotesWhatIsSelectedInThePreview(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write(commented, "An older choice.\n\nThe port paid.\n\n*The port paid.*\n", client.Saved)
	b := open(t, n.editor)
	b.click("dredging.md")
	b.selectText("older choice", 0)
	b.see("Comment on this")
	b.click("Preview")
	b.until(`() => document.querySelector('.offer').hidden`)
	b.until(`() => (getSelection().selectAllChildren(document.querySelector('.rendered em')), true)`)
	b.click("Comment on this")
	b.press("Whom?")
	b.submit("Comment")
	awaitThread(t, n.editor, func(t client.Thread) bool {
		return t.Passage != nil && t.Passage.Quote == "The port paid." && t.Passage.Occurrence == 2
	})
}

func TestAContactsNameIsReadableAtEachWidth(t *testing.T) {
	t.Parallel()
	b := open(t, newNewsroom(t).editor)
	b.click("Contacts")
	for _, width := range []int64{780, 900, 1000, 1024, 1280} {
		b.resize(width, 800)
		b.until(`width => innerWidth === width && document.querySelector('.people .what').offsetWidth > 120`, width)
	}
}

func TestAReporterIsToldWhatASourceSeesOfADocument(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	must(n.reporter.InviteSource(t.Context(), client.SourceRequest{Name: "Tip line", Confirmed: true}))(t)
	n.reporter.Write("Tip line:questions.md", "Who signed it?", client.Saved)
	b := open(t, n.reporter)
	b.click("questions.md")
	b.see("The source can read this")
	b.selectText("signed", 0)
	b.click("Comment on this")
	b.seeIn("dialog", "write under Conversation")
}

func TestARetiredOrLockedComputerSaysHowToStartAgain(t *testing.T) {
	t.Parallel()
	host := testnet.Community(t, 1)[0]
	first, m := testnet.Device(t, "Reporter", host), newMachine(t)
	link := func() (*tab, process) {
		laptop, running := m.start("Laptop")
		laptop.click("I use it on another computer")
		laptop.see("Link this computer")
		laptop.set("answer", must(first.LinkDevice(t.Context(), client.LinkDeviceRequest{Request: laptop.text(".copy input"), Name: "Laptop"}))(t).Answer)
		laptop.click("Link")
		laptop.see("Start a space")
		return laptop, running
	}
	laptop, running := link()
	b := open(t, first)
	b.click("Settings")
	b.click("Retire Laptop")
	b.seeIn("dialog", "sources’ links that it made stop working")
	b.submit("Continue")
	b.submit("Retire it")
	laptop.see("This device has been retired")
	laptop.seeNo(".sidebar", "New space")
	laptop.seeIn(".start-again .code", m.user)
	home := laptop.text(".start-again .code")
	laptop.click("Stop Harborline")
	running.endsWell(t)
	must(0, os.Rename(home, home+"-old"))(t)

	_, running = link()
	must(0, m.client().SetPassphrase(t.Context(), client.PassphraseRequest{New: "seven boats in the north channel"}))(t)
	running.kill()
	laptop, _ = m.start("Locked")
	laptop.click("I have forgotten it")
	laptop.seeIn(".start-again .code", home)
}

func TestAPeerThatIsRestartingIsNotCalledStopped(t *testing.T) {
	t.Parallel()
	b, _ := newMachine(t).start("Reporter")
	b.set("name", "Reporter")
	b.click("Continue")
	b.keepRecoveryCode()
	b.see("Start a space")
	b.until(`() => { // A real restart is too short to wait for.
		const direct = fetch, refusal = JSON.stringify({error: {code: 'not_running'}});
		window.fetch = async (address, request) => address === '/api/overview' ? new Response(refusal, {status: 503}) : direct(address, request);
		return true;
	}`)
	b.until(`async () => (await (await import('/store.js')).refresh(), true)`)
	b.seeIn(".outage", "Harborline is restarting")
}
