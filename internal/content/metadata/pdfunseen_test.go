package metadata

import (
	"fmt"
	"strings"
	"testing"

	"harborline/tools/slow"
)

// pageWith is a PDF of one page. Its catalog has the entries given, and its objects from 10 on are the further ones.
type pageWith struct {
	commands, page, catalog string
	further                 []string
}

func (p pageWith) file() []byte {
	// The scan is blank but for some strokes near its top.
	blank := strings.Repeat("\xff", 200)
	scan := strings.Repeat(blank, 20) + strings.Repeat(blank[:80]+strings.Repeat("\x00\xff\xff\xff", 10)+blank[:80], 10) + strings.Repeat(blank, 170)
	return []byte(pdfOf(append([]string{
		"<</Type/Catalog/Pages 2 0 R" + p.catalog + ">>", "<</Type/Pages/Count 1/Kids[4 0 R]/MediaBox[0 0 700 900]>>", "<<>>",
		"<</Type/Page/Parent 2 0 R/Contents 5 0 R/Resources 6 0 R" + p.page + ">>", stream("", p.commands),
		"<</Font<</F 7 0 R/Unmapped<</Type/Font/Subtype/Type1/BaseFont/Helvetica/ToUnicode 9 0 R>>>>/XObject<</I 8 0 R>>/Pattern<</Fill 10 0 R>>/ExtGState<</Marker<</BM/Multiply>>>>>>",
		"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>", stream("/Subtype/Image/Width 200/Height 200/ColorSpace/DeviceGray/BitsPerComponent 8", scan),
		stream("", "1 beginbfrange <30> <39> <0013> endbfrange"),
	}, p.further...)))
}

func TestAllThatAPDFHoldsAndDoesNotShowIsFound(t *testing.T) {
	slow.Test(t)
	const (
		name, number = "BT /F 12 Tf 202 850 Td (Ada Berg) Tj ET ", "BT /Unmapped 12 Tf 202 850 Td (5550123) Tj ET "
		clerk, box   = "BT /F 12 Tf 72 400 Td (An iceberg office) Tj ET ", "198 845 92 18 re f "
		scan, crop   = "q 200 0 0 200 130 680 cm /I Do Q ", "/CropBox[0 0 700 800]"
		at           = "/F 4/Rect[198 845 290 863]"
		field        = "<</Subtype/Widget/FT/Tx/T(who)/V(Ada Berg)/DA(/F 12 Tf)/AP<</N 10 0 R>>" + at + ">>"
		textBox      = "<</Subtype/FreeText/AP<</N 10 0 R>>" + at + ">>"
		square       = "<</Subtype/Square/IC[0 0 0]" + at + ">>"
		words, side  = "does not show Ada Berg", "screen readers Ada Berg"
		picture      = "a picture on page 1"
	)
	look := func(commands string) []string {
		return []string{stream("/Subtype/Form/Resources 6 0 R/BBox[198 845 290 863]", commands)}
	}
	bookmark := func(title string) string { return "/Outlines<</First<</Title(" + title + ")/Dest[4 0 R/Fit]>>>>" }
	signature := "202 850 m " + strings.Repeat("210 860 220 848 240 858 c 250 850 260 860 280 850 c ", 5) + "S "
	for title, c := range map[string]struct {
		pageWith
		want string
	}{
		"a field":                    {pageWith{page: "/Annots[" + field + "]", further: look(name)}, ""},
		"a field under a box":        {pageWith{page: "/Annots[" + field + square + "]", further: look(name)}, words},
		"a black field":              {pageWith{page: "/Annots[" + field + "]", further: look(box + name)}, words},
		"a field that is cropped":    {pageWith{page: crop + "/Annots[" + field + "]", further: look(name)}, "Ada Berg"},
		"a field that looks empty":   {pageWith{page: "/Annots[" + field + "]", further: look("")}, "in a field Ada Berg"},
		"a text box under a box":     {pageWith{page: "/Annots[" + textBox + square + "]", further: look(name)}, words},
		"a text box that is cropped": {pageWith{page: crop + "/Annots[" + textBox + "]", further: look(name)}, words},
		"a mark-up with no look":     {pageWith{commands: name, page: "/Annots[<</Subtype/Polygon" + at + ">>]"}, "could not be drawn"},

		"dark grey on black":         {pageWith{commands: box + "0.2 g " + name}, words},
		"black on printer's black":   {pageWith{commands: "0 0 0 1 k " + box + "0 g " + name}, words},
		"a turned page":              {pageWith{commands: clerk + scan, page: "/Rotate 90"}, ""},
		"digits with no meaning":     {pageWith{commands: number}, ""},
		"such digits under a box":    {pageWith{commands: number + box}, "does not show"},
		"other words for covered":    {pageWith{commands: "/Span<</ActualText( )>>BDC " + name + "EMC " + box}, words},
		"a signature":                {pageWith{commands: signature}, ""},
		"a signature under a box":    {pageWith{commands: signature + box}, "a drawing"},
		"a scan under a box":         {pageWith{commands: scan + box}, picture},
		"a scan under a white box":   {pageWith{commands: scan + "1 g " + box}, picture},
		"a scan under a label":       {pageWith{commands: scan + box + "1 g " + name}, picture},
		"a scan under a mark-up":     {pageWith{commands: scan, page: "/Annots[" + square + "]"}, picture},
		"a scan under another":       {pageWith{commands: scan + "1 0 0 1 60 0 cm " + scan}, picture},
		"a scan on a cropped page":   {pageWith{commands: scan, page: crop}, picture},
		"a scan that is clipped":     {pageWith{commands: "0 0 700 800 re W n " + scan}, picture},
		"a stamp's scan under a box": {pageWith{page: "/Annots[" + textBox + square + "]", further: look(scan)}, picture},
		"a scan that fills a box":    {pageWith{commands: "/Pattern cs /Fill scn " + box, further: []string{stream("/PatternType 1/BBox[0 0 700 900]/Resources 6 0 R", scan)}}, "filled with"},
		"a stamp's scan":             {pageWith{page: "/Annots[" + textBox + "]", further: look(scan)}, ""},
		"a scan under a marker":      {pageWith{commands: scan + "/Marker gs 1 1 0 rg " + box}, ""},
		"a box on a scan's margin":   {pageWith{commands: scan + "198 700 92 18 re f"}, ""},

		"a bookmark":              {pageWith{commands: clerk, catalog: bookmark("Berg")}, "in a bookmark Berg"},
		"a bookmark of a heading": {pageWith{commands: clerk, catalog: bookmark("Slide 1: An office")}, ""},
		"a tag":                   {pageWith{commands: clerk, catalog: "/StructTreeRoot<</K<</S/P/ActualText(Ada Berg)>>>>"}, side},
		"a tag's title":           {pageWith{commands: clerk, catalog: "/StructTreeRoot<</K<</S/P/T(Ada Berg)>>>>"}, side},
		"a span":                  {pageWith{commands: "/Span<</ActualText(Ada Berg)>>BDC " + clerk + "EMC"}, side},
		"a span that was emptied": {pageWith{commands: "/Span<</ActualText<4164612042657267>>>BDC EMC"}, side},
		"a span of a ligature":    {pageWith{commands: "/Span<</ActualText(ffi)>>BDC " + clerk + "EMC"}, ""},
		"a page's label":          {pageWith{commands: clerk, catalog: "/PageLabels<</Nums[0<</P(Berg)>>]>>"}, "label Berg"},
	} {
		t.Run(title, func(t *testing.T) {
			if found := unseenIn(c.file()); (len(found) == 0) != (c.want == "") || !strings.Contains(fmt.Sprint(found), c.want) {
				t.Errorf("found %q, want %q", found, c.want)
			}
		})
	}
}
