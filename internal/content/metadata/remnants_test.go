package metadata

import (
	"fmt"
	"strings"
	"testing"
)

// related lists relationships, each given as its kind and its target. Their IDs are r0, r1 and so on.
func related(each ...string) (list string) {
	for i, r := range each {
		kind, target, _ := strings.Cut(r, " ")
		mode := map[bool]string{true: ` TargetMode="External"`}[kind == "hyperlink"]
		list += fmt.Sprintf(`<Relationship Id="r%d" Type="x/%s" Target="%s"%s/>`, i, kind, target, mode)
	}
	return "<r>" + list + "</r>"
}

func story(body, relationships string, parts ...string) string {
	return word(append(parts, "_rels/.rels", related("officeDocument word/document.xml"),
		"word/document.xml", "<w:body>"+body+"</w:body>", "word/_rels/document.xml.rels", relationships)...)
}

// remnantExamples hold what no page shows any more.
func remnantExamples() []example {
	open := func(content string, parts ...string) string {
		return archive(append([]string{"mimetype", "text", "content.xml", "<c>" + content + "</c>"}, parts...)...)
	}
	deleted := func(run string) string { return "<w:del><w:r>" + run + "</w:r></w:del>" }
	styled := func(header, content string) string {
		return open(content, "styles.xml", `<s><style:master-page style:name="Standard"/><style:master-page style:name="Letter"><style:header><text:p>`+
			header+"</text:p></style:header></style:master-page></s>")
	}
	section := func(pages, more string) string {
		return `<w:sectPr><w:headerReference w:type="` + pages + `" r:id="r0"/>` + more + "</w:sectPr>"
	}
	headed := func(header, sections, settings string) string {
		return story(sections, related("header header1.xml", "settings settings.xml"),
			"word/header1.xml", "<w:t>"+header+"</w:t>", "word/settings.xml", "<w:settings>"+settings+"</w:settings>")
	}
	bookmarked := func(page string, objects ...string) string {
		return pdfOf(append([]string{"<</Type/Catalog/Pages 2 0 R/Outlines<</First<</Title(Ben)/Dest[" + page + "/Fit]>>>>>>",
			"<</Type/Pages/Kids[<</Type/Page/Parent 2 0 R>>]/Count 1>>"}, objects...))
	}
	covered := func(header, before string) string {
		return open(`<style:style style:name="P1" style:master-page-name="Letter"/><office:text>`+before+`<text:p text:style-name="P1"/></office:text>`, "styles.xml",
			`<s><style:master-page style:name="Standard"><style:header><text:p>`+header+`</text:p></style:header></style:master-page><style:master-page style:name="Letter"/></s>`)
	}
	const blip, pictures = `<a:blip r:embed="r0"/>`, "/Resources<</XObject<</A 5 0 R/B#20b 6 0 R>>>>/Contents 4 0 R"
	photo, pixels := plainPhoto(), stream("/Subtype/Image", "pixels")
	return []example{
		{"a picture in use", story(blip, related("image media/A%20b.jpg"), "word/media/a b.jpg", photo), "", ""},
		{"a deleted picture", story(deleted(blip), related("image media/Ada.jpg"), "word/media/Ada.jpg", photo), "hidden", ""},
		{"a picture that nothing leads to", story("", related(), "word/media/Ada.jpg", photo), "hidden", ""},
		{"a deleted link", story(`<w:hyperlink r:id="r0">`+deleted("")+"</w:hyperlink>", related("hyperlink mailto:Ada")), "hidden", ""},
		{"a deleted footnote", story(deleted(`<w:footnoteReference w:id="2"/>`), related("footnotes footnotes.xml"),
			"word/footnotes.xml", `<n><w:footnote w:id="2"><w:t>Ada</w:t></w:footnote></n>`), "hidden", ""},
		{"a deleted diagram", story(deleted(`<dgm:relIds r:dm="r0"/>`), related("diagramData diagrams/data1.xml", "diagramDrawing diagrams/drawing1.xml"),
			"word/diagrams/data1.xml", `<dataModelExt relId="r1"/>`, "word/diagrams/drawing1.xml", "<a:t>Ada</a:t>"), "hidden", ""},
		{"the workbook behind a chart", story(`<c:chart r:id="r0"/>`, related("chart charts/chart1.xml"), "word/charts/chart1.xml", `<c><c:externalData r:id="r0"/></c>`,
			"word/charts/_rels/chart1.xml.rels", related("package ../embeddings/a.xlsx"), "word/embeddings/a.xlsx", word("xl/sharedStrings.xml", "<t>Ada</t>")), "hidden", ""},
		{"an embedded object", story("<o:OLEObject/>", related()), "hidden", "hidden"},
		{"a picture cropped in VML", story(`<v:imagedata cropleft="32768f"/>`, related()), "hidden", "hidden"},
		{"a hidden shape in VML", story(`<v:shape style="visibility:hidden"/>`, related()), "hidden", "hidden"},
		{"OpenDocument's picture in use", open(`<draw:image xlink:href="Pictures/a.jpg"/>`, "Pictures/a.jpg", photo), "", ""},
		{"OpenDocument's deleted picture", open(`<text:tracked-changes><draw:image xlink:href="Pictures/Ada.jpg"/></text:tracked-changes>`,
			"Pictures/Ada.jpg", photo, "META-INF/manifest.xml", `<m><file-entry full-path="Pictures/Ada.jpg"/></m>`), "hidden", ""},
		{"a slide's comment", open("<officeooo:annotation><dc:creator>Ada</dc:creator></officeooo:annotation>"), "author Ada", ""},
		{"a section hidden by a condition", open(`<text:section text:display="condition"/>`), "hidden", "hidden"},
		{"a hidden layer of a drawing", open(`<draw:layer draw:display="none"/>`), "hidden", "hidden"},
		{"an unused field", open(`<text:user-field-decl text:name="a" office:string-value="Ben"/>`), "hidden", "hidden"},
		{"a field on show", open(`<text:user-field-decl text:name="a" office:string-value="Ben"/><text:user-field-get text:name="a"/>`), "", ""},
		{"a layer that a style sheet hides", `<svg><style>.a{display:none;}</style></svg>`, "hidden", "hidden"},
		{"an invisible layer", `<svg><g visibility="hidden"/></svg>`, "hidden", "hidden"},
		{"a faint layer", `<svg><g opacity="0.5" fill-opacity="0"/></svg>`, "", ""},
		{"an editor's copy of a drawing", `<svg content="Ada"/>`, "hidden", ""},
		{"pictures that a page draws", pdfFile(pictures, "<<>>", stream("", "/A Do"), stream("/BBox[0 0 1 1]", "/B#20b Do"), pixels), "", ""},
		{"the picture of a page that was cut", pdfFile(pictures, "<<>>", stream("", "/A Do"), pixels, stream("/Subtype/Image", "Ada")), "hidden", ""},
		{"the field of a page that was cut", pdfFile("/Fields[<</Subtype/Widget/Rect[0 0 1 1]/V(Ada)/P 4 0 R>>]", "<<>>", "<</Type/Page>>"), "hidden", ""},
		{"the choices of a PDF's drop-down", pdfFile("/Annots[<</Subtype/Widget/Rect[0 0 1 1]/V(clerk)/Opt[(clerk)(Ben)]>>]", "<<>>"), "hidden", "hidden"},
		{"the bookmark of a page that was cut", bookmarked("null", "<<>>"), "hidden", "hidden"},
		{"the bookmark of a page that was only unlinked", bookmarked("4 0 R", "<</Author(Ada)>>", "<</Type/Page>>"), "author Ada, hidden", "hidden"},
		{"the bookmark of a page that stays", bookmarked("0", "<<>>"), "", ""},
		{"a hidden field", pdfFile("/Annots[<</Subtype/Widget/Rect[0 0 1 1]/F 2/V(Ben)>>]", "<<>>"), "hidden", "hidden"},
		{"a text attached to a PDF", pdfFile("/AF[<</F(a.txt)/EF<</F 4 0 R>>>>]", "<<>>", stream("", "Ben")), "hidden", "hidden"},
		{"a row that is tracked", open(`<style:table-row-properties loext:text-changes-only="false"/>`), "hidden", "hidden"},
		{"a header that is switched off", open(`<style:header style:display="false"><text:p>Ada</text:p></style:header>`), "hidden", ""},
		{"a left footer that is switched off", open(`<style:footer-left style:display="false"><text:p>Ada</text:p></style:footer-left>`), "hidden", ""},
		{"the header of a page style that no page uses", styled("Ada", ""), "hidden", ""},
		{"the header of a page style in use", styled("Ben", `<style:style style:master-page-name="Letter"/>`), "", ""},
		{"the header of the default page style, which no page has", covered("Ada", ""), "hidden", ""},
		{"the header of the default page style, which the first page has", covered("Ben", "<text:p/>"), "", ""},
		{"an unused header in a text whose part has a number", word("_rels/.rels", related("officeDocument word/document2.xml"), "word/document2.xml", section("first", ""),
			"word/_rels/document2.xml.rels", related("header header1.xml"), "word/header1.xml", "<w:t>Ada</w:t>"), "hidden", ""},
		{"a header on show", open(`<style:header><text:p>Ben</text:p></style:header>`), "", ""},
		{"a sheet's unused first header", word("xl/worksheets/sheet1.xml", `<headerFooter differentOddEven="1"><firstHeader>Ada</firstHeader></headerFooter>`), "hidden", ""},
		{"a sheet's unused even footer", word("xl/worksheets/sheet1.xml", `<headerFooter differentFirst="1"><evenFooter>Ada</evenFooter></headerFooter>`), "hidden", ""},
		{"a sheet's first header on show", word("xl/worksheets/sheet1.xml", `<headerFooter differentFirst="1"><firstHeader>Ben</firstHeader></headerFooter>`), "", ""},
		{"Word's unused first header", headed("Ada", section("first", ""), ""), "hidden", ""},
		{"Word's first header, switched off", headed("Ada", section("first", `<w:titlePg w:val="0"/>`), ""), "hidden", ""},
		{"Word's first header, of which only an earlier section has one", headed("Ada", "<w:sectPr><w:titlePg/></w:sectPr>"+section("first", ""), ""), "hidden", ""},
		{"Word's first header on show", headed("Ben", section("first", "<w:titlePg/>"), ""), "", ""},
		{"Word's first header that a later section shows", headed("Ben", section("first", "")+"<w:sectPr><w:titlePg/></w:sectPr>", ""), "", ""},
		{"Word's unused even header", headed("Ada", section("even", ""), ""), "hidden", ""},
		{"Word's even header on show", headed("Ben", section("even", ""), "<w:evenAndOddHeaders/>"), "", ""},
		{"an archive of a home folder", archive("home/ben/a.txt", "text"), "author home/ben", "author home/ben"},
	}
}

func TestTrackedDeletionsOfParagraphsAndRowsAreAccepted(t *testing.T) {
	const (
		cut, endless = "<w:del><w:r><w:delText>old</w:delText></w:r></w:del>", "<w:pPr><w:rPr><w:del/></w:rPr></w:pPr>"
		a, b, style  = "<w:r><w:t>a</w:t></w:r>", "<w:r><w:t>b</w:t></w:r>", "<w:pPr><w:numPr/></w:pPr>"
		deletedRow   = "<w:tr><w:trPr><w:del/></w:trPr><w:tc><w:p>" + b + "</w:p></w:tc></w:tr>"
	)
	p := func(content string) string { return "<w:p>" + content + "</w:p>" }
	row := "<w:tr><w:tc>" + p(a) + "</w:tc></w:tr>"
	for body, want := range map[string]string{
		p(a) + p(endless+cut) + p(b):                    p(a) + p(b),
		p(endless+cut) + p(b):                           p(b),
		p(endless+a) + p(endless+b) + p(style+cut+a):    p(style + a + b + a),
		p(endless+a) + "<w:p/>":                         p(a),
		"<w:tbl>" + deletedRow + row + "</w:tbl>":       "<w:tbl>" + row + "</w:tbl>",
		p(a) + "<w:tbl>" + deletedRow + "</w:tbl>":      p(a),
		"<w:tc>" + p(endless+cut) + "</w:tc>":           "<w:tc>" + p("<w:pPr><w:rPr></w:rPr></w:pPr>") + "</w:tc>",
		p("<w:hyperlink>" + cut + a + "</w:hyperlink>"): p("<w:hyperlink>" + a + "</w:hyperlink>"),
	} {
		if got := unzipped(clean(t, story(body, related())).Copy); !strings.Contains(got, "<w:body>"+want+"</w:body>") {
			t.Errorf("%s became %q, want %s", body, got[max(0, strings.LastIndex(got, "<w:body>")):], want)
		}
	}
}
