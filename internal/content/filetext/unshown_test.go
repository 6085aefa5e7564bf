package filetext

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"harborline/internal/content/pdf"
	"harborline/tools/slow"
)

func inWord(paragraph string) string {
	return packed("word/document.xml", "<document><body><p>"+paragraph+"<r><t>Approved</t></r></p></body></document>")
}

func inHTML(body string) string { return "Content-Type: text/html\n\n" + body }

func workbookWith(t *testing.T, change func(*excelize.File) error) string {
	t.Helper()
	book := excelize.NewFile()
	var file bytes.Buffer
	if err := change(book); err != nil {
		t.Fatal(err)
	} else if err := book.Write(&file); err != nil {
		t.Fatal(err)
	}
	return file.String()
}

func TestCellsAndTicksKeepTheirPlaces(t *testing.T) {
	field := func(data string) string { return inWord("<r><fldChar><ffData>" + data + "</ffData></fldChar></r>") }
	for name, c := range map[string]struct{ file, want string }{
		"empty.eml":    {inHTML("<table>\n<tr><td>Hansen<td><td>\n<p>900</p>\n<tr><td><p>Berg</p></td>\n<td>900</td><td></td></tr></table>"), "| Hansen |  | 900 | \n| Berg | 900 |  |"},
		"spans.eml":    {inHTML("<table><tr><td rowspan=2>a<td colspan=2>b<td>c<tr><td>d</table>"), "| a | b |  | c | \n|  | d |"},
		"ticks.eml":    {inHTML("<input type=checkbox>Yes<input type=radio checked>No"), "☐ Yes☒ No"},
		"list.eml":     {inHTML("<ol start=3><li>Pay<li>Leave</ol>"), "3. Pay\n4. Leave"},
		"ticked.docx":  {field(`<checkBox><default val="0"/><checked/></checkBox>`), "☒Approved"},
		"cleared.docx": {field(`<checkBox><default val="1"/><checked val="0"/></checkBox>`), "☐Approved"},
		"chosen.docx":  {field(`<ddList><result val="1"/><listEntry val="Is"/><listEntry val="Not"/></ddList>`), "[Not]Approved"},
		"before.eml":   {mailOf("Content-Type: multipart/mixed; boundary=c\n\nPay Berg\n--c\n\nHello\n--c--"), "Hello\n\n[outside the message's parts: Pay Berg]"},
	} {
		if got := seen(t, name, c.file); got != c.want {
			t.Errorf("%s shows %q, want %q", name, got, c.want)
		}
	}
}

func TestNoFormatMakesANumberReadAsAnother(t *testing.T) {
	for format, want := range map[string]string{
		`[>=1000000]0.0,,"M";[>=1000]0.0,"K";0`: "-500", `0.0,,`: "-500", `;;;`: "-500", `0;[Red]0`: "-500", `#,##0.00;(#,##0.00)`: "(500.00)",
	} {
		file := workbookWith(t, func(book *excelize.File) error {
			style, err := book.NewStyle(&excelize.Style{CustomNumFmt: &format})
			if err == nil {
				err = book.SetCellStyle("Sheet1", "A1", "A1", style)
			}
			if err == nil {
				err = book.SetCellInt("Sheet1", "A1", -500)
			}
			return err
		})
		if got := seen(t, "a.xlsx", file); got != fmt.Sprintf("[[%q]]", want) {
			t.Errorf("%s shows %s", format, got)
		}
	}
}

func TestAViewThatPassesOverAnythingSaysSo(t *testing.T) {
	for name, file := range map[string]string{
		"unknown.docx":  inWord("<r><novelty/></r>"),
		"picture.docx":  inWord("<r><drawing/></r>"),
		"numbered.docx": inWord(`<pPr><numPr><numId val="1"/></numPr></pPr>`),
		"control.odt":   packed("mimetype", "text", "content.xml", `<document-content><p><control control="c"/>Approved</p></document-content>`),
		"form.rtf":      `{\rtf1{\field{\*\fldinst FORMCHECKBOX{\*\formfield\fftype1\ffres1}}}Approved}`,
		"picture.eml":   inHTML(`<img src="https://example.org/a.png">Approved`),
		"choice.eml":    inHTML(`<select><option>Approved<option selected>Refused</select>`),
		"struck.eml":    inHTML(`<style>.a{text-decoration:line-through}</style><p class=a>Approved`),
		"comment.xlsx": workbookWith(t, func(book *excelize.File) error {
			return book.AddComment("Sheet1", excelize.Comment{Cell: "A1", Text: "Not paid"})
		}),
	} {
		if view, err := Show(t.Context(), Place{File: []byte(file), Name: name}); err != nil || view.Gap != PassedOver {
			t.Errorf("%s has the gap %q: %v", name, view.Gap, err)
		}
	}
}

func TestAPDFsPagesSayWhatTheyLeaveOut(t *testing.T) {
	slow.Test(t)
	for keys, want := range map[string]bool{"": false, "/Annots[<</Subtype/Highlight/Rect[0 0 9 9]/Contents(Not so)>>]": true} {
		if got, err := pdf.Draw(t.Context(), strings.NewReader(pdfOf("", keys, "", drawn("Paid"))), 0); err != nil || got.PassedOver != want {
			t.Errorf("with %q it is %v: %v", keys, got.PassedOver, err)
		}
	}
}

func TestSearchReadsWhatIsOutsideAPartsBody(t *testing.T) {
	const encoded = "Content-Transfer-Encoding: base64\n\n"
	whole := inBase64("The minister met Okafor.")
	checkPlanted(t, map[string]planted{
		"a nested preamble": {mailOf("Content-Type: multipart/mixed; boundary=c\n\nmet Okafor\n--c\n\nHello\n--c--"), "Okafor", ""},
		"no blank line":     {mailOf("\nHello", "Note: met Okafor"), "Okafor", ""},
		"a flowed word":     {mailWith("Content-Type: text/plain; format=flowed; DelSp=\"Yes\"\n\n> met Oka \n> for\n"), "Okafor", ""},
		"a stray character": {mailOf(encoded + whole[:8] + "!\n " + whole[8:]), "minister met Okafor", ""},
		"no padding":        {mailOf(encoded + strings.TrimRight(inBase64("met Okafor"), "=\n")), "Okafor", Damaged},
		"a lost character":  {mailOf(encoded + whole[:8] + whole[9:]), "The", Damaged},
		"a colour":          {"met \x1b[1;31mOkafor\x1b[0m", "met Okafor", ""},
		"a NUL":             {"The minister\x00 met Okafor at the harbour on Friday.\n", "met Okafor", ""},
	})
}

func TestAnRTFFilesPropertiesDoNotRunIntoItsText(t *testing.T) {
	for _, group := range []string{`{\info{\title Pay}{\author ann}}`, `{\header ann}`} {
		if got := extract([]byte(`{\rtf1` + group + `\pard Nora Vik}`)); !strings.Contains(got.Words, " ann Nora Vik") {
			t.Errorf("%s gives %q", group, got.Words)
		}
	}
}

func TestSearchReadsEveryStringOfAPDF(t *testing.T) {
	slow.Test(t)
	page := drawn("High tide")
	note := func(keys string) string { return pdfOf("", "/Annots[<</Rect[0 0 9 9]"+keys+">>]", "", page) }
	checkPlanted(t, map[string]planted{
		"a parent's value": {note("/Subtype/Widget/Parent<</FT/Tx/V(Okafor)>>"), "Okafor", ""},
		"a list":           {note("/Subtype/Widget/FT/Ch/V[(Bell)(Okafor)]"), "Okafor", ""},
		"a rich comment":   {note("/Subtype/Text/RC(<body><p>Oka<b>for</b></p></body>)"), "Okafor", ""},
		"an author":        {note("/Subtype/Text/T(Okafor)"), "Okafor", ""},
		"an unknown place": {pdfOf("/Novelty<</Who<FEFF004F006B00610066006F0072>>>", "", "", page), "Okafor", ""},
		"XMP":              {pdfOf("/Metadata 4 0 R", "", "<x><creator><li>Okafor</li></creator></x>", page), "Okafor", ""},
		"a page's file":    {pdfOf("", "/AF[<</F(a.txt)/EF<</F 4 0 R>>>>]", "Okafor", page), "Okafor", ""},
	})
}
