package filetext

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"harborline/internal/content/wordindex"
	"harborline/tools/slow"
)

// planted is a file, the phrases that search must find in it, and its gap.
type planted struct {
	file, phrases string
	gap           Gap
}

func checkPlanted(t *testing.T, cases map[string]planted) {
	t.Helper()
	for name, c := range cases {
		got, isPlain := Plain([]byte(c.file))
		if !isPlain {
			got = (&extraction{toSearch: true}).of([]byte(c.file))
		}
		for phrase := range strings.SplitSeq(c.phrases, "|") {
			if !strings.Contains(string(wordindex.NewLine(got.Words)), string(wordindex.NewLine(phrase))) {
				t.Errorf("%s lacks %q: %.600q", name, phrase, got.Words)
			}
		}
		if got.Gap != c.gap {
			t.Errorf("%s has the gap %q in %q, want %q", name, got.Gap, got.Part, c.gap)
		}
	}
}

func inBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) + "\n" }

func mailWith(rest string) string {
	return "From: a@example.org\nMessage-ID: <1@example.org>\nMIME-Version: 1.0\n" + rest
}

func mailOf(parts ...string) string {
	return mailWith("Content-Type: multipart/mixed; boundary==_b\n\n--=_b\n" + strings.Join(parts, "\n--=_b\n") + "\n--=_b--\n")
}

func TestMailIsReadOrCountedHoweverItWasWrittenAndStored(t *testing.T) {
	const dated, encoded, named = "From - Mon Mar  4 10:00:00 2019\n", "Content-Transfer-Encoding: ", "Content-Disposition: attachment; "
	note := encoded + "base64\n\n" + inBase64("paid to Hansen")
	many := "To: " + strings.Repeat("person@example.org,\n ", 300) + "b@example.org\n"
	cases := map[string]planted{
		"a quoted separator":     {dated + ">" + dated + mailOf(note), "Hansen", ""},
		"a blank start":          {"\n" + dated + mailOf(note), "Hansen", ""},
		"Apple Mail":             {"99    \n" + mailWith(note) + "<?xml version='1.0'?>\n<plist/>", "Hansen", Damaged},
		"a wrapped header":       {"Subject: The papers\nthat came\n" + mailOf(note), "papers that came|Hansen", ""},
		"many recipients":        {many + mailOf(note), "Hansen", ""},
		"a misspelt encoding":    {mailOf(encoded+"8-bit\n\nVarsted", encoded+"\"Base-64\";\n\n"+inBase64("Berg")), "Varsted", Encoding},
		"an unknown encoding":    {mailOf(encoded+"x-own\n\nVarsted", note), "Varsted|Hansen", Encoding},
		"a footer":               {mailWith(note + "____\nThe port list\n"), "Hansen", Damaged},
		"a footer of words":      {mailWith(encoded + "base64\n\n" + inBase64("to Hansen") + "\nSent by the list\n"), "to", Damaged},
		"spaces in base64":       {mailWith(encoded + "base64\n\n cGFpZCB0 \nbyBIYW5zZW4= \n"), "paid to Hansen", ""},
		"big-endian UTF-16":      {mailWith("Content-Type: text/plain; charset=utf-16\n" + encoded + "base64\n\n" + inBase64("\xfe\xff\x00B\x00e\x00r\x00g")), "Berg", ""},
		"padded lines":           {mailWith(note + inBase64(" and Berg")), "Hansen and Berg", ""},
		"damaged base64":         {mailWith(note + "IGFp!CB0\n"), "Hansen", Damaged},
		"a long quoted line":     {mailWith(encoded + "quoted-printable\n\n" + strings.Repeat("a ", 5000) + "Troms=C3=B8"), "Tromsø", ""},
		"no last boundary":       {strings.TrimSuffix(mailOf(note), "--=_b--\n"), "Hansen", Damaged},
		"no boundary":            {mailWith("Content-Type: multipart/mixed\n\nHansen"), "Hansen", Damaged},
		"after the last part":    {mailOf("No headers here", note) + "From Berg", "Hansen|Berg", Damaged},
		"a digest":               {strings.Replace(mailOf("\nSubject: =?utf-8?q?Troms=C3=B8?=\n\nHigh"), "mixed", "digest", 1), "Tromsø", ""},
		"an 8-bit subject":       {"Subject: \xcc\xe8\xf0\n" + mailOf("Content-Type: text/plain; charset=windows-1251\n\nHigh"), "High", Encoding},
		"one with no charset":    {mailWith("Subject: Troms\xf8\n\nHigh"), "High", Encoding},
		"an unknown charset":     {mailWith("Subject: =?x-own?q?Hansen?=\n\nHigh"), "Hansen", Encoding},
		"UTF-7":                  {mailWith("Content-Type: text/plain; charset=utf-7\n\ntil S+APg-ndervik"), "til", Encoding},
		"Windows-1252":           {mailWith("Subject: =?iso-8859-1?q?=8Aimek?=\nContent-Type: text/plain; charset=ISO-8859-1\n\n\x8ei\x9eek"), "Žižek", Encoding},
		"UTF-8 called Latin-1":   {mailWith("Content-Type: text/plain; charset=ISO-8859-1\n\nTromsø"), "Tromsø", ""},
		"a name with no quotes":  {mailOf(named + "filename=Bid of Berg (2).txt\n\nHigh"), "Bid of Berg", Encoding},
		"a name in Latin-1":      {mailOf(named + "filename*1=en.txt; filename*0*=iso-8859-1''Br%E5th\n\nHigh"), "High", Encoding},
		"a name in bare Latin-1": {mailOf(named + "filename=\"Br\xe5then.txt\"\n\nHigh"), "Bråthen", Encoding},
		"a link":                 {mailWith("Content-Type: text/html\n\n<a href='mailto:br%C3%A5then@example.org'>the</a> clerk"), "the clerk|Bråthen", ""},
	}
	checkPlanted(t, cases)
	for name, c := range cases {
		cases[name] = planted{strings.ReplaceAll(c.file, "\n", "\r\n"), c.phrases, c.gap}
	}
	checkPlanted(t, cases)
	for _, start := range []string{"\n" + dated, dated + ">" + dated, dated + many} {
		stream, count := bufio.NewReader(strings.NewReader(strings.Repeat(start+mailOf(note), 2))), 0
		isMailbox := IsMailbox(stream)
		for _, err := range Messages(stream) {
			if count++; err != nil {
				t.Fatal(err)
			}
		}
		if !isMailbox || count != 2 {
			t.Errorf("%.50q: a mailbox: %v, with %d messages", start, isMailbox, count)
		}
	}
}

func TestEncodedTextIsReadOrCounted(t *testing.T) {
	block := inBase64(strings.Repeat("paid to Hansen ", 4))
	checkPlanted(t, map[string]planted{
		"uuencode":     {mailWith("\nHere.\nbegin 666 a.txt\n/<&%I9\"!T;R!(86YS96X*\n`\nend\n"), "Here", Encoding},
		"PGP":          {mailWith("\n-----BEGIN PGP MESSAGE-----\n\n" + block), "", Password},
		"a signature":  {"High.\n-----BEGIN PGP SIGNATURE-----\n\n" + block + "-----END PGP SIGNATURE-----\n", "High", ""},
		"base64":       {"Here.\n" + block, "Here", Encoding},
		"pasted mail":  {"She sent this.\n\nContent-Transfer-Encoding: quoted-printable\n\nHan=\nsen", "She sent", Encoding},
		"a word in it": {"Subject: =?utf-8?b?SGFuc2Vu?=\n\nHigh", "High", Encoding},
		"a picture":    {"<html><img src='data:image/png;base64,iVBORw0K'>", "", Encoding},
		"checksums":    {strings.Repeat("0a1b", 16) + "\nWe begin 100 days from now.\n", "days", ""},
		"a contact":    {"BEGIN:VCARD\r\nFN;CHARSET=windows-1251;ENCODING=QUOTED-PRINTABLE:=CC=\r\n=E8=F0\r\nEND:VCARD", "Мир", ""},
		"a calendar":   {"BEGIN:VCALENDAR\r\nDESCRIPTION:Lunch\\nLindq\r\n vist\r\n", "Lunch Lindqvist", ""},
		"ISO-2022-JP":  {"\x1b$B2#IM\x1b(B", "横浜", ""},
		"ISO-2022-KR":  {"\x1b$)C\x0e0!\x0f", "", Encoding},
	})
}

func TestMailHasItsDateOrIsCounted(t *testing.T) {
	want := time.Date(2019, 3, 1, 2, 0, 0, 0, time.UTC)
	for _, header := range []string{
		"Fri, 01 Mar 2019 03:00:00 +0100 (CET)", "Fri, 1 Mar 2019 02:00:00", "1 Mar 19 07:30 +05:30", "Fri Mar  1 02:00:00 2019", "2019-03-01T02:00:00.000Z",
		"Thu, 28 Feb 2019 21:00:00 EST", "Thu Feb 28 18:00:00 PST 2019", "Thursday, February 28, 2019 9:00 PM -0500", "2019-03-01 03:00:00+01",
		"Fri Mar 01 2019 03:00:00 GMT+0100", "Fri, 1 Mar 2019 03:00:00 +0100 CET",
	} {
		if got := extract([]byte(mailWith("Date: " + header + "\n\nHigh"))); !got.Mail.Date.Equal(want) {
			t.Errorf("%s is read as %v", header, got.Mail.Date)
		}
	}
	checkPlanted(t, map[string]planted{
		"either order":    {mailWith("Date: 03/01/2019 02:00\n\nHigh"), "High", Damaged},
		"an unknown zone": {mailWith("Date: 1 Mar 2019 02:00 IST\n\nHigh"), "High", Damaged},
	})
}

func TestEveryPartOfAnOfficeFileIsReadOrCounted(t *testing.T) {
	const scan = "\x89PNG\r\n"
	word := func(body string, parts ...string) string {
		return zipped(append(parts, "word/document.xml", "<p>"+body+"</p>")...)
	}
	open := func(body string, parts ...string) string {
		return zipped(append(parts, "mimetype", "text", "content.xml", "<c>"+body+"</c>")...)
	}
	struck := func(text string) string { return "<del><r><delText>" + text + "</delText></r></del>" }
	checkPlanted(t, map[string]planted{
		"a scan":                 {word("", "word/media/a.png", scan), "", NoText},
		"a drawing":              {word("", "word/media/a.emf", "\x01\x00"), "", NoText},
		"a scan in OpenDocument": {open("", "Pictures/a.png", scan), "", NoText},
		"a preview":              {open("", "Thumbnails/thumbnail.png", scan), "", ""},
		"macros":                 {word("", "word/vbaProject.bin", "\xd0\xcf\x11\xe0"), "", UnknownType},
		"other parts":            {word("", "customXml/item1.xml", "<a><b>Berg</b><b>Dahl</b></a>", "notes.txt", "Hansen"), "Berg|Dahl|Hansen", ""},
		"struck in two":          {word(struck("Lind") + "<ins><t>x</t></ins>" + struck("qvist")), "Lindqvist", ""},
		"struck in part":         {word("<t>Hans</t>" + struck("en")), "Hans|Hansen", ""},
		"struck in OpenDocument": {open(`<tracked-changes><changed-region id="a"><deletion><p>Lind</p></deletion></changed-region></tracked-changes><p><change change-id="a"/>qvist</p>`), "Lindqvist", ""},
		"a comment in a word":    {open("<p>Lind<annotation><creator>Dahl</creator><p>Who?</p></annotation>qvist</p>"), "Lindqvist|Who|Dahl", ""},
		"a link":                 {word("", "word/_rels/document.xml.rels", `<r><Relationship Target="mailto:berg@example.org" TargetMode="External"/></r>`), "berg@example.org", ""},
		"a field":                {word("<r><instrText>HYPERLINK mailto:be</instrText></r><r><instrText>rg@example.org</instrText></r><fldChar/>"), "berg@example.org", ""},
		"a description":          {word(`<docPr descr="Berg at sea"/>`), "Berg at sea", ""},
		"a link and a value":     {open(`<table-cell value="1234567.5"><p><a href="https://example.org/berg">1 234 568 kr</a></p></table-cell>`), "berg|1234567.5", ""},
		"names from DOS":         {zipped("Troms\x9b.txt", "High", "\x8c\xa8\xe0.txt", "Low"), "Tromsø|Мир|High", Encoding},
	})
	if text := extract([]byte(word(`<t>High</t><docPr descr="Berg"/>`, "word/media/a.png", scan))); text != (Text{Words: "High\n\n"}) {
		t.Errorf("its wording is %+v", text)
	}
}

func TestEveryPartOfAnRTFFileIsReadOrCounted(t *testing.T) {
	const start = `{\rtf1\ansi\deff1{\fonttbl{\f0\fcharset0 A;}{\f1\fcharset204 B;}{\f2\fcharset128 C;}{\f3\fcharset88 D;}}`
	checkPlanted(t, map[string]planted{
		"a style":          {start + `{\*\cs16\b Hansen} paid}`, "Hansen paid", ""},
		"the usual font":   {start + `\'cc\'e8\'f0 \f0 Troms\'f8 \plain\'c4\'e0}`, "Мир Tromsø Да", ""},
		"an Asian font":    {start + `\dbch\af2\loch\f0 a \dbch\'93\'8c\'95\\}`, "東表", ""},
		"an unknown font":  {start + `\f3\'e1}`, "", Encoding},
		"a comment":        {start + `Lind{\*\atnauthor Dahl}\chatn{\*\annotation{\*\atnref 1}Who?}qvist paid}`, "Lindqvist paid|Who|Dahl", ""},
		"no stand-in":      {start + `\u321{\f0 ukasz}}`, "Łukasz", ""},
		"struck in two":    {start + `{\deleted Lind}{\revised x}{\deleted qvist}}`, "Lindqvist", ""},
		"a link":           {start + `the {\field{\*\fldinst HYPERLINK "mailto:berg@example.org"}{\fldrslt clerk}}}`, "the clerk|berg@example.org", ""},
		"an unknown group": {start + `{\*\novel Hansen}}`, "Hansen", ""},
		"a scan":           {start + `{\*\shppict{\pict\pngblip 89504e47}}}`, "", NoText},
	})
}

func TestANumberIsFoundByItsValueAndShownWithAllItsDigits(t *testing.T) {
	const sheet = "Sheet1"
	book, format := excelize.NewFile(), `0.0,," m"`
	style, err := book.NewStyle(&excelize.Style{CustomNumFmt: &format})
	var file bytes.Buffer
	if err := errors.Join(err, book.SetCellDefault(sheet, "A1", "1234567.5599999999"), book.SetCellStyle(sheet, "A1", "A1", style),
		book.SetCellDefault(sheet, "B1", "4571736012345678"), book.SetCellDefault(sheet, "C1", "4.57173601234567E+17"), book.SetCellStr(sheet, "D1", "1E+12"), book.Write(&file)); err != nil {
		t.Fatal(err)
	}
	checkPlanted(t, map[string]planted{"a workbook": {file.String(), "1234567.56|4571736012345678|457173601234567000", ""}})
	if got := seen(t, "a.xlsx", file.String()); !strings.HasSuffix(got, `"4571736012345678" "457173601234567000" "1E+12"]]`) {
		t.Errorf("it is shown as %s", got)
	}
}

// pdfOf has a page for each content. The first has some keys, and object 4 is a stream.
func pdfOf(catalog, keys, stream string, contents ...string) string {
	object := func(number int, data string) string {
		return fmt.Sprintf("%d 0 obj <</Length %d>>stream\n%s\nendstream endobj\n", number, len(data), data)
	}
	var kids, pages strings.Builder
	for i, content := range contents {
		fmt.Fprintf(&kids, "%d 0 R ", 5+2*i)
		fmt.Fprintf(&pages, "%d 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Resources 3 0 R/Contents %d 0 R%s>> endobj\n%s", 5+2*i, 6+2*i, keys, object(6+2*i, content))
		keys = ""
	}
	const font = "/Type/Font/Subtype/Type1/BaseFont/Helvetica"
	return fmt.Sprintf("%%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R%s>> endobj\n2 0 obj <</Type/Pages/Count %d/Kids[%s]>> endobj\n", catalog, len(contents), &kids) +
		"3 0 obj <</Font<</F<<" + font + ">>/M<<" + font + "/ToUnicode 4 0 R>>>>>> endobj\n" + object(4, stream) + pages.String() + "trailer<</Root 1 0 R>>"
}

func drawn(text string) string { return "BT /F 12 Tf 72 700 Td (" + text + ") Tj ET " }

func TestEveryPartOfAPDFIsReadOrCounted(t *testing.T) {
	slow.Test(t)
	const picture = " 0 0 cm BI /W 1 /H 1 /CS /G /BPC 8 ID x EI"
	const letters = "begincmap 1 begincodespacerange<00><FF>endcodespacerange 5 beginbfchar <61><0627> <6C><0644> <73><0633> <6D><0645> <58><06440627> endbfchar endcmap"
	long := drawn(strings.Repeat("High tide. ", 60))
	checkPlanted(t, map[string]planted{
		"only text":       {pdfOf("", "", "", long), "High tide", ""},
		"a clipped file":  {pdfOf("", "/Annots[<</Subtype/FileAttachment/Rect[0 0 9 9]/FS<</F(a.txt)/EF<</F 4 0 R>>>>>>]", "Hansen", long), "a.txt Hansen", ""},
		"a link":          {pdfOf("", "/Annots[<</Subtype/Link/Rect[0 0 9 9]/A<</S/URI/URI(mailto:berg@example.org)>>>>]", "", long), "berg@example.org", ""},
		"a bookmark":      {pdfOf("/Outlines<</First<</Title(Dahl)>>>>", "", "", long), "Dahl", ""},
		"Adobe's form":    {pdfOf("/AcroForm<</XFA 4 0 R>>", "", "<a>Hansen</a>", long), "", UnknownType},
		"a pasted scan":   {pdfOf("", "", "", long+"300 0 0 200"+picture), "High tide", NoText},
		"a small picture": {pdfOf("", "", "", long+"60 0 0 20"+picture), "High tide", NoText},
		"Arabic":          {pdfOf("", "", letters, "BT /M 12 Tf 72 700 Td (mXsla) Tj ET"), "السلام", Encoding},
	})
}
