//go:build browser && phone

package browser

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"image"
	"image/jpeg"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/peer"
	"harborline/internal/ui/cluster"
	"harborline/internal/ui/phone"
	"harborline/tools/testnet"
)

var phoneApp = sync.OnceValues(func() (phone.Site, error) { return phone.Build(context.Background()) })

// cooperative is three hosts, a bridge that hosts nothing, the site of the phone app, and an editor with a story.
type cooperative struct {
	newsroom
	bridge *testnet.Peer
	origin string
	// served is nil while phones are offline.
	served atomic.Pointer[phone.Site]
	// stalled is set while the site takes requests, and answers none.
	stalled atomic.Bool
}

func newCooperative(t *testing.T) *cooperative {
	t.Helper()
	t.Parallel()
	c := new(cooperative)
	c.served.Store(new(must(phoneApp())(t)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.stalled.Load() {
			<-r.Context().Done()
		}
		site := c.served.Load()
		if site == nil {
			panic(http.ErrAbortHandler)
		}
		site.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	hosts := testnet.Community(t, 3)
	c.origin, c.host = server.URL, hosts[0]
	c.bridge = testnet.New(t, peer.InitOptions{Community: true, Settings: client.Settings{Policy: client.Policy{Restricted: true}}}, c.host)
	address := must(cluster.FreeAddress())(t)
	c.bridge.Config.Bridge = home.Bridge{Address: address, Listen: address}
	knowsAll := func(s client.Status) bool { return s.Directory == 4 }
	for _, p := range append(hosts, c.bridge.Start()) {
		p.AwaitStatus("to know the others", knowsAll)
	}
	c.editor = patientDevice(t, "Editor", c.host)
	c.editor.AwaitStatus("to know the bridge", knowsAll)
	must(c.editor.SetSettings(t.Context(), client.Settings{PhoneApp: c.origin}))(t)
	must(c.editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier"}))(t)
	c.editor.Write(commented, story, client.Replicated)
	return c
}

func (c *cooperative) invite(t *testing.T) string {
	return must(c.editor.Invite(t.Context(), client.InviteRequest{Scope: "Courier", Level: client.Write, CanShare: true}))(t).PhoneLink
}

func (c *cooperative) cutOffPhones() (restore func()) {
	site := c.served.Swap(nil)
	c.bridge.Stop()
	return func() {
		c.served.Store(site)
		c.bridge.Start()
	}
}

// handset is a browser of a phone's width, whose storage outlasts it.
type handset struct {
	*tab
	origin, profile string
	process         *exec.Cmd
}

func (c *cooperative) newPhone(t *testing.T, address string) *handset {
	p := &handset{origin: c.origin, profile: t.TempDir()}
	p.open(t, address)
	return p
}

func (p *handset) open(t *testing.T, address string) {
	t.Helper()
	p.tab = startBrowser(t, "phone", chromedp.UserDataDir(p.profile), chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		p.process, cmd.SysProcAttr = cmd, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	}))
	t.Cleanup(p.kill)
	p.visit(address)
}

func (p *handset) visit(address string) {
	p.mu.Lock()
	p.origins = append(p.origins, p.origin)
	p.mu.Unlock()
	p.resize(390, 844)
	p.do(chromedp.Navigate(address))
}

// kill ends all the browser's processes without warning.
func (p *handset) kill() {
	if p.process != nil {
		_ = syscall.Kill(-p.process.Process.Pid, syscall.SIGKILL) // they may have ended
		<-p.ctx.Done()
	}
	p.process = nil
}

// newReporter is a phone that has accepted an invitation, and shows the space.
func (c *cooperative) newReporter(t *testing.T) *handset {
	t.Helper()
	p := c.newPhone(t, c.invite(t))
	p.set("name", "Reporter")
	p.inspect("phone-welcome")
	p.click("Continue")
	p.keepRecoveryCode()
	p.see("dredging.md")
	p.seeNo("dialog", "invitation")
	p.until(`() => Boolean(location.hash = document.querySelector('.sidebar a[href^="#/in/"]').hash)`) // A slow join does not go there by itself.
	p.see("dredging.md", "Take a photo")
	return p
}

func (p *handset) goTo(labels ...string) {
	p.t.Helper()
	for _, label := range append([]string{"Menu"}, labels...) {
		p.click(label)
	}
}

func (p *handset) photograph(content []byte) {
	p.t.Helper()
	file := filepath.Join(p.t.TempDir(), "image.jpg")
	p.check(os.WriteFile(file, content, 0o600))
	p.see("Take a photo")
	p.do(chromedp.SetUploadFiles(chromedp.CSS("input[capture]"), []string{file}))
}

func TestPhoneJoinsWorksAndIsRemoved(t *testing.T) {
	c := newCooperative(t)
	p := c.newReporter(t)
	p.inspect("phone-space")
	if faults := must(chromedp.Call(p.ctx, page.GetInstallabilityErrors, struct{}{}))(t).InstallabilityErrors; len(faults) > 0 {
		t.Errorf("the app cannot be installed: %+v", faults[0])
	}
	p.click("dredging.md")
	p.caretAfter("never saw the notice.")
	p.press(" A third declined.")
	edited := strings.Replace(story, "notice.", "notice. A third declined.", 1)
	c.editor.AwaitText(commented, edited)
	p.selectText("only bidder", 0)
	p.click("Comment on this")
	p.press("Says who?")
	p.submit("Comment")
	awaitThread(t, c.editor, func(t client.Thread) bool { return t.Text == "Says who?" })
	p.inspect("phone-story")

	p.goTo()
	p.until(`() => (document.querySelector('[type=search]').focus(), document.activeElement.type === 'search')`)
	p.press("spokesperson" + kb.Enter)
	p.seeIn("main mark", "spokesperson")

	var photo bytes.Buffer
	noise := image.NewGray(image.Rect(0, 0, 2000, 1500))
	rand.Read(noise.Pix)
	p.check(jpeg.Encode(&photo, noise, nil))
	p.goTo("Courier")
	p.photograph(photo.Bytes())
	p.click(".jpg")
	p.until(`() => document.querySelector('main img')?.naturalWidth === 2000`)
	c.editor.AwaitText("Courier:"+p.text("h1"), photo.String())

	p.goTo("Courier")
	p.see("Take a photo") // The page that is being left has the next tab too.
	p.click("Who can see this")
	p.seeIn(".graph", "Editor")
	p.click("Share")
	p.submit("Share")
	p.seeIn("dialog .copy input", c.origin+"/#hlinvite1")
	fixer := testnet.Device(t, "Fixer", c.host)
	must(fixer.Join(t.Context(), p.text("dialog .copy input")))(t)
	fixer.AwaitText(commented, edited)
	p.submit("Done")
	p.click("Remove Fixer")
	p.seeIn("dialog", "1 person loses access")
	p.inspect("phone-remove")
	p.submit("Remove")
	c.can(t, fixer, client.Read, "Courier", false)

	must(c.editor.Revoke(t.Context(), client.RevokeRequest{Who: "Reporter", Scope: "Courier"}))(t)
	c.editor.Write("Courier:afterwards.md", "not for the phone", client.Replicated)
	p.until(`() => !document.querySelector('.sidebar').textContent.includes('Courier')`)
	p.do(chromedp.Navigate(c.origin))
	p.see("Start a space", "has ended, so its documents are gone")
	p.seeNo("body", "afterwards")
}

func TestPhoneKeepsOfflineTypingThroughAKillAndMergesOnReturn(t *testing.T) {
	c := newCooperative(t)
	p := c.newReporter(t)
	p.click("dredging.md")
	p.caretAfter("never saw the notice.")
	restore := c.cutOffPhones()
	p.paste(" Typed on the ferry.")
	p.until(`() => document.querySelector('.sync .state.local') !== null`)
	p.see("only on this phone", "The browser may delete")
	p.inspect("phone-offline")
	p.kill()
	retitled := strings.Replace(story, "triples", "quadruples", 1)
	c.editor.Write(commented, retitled, client.Saved)

	p.open(t, c.origin)
	p.see("only on this phone")
	p.click("dredging.md")
	p.see("Typed on the ferry.")
	restore()
	merged := strings.Replace(retitled, "notice.", "notice. Typed on the ferry.", 1)
	c.editor.AwaitText(commented, merged)
	p.editorReads(merged)
	p.seeNo("body", "only on this phone")
}

func TestPhoneRunsInOneTabAndUpdatesOnceAllAreClosed(t *testing.T) {
	c := newCooperative(t)
	first := c.newReporter(t)
	second := &handset{tab: &tab{t: t}, origin: c.origin}
	second.ctx, _ = chromedp.NewContext(first.ctx)
	second.check(chromedp.Listen(second.ctx, first.observe))
	site := *c.served.Load()
	c.served.Store(new(site.With(phone.Site{"features.js": slices.Concat(site["features.js"], []byte("window.updated = true;"))})))
	second.visit(c.origin)
	second.see("open in another tab")
	second.click("Use it here")
	first.see("open in another tab")
	second.until(`async () => Boolean((await (await navigator.serviceWorker.ready).update()).waiting) && !window.updated`)
	second.goTo("Settings", "This phone")
	second.see("A new version is ready", "It opens offline", "may delete")
	second.inspect("phone-settings")
	second.click("Storage")
	second.see("with a limit of 200")

	second.goTo("Courier", "dredging.md")
	second.caretAfter("never saw the notice.")
	restore := c.cutOffPhones()
	second.paste(" From the second tab.")
	second.until(`() => document.querySelector('.sync .state.local') !== null`)
	for _, p := range []*handset{first, second} {
		p.do(chromedp.Navigate("about:blank"))
	}
	testnet.Eventually(t, "the new version", func() error {
		if second.do(chromedp.Navigate(c.origin)); must(evaluate[bool](second.tab, `() => Boolean(window.updated)`))(t) {
			return nil
		}
		second.do(chromedp.Navigate("about:blank"))
		return errors.New("the old one opened")
	})
	second.see("only on this phone")
	restore()
	c.editor.AwaitText(commented, strings.Replace(story, "notice.", "notice. From the second tab.", 1))
}

func TestPhoneWithAFullQuotaRefusesAndLosesNothing(t *testing.T) {
	c := newCooperative(t)
	p := c.newReporter(t)
	restore := c.cutOffPhones()
	p.upload("notes.txt", "written before the quota was reached")
	p.see("Added 1 file")
	must(chromedp.Call(p.ctx, storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: c.origin, QuotaSize: new(1.0)}))(t)
	large := make([]byte, 12<<20)
	rand.Read(large)
	p.photograph(large)
	p.seeIn(".toast", "full")
	p.kill()

	restore()
	p.open(t, c.origin)
	c.editor.AwaitText("Courier:notes.txt", "written before the quota was reached")
	p.goTo("Courier")
	p.upload("later.txt", "there is room again")
	c.editor.AwaitText("Courier:later.txt", "there is room again")
}

func TestPhoneIsLinkedToChosenSpacesAndRetired(t *testing.T) {
	c := newCooperative(t)
	must(c.editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "Payroll"}))(t)
	laptop, p := open(t, c.editor), c.newPhone(t, c.origin)
	p.click("I use it on a computer")
	p.seeIn(".copy input", "hlphone1")
	p.inspect("phone-link")
	laptop.click("Settings")
	laptop.click("Link a device")
	laptop.set("request", p.text(".copy input"))
	laptop.set("name", "pocket")
	laptop.click("Continue")
	laptop.seeIn("dialog", "only the spaces that you choose")
	laptop.submit("Cancel")
	laptop.click("Link a phone")
	laptop.set("request", p.text(".copy input"))
	laptop.set("name", "pocket")
	laptop.click("Courier")
	laptop.submit("Continue")
	laptop.submit("Link it")
	laptop.until(`() => document.querySelector('.qr')?.naturalWidth > 0`)
	laptop.inspect("link-a-phone")
	p.until(`address => Boolean(location.href = address)`, laptop.text("dialog .copy input"))
	laptop.submit("Done")
	p.seeIn("[name=answer]", "hlanswer1")
	const passphrase = "low tide ledger crane"
	p.set("passphrase", passphrase)
	p.set("again", passphrase)
	p.click("Link")
	p.see("dredging.md")
	p.kill()
	p.open(t, c.origin)
	p.set("passphrase", passphrase)
	p.click("Unlock")

	p.click("dredging.md")
	p.caretAfter("never saw the notice.")
	p.paste(" From my phone.")
	c.editor.AwaitText(commented, strings.Replace(story, "notice.", "notice. From my phone.", 1))
	p.goTo("Settings")
	p.see("Chosen spaces only", "Another of your devices")
	p.inspect("phone-devices")
	p.until(`() => !/Payroll|New space|Link a/.test(document.body.textContent)`)

	testnet.Eventually(t, "the retirement", func() error {
		_, err := c.editor.RetireDevice(t.Context(), client.RetireRequest{Device: "pocket"})
		return err
	})
	p.goTo("Recent")
	p.see("This device has been retired")
}
