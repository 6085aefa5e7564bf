//go:build browser

package browser

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"harborline/client"
	"harborline/tools/testnet"
)

// report makes a PDF that asks to run a script and to fetch a page when it is opened.
func report(pages int) string {
	objects := []string{
		`<</Type/Catalog/Pages 2 0 R/OpenAction<</S/JavaScript/JS(app.alert(1))/Next<</S/URI/URI(https://example.invalid/)>>>>>>`, "",
		`<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>`,
	}
	var kids string
	for i := 1; i <= pages; i++ {
		text := fmt.Sprintf("BT /F 26 Tf 72 740 Td (Dredging contract, sheet %d) Tj /F 13 Tf 18 TL 0 -20 Td %s (Signed by Ms Smith-) ' (Jones.) ' ET", i,
			strings.Repeat("(The harbor board paid the invoice twice, and the auditor was not told.) ' ", 12))
		kids += fmt.Sprint(len(objects)+1, " 0 R ")
		objects = append(objects, fmt.Sprintf("<</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Resources<</Font<</F 3 0 R>>>>/Contents %d 0 R>>", len(objects)+2),
			fmt.Sprintf("<</Length %d>>stream\n%s\nendstream", len(text), text))
	}
	objects[1] = fmt.Sprintf("<</Type/Pages/Count %d/Kids[%s]>>", pages, kids)
	file, table := bytes.NewBufferString("%PDF-1.4\n"), fmt.Sprintf("xref\n0 %d\n0000000000 65535 f \n", len(objects)+1)
	for i, object := range objects {
		table += fmt.Sprintf("%010d 00000 n \n", file.Len())
		fmt.Fprintf(file, "%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Sprintf("%s%strailer<</Size %d/Root 1 0 R>>\nstartxref\n%d\n%%%%EOF\n", file, table, len(objects)+1, file.Len())
}

// awaitPages scrolls on until a PDF has so many pages. Drawing starts a process that may take a minute, which is longer than until waits.
func (b *tab) awaitPages(n int) {
	b.t.Helper()
	const drawn = `() => (document.querySelector('main').scrollTo(0, 1e6), document.querySelectorAll('.pdf img').length)`
	for began := time.Now(); must(evaluate[int](b, drawn))(b.t) < n; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			b.t.Fatalf("%d pages were not drawn: %s", n, b.text("main"))
		}
	}
}

func TestAPDFIsFoundAndRead(t *testing.T) {
	t.Parallel()
	p := testnet.Device(t, "Editor")
	must(p.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier", NoHosts: true}))(t)
	p.Write("Courier:contract.pdf", report(14), client.Local)
	p.Write("Courier:quay.jpg", "\xff\xd8\xff\xe0", client.Local)
	for i := range 21 {
		p.Write(fmt.Sprintf("Courier:notes/day %d.md", i), "Asked about the **dredging** in Tromsø again.", client.Local)
	}
	must(p.Search(t.Context(), client.SearchRequest{Query: "a", Wait: client.Duration(2 * time.Minute)}))(t)
	b := open(t, p)
	b.see("Courier")
	b.press("k", chromedp.ModifierCtrl)
	b.press("dredging" + kb.Enter)
	b.see("22 documents for dredging, page 1", "1 document could not be searched")
	b.click("Show which")
	b.see("quay.jpg", "a picture, scan or recording")
	b.click("Back to results")
	b.click("Next")
	b.see("page 2", "contract.pdf")
	b.inspectWidths("search-pages")

	b.press("k", chromedp.ModifierCtrl)
	b.press("a", chromedp.ModifierCtrl)
	b.press("Smith-Jones" + kb.Enter) // A line ends at its hyphen.
	b.see("1 document for Smith-Jones")

	b.click("contract.pdf")
	b.awaitPages(1)
	b.until(`() => document.querySelector('.pdf img')?.naturalWidth > 1000 || miss`)
	b.until(`() => (document.querySelector('main').scrollTo(0, 0), true)`)
	b.inspectWidths("pdf")
	b.awaitPages(14)
	b.until(`() => document.querySelector('.pdf figure:last-child').textContent.includes('sheet 14') || miss`)
}

func TestAFollowedDocumentIsReadInTheApp(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:story.md", "# The harbor\n\nIt was **dredged** twice. <script>alert(1)</script>\n\n![A chart](https://example.invalid/chart.png) ![Ours](ours.png)", client.Saved)
	published := must(n.editor.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("Courier:story.md"), Despite: true}))(t) // The script is hidden text.
	reader := testnet.Device(t, "Reader")
	testnet.Eventually(t, "the hosts to have it", func() error {
		_, err := reader.Follow(t.Context(), published.Link)
		return err
	})
	b := open(t, reader)
	b.click("Published")
	b.click("story.md")
	b.seeIn(".prose strong", "dredged")
	b.seeIn(".prose", "<script>")
	b.inspectWidths("followed")
}
