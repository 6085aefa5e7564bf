package filetext

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"harborline/tools/slow"
)

// zipped takes names and contents in turn.
func zipped(members ...string) string {
	var b bytes.Buffer
	z := zip.NewWriter(&b)
	for ; len(members) > 0; members = members[2:] {
		w, _ := z.Create(members[0])
		_, _ = io.WriteString(w, members[1])
	}
	_ = z.Close()
	return b.String()
}

func tarball(name, content string) string {
	var b bytes.Buffer
	z := gzip.NewWriter(&b)
	w := tar.NewWriter(z)
	_ = w.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))})
	_, _ = io.WriteString(w, content)
	_, _ = w.Close(), z.Close()
	return b.String()
}

func nested(depth int) string {
	if depth == 0 {
		return "core"
	}
	return zipped("z", nested(depth-1))
}

var (
	word = zipped("word/comments.xml", "<c><p><t>Check this</t></p></c>", "word/footnotes.xml", "<f><p><t>A note</t></p></f>",
		"word/document.xml", `<w:document xmlns:w="w"><w:p><w:t>Dredging</w:t><w:tab/><w:delText>secret</w:delText><w:t>bids</w:t></w:p></w:document>`)
	letter = "From: =?iso-8859-2?Q?=A3=F3d=BC?= <a@example.org>\r\nMIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n" +
		"--b\r\nContent-Type: text/html; charset=windows-1251\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n<style>p{}</style><p>=EC=E8<b>=F0</b></p>\r\n" +
		"--b\r\nContent-Disposition: attachment; filename=bids.docx\r\nContent-Type: application/octet-stream\r\nContent-Transfer-Encoding: base64\r\n\r\n" +
		base64.StdEncoding.EncodeToString([]byte(word)) + "\r\n--b--\r\n"
	posted = "From a@example.org Mon Jan  4 10:00:00 2027\nMessage-ID: <1@example.org>\nSubject: Tides\n\nLow\n\n"
)

var examples = map[string]struct {
	file string
	want Text
}{
	"Word":                           {word, Text{Words: "Dredging bids Struck out: secret Check this A note"}},
	"OpenDocument":                   {zipped("mimetype", "", "content.xml", "<o><h>Tide</h><p>tables<note><note-citation>1</note-citation><p>here</p></note></p></o>"), Text{Words: "Tide tables here"}},
	"UTF-16":                         {"\xff\xfeA\x01\xf3\x00d\x00z\x01", Text{Words: "Łódź"}},
	"UTF-16, big":                    {"\xfe\xff\x01A\x00\xf3\x00d\x01z", Text{Words: "Łódź"}},
	"Windows text":                   {"Troms\xf8;12", Text{Words: "Tromsø;12", Gap: Encoding}},
	"one stray byte":                 {strings.Repeat(" ", 2*headSize) + "Bråthen caf\xe9", Text{Words: "Bråthen café", Gap: Encoding}},
	"a page that names its encoding": {"<meta charset=windows-1251>\xec\xe8\xf0", Text{Words: "мир"}},
	"escapes":                        {zipped("a", `{"a":"to\nGr\u00f8nvold"}`+"\n<p>H&oslash;y"), Text{Words: `a {"a":"to\nGr\u00f8nvold"} <p>H&oslash;y {"a":"to Grønvold"} <p>Høy`}},
	"a hyphen that does not break":   {zipped("word/document.xml", "<p><t>3</t><noBreakHyphen/><t>4</t></p>"), Text{Words: "3-4"}},
	"a chart and an object": {
		zipped("word/document.xml", "<d/>", "word/charts/chart1.xml", "<c><v>Oslo</v></c>", "word/embeddings/a.bin", "\xd0\xcf\x11\xe0"), Text{"Oslo a.bin", UnknownType, "a.bin", nil, false, false},
	},
	"a slide's master and layout": {
		zipped("ppt/presentation.xml", "<d/>", "ppt/slides/slide1.xml", "<s><sp><nvSpPr><nvPr><ph/></nvPr></nvSpPr><p>Tides</p></sp></s>",
			"ppt/slideMasters/slideMaster1.xml", "<m><sp><nvSpPr><nvPr><ph/></nvPr></nvSpPr><p>Click to edit</p></sp><sp><p>Confidential</p></sp></m>",
			"ppt/slideLayouts/slideLayout1.xml", "<l><graphicFrame><tbl><p>Port board</p></tbl></graphicFrame><sp><nvSpPr><nvPr><ph/></nvPr></nvSpPr><p>Second level</p></sp></l>"),
		Text{Words: "Tides Port board Confidential"},
	},
	"a web page": {"<!DOCTYPE html><script>hidden</script><p>Tide<br>t<i>able</i>s &amp; more", Text{Words: "Tide tables & more"}},
	"mail":       {letter, Text{Words: "From: Łódź <a@example.org> мир bids.docx Dredging bids Struck out: secret Check this A note"}},
	"a mailbox":  {posted + posted, Text{Words: strings.TrimSpace(strings.Repeat("Message-Id: <1@example.org> Subject: Tides Low ", 2))}},
	"a memo":     {"Received: Monday\nFrom the clerk, by hand", Text{Words: "Received: Monday From the clerk, by hand"}},
	"archives":   {tarball("a.zip", zipped("b.txt", "Tides")), Text{Words: "a.zip b.txt Tides"}},
	"a scan in an archive": {
		zipped("a.zip", zipped("scan.jpg", "\xff\xd8\xff\xe0"), "b.txt", "Tides"), Text{"a.zip scan.jpg b.txt Tides", NoText, "a.zip: scan.jpg", nil, true, true},
	},
	"a cut archive":    {word[:len(word)/2], Text{Gap: Damaged}},
	"an unknown type":  {"\x00\x01", Text{Gap: UnknownType}},
	"too many nested":  {nested(maxNesting + 1), Text{strings.Repeat("z ", maxNesting) + "z", TooLarge, strings.Repeat("z: ", maxNesting) + "z", nil, false, false}},
	"an empty archive": {zipped(), Text{}},
}

func TestExtract(t *testing.T) {
	var names []string
	var files [][]byte
	for name, c := range examples {
		names, files = append(names, name), append(files, []byte(c.file))
	}
	for len(files) > 0 {
		texts, err := Extract(t.Context(), files...)
		if err != nil {
			t.Fatal(err)
		}
		for i, got := range texts {
			if got.Words, got.Mail = strings.Join(strings.Fields(got.Words), " "), nil; got != examples[names[i]].want {
				t.Errorf("%s: got %+v, want %+v", names[i], got, examples[names[i]].want)
			}
		}
		names, files = names[len(texts):], files[len(texts):]
	}
}

func TestTheStartOfALongTextIsKeptAndTheRestReported(t *testing.T) {
	if text, ok := Plain([]byte("a" + strings.Repeat("é", maxText/2))); !ok || text.Gap != TooLarge || len(text.Words) != maxText-1 {
		t.Errorf("got %d bytes, %q, %v", len(text.Words), text.Gap, ok)
	}
}

func TestOnlyPlainTextIsReadOutsideTheSandbox(t *testing.T) {
	for name, c := range examples {
		if _, ok := Plain([]byte(c.file)); ok {
			t.Errorf("%s is taken for plain text", name)
		}
	}
	if _, ok := Plain([]byte("From: the editor\nTo: the desk\n\nA typed memo.")); !ok {
		t.Error("a memo is not taken for plain text")
	}
}

func FuzzExtract(f *testing.F) {
	for _, c := range examples {
		f.Add([]byte(c.file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if text := extract(file); isMisshapen(text) {
			t.Errorf("got %+v", text)
		}
	})
}

func TestAPDFKeepsTheHyphenThatEndsALine(t *testing.T) {
	slow.Test(t)
	const page = "BT /F 12 Tf 14 TL 72 700 Td (Signed by Ms Smith-) Tj (Jones for the dredg-) ' (ing.) ' ET"
	file := fmt.Sprintf(`%%PDF-1.4
1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
2 0 obj <</Type/Pages/Count 1/Kids[3 0 R]>> endobj
3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Contents 4 0 R/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>>>>>>> endobj
4 0 obj <</Length %d>>stream
%s
endstream endobj
trailer<</Root 1 0 R>>`, len(page), page)
	if got := extract([]byte(file)); strings.TrimSpace(got.Words) != "Signed by Ms Smith\u00adJones for the dredg\u00ading." {
		t.Errorf("got %+v", got)
	}
}

func TestAWorkbookIsReadBeyondItsCells(t *testing.T) {
	const sheet, thousands = "Sheet1", 3
	book := excelize.NewFile()
	style, err := book.NewStyle(&excelize.Style{NumFmt: thousands})
	var file bytes.Buffer
	if err := errors.Join(err, book.SetCellInt(sheet, "A1", 918273), book.SetCellStyle(sheet, "A1", "A1", style),
		book.SetHeaderFooter(sheet, &excelize.HeaderFooterOptions{OddHeader: "&CHansen"}),
		book.AddShape(sheet, &excelize.Shape{Cell: "C3", Type: "rect", Paragraph: []excelize.RichTextRun{{Text: "Støylen"}}}), book.Write(&file)); err != nil {
		t.Fatal(err)
	}
	if got := extract(file.Bytes()); strings.Join(strings.Fields(got.Words), " ") != "Sheet1 918,273 918273 Støylen Hansen" || got.Gap != "" {
		t.Errorf("got %+v", got)
	}
}

func TestAPDFsFieldsCommentsAndAttachmentsAreRead(t *testing.T) {
	slow.Test(t)
	const font = "/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>>>>>"
	stream := func(keys, data string) string {
		return fmt.Sprintf("<<%s/Length %d>>stream\n%s\nendstream endobj\n", keys, len(data), data)
	}
	got := extract([]byte(`%PDF-1.4
1 0 obj <</Type/Catalog/Pages 2 0 R/Names<</EmbeddedFiles<</Names[(a)<</F(a.txt)/EF<</F 6 0 R>>>>]>>>>>> endobj
2 0 obj <</Type/Pages/Count 1/Kids[3 0 R]>> endobj
3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Contents 4 0 R` + font + `/Annots[<</Subtype/Widget/Rect[0 0 200 20]/AP<</N 5 0 R>>>>
<</Subtype/Widget/Rect[0 30 200 50]/V(Typed)>><</Subtype/Text/Rect[0 60 9 69]/Contents(Doubted)>>]>> endobj
4 0 obj ` + stream("", "BT /F 12 Tf 72 700 Td (Applicant) Tj ET") + "5 0 obj " + stream("/Subtype/Form/BBox[0 0 200 20]"+font, "BT /F 12 Tf 2 5 Td (Drawn) Tj ET") +
		"6 0 obj " + stream("", "Attached") + "trailer<</Root 1 0 R>>"))
	if strings.Join(strings.Fields(got.Words), " ") != "Applicant Typed Doubted Drawn a.txt Attached" || got.Gap != "" {
		t.Errorf("got %+v", got)
	}
}

func extract(file []byte) Text { return new(extraction).of(file) }
