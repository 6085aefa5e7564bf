//go:build browser

package browser

import (
	"archive/zip"
	"strings"
	"testing"

	"harborline/client"
)

func TestThePublicCopyIsSeenBeforeItGoesAndGetsAWebAddress(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	var memo strings.Builder
	archive := zip.NewWriter(&memo)
	for _, part := range [][2]string{{"[Content_Types].xml", "<Types/>"}, {"word/document.xml", `<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body><w:p>` +
		`<w:r><w:t>Signed by a clerk</w:t></w:r><w:del w:author="Desk"><w:r><w:delText>` + sourceName + `</w:delText></w:r></w:del></w:p></w:body></w:document>`}} {
		must(must(archive.Create(part[0]))(t).Write([]byte(part[1])))(t)
	}
	if err := archive.Close(); err != nil {
		t.Fatal(err)
	}
	n.editor.Write("Courier:memo.docx", memo.String(), client.Saved)
	must(n.host.ServeList(t.Context(), client.ServeListRequest{Link: must(n.editor.StartCooperative(t.Context(), client.CooperativeRequest{Name: "Harbor"}))(t).Link}))(t)
	b := open(t, n.editor)
	b.click("Members")
	b.click("Gateway")
	b.set("gateway", "https://news.example.org")
	b.submit("Save")

	b.click("Recent")
	b.click("memo.docx")
	b.see(sourceName)
	b.click("Publish")
	b.click("See what the public will get")
	b.seeIn(".public-preview", "Signed by a clerk")
	b.seeNo(".public-preview", sourceName)
	b.inspectWidths("public-preview")
	b.click("Done")
	b.until(`() => !document.querySelector('.public-preview')`)
	b.submit("Publish")
	b.seeIn("dialog", "Any browser opens this address")
	b.until(`() => document.querySelector('[aria-label="Web address"]').value.startsWith('https://news.example.org/')`)
}
