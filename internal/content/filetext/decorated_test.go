package filetext

import (
	"fmt"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"harborline/tools/slow"
)

func TestAWordIsFoundHoweverItIsDecorated(t *testing.T) {
	slow.Test(t)
	const aided = "<r><ruby><rt><r><t>%s</t></r></rt><rubyBase><r><t>%s</t></r></rubyBase></ruby></r>"
	const openAided = "<ruby><ruby-base>%s</ruby-base><ruby-text>%s</ruby-text></ruby>"
	checkPlanted(t, map[string]planted{
		"Word's drop cap":     {inWord(`<pPr><framePr dropCap="drop"/></pPr><r><t>Z</t></r></p><p><r><t>immerling won. </t></r>`), "Zimmerling won", ""},
		"Word's plain frame":  {inWord(`<pPr><framePr dropCap="none"/></pPr><r><t>Not</t></r></p><p>`), "Not Approved", ""},
		"Word's reading aids": {inWord(fmt.Sprintf(aided+aided, "やまだ", "山田", "たろう", "太郎")), "山田太郎|やまだ", ""},
		"OpenDocument's":      {packed("mimetype", "text", "content.xml", fmt.Sprintf("<p>"+openAided+openAided+"</p>", "山田", "やまだ", "太郎", "たろう")), "山田太郎", ""},
		"a web page's":        {"<html><body><ruby>山田<rp>(</rp><rt>やまだ</rt><rp>)</rp>太郎<rt>たろう</ruby> <big>Z</big>immerling</body></html>", "山田太郎|やまだ|Zimmerling", ""},
		"RTF's drop cap":      {`{\rtf1\pard\dropcapli3\dropcapt1 Z\par\pard immerling\par won}`, "Zimmerling won", ""},
		"a PDF's drop cap":    {pdfOf("", "", "", "BT /F 40 Tf 72 660 Td (Z) Tj /F 12 Tf 30 40 Td (immerling won) Tj ET"), "Zimmerling won", ""},
		"spacing in a PDF":    {pdfOf("", "", "", "BT /F 12 Tf 72 700 Td [(H)-500(a)-500(n)-500(s)-500(e)-500(n)] TJ ET"), "Hansen", Encoding},
		"short words":         {pdfOf("", "", "", drawn("Am I a clerk? It's a B or a C.")), "a clerk", ""},
	})
}

func TestOthersWordsAreNotShownAsTheAuthors(t *testing.T) {
	const body = "<document><body><p><r><t>Fair.</t></r></p></body></document>"
	for name, c := range map[string]struct{ file, want string }{
		"reply.eml":  {inHTML("<blockquote>Pay him.</blockquote>No."), "[quotation]\nPay him.\n[end of quotation]\nNo."},
		"inline.eml": {inHTML("He said <q>pay</q>."), "He said “pay”."},
		"memo.docx": {packed("word/document.xml", body, "word/comments.xml", `<comments><comment author="Odo" date="2024-01-01T00:00:00Z"><p><t>Pay</t></p><p><t>him.</t></p></comment></comments>`),
			"Fair.\n\n[comment by Odo, 2024-01-01: Pay ¶ him.]"},
		"talk.pptx": {packed("ppt/presentation.xml", "", "ppt/slides/slide1.xml", "<p><t>Fair.</t></p>", "ppt/comments/comment1.xml", "<cmLst><cm><text>Pay him.</text></cm></cmLst>"),
			"Fair.\n\n[comment: Pay him.]"},
		"memo.rtf": {`{\rtf1 Fair.{\*\annotation Pay {\b him}.}Yes}`, "Fair. [comment: Pay him.] Yes"},
	} {
		if got := seen(t, name, c.file); got != c.want {
			t.Errorf("%s is shown as %q, want %q", name, got, c.want)
		}
	}
}

func TestADebtIsNotShownAsACredit(t *testing.T) {
	for format, want := range map[string]string{
		`0.00\ [$€-407];[Red]0.00\ [$€-407]`: "-12.5",
		`_(0.00_);[Red]_(0.00_)`:             "-12.5",
		`0.00" (net)";[Red]0.00" (net)"`:     "-12.5",
		`0.00\ [$€-407];\-0.00\ [$€-407]`:    "-12.50 €",
		`0.00_);\(0.00\)`:                    "(12.50)",
	} {
		book := workbookWith(t, func(book *excelize.File) error {
			style, _ := book.NewStyle(&excelize.Style{CustomNumFmt: &format}) // The cell shows whether it worked.
			_ = book.SetCellValue("Sheet1", "A1", -12.5)
			return book.SetCellStyle("Sheet1", "A1", "A1", style)
		})
		if got := seen(t, "a.xlsx", book); !strings.Contains(got, `"`+want+`"`) {
			t.Errorf("%s shows %s, want %s", format, got, want)
		}
	}
	sheet := packed("mimetype", "x.spreadsheet", "content.xml", `<table><table-row><table-cell value="-12.5"><p>12,50 €</p></table-cell><table-cell value="-1"><p>-1 €</p></table-cell></table-row></table>`)
	if got := seen(t, "a.ods", sheet); got != `[["-12.5" "-1 €"]]` {
		t.Errorf("OpenDocument's cells are %s", got)
	}
}
