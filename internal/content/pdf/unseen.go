package pdf

import (
	"context"
	"encoding/json"
	"image"
	"image/color"
	"io"
	"strings"
	"time"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/responses"

	"harborline/internal/base/sandbox"
)

// Hidden is the words of a PDF that cannot be seen when its pages are drawn.
type Hidden struct {
	// Pages has those of each page that was looked at, of Total.
	Pages []string
	Total int
}

var unseenJob sandbox.Job

func init() {
	unseenJob = sandbox.NewJob("unseen", sandbox.Limits{Time: maxTime + searchTime, Memory: maxMemory, Output: maxDrawn}, findUnseen)
}

// Unseen draws pages in a [sandbox.Job] for a limited time, and finds the words that are covered, off the page, too small or in the colour of their ground.
func Unseen(ctx context.Context, content io.Reader) (hidden Hidden, _ error) {
	out, err := unseenJob.Run(ctx, content)
	if err == nil {
		err = json.Unmarshal(out, &hidden)
	}
	return hidden, err
}

func findUnseen(input []byte, out io.Writer) error {
	file, err := Open(input)
	if err != nil {
		return err
	}
	hidden := Hidden{Total: file.Pages}
	for i, began := 0, time.Now(); i < file.Pages && time.Since(began) < searchTime; i++ {
		words, err := file.unseen(i)
		if err != nil {
			break
		}
		hidden.Pages = append(hidden.Pages, words)
	}
	return json.NewEncoder(out).Encode(hidden)
}

func (f *File) unseen(index int) (string, error) {
	text, err := f.engine.GetPageTextStructured(&requests.GetPageTextStructured{Page: f.page(index), Mode: requests.GetPageTextStructuredModeChars})
	if err != nil || len(text.Chars) == 0 {
		return "", err
	}
	drawn, err := f.render(index, pageWidth, pageHeight)
	if err != nil {
		return "", err
	}
	defer drawn.Cleanup()
	picture := drawn.Result.RenderedImage
	var hidden []string
	var word strings.Builder
	unseen, letters := 0, 0
	for _, char := range append(text.Chars, &responses.GetPageTextStructuredChar{}) {
		if strings.TrimSpace(char.Text) == "" {
			if 2*unseen > letters {
				hidden = append(hidden, word.String())
			}
			word.Reset()
			unseen, letters = 0, 0
			continue
		}
		box, err := f.inPixels(index, char.PointPosition, picture.Bounds().Size())
		if err != nil {
			return "", err
		}
		word.WriteString(char.Text)
		if letters++; max(box.Dx(), box.Dy()) < minLetter || isFlat(picture, box.Inset(-1)) {
			unseen++
		}
	}
	return strings.Join(hidden, " "), nil
}

func (f *File) inPixels(index int, at responses.CharPosition, size image.Point) (image.Rectangle, error) {
	var corners [2]image.Point
	for i, corner := range [2][2]float64{{at.Left, at.Top}, {at.Right, at.Bottom}} {
		pixel, err := f.engine.FPDF_PageToDevice(&requests.FPDF_PageToDevice{Page: f.page(index), SizeX: size.X, SizeY: size.Y, PageX: corner[0], PageY: corner[1]})
		if err != nil {
			return image.Rectangle{}, err
		}
		corners[i] = image.Pt(pixel.DeviceX, pixel.DeviceY)
	}
	return image.Rectangle{corners[0], corners[1]}.Canon(), nil
}

// isFlat reports whether a part of a picture has too little contrast to show a letter, as one outside it has.
func isFlat(picture image.Image, part image.Rectangle) bool {
	darkest, lightest := 255, 0
	part = part.Intersect(picture.Bounds())
	for y := part.Min.Y; y < part.Max.Y; y++ {
		for x := part.Min.X; x < part.Max.X; x++ {
			shade := int(color.GrayModel.Convert(picture.At(x, y)).(color.Gray).Y)
			if darkest, lightest = min(darkest, shade), max(lightest, shade); lightest-darkest >= minContrast {
				return false
			}
		}
	}
	return true
}

// IsMostlyPicture reports whether pictures take up half of a page, as in a scan.
func (f *File) IsMostlyPicture(index int) bool {
	objects, errObjects := f.engine.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: f.page(index)})
	size, errSize := f.engine.GetPageSize(&requests.GetPageSize{Page: f.page(index)})
	if errObjects != nil || errSize != nil {
		return true
	}
	area := 0.0
	for i := range objects.Count {
		object, err := f.engine.FPDFPage_GetObject(&requests.FPDFPage_GetObject{Page: f.page(index), Index: i})
		if err != nil {
			return true
		}
		// A program that stamps a page often wraps what was there in a form.
		if kind, err := f.engine.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: object.PageObject}); err == nil &&
			kind.Type != enums.FPDF_PAGEOBJ_IMAGE && kind.Type != enums.FPDF_PAGEOBJ_FORM {
			continue
		}
		box, err := f.engine.FPDFPageObj_GetBounds(&requests.FPDFPageObj_GetBounds{PageObject: object.PageObject})
		if err != nil {
			return true
		}
		area += float64((box.Right - box.Left) * (box.Top - box.Bottom))
	}
	return 2*area >= size.Width*size.Height
}
