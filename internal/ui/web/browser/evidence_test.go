//go:build browser

package browser

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

// openLeak opens the app on a space with some files of testdata.
func openLeak(t *testing.T, names ...string) (*tab, *testnet.Peer) {
	p := testnet.Device(t, "Editor")
	must(p.CreateSpace(t.Context(), client.SpaceRequest{Name: "Leak", NoHosts: true}))(t)
	for _, name := range names {
		p.Write("Leak:"+name, string(must(os.ReadFile("testdata/"+name))(t)), client.Local)
	}
	b := open(t, p)
	b.see("Leak")
	return b, p
}

func (b *tab) openHit(query, name string) {
	b.t.Helper()
	b.press("k", chromedp.ModifierCtrl)
	b.press("a", chromedp.ModifierCtrl)
	b.press(query + kb.Enter)
	b.see("1 document for " + query)
	b.click(name)
}

// scrubTo waits until the player can go on from some second.
func (b *tab) scrubTo(second int) {
	b.t.Helper()
	b.until(`(to) => { const p = document.querySelector('audio, video'); return p?.duration > to ? ((p.currentTime = to), true) : miss; }`, second)
	b.until(`(to) => { const p = document.querySelector('audio, video'); return (p.currentTime === to && !p.seeking && p.readyState >= 2) || miss; }`, second)
}

func TestMailOpensToBeReadWithAllThatIsInsideIt(t *testing.T) {
	t.Parallel()
	b, _ := openLeak(t, "letter")
	b.openHit("letter", "letter")
	b.see("Tromsø papers", "See the papers.", "Tell nobody.")
	b.until(`() => (!document.querySelector('main :is(.editor, img, script)') && document.title !== 'ran') || miss`)
	b.inspectWidths("mail")
	b.click("papers.zip")
	b.click("note.txt")
	b.see("Burn this.")
	b.click("Download this part")
	b.downloaded("note.txt", "Burn this.")
	b.click("Back")
	b.click("call.mp3")
	b.scrubTo(2)
	b.click("Back")
	b.click("scans.tar.gz")
	b.click("fax.tiff")
	b.awaitPages(5)
	b.until(`() => document.querySelector('.pdf figure:last-child img').naturalWidth === 320 || miss`)

	b.openHit("pilotage", "letter")
	b.seeIn(".cells mark", "Pilotage")
}

func TestOfficeFilesShowTheirCellsAndTrackedChanges(t *testing.T) {
	t.Parallel()
	b, p := openLeak(t, "ledger.xlsx", "ledger.ods", "memo.docx", "memo.rtf")
	const row = `(want) => [...document.querySelectorAll('.cells tr')].some((tr) => [...tr.cells].map((c) => c.textContent).join('|') === want) || miss`
	for _, kind := range []string{"xlsx", "ods"} {
		b.openHit("pilotage type:"+kind, "ledger."+kind)
		b.until(row, "250|Pilotage|<img src=x>")
		b.click("Paid")
		b.until(row, "1|Dredging||4800")
	}
	b.inspectWidths("table")
	b.openHit("bribe -type:rtf", "memo.docx")
	b.seeIn(".prose del mark", "bribe")
	b.seeIn(".prose ins", "fee")
	b.see("Counsel, 2024-03-01")
	b.openHit("type:rtf", "memo.rtf")
	b.seeIn(".prose", "was paid in Tromsø and Москва.")

	p.Write("Leak:fees.csv", "what;sum\ntowing;1,50\n", client.Local)
	b.openHit("towing", "fees.csv")
	b.until(row, "2|towing|1,50")
	b.click("Edit as text")
	b.editorReads("what;sum\ntowing;1,50\n")
}

func TestAHitMarksItsWholeWord(t *testing.T) {
	t.Parallel()
	b, p := openLeak(t)
	p.Write("Leak:fees.csv", strings.Repeat("Bergen;iceBerg\n", 250)+"東Berg;towing\n", client.Local)
	b.openHit(`"Berg"`, "fees.csv")
	b.seeIn(".cells", "towing")
	b.seeIn(".cells mark", "Berg")
}

func TestAHitOpensItsMessageOfAMailbox(t *testing.T) {
	t.Parallel()
	b, p := openLeak(t)
	var mailbox strings.Builder
	for i := 1; i <= 250; i++ {
		fmt.Fprintf(&mailbox, "From a@example.org Mon Jan  1 10:00:00 2001\nMessage-ID: <%d@example.org>\nSubject: Tide %[1]d.\n\nBerth b%[1]dx is free.\n\n", i)
	}
	p.Write("Leak:inbox.mbox", mailbox.String(), client.Local)
	b.openHit("b222x", "inbox.mbox")
	b.seeIn(".prose mark", "b222x")
	b.click("Back")
	b.see("Tide 250.")
	b.click("First messages")
	b.click("Next")
	b.click("Tide 101.")
	b.see("b101x")
}

func TestAVideoIsScrubbedUntilItIsErased(t *testing.T) {
	t.Parallel()
	b, p := openLeak(t, "quay.webm")
	b.openHit("type:video", "quay.webm")
	b.scrubTo(45)
	address := must(evaluate[string](b, `() => document.querySelector('video').src`))(t)
	fetch := func() string {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))(t)
		req.Header.Set("Range", "bytes=1-3")
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		got, _ := io.ReadAll(resp.Body) // It stops short once the document is gone.
		return string(got)
	}
	before := fetch()
	must(p.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("Leak:quay.webm")}))(t)
	if after := fetch(); before != "\x45\xdf\xa3" || after != "" {
		t.Errorf("the range was %q, and after the erasure %q", before, after)
	}
}
