//go:build browser

package browser

import (
	"bytes"
	"compress/zlib"
	"io"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

// seeOnceDrawn is see for what takes a process that draws pages.
func (b *tab) seeOnceDrawn(text string) {
	b.t.Helper()
	for began := time.Now(); !strings.Contains(b.text("main"), text); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 4*time.Minute {
			b.t.Fatalf("no %q in %s", text, b.text("body"))
		}
	}
}

func TestAPDFIsRedactedByANameAndByABox(t *testing.T) {
	t.Parallel()
	p := testnet.Device(t, "Editor")
	must(p.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier", NoHosts: true}))(t)
	p.Write("Courier:contract.pdf", report(1), client.Local)
	b := open(t, p)
	b.click("Courier")
	b.click("contract.pdf")
	b.click("Redact pages")
	b.see("Drag over whatever must go")
	b.awaitPages(1)

	b.until(`() => (document.querySelector('.blackout input').focus(), true)`)
	b.press("dredging" + kb.Enter)
	b.seeOnceDrawn("Dredging")
	b.see("on page 1")

	// From 60% to 80% of the page's width, and from 2% to 6% of its height, which is blank.
	b.until(`() => (document.querySelector('main').scrollTo(0, 0), true)`)
	at := must(evaluate[[]float64](b, `() => { const r = document.querySelector('.boxes').getBoundingClientRect();
		return [r.x + 0.6 * r.width, r.y + 0.02 * r.height, r.x + 0.8 * r.width, r.y + 0.06 * r.height]; }`))(t)
	b.do(chromedp.MouseEvent("mousePressed", at[0], at[1], chromedp.ButtonLeft), chromedp.MouseEvent("mouseMoved", at[2], at[3], chromedp.ButtonLeft),
		chromedp.MouseEvent("mouseReleased", at[2], at[3], chromedp.ButtonLeft))
	b.see("2 places to black out")
	b.inspectWidths("redact-pages")

	b.click("Make a redacted copy")
	b.set("as", "For print")
	b.click("Make the copy")
	b.seeOnceDrawn("For print.pdf")
	content := must(p.Get(t.Context(), testnet.Doc("Courier:For print.pdf"), ""))(t)
	defer content.Close()
	file := must(io.ReadAll(content))(t)
	leaf := regexp.MustCompile(`(?s)/Width (\d+)/Height (\d+)[^>]*>>\nstream\n(.*)`).FindSubmatch(file)
	width, height := must(strconv.Atoi(string(leaf[1])))(t), must(strconv.Atoi(string(leaf[2])))(t)
	shades := must(io.ReadAll(must(zlib.NewReader(bytes.NewReader(leaf[3])))(t)))(t)
	for place, want := range map[[2]float64]byte{{0.7, 0.04}: 0, {0.2, 0.103}: 0, {0.5, 0.04}: 255} {
		if got := shades[int(place[1]*float64(height))*width+int(place[0]*float64(width))]; got != want {
			t.Errorf("at %v the copy has the shade %d, and not %d", place, got, want)
		}
	}
}
