//go:build browser && phone

package browser

import (
	_ "embed"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

// newTab opens the app in another tab of the same browser.
func (p *handset) newTab() *handset {
	other := &handset{tab: &tab{t: p.t}, origin: p.origin}
	other.ctx, _ = chromedp.NewContext(p.ctx)
	other.check(chromedp.Listen(other.ctx, p.observe))
	other.visit(p.origin)
	other.see("open in another tab")
	return other
}

func (p *handset) toFront() {
	must(chromedp.Call(p.ctx, page.BringToFront, struct{}{}))(p.t)
}

func TestPhoneOpensWhileAnUpdateStalls(t *testing.T) {
	c := newCooperative(t)
	p := c.newReporter(t)
	c.stalled.Store(true)
	p.until(`async () => ((await navigator.serviceWorker.ready).update().catch(() => {}), true)`)
	p.do(chromedp.Navigate("about:blank"), chromedp.Navigate(c.origin))
	p.see("dredging.md")
}

func TestPhoneHandsOverToTheTabThatAsksAndLosesNothing(t *testing.T) {
	c := newCooperative(t)
	first := c.newReporter(t)
	first.click("dredging.md")
	first.selectText("only bidder", 0)
	first.click("Comment on this")
	first.typeIn("dialog [name=text]", "Says who")
	second := first.newTab()
	second.click("Use it here")
	second.see("words that are not sent")
	first.toFront()
	first.seeIn("dialog [name=text]", "Says who")

	third := first.newTab()
	third.click("Use it here")
	third.click("Lose them, and use it here")
	third.see("dredging.md")
	first.see("open in another tab")
	second.see("open in another tab")
}

func TestPhoneDoesAllThatItOffers(t *testing.T) {
	c, ctx := newCooperative(t), t.Context()
	p := c.newReporter(t)
	must(c.editor.CreateSpace(ctx, client.SpaceRequest{Name: "Leak"}))(t)
	c.editor.Write("Leak:tapes/quay.webm", string(must(os.ReadFile("testdata/quay.webm"))(t)), client.Replicated)
	link := must(c.editor.Invite(ctx, client.InviteRequest{Scope: "Leak"}))(t).PhoneLink
	restore := c.cutOffPhones()
	p.do(chromedp.Navigate("about:blank"), chromedp.Navigate(link))
	p.seeIn("dialog [name=link]", "hlinvite1")
	p.submit("Join")
	p.seeIn("main", "since this phone is offline")
	restore()

	p.click("quay.webm")
	p.scrubTo(45)
	p.click("tapes")
	p.click("Download folder")
	testnet.Eventually(t, "the folder's download", func() error {
		_, err := os.Stat(filepath.Join(p.downloads, "tapes.zip"))
		return err
	})

	p.goTo("Settings")
	p.see("This one")
	p.seeNo("main", "Keep a space off")
	p.until(`async () => {
		const [{ call }, { store }] = [await import('/api.js'), await import('/store.js')];
		return call('device/keep-off', {device: store.me.device, space: 'Leak'}).then(() => false, error => error.message.includes('cannot get one back'));
	}`)
}

//go:embed testdata/lostfile.js
var lostFile string

func TestPhoneDiskHidesNoLossAndEndsItsWait(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(must(phoneApp())(t))
	t.Cleanup(server.Close)
	p := (&cooperative{origin: server.URL}).newPhone(t, server.URL)
	if got := must(evaluate[string](p.tab, lostFile))(t); got != "ENOENT; another tab or window still has Harborline’s files open" {
		t.Errorf("it came to %q", got)
	}
}
