package pdf

import (
	"context"
	"errors"
	"image"
	"image/color"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/requests"
)

// Print is a page as it would come out of a printer, and what is known of its words.
type Print struct {
	Picture *image.RGBA
	// Width and Height are the paper's, in points.
	Width, Height float64
	Letters       []Letter
	// AllText is set if the page can show no words but its Letters.
	AllText bool
}

// Letter is a character of a page's text, and its place in the picture.
type Letter struct {
	Text string
	Box  image.Rectangle
	// Font is empty if that has no name.
	Font string
}

// Print draws a page, counted from zero, without what [File.Look] finds hidden, which a picture editor could bring out.
// It changes the page, so it is the last thing to ask of one.
func (f *File) Print(index int) (p Print, _ error) {
	paper, err := f.engine.GetPageSize(&requests.GetPageSize{Page: f.page(index)})
	if err != nil {
		return p, ErrDamaged
	}
	p.Width, p.Height = paper.Width, paper.Height
	side := min(max(int(max(p.Width, p.Height)*printDots/72), minPrint), MaxPrint)
	s := sheet{File: f, index: index}
	if p.Picture, err = s.colours(side); err != nil {
		return p, ErrDamaged
	}
	if s.place, err = f.placementOf(index, p.Picture.Rect.Size()); err != nil {
		return p, ErrDamaged
	}
	if s.objects, err = f.objectsOf(index, s.place); err != nil {
		return p, ErrDamaged
	}
	if p.Letters, err = s.letters(true); err != nil || s.wipeFaintText(p.Picture, side) != nil {
		return p, ErrDamaged
	}
	p.AllText = s.isAllText()
	if j, err := f.judge(context.Background(), index); err != nil || j.leaveOut(p.Picture, side) != nil { // The sandbox bounds its time.
		return p, ErrDamaged
	}
	return p, nil
}

func (s sheet) colours(side int) (*image.RGBA, error) {
	drawn, err := s.render(s.index, side, side, requests.RenderImageFormatRGBA)
	if err != nil {
		return nil, err
	}
	defer drawn.Cleanup()
	page := *drawn.Result.RenderedImage.(*image.RGBA)
	page.Pix = slices.Clone(page.Pix) // out of the engine's memory
	return &page, nil
}

// wipeFaintText gives each pixel that the text barely changes the colour that it has without any text.
func (s sheet) wipeFaintText(page *image.RGBA, side int) error {
	runs := s.all(enums.FPDF_PAGEOBJ_TEXT)
	if len(runs) == 0 {
		return nil
	}
	errOff := s.setDrawn(false, runs...)
	bare, err := s.colours(side)
	if err := errors.Join(errOff, err, s.setDrawn(true, runs...)); err != nil {
		return err
	}
	for i := 0; i < len(page.Pix); i += 4 {
		with, without := [4]byte(page.Pix[i:]), [4]byte(bare.Pix[i:])
		if with != without && colourContrast(with, without) < minContrast {
			copy(page.Pix[i:], without[:])
		}
	}
	return nil
}

func colourContrast(a, b [4]byte) (most uint8) {
	for i := range 3 {
		most = max(most, contrast(color.Gray{Y: a[i]}, color.Gray{Y: b[i]}))
	}
	return most
}

// isAllText reports whether the page has no picture, no shape that may be writing, no field or mark-up, and no font that misnames its letters.
func (s sheet) isAllText() bool {
	for note, err := range s.annotations(s.index) {
		if err != nil {
			return false
		} else if kind, err := s.engine.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: note}); err != nil || kind.Subtype != enums.FPDF_ANNOT_SUBTYPE_LINK {
			return false
		}
	}
	for _, path := range s.all(enums.FPDF_PAGEOBJ_PATH) {
		if points, err := s.engine.FPDFPath_CountSegments(&requests.FPDFPath_CountSegments{PageObject: path.handle}); err != nil || points.Count >= minIntricate {
			return false
		}
	}
	text, err := s.Text(s.index)
	return err == nil && !MayBeMisspelt(text) && len(s.all(enums.FPDF_PAGEOBJ_IMAGE)) == 0
}
