package pdf

import (
	"bytes"
	"image"
	"strings"
	"testing"

	"harborline/tools/slow"
)

func openPage(t *testing.T, commands, keys string) *File {
	t.Helper()
	file, err := Open(onePage(commands, keys))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(file.Close)
	return file
}

func printed(t *testing.T, commands, keys string) *image.RGBA {
	t.Helper()
	p, err := openPage(t, commands, keys).Print(0)
	if err != nil {
		t.Fatal(err)
	}
	return p.Picture
}

const heading = "0 g BT /F 12 Tf 202 740 Td (Handed over by) Tj ET "

func TestAPrintHasNoTraceOfWhatIsWarnedOf(t *testing.T) {
	slow.Test(t)
	const navy, over = "0 0 0.45 rg 198 695 92 18 re f ", "/F 4/Rect[198 695 295 713]"
	for title, c := range map[string]struct{ under, secret, above, keys string }{
		"a marked redaction":    {"", name, "", "/Annots[<</Subtype/Redact" + over + ">>]"},
		"a polygon, turned":     {"", name, "", "/Rotate 90/CropBox[100 400 500 780]/Annots[<</Subtype/Polygon/IC[0 0 0]" + over + ">>]"},
		"black on navy":         {navy, name, "", ""},
		"on navy, with a link":  {navy, "/X Do ", "", "/Rotate 270/CropBox[100 400 500 780]/Annots[<</Subtype/Link/Rect[0 0 9 9]>>]"},
		"outlines on navy":      {navy, "0 G 200 700 m " + strings.Repeat("280 710 l 200 700 l ", 15) + "S ", "", ""},
		"tiny type":             {"", "0 g BT /F 2.2 Tf 202 700 Td (Ingrid Libby Halvorsen) Tj ET", "", ""},
		"a scribble":            {"", name, "0 G 1.2 w " + hatching(3), ""},
		"a box that is too low": {"", name, "198 695 92 12 re f", ""},
		"a labelled box":        {"", name, box + label, ""},
	} {
		t.Run(title, func(t *testing.T) {
			page := heading + c.under + c.secret + c.above
			if sight, err := openPage(t, page, c.keys).Look(t.Context(), 0); err != nil || sight.Hidden == "" && !sight.HidesDrawing && !sight.Undrawn {
				t.Errorf("nothing is warned of: %+v, %v", sight, err)
			}
			if !bytes.Equal(printed(t, page, c.keys).Pix, printed(t, heading+c.under+c.above, c.keys).Pix) {
				t.Error("the print differs from that of a page without the secret")
			}
		})
	}
}

func TestAMarkedRedactionIsAppliedThoughItHasALook(t *testing.T) {
	slow.Test(t)
	const mark = "/Annots[<</Subtype/Redact/F 4/Rect[198 695 295 713]/AP<</N 6 0 R>>>>]"
	if !bytes.Equal(printed(t, name, mark).Pix, printed(t, "", mark).Pix) {
		t.Error("the name is in the print")
	}
}

func TestAPrintKeepsAllThatShows(t *testing.T) {
	slow.Test(t)
	for title, c := range map[string]struct{ commands, keys string }{
		"plain words":               {heading + name, ""},
		"a link and a highlight":    {name, "/Annots[<</Subtype/Link/Rect[198 695 290 713]>><</Subtype/Highlight/C[1 1 0]/Rect[198 695 290 713]/QuadPoints[198 713 290 713 198 695 290 695]>>]"},
		"a watermark":               {"0.8 g BT /F 90 Tf 150 670 Td (DRAFT) Tj ET " + name, ""},
		"a label over a name":       {name + "198 695 97 18 re f " + label, ""},
		"a scan's invisible text":   {"0 G 0.5 w " + hatching(6) + "3 Tr " + name, ""},
		"small print on wide paper": {strings.Replace(name, "12", "5", 1), "/MediaBox[0 0 1191 842]"},
	} {
		t.Run(title, func(t *testing.T) {
			got := printed(t, c.commands, c.keys)
			want, err := sheet{File: openPage(t, c.commands, c.keys)}.colours(max(got.Rect.Dx(), got.Rect.Dy()))
			if err != nil || want.Rect != got.Rect {
				t.Fatal("the page is not drawn as large: ", err)
			}
			for i := 0; i < len(got.Pix); i += 4 {
				if colourContrast([4]byte(got.Pix[i:]), [4]byte(want.Pix[i:])) >= minContrast {
					t.Fatalf("pixel %d is changed", i/4)
				}
			}
		})
	}
}
