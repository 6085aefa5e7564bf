package revival

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"harborline/tools/slow"
)

// textPDF returns a page with four words on each line.
func textPDF(text string) string {
	page := "BT /F 12 Tf 14 TL 72 700 Td (" + regexp.MustCompile(`((\S+ ){3}\S+) `).ReplaceAllString(text, "${1}) ' (") + ") ' ET"
	return fmt.Sprintf("%%PDF-1.4\n%%\x00\n"+`1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
2 0 obj <</Type/Pages/Count 1/Kids[3 0 R]>> endobj
3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Contents 4 0 R/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>>>>>>> endobj
4 0 obj <</Length %d>>stream
%s
endstream endobj
trailer<</Root 1 0 R>>`, len(page), page)
}

func TestAPDFAndItsTextMatchEachOthersOutlines(t *testing.T) {
	slow.Test(t)
	const report = "The board met behind closed doors on a wet night. We know this from Robin Example of the port office. The union has asked for an inquiry."
	var shapes Reader
	read := func(file string) Matcher { return shapes.Matcher(t.Context(), Sample{[]byte(file), true})() }
	exported, typed, other := read(textPDF(report)), read(report), read("Ships wait outside the harbour. The gulls are loud.")
	if !slices.ContainsFunc(typed.Outlines(), exported.MayComeFrom) {
		t.Error("an export is not compared with the text that it was made from")
	}
	if !slices.ContainsFunc(exported.Outlines(), typed.MayComeFrom) {
		t.Error("a text is not compared with the PDF that it was taken from")
	}
	if slices.ContainsFunc(exported.Outlines(), other.MayComeFrom) {
		t.Error("an unrelated text is taken for the PDF's")
	}
}
