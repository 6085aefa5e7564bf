package filetext

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"harborline/tools/slow"
)

func TestWordsAreFoundHoweverTheFormatAllowsThemToBeStored(t *testing.T) {
	const body = `<w:document><w:p><w:r><w:t>Paid to Grunnvik</w:t></w:r></w:p></w:document>`
	leadsTo := func(role, target string) string {
		return `<Relationships><Relationship Type="x/` + role + `" Target="` + target + `"/></Relationships>`
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`<?xml version="1.0" encoding="UTF-16"?>` + body)
	for name, file := range map[string]string{
		"struck out":   zipped("word/document.xml", `<w:p><w:del><w:r><w:delText>Grunnvik</w:delText></w:r></w:del><w:r><w:t>Hansen</w:t></w:r></w:p>`),
		"another name": zipped("_rels/.rels", leadsTo("officeDocument", "/word/document2.xml"), "word/document2.xml", strings.Replace(body, "Grunn", "Grunn</w:t><w:t>", 1)),
		"its header":   zipped("word/document.xml", "<w:p/>", "word/_rels/document.xml.rels", leadsTo("header", "../parts/Top%201.xml"), "parts/Top 1.xml", body),
		"UTF-16":       zipped("word/document.xml", wide),
		"XHTML":        `<html xmlns="http://www.w3.org/1999/xhtml"><head><title/><script/></head><body>Grunn<b>vik</b></body></html>`,
	} {
		if text := extract([]byte(file)); !strings.Contains(strings.Join(strings.Fields(text.Words), " ")+" ", "Grunnvik ") || text.Gap != "" {
			t.Errorf("%s: %+v", name, text)
		}
	}
}

func TestAScanWithAStampCountsAsUnread(t *testing.T) {
	slow.Test(t)
	const page = "q 612 0 0 792 0 0 cm BI /W 1 /H 1 /CS /G /BPC 8 ID x EI Q BT /F 8 Tf 480 15 Td (PORT-000123) Tj ET"
	file := fmt.Sprintf(`%%PDF-1.4
1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
2 0 obj <</Type/Pages/Count 1/Kids[3 0 R]>> endobj
3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Resources<</Font<</F <</Type/Font/Subtype/Type1/BaseFont/Helvetica>> >> >>/Contents 4 0 R>> endobj
4 0 obj <</Length %d>> stream
%s
endstream endobj
trailer <</Root 1 0 R>>`, len(page), page)
	if text := extract([]byte(file)); text.Gap != NoText || !strings.Contains(text.Words, "PORT-000123") {
		t.Errorf("got %+v", text)
	}
}
