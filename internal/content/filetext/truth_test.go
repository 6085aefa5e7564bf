package filetext

import (
	"archive/zip"
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func packed(parts ...string) string {
	var file bytes.Buffer
	z := zip.NewWriter(&file)
	for part := range slices.Chunk(parts, 2) {
		w, _ := z.Create(part[0])
		fmt.Fprint(w, part[1])
	}
	_ = z.Close()
	return file.String()
}

// seen describes a view: its rows, or its text with each mark in braces.
func seen(t *testing.T, name, file string) string {
	t.Helper()
	view, err := Show(t.Context(), Place{File: []byte(file), Name: name})
	if err != nil || view.Gap != "" {
		t.Errorf("%s: gap %q, %v", name, view.Gap, err)
	}
	var text strings.Builder
	for _, sheet := range view.Sheets {
		fmt.Fprintf(&text, "%q", sheet.Rows)
	}
	for _, s := range view.Spans {
		if s.Kind != "" {
			s.Text = "{" + s.Kind + " " + s.Text + "}"
		}
		text.WriteString(s.Text)
	}
	return strings.TrimSpace(text.String())
}

func TestATextIsShownWithWhatChangesItsMeaning(t *testing.T) {
	run := func(look, text string) string { return "<r><rPr>" + look + "</rPr><t>" + text + "</t></r>" }
	word := func(body string) string {
		return packed("word/document.xml", "<body>"+body+"</body>",
			"word/styles.xml", `<s><style styleId="a"><rPr><strike/></rPr></style><style styleId="b"><basedOn val="a"/></style></s>`)
	}
	const cell, all = "<tc><p><t>1</t></p></tc>", "10²{del not}{del 5}{ins 9}00"
	const spaced = "10²{del not} {del 5}{ins 9}00"
	for name, c := range map[string]struct{ file, want string }{
		"a.rtf": {`{\rtf1 10{\super 2}\strike not\strike0{\deleted 5}\revised 9\plain 00}`, all},
		"a.docx": {word("<p><pPr><rPr><strike/></rPr></pPr>" + run("", "10") + run(`<vertAlign val="superscript"/>`, "2") + run("<strike/>", "not") +
			"<del><r><delText>5</delText></r></del><ins>" + run("", "9") + "</ins>" + run(`<strike val="0"/>`, "00") + "</p>"), all},
		"a.odt": {packed("mimetype", "text", "content.xml", `<document-content><automatic-styles><style name="a"><text-properties text-position="33% 58%"/></style>`+
			`<style name="b"><text-properties text-line-through-style="solid"/></style></automatic-styles>`+
			`<changed-region id="d"><deletion><p>5</p></deletion></changed-region><changed-region id="i"><insertion/></changed-region>`+
			`<p>10<span style-name="a">2</span><span style-name="b">not</span> <change change-id="d"/><change-start change-id="i"/>9<change-end/>00</p></document-content>`), spaced},
		"a.pptx":       {packed("ppt/presentation.xml", "", "ppt/slides/slide1.xml", `<p><r><t>10</t></r><r><rPr baseline="30000"/><t>x</t></r><r><rPr strike="sngStrike"/><t>not</t></r></p>`), "10^(x){del not}"},
		"a.eml":        {"Content-Type: text/html\n\n10<sup>2</sup> <span style='text-decoration: line-through'>not</span> paid", "10² [struck out: not] paid"},
		"link.eml":     {"Content-Type: text/html\n\n<a href='https://a.example/'>b.example</a> or <a href='mailto:c@d.example'>c@d.example</a>", "b.example <https://a.example/> or c@d.example"},
		"style.docx":   {word("<p>" + run(`<rStyle val="b"/>`, "not") + run("", " paid") + "</p>"), "{del not} paid"},
		"formula.docx": {word("<p><f><num><t>1</t></num><den><t>2</t><sup><t>3</t></sup></den></f></p>"), "(1)/(2³)"},
		"table.docx":   {word("<tbl><tr>" + cell + "<tc><p/></tc>" + cell + `</tr><tr><tc><tcPr><gridSpan val="2"/></tcPr><p/></tc>` + cell + "</tr></tbl>"), "| 1 |  | 1 | \n|  |  | 1 |"},
		"table.rtf":    {`{\rtf1 1\cell\cell 1\cell\row}`, "1 |  | 1 |"},
	} {
		if got := seen(t, name, c.file); got != c.want {
			t.Errorf("%s is shown as %q, want %q", name, got, c.want)
		}
		if words := extract([]byte(c.file)).Words; strings.Contains(words, "5900") {
			t.Errorf("%s is searched as %q", name, words)
		}
	}
}

func TestATableHasTheCellsThatWereWritten(t *testing.T) {
	const space, list = `xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"`, `<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">`
	book := func(cells string) string {
		return packed("_rels/.rels", list+`<Relationship Id="a" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument" Target="xl/workbook.xml"/></Relationships>`,
			"xl/workbook.xml", `<workbook xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main" xmlns:r="http://schemas.openxmlformats.org/officeDocument/2006/relationships">`+
				`<sheets><sheet name="S" sheetId="1" r:id="a"/></sheets></workbook>`,
			"xl/_rels/workbook.xml.rels", list+`<Relationship Id="a" Target="worksheets/sheet1.xml"/></Relationships>`,
			"xl/worksheets/sheet1.xml", `<worksheet `+space+`><sheetData><row r="2">`+cells+"</row></sheetData></worksheet>",
			"xl/sharedStrings.xml", `<sst `+space+`><si><r><t>10</t></r><r><rPr><vertAlign val="superscript"/></rPr><t>2</t></r></si></sst>`,
			"xl/styles.xml", `<styleSheet `+space+`><numFmts><numFmt numFmtId="164" formatCode="dd/mm/yy"/></numFmts><fonts><font/><font><strike/></font></fonts>`+
				`<cellXfs><xf/><xf numFmtId="14"/><xf numFmtId="164"/><xf fontId="1" applyFont="1"/></cellXfs></styleSheet>`)
	}
	const paid = `[["Berg" "9,00"] ["Dahl" "1,50"]]`
	for name, c := range map[string]struct{ file, want string }{
		"bare.csv":       {"Berg;9,00\nDahl;1,50", paid},
		"mac.csv":        {"Berg;9,00\rDahl;1,50\r", paid},
		"named.csv":      {"sep=|\nBerg|9,00\nDahl|1,50", paid},
		"quoted.csv":     {"Berg,\"9,00\"\r\n\r\nDahl, \"1,50\"\r\n", paid},
		"title.csv":      {"Fees\nBerg;9,00", `[["Fees"] ["Berg" "9,00"]]`},
		"numbers.csv":    {"1,2,3\n4,5,6", `[["1" "2" "3"] ["4" "5" "6"]]`},
		"pairs.csv":      {"x,y\n1,2", `[["x" "y"] ["1" "2"]]`},
		"column.csv":     {"Fee\n9,00\n-1.200,50 kr", "Fee\n9,00\n-1.200,50 kr"},
		"either too.csv": {"1,2\n3,4", "1,2\n3,4"},
		"millions.csv":   {"1,200,000.50\n3,400", "1,200,000.50\n3,400"},
		"list.csv":       {"Berg,\"a;b\"\nDahl,\"c;\"\"d\"\"\ne\"", `[["Berg" "a;b"] ["Dahl" "c;\"d\"\ne"]]`},
		"ditto.csv":      {"a,\",1\nb,\",2", `[["a" "\"" "1"] ["b" "\"" "2"]]`},
		"either.csv":     {"Berg, Ann;9", "Berg, Ann;9"},
		"quote.tsv":      {"\"Nord\" AS\t1\na, b, c\t2", `[["\"Nord\" AS" "1"] ["a, b, c" "2"]]`},
		"dates.xlsx":     {book(`<c r="A2" s="1"><v>9955</v></c><c r="B2" s="2"><v>46480</v></c>`), `[[] ["1927-04-03" "03/04/2027"]]`},
		"pens.xlsx":      {book(`<c r="A2" t="s"><v>0</v></c><c r="B2" s="3"><v>5</v></c>`), `[[] ["10²" "[struck out: 5]"]]`},
		"a.ods": {packed("mimetype", "x.spreadsheet", "content.xml", `<table name="S"><table-row><table-cell date-value="1927-04-03"><p>03.04.27</p></table-cell>`+
			`<table-cell><annotation><p>900</p></annotation><p>5</p></table-cell></table-row></table>`), `[["1927-04-03" "5"]][["S" "B1" "900"]]`},
	} {
		if got := seen(t, name, c.file); got != c.want {
			t.Errorf("%s is shown as %s, want %s", name, got, c.want)
		}
	}
}
