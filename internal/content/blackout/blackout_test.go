package blackout

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"harborline/tools/slow"
)

type testPage struct{ commands, keys string }

// order makes a PDF that has the name in its properties and in an attachment too. PDFium finds the objects without a table.
func order(pages ...testPage) []byte {
	objects := []string{
		"<</Type/Catalog/Pages 2 0 R/Names<</EmbeddedFiles<</Names[(Novak.txt)<</Type/Filespec/F(Novak.txt)/EF<</F 5 0 R>>>>]>>>>>>", "",
		"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>", "<</Author(Jan Novak)>>", "<</Length 9>>\nstream\nJan Novak\nendstream",
	}
	var kids string
	for _, p := range pages {
		kids += fmt.Sprint(len(objects)+1, " 0 R ")
		objects = append(objects, fmt.Sprintf("<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Resources<</Font<</F 3 0 R>>>>/Contents %d 0 R%s>>", len(objects)+2, p.keys),
			fmt.Sprintf("<</Length %d>>\nstream\n%s\nendstream", len(p.commands), p.commands))
	}
	objects[1] = fmt.Sprintf("<</Type/Pages/Count %d/Kids[%s]>>", len(pages), kids)
	file := []byte("%PDF-1.6\n")
	for i, object := range objects {
		file = fmt.Appendf(file, "%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return append(file, "trailer<</Root 1 0 R/Info 4 0 R>>\n%%EOF\n"...)
}

func line(colour string, y int, words string) string {
	return fmt.Sprintf("%s rg BT /F 14 Tf 200 %d Td (%s) Tj ET ", colour, y, words)
}

var streamPattern = regexp.MustCompile(`(?s)>>\nstream\n.*?\nendstream\nendobj`)

// picturesOf returns the pages of a copy.
func picturesOf(t *testing.T, file []byte) (pages []image.Image) {
	for _, found := range regexp.MustCompile(`(?s)/Width (\d+)/Height (\d+)[^>]*>>\nstream\n(.*?)\nendstream\nendobj`).FindAllSubmatch(file, -1) {
		page, err := jpeg.Decode(bytes.NewReader(found[3]))
		if unpacked, errPacked := zlib.NewReader(bytes.NewReader(found[3])); errPacked == nil {
			var pixels []byte
			var size image.Point
			_, _ = fmt.Sscan(string(found[1])+" "+string(found[2]), &size.X, &size.Y) // The pattern has seen to that.
			exact := image.NewRGBA(image.Rectangle{Max: size})
			pixels, err = io.ReadAll(unpacked)
			for i, step := 0, len(pixels)/(size.X*size.Y); i < size.X*size.Y; i++ {
				copy(exact.Pix[4*i:], []byte{pixels[step*i], pixels[step*i+step/2], pixels[step*i+step-1], 255})
			}
			page = exact
		}
		if err != nil {
			t.Fatal(err)
		}
		pages = append(pages, page)
	}
	return pages
}

func countPixels(page image.Image, in image.Rectangle, is func(c color.RGBA) bool) (n int) {
	for y := in.Min.Y; y < in.Max.Y; y++ {
		for x := in.Min.X; x < in.Max.X; x++ {
			if is(color.RGBAModel.Convert(page.At(x, y)).(color.RGBA)) {
				n++
			}
		}
	}
	return n
}

func isRed(c color.RGBA) bool  { return int(c.R) > int(c.B)+60 }
func isBlue(c color.RGBA) bool { return int(c.B) > int(c.R)+60 }

func boxesOf(found Found) (boxes []Box) {
	for _, m := range found.Marks {
		boxes = append(boxes, m.Box)
	}
	return boxes
}

func TestANameLeavesNoPixelHoweverItsPageIsTurnedOrCropped(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	commands := line("1 0 0", 600, "Jan Novak") + line("0 0 1", 560, "paid twice")
	file := order(testPage{commands, ""}, testPage{commands, "/Rotate 90"}, testPage{commands, "/Rotate 180/CropBox[150 500 400 700]"},
		testPage{commands, "/Rotate 270/CropBox[230 100 600 605]"}, testPage{"0.8 0.6 -0.6 0.8 350 -50 cm " + commands, "/UserUnit 2"})
	found, err := Find(t.Context(), file, []Name{NewName("jan novak")}, "")
	if err != nil || found.Pages != 5 || len(found.Unread) > 0 {
		t.Fatalf("found %+v: %v", found, err)
	}
	redacted, err := Make(t.Context(), file, boxesOf(found))
	pages := picturesOf(t, redacted)
	if err != nil || len(pages) != 5 {
		t.Fatalf("the copy has %d pages: %v", len(pages), err)
	}
	for i, page := range pages {
		if red, blue := countPixels(page, page.Bounds(), isRed), countPixels(page, page.Bounds(), isBlue); red > 0 || blue == 0 {
			t.Errorf("page %d has %d pixels of the name, and %d of the other words", i+1, red, blue)
		}
	}
	if rest := streamPattern.ReplaceAll(redacted, nil); regexp.MustCompile(`Novak|Font|Info|Embedded|/ID`).Match(rest) {
		t.Errorf("beside its pictures the copy has %s", rest)
	}
}

func TestANameIsCoveredThoughAScansTextEndsShortOfIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	// Only the invisible letters can be searched. The red bar stands for their ink, which is a letter longer.
	file := order(testPage{commands: "1 0 0 rg 200 600 46 10 re f q 9 0 0 9 20 20 cm BI/W 1/H 1/CS/G/BPC 8 ID a EI Q 3 Tr " + line("0 0 0", 600, "Novak")})
	found, err := Find(t.Context(), file, []Name{NewName("Novak")}, "")
	if err != nil {
		t.Fatal(err)
	}
	redacted, err := Make(t.Context(), file, boxesOf(found))
	if pages := picturesOf(t, redacted); err != nil || countPixels(pages[0], pages[0].Bounds(), isRed) > 0 {
		t.Errorf("some of the name is left by %+v: %v", found, err)
	}
}

func TestWordsThatBarelyShowAreNotInTheCopy(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	faint := func(ground, ink string) testPage {
		return testPage{commands: ground + " rg 0 0 612 792 re f " + line(ink, 600, "Jan Novak")}
	}
	redacted, err := Make(t.Context(), order(faint("0 0 0", "0.2 0.2 0.2"), faint("0.5 0.5 0.5", "0.55 0.55 0.55"), faint("1 1 1", "0.9 0.9 0.9")), nil)
	pages := picturesOf(t, redacted)
	if err != nil || len(pages) != 3 {
		t.Fatalf("the copy has %d pages: %v", len(pages), err)
	}
	for i, page := range pages {
		ground := color.RGBAModel.Convert(page.At(100, 100))
		if n := countPixels(page, page.Bounds().Inset(50), func(c color.RGBA) bool { return c != ground }); n > 0 {
			t.Errorf("%d pixels of page %d differ from its ground", n, i+1)
		}
	}
}

func TestABoxOnAPhotoIsWhereItWasSeen(t *testing.T) {
	t.Parallel()
	stored := image.NewRGBA(image.Rect(0, 0, 400, 200))
	draw.Draw(stored, stored.Rect, image.NewUniform(color.RGBA{B: 255, A: 255}), image.Point{}, draw.Src)
	draw.Draw(stored, image.Rect(32, 32, 96, 64), image.NewUniform(color.RGBA{R: 255, A: 255}), image.Point{}, draw.Src)
	var photo bytes.Buffer
	if err := jpeg.Encode(&photo, stored, nil); err != nil {
		t.Fatal(err)
	}
	const turnClockwise = "\xff\xe1\x00\x27Exif\x00\x00MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00Novak"
	file := slices.Concat(photo.Bytes()[:2], []byte(turnClockwise), photo.Bytes()[2:])

	if found, err := Find(t.Context(), file, []Name{NewName("Novak")}, ""); err != nil || !slices.Equal(found.Unread, []int{0}) {
		t.Errorf("with no scanner, found %+v: %v", found, err)
	}
	redacted, err := Make(t.Context(), file, []Box{{Left: 0.65, Top: 0.05, Width: 0.25, Height: 0.25}})
	pages := picturesOf(t, redacted)
	if err != nil || len(pages) != 1 || pages[0].Bounds().Size() != image.Pt(200, 400) {
		t.Fatalf("the copy has the pages %d: %v", len(pages), err)
	}
	if red := countPixels(pages[0], pages[0].Bounds(), isRed); red > 0 || bytes.Contains(redacted, []byte("Novak")) {
		t.Errorf("the copy has %d red pixels, or the photo's tags", red)
	}
}

func TestAFileThatCannotBeRedactedIsRefusedWithTheReason(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for reason, c := range map[string]struct {
		file  []byte
		boxes []Box
	}{
		"neither a PDF nor a picture": {file: []byte("Jan Novak")},
		"damaged":                     {file: []byte("%PDF-1.4\n")},
		"page 1 cannot be drawn":      {file: []byte("\xff\xd8\xff\xe0")},
		"the limit is 500":            {file: order(make([]testPage, MaxPages+1)...)},
		"a box is on page 2":          {order(testPage{}), []Box{{Page: 1, Width: 1, Height: 1}}},
	} {
		redacted, err := Make(t.Context(), c.file, c.boxes)
		if refusal, _ := errors.AsType[UnusableError](err); redacted != nil || !strings.Contains(string(refusal), reason) {
			t.Errorf("got %v, and not %q", err, reason)
		}
	}
}
