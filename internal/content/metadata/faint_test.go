package metadata

import (
	"fmt"
	"strings"
	"testing"

	"harborline/tools/slow"
)

func TestANameThatNoPageShowsIsReported(t *testing.T) {
	run := func(look string) string { return `<w:p><w:r><w:rPr>` + look + `</w:rPr><w:t>Robin</w:t></w:r></w:p>` }
	styles := `<w:styles><w:style w:styleId="a"><w:rPr><w:color w:val="FEFEFE"/></w:rPr></w:style><w:style w:styleId="b"><w:basedOn w:val="a"/></w:style></w:styles>`
	for name, file := range map[string]string{
		"white":       story(run(`<w:color w:val="FFFFFF"/>`), ""),
		"blacked out": story(run(`<w:highlight w:val="black"/>`), ""),
		"red on red":  story(run(`<w:color w:val="FF0000"/><w:shd w:fill="FF0000"/>`), ""),
		"tiny":        story(run(`<w:sz w:val="2"/>`), ""),
		"by a style":  story(run(`<w:rStyle w:val="b"/>`), `<Relationship Id="r1" Type="x/styles" Target="styles.xml"/>`, "word/styles.xml", styles),
		"black cell":  story(`<w:tc><w:tcPr><w:shd w:fill="000000"/></w:tcPr>`+run("")+`</w:tc>`, ""),
		"description": story(`<w:p><wp:docPr name="Picture 1" descr="Sent by Robin"/></w:p>`, ""),
		"picture":     story(`<w:p><wp:docPr name="Robin.jpg"/></w:p>`, ""),
		"bookmark":    story(`<w:bookmarkStart w:id="1" w:name="Robin"/>`, ""),
		"field":       story(`<w:fldSimple w:instr="HYPERLINK &quot;mailto:Robin@example.org&quot;"/>`, ""),
		"link": story(`<w:p><w:hyperlink r:id="r9"><w:r><w:t>a clerk</w:t></w:r></w:hyperlink></w:p>`,
			`<Relationship Id="r9" Type="x/hyperlink" Target="mailto:Robin@example.org" TargetMode="External"/>`),
	} {
		if left := fmt.Sprint(clean(t, file).Left); !strings.Contains(left, "Robin") {
			t.Errorf("%s: what stays is %q", name, left)
		}
	}
	if left := clean(t, story(run(`<w:color w:val="FF0000"/><w:sz w:val="22"/>`)+`<wp:docPr name="Picture 1"/>`, "")).Left; len(left) > 0 {
		t.Errorf("words that show are reported: %v", left)
	}
}

func TestWordsThatAPDFsPageHidesAreReported(t *testing.T) {
	slow.Test(t)
	file := pdfOf([]string{
		"<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Count 1/Kids[3 0 R]>>",
		"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Resources<</Font<</F 4 0 R>>>>/Contents 5 0 R>>", "<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>",
		stream("", "BT /F 12 Tf 72 700 Td (I will sell it - plainly.) Tj 0 -50 Td (Covered) Tj 0 -50 Td 1 g (White) Tj 0 g 900 0 Td (Outside) Tj ET 70 644 90 20 re f"),
	})
	if found, err := UnseenInPDF(t.Context(), strings.NewReader(file)); err != nil || len(found) != 1 || found[0].Value != "Covered White Outside" {
		t.Errorf("got %v, %v", found, err)
	}
}
