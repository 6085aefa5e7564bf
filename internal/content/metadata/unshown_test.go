package metadata

import "fmt"

// unshownExamples keep words outside their text. Those that the text lacks stay, and are asked about.
func unshownExamples() (all []example) {
	sheet := func(text, content string) string {
		return word("xl/sharedStrings.xml", "<si><t>"+text+"</t></si>", "xl/worksheets/sheet1.xml", `<s><c r="C9" t="s"><v>0</v></c>`+content+"</s>")
	}
	page := func(text, content string) string {
		return story("<w:p><w:t>"+text[:2]+"</w:t><w:t>"+text[2:]+"</w:t></w:p>"+content, related())
	}
	open := func(text, content string) string {
		return archive("mimetype", "text", "content.xml", "<c><text:p>"+text+"</text:p>"+content+"</c>")
	}
	slides := func(master string) func(text, content string) string {
		return func(text, content string) string {
			return word("ppt/slides/slide1.xml", "<a:t>"+text+"</a:t>", "ppt/slides/_rels/slide1.xml.rels", related("slideLayout ../slideLayouts/slideLayout1.xml"),
				"ppt/slideLayouts/slideLayout1.xml", "<l/>", "ppt/slideLayouts/_rels/slideLayout1.xml.rels", related("slideMaster ../slideMasters/slideMaster1.xml"),
				"ppt/slideMasters/slideMaster"+master+".xml", "<p:sp>"+content+"</p:sp>")
		}
	}
	openSlides := func(master string) func(text, content string) string {
		return func(text, content string) string {
			return archive("mimetype", "text", "content.xml", `<draw:page draw:master-page-name="M1"><text:p>`+text+"</text:p></draw:page>",
				"styles.xml", `<style:master-page style:name="M`+master+`">`+content+"</style:master-page>")
		}
	}
	const boxed, merged = "<draw:frame><text:p>Ben</text:p></draw:frame>", `<c r="A1"><v>0</v></c><c r="AA2"><v>0</v></c>`
	drawing := func(text, content string) string { return `<svg><text y="20">` + text + "</text>" + content + "</svg>" }
	field := func(code string) string {
		return `<w:fldChar w:fldCharType="begin"/>` + code + `<w:fldChar w:fldCharType="end"/>`
	}
	chart := func(text, content string) string {
		return story("<w:p><w:t>"+text+`</w:t></w:p><c:chart r:id="r0"/>`, related("chart charts/chart1.xml"), "word/charts/chart1.xml", "<c:chartSpace><c:chart>"+content+"</c:chart></c:chartSpace>")
	}
	plot := func(kind, holder, axis string) string {
		return fmt.Sprintf(`<c:plotArea><c:%[1]sChart><c:ser><c:%[2]s><c:pt><c:v>Ben</c:v></c:pt></c:%[2]s><c:val><c:v>4.5</c:v></c:val></c:ser><c:axId val="1"/></c:%[1]sChart>%[3]s</c:plotArea>`, kind, holder, axis)
	}
	axis := func(setting string) string { return `<c:catAx><c:axId val="1"/>` + setting + "</c:catAx>" }
	openChart := func(labels string) string {
		return `<style:style style:name="x"><style:chart-properties chart:display-label="` + labels + `"/></style:style><chart:chart><chart:plot-area>` +
			`<chart:axis chart:dimension="x" chart:style-name="x"/></chart:plot-area><table:table><text:p>Ben</text:p></table:table></chart:chart>`
	}
	for name, c := range map[string]struct {
		file    func(text, content string) string
		content string
	}{
		"a chart's deleted axis":         {chart, plot("bar", "cat", axis(`<c:delete val="1"/>`)) + "<c:legend/>"},
		"a chart's bare axis":            {chart, plot("bar", "cat", axis(`<c:tickLblPos val="none"/>`))},
		"a pie with no legend":           {chart, plot("pie", "cat", "")},
		"a series with no legend":        {chart, plot("bar", "tx", axis(""))},
		"a legend's deleted entry":       {chart, plot("bar", "tx", "") + `<c:legend><c:legendEntry><c:delete val="1"/></c:legendEntry></c:legend>`},
		"a scatter chart's points":       {chart, plot("scatter", "xVal", "") + "<c:legend/>"},
		"OpenDocument's bare axis":       {open, openChart("false")},
		"Word's covered cell":            {page, `<w:tc><w:tcPr><w:vMerge/></w:tcPr><w:p><w:t>Ben</w:t></w:p></w:tc>`},
		"a phonetic reading":             {sheet, `<is><rPh><t>Ben</t></rPh></is>`},
		"a shape's ID":                   {drawing, `<g id="ben_2"/>`},
		"a shape's name":                 {drawing, `<g data-name="Ben 2"/>`},
		"a filter":                       {sheet, `<customFilter operator="notEqual" val="ben"/>`},
		"a cell's drop-down":             {sheet, `<dataValidation type="list"><formula1>"source,Ben"</formula1></dataValidation>`},
		"a formula":                      {sheet, `<f>IF(A1="Ben",1,2)</f>`},
		"a drop-down":                    {page, `<w:listItem w:displayText="ben" w:value="ben"/>`},
		"an index mark":                  {page, field(`<w:instrText> X</w:instrText><w:instrText>E "B</w:instrText><w:instrText>en" \b</w:instrText>`)},
		"a variable":                     {page, `<w:fldSimple w:instr="SET source Ben"/>`},
		"a field inside another":         {page, field(`<w:instrText>REF </w:instrText>` + field(`<w:instrText>QUOTE Ben</w:instrText>`))},
		"an unknown attribute":           {page, `<w:novelty w:note="Ben"/>`},
		"a master's footer":              {slides("1"), `<p:ph type="ftr"/><a:t>Ben</a:t>`},
		"an unused master":               {slides("2"), `<a:t>Ben</a:t>`},
		"OpenDocument's master's footer": {openSlides("1"), `<draw:frame presentation:class="footer"><text:p>Ben</text:p></draw:frame>`},
		"OpenDocument's unused master":   {openSlides("2"), boxed},
		"OpenDocument's covered cell":    {open, `<table:covered-table-cell><text:p>Ben</text:p></table:covered-table-cell>`},
		"OpenDocument's pivot table":     {open, `<table:data-pilot-member table:name="Ben"/>`},
		"OpenDocument's filter":          {open, `<table:filter-condition table:operator="!=" table:value="ben"/>`},
		"OpenDocument's drop-down":       {open, `<text:label text:value="ben"/>`},
		"OpenDocument's citation":        {open, `<text:bibliography-mark text:bibliography-type="email" text:note="ben"/>`},
		"OpenDocument's index mark":      {open, `<text:alphabetical-index-mark text:string-value="Ben"/>`},
		"OpenDocument's cell's hint":     {open, `<table:help-message><text:p>Ben</text:p></table:help-message>`},
	} {
		all = append(all,
			example{"a name only in " + name, c.file("A source", c.content), "hidden", "hidden"},
			example{"a name on show and in " + name, c.file("Ben, a source", c.content), "", ""})
	}
	return append(all,
		example{"a name on a chart's axis", chart("", plot("bar", "cat", axis(`<c:delete val="0"/>`))), "", ""},
		example{"a name in a pie's legend", chart("", plot("pie", "cat", "")+"<c:legend/>"), "", ""},
		example{"a series in a legend", chart("", plot("bar", "tx", "")+"<c:legend/>"), "", ""},
		example{"a series that is the title", chart("", "<c:title/>"+plot("pie", "tx", "")), "", ""},
		example{"a name on OpenDocument's axis", open("", openChart("true")), "", ""},
		example{"fields of the layout", page("Text", field(`<w:instrText>TOC \o "1-3" \t "Heading,1"</w:instrText>`)+`<w:fldSimple w:instr="TITLE \* MERGEFORMAT"/>`), "", ""},
		example{"the first cell of Word's merge", page("Text", `<w:tc><w:tcPr><w:vMerge w:val="restart"/></w:tcPr><w:p><w:t>Ben</w:t></w:p></w:tc>`), "", ""},
		example{"shapes that a program has named", drawing("", `<g id="Layer_1" data-name="Layer 1"/><g id="linearGradient12"/><g id="m3fe1a09bcd"/><g id="line2d_3"/><g id="SVGID_1_"/>`), "", ""},
		example{"a column of no width", sheet("", `<col width="0"/>`), "hidden", "hidden"},
		example{"a row of no height", sheet("", `<row ht="0.05"/>`), "hidden", "hidden"},
		example{"a master in use", slides("1")("", "<a:t>Ben</a:t>"), "", ""},
		example{"OpenDocument's master in use", openSlides("1")("", boxed), "", ""},
		example{"a master's prompt", slides("2")("", `<p:ph type="title"/><a:t>Click here</a:t>`), "", ""},
		example{"a master's empty footer", slides("1")("", `<p:ph type="ftr"/><a:t>&lt;footer&gt;</a:t>`), "", ""},
		example{"a cell that a merge covers", sheet("", merged+`<mergeCell ref="Z1:AB2"/>`), "hidden", "hidden"},
		example{"a merge of empty cells", sheet("", merged+`<mergeCell ref="A1:Z2"/>`), "", ""},
		example{"a format that shows nothing", sheet("", `<numFmt formatCode=";;;"/>`), "hidden", "hidden"},
		example{"a format that leaves out zeros", sheet("", `<numFmt formatCode="0;-0;;@"/>`), "", ""},
		example{"a cell that protection hides", sheet("", `<protection hidden="1"/>`), "hidden", "hidden"},
		example{"OpenDocument's cell that protection hides", open("", `<style:table-cell-properties style:cell-protect="hidden-and-protected"/>`), "hidden", "hidden"},
		example{"a narrow column", sheet("", `<col width="2"/>`), "", ""},
		example{"OpenDocument's column of no width", open("", `<style:table-column-properties style:column-width="0.001in"/>`), "hidden", "hidden"})
}
