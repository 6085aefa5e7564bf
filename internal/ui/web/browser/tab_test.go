//go:build browser

package browser

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"harborline/internal/ui/web"
	"harborline/tools/testnet"
)

var shots = flag.String("shots", "", "save screenshots in this `folder`")

// jargon is what a reporter should never have to read.
var jargon = regexp.MustCompile(`(?i)\b(blobs?|grants?|scopes?|epochs?|undefined|null|NaN|object Object|[0-9a-f]{32,})\b|[“` + "`" + `]harborline `)

// tab is one person's browser, showing the web app of their peer. The test
// fails if the page throws, breaks its policy or asks for anything elsewhere.
type tab struct {
	t         *testing.T
	ctx       context.Context
	server    *web.Server
	downloads string

	mu     sync.Mutex
	faults []string
	// origins are those that were entered with a ticket.
	origins []string
}

// open shows the app of a peer that is running.
func open(t *testing.T, peer *testnet.Peer) *tab {
	t.Helper()
	return openOnPort(t, peer, 0)
}

func openOnPort(t *testing.T, peer *testnet.Peer, port uint16) *tab {
	t.Helper()
	server := must(web.Listen(peer.Client, port))(t)
	t.Cleanup(func() {
		if err := server.Close(); err != nil {
			t.Error(err)
		}
	})
	b := openAt(t, peer.Self.Name, server.OneTimeURL())
	b.server = server
	b.see("Recent")
	return b
}

// openAt starts someone's browser at an address.
func openAt(t *testing.T, who, address string) *tab {
	t.Helper()
	b := startBrowser(t, who)
	b.resize(1360, 850)
	b.installSlowServer()
	b.do(chromedp.Navigate(address))
	return b
}

func startBrowser(t *testing.T, who string, more ...chromedp.ExecAllocatorOption) *tab {
	t.Helper()
	program, err := exec.LookPath(cmp.Or(os.Getenv("HARBORLINE_BROWSER"), "chromium"))
	if err != nil {
		t.Fatalf("%v: install Chromium, or set HARBORLINE_BROWSER", err)
	}
	b := &tab{t: t, downloads: t.TempDir()}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	b.ctx, _ = chromedp.NewContext(allocator)
	t.Cleanup(func() {
		if t.Failed() {
			b.saveFailure(who)
		}
		stop()
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, fault := range b.faults {
			t.Error(fault)
		}
	})
	b.check(chromedp.Listen(b.ctx, b.observe))
	must(chromedp.CallBrowser(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads}))(t)
	return b
}

func (b *tab) observe(event any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch e := event.(type) {
	case *runtime.EventExceptionThrown:
		b.faults = append(b.faults, "the page threw: "+e.ExceptionDetails.Exception.Description)
	case *log.EventEntryAdded:
		ofNetwork := e.Entry.Source == "network" || e.Entry.Source == "worker" && strings.HasPrefix(e.Entry.Text, "WebSocket connection to 'ws://127.0.0.1:")
		if e.Entry.Level == "error" && !ofNetwork && !strings.Contains(e.Entry.Text, "beforeunload") {
			b.faults = append(b.faults, "the browser complained: "+e.Entry.Text)
		}
	case *network.EventRequestWillBeSent:
		if strings.HasPrefix(e.Request.URL, "data:image/svg+xml;") {
			return // Chromium's own icon in a date field. The policy refuses the page such an image, and that is a complaint.
		}
		if strings.HasPrefix(e.Request.URL, "http://127.0.0.1:") && strings.HasPrefix(e.Request.URLFragment, "#ticket=") {
			b.origins = append(b.origins, e.Request.URL)
		}
		if !slices.ContainsFunc(b.origins, func(origin string) bool { return strings.HasPrefix(strings.TrimPrefix(e.Request.URL, "blob:"), origin) }) {
			b.faults = append(b.faults, "the page asked for "+e.Request.URL)
		}
	case *page.EventJavascriptDialogOpening:
		if e.Type != "beforeunload" {
			b.faults = append(b.faults, "a script opened a dialog: "+e.Message)
		}
		go func() { // the reload that waits for it fails if this does
			_, _ = chromedp.Call(b.ctx, page.HandleJavaScriptDialog, page.HandleJavaScriptDialogParams{Accept: true})
		}()
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (b *tab) check(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, testnet.Patience)
	defer cancel()
	b.check(chromedp.Do(ctx, steps...))
}

// evaluate calls a JavaScript function with arguments.
func evaluate[T any](b *tab, function string, args ...any) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, testnet.Patience)
	defer cancel()
	encoded, _ := json.Marshal(append([]any{}, args...)) // strings and numbers
	return chromedp.Run(ctx, chromedp.Evaluate[T](fmt.Sprintf("(%s)(...%s)", function, encoded), chromedp.EvalAwaitPromise))
}

// until waits for a JavaScript function to return true.
func (b *tab) until(function string, args ...any) {
	b.t.Helper()
	testnet.Eventually(b.t, fmt.Sprint(function, args), func() error {
		if ok, err := evaluate[bool](b, function, args...); ok || err != nil {
			return err
		}
		return fmt.Errorf("the page reads %q", b.text("body"))
	})
}

// text returns what an element shows, or a field's value.
func (b *tab) text(selector string) string {
	text, _ := evaluate[string](b, `s => { const el = document.querySelector(s); return el.value ?? el.innerText }`, selector)
	return text
}

func (b *tab) see(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.seeIn("body", text)
	}
}

func (b *tab) seeIn(selector, text string) {
	b.t.Helper()
	b.until(`(s, text) => [...document.querySelectorAll(s)].some(el => (el.value || el.innerText).includes(text))`, selector, text)
}

func (b *tab) seeNo(selector, text string) {
	b.t.Helper()
	b.until(`(s, text) => ![...document.querySelectorAll(s)].some(el => el.innerText.includes(text))`, selector, text)
}

// click uses the mouse on the visible control with a label, or failing that one that contains it as whole words.
// It waits while the control would do nothing.
func (b *tab) click(label string) {
	b.t.Helper()
	testnet.Eventually(b.t, "a control named "+label, func() error {
		at, err := evaluate[[]float64](b, `label => {
			const all = [...([...document.querySelectorAll('dialog')].at(-1) ?? document).querySelectorAll('a, button, label, summary, [role=link]')].filter(el => el.checkVisibility());
			const name = el => (el.ariaLabel ?? el.innerText).trim();
			const el = all.find(el => name(el) === label) ?? all.findLast(el => name(el).split(label).slice(1).some(rest => !/^[a-z]/.test(rest)));
			if (!el || el.disabled || el.ariaBusy === 'true' || el.type === 'submit' && el.form?.ariaBusy === 'true') return [];
			el.scrollIntoView({block: 'nearest'});
			const box = el.getClientRects()[0];
			window.clicked = false;
			document.addEventListener('click', e => {
				const hit = e.target.closest(el.tagName);
				window.clicked = hit === el || !el.isConnected && Boolean(hit) && name(hit).includes(label);
			}, {capture: true, once: true});
			return [box.x + box.width / 2, box.y + box.height / 2];
		}`, label)
		if err != nil || len(at) == 0 {
			return cmp.Or(err, fmt.Errorf("the page reads %q", b.text("body")))
		}
		b.do(chromedp.MouseClickXY(at[0], at[1]))
		if hit, err := evaluate[bool](b, `() => window.clicked`); !hit {
			return cmp.Or(err, errors.New("it was redrawn or covered"))
		}
		return nil
	})
}

func (b *tab) press(keys string, modifiers ...chromedp.Modifier) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(keys, chromedp.KeyModifiers(modifiers...)))
}

// set gives a field of the open dialog, or else of the page, a value. For a list, that is an option's label.
func (b *tab) set(name, value string) {
	b.t.Helper()
	b.until(`(name, value) => {
		const el = [...document.querySelectorAll(':is(dialog, .alone, .compose, .change) [name="' + name + '"]')].at(-1);
		if (!el) return false;
		el.value = el.options ? [...el.options].find(o => o.text === value).value : value;
		return el.dispatchEvent(new Event('change'));
	}`, name, value)
}

// submit clicks a dialog's button, and waits until that dialog has gone.
func (b *tab) submit(label string) {
	b.t.Helper()
	b.until(`() => Boolean(window.submitted = document.querySelector('dialog'))`)
	b.click(label)
	b.until(`() => !window.submitted.isConnected`)
}

// inEditor is a JavaScript function whose body has the editor's view, its text, and the arguments as args.
func inEditor(body string) string {
	return `async (...args) => {
		const el = document.querySelector('.cm-editor');
		const view = el && (await import('/libraries.js')).EditorView.findFromDOM(el);
		const text = view?.state.doc.toString() ?? '';` + body + `}`
}

// caretAfter puts the editor's caret behind some words.
func (b *tab) caretAfter(words string) {
	b.t.Helper()
	b.selectText(words, len(words))
}

// selectText selects some words of the editor, but for the first skip bytes.
func (b *tab) selectText(words string, skip int) {
	b.t.Helper()
	b.until(inEditor(`
		const [words, skipped] = args, at = text.indexOf(words);
		if (at < 0 || !view.contentDOM.isContentEditable) return false;
		view.focus();
		view.dispatch({selection: {anchor: at + skipped.length, head: at + words.length}, scrollIntoView: true});
		return true`), words, words[:skip])
}

func (b *tab) editorText() string {
	text, _ := evaluate[string](b, inEditor(`return text`))
	return text
}

func (b *tab) editorReads(text string) {
	b.t.Helper()
	testnet.Eventually(b.t, "the editor's text", func() error {
		if got := b.editorText(); got != text {
			return fmt.Errorf("it reads %.2000q, want %.2000q", got, text)
		}
		return nil
	})
}

// paste inserts text at once.
func (b *tab) paste(text string) {
	b.t.Helper()
	b.until(inEditor(`
		const clipboardData = new DataTransfer();
		clipboardData.setData('text/plain', args[0]);
		return !view.contentDOM.dispatchEvent(new ClipboardEvent('paste', {clipboardData, bubbles: true, cancelable: true}))`), text)
}

func (b *tab) downloaded(name, content string) {
	b.t.Helper()
	testnet.Eventually(b.t, "the download of "+name, func() error {
		got, err := os.ReadFile(filepath.Join(b.downloads, name))
		if err == nil && string(got) != content {
			err = fmt.Errorf("it reads %.80q", got)
		}
		return err
	})
}

func (b *tab) resize(width, height int64) {
	b.t.Helper()
	b.do(chromedp.EmulateViewport(width, height))
}

func (b *tab) theme(name string) {
	b.t.Helper()
	must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: name}},
	}))(b.t)
}

// inspect checks what holds for every page, and saves a screenshot if asked to.
func (b *tab) inspect(name string) {
	b.t.Helper()
	// A source's code is drawn from a list of ordinary words, which has "blob" and "grant".
	ours := must(evaluate[string](b, `() => [...document.querySelectorAll('.passcode')]
		.reduce((text, code) => text.replace(code.innerText, ''), document.body.innerText)`))(b.t)
	if word := jargon.FindString(ours); word != "" {
		b.t.Errorf("%s says %q", name, word)
	}
	for _, fault := range must(evaluate[[]string](b, `() => [
		...[...document.querySelectorAll('html, main, dialog')].filter(el => el.scrollWidth > el.clientWidth).map(el => el.tagName + ' scrolls sideways'),
		...[...document.querySelectorAll('a, button, input, select, textarea, [role=textbox]')]
			.filter(el => el.checkVisibility() && !el.disabled && !(el.ariaLabel || el.innerText.trim() || el.labels?.length)).map(el => el.outerHTML + ' has no name'),
	]`))(b.t) {
		b.t.Errorf("%s: %s", name, fault)
	}
	b.save(name)
}

func (b *tab) save(name string) {
	if *shots != "" {
		b.check(os.WriteFile(filepath.Join(*shots, name+".png"), must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot()))(b.t), 0o600))
	}
}

// saveFailure keeps a picture of the page that a failed test ended on.
func (b *tab) saveFailure(who string) {
	folder := cmp.Or(*shots, os.Getenv("HARBORLINE_FAILURES"))
	if folder == "" {
		return
	}
	ctx, cancel := context.WithTimeout(b.ctx, time.Minute)
	defer cancel()
	picture, err := chromedp.Run(ctx, chromedp.CaptureScreenshot())
	name := url.PathEscape("failed-"+b.t.Name()+"-"+who) + ".png"
	if err := errors.Join(err, os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, name), picture, 0o600)); err != nil {
		b.t.Logf("no picture of %s's page: %v", who, err)
	}
}

// inspectWidths is inspect on a phone and on a desktop.
func (b *tab) inspectWidths(name string) {
	b.t.Helper()
	b.resize(390, 844)
	b.inspect(name + "-phone")
	b.resize(1360, 850)
	b.inspect(name)
}
