package pdf

import (
	"context"
	"errors"
	"image"
	"math"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
)

// What a picture tells is in its edges. So it shows if they can all be found on the page, and a blank part may be covered or cropped.

// hidesPicture draws each picture alone, and compares that with its own pixels and with the page. It leaves the page empty.
func (s sheet) hidesPicture(ctx context.Context) (bool, error) {
	if err := s.setDrawn(false, s.objects...); err != nil {
		return false, err
	}
	for _, picture := range s.all(enums.FPDF_PAGEOBJ_IMAGE) {
		place, err := s.inside(picture)
		if err != nil {
			return false, err
		}
		stored, errStored := s.pixelsOf(picture)
		alone, err := s.drawAlone(picture, place.box(0, 0, 1, 1).Inset(-1).Intersect(s.whole.Rect))
		if err := errors.Join(errStored, err, ctx.Err()); err != nil {
			return false, err
		}
		if isCropped(stored, alone, place) || isCovered(alone, s.whole) {
			return true, nil
		}
	}
	return false, nil
}

// isCropped reports whether a picture has edges where none of it is drawn.
func isCropped(stored, alone bitmap, place placement) bool {
	size := stored.bounds.Size()
	stride := func(count int, end image.Point) int {
		side := end.Sub(place.pixel(0, 0))
		return max(1, int(edgeWidth*float64(count)/max(1, math.Hypot(float64(side.X), float64(side.Y)))))
	}
	isDrawn := func(p image.Point) bool {
		at := place.pixel((float64(p.X)+0.5)/float64(size.X), 1-(float64(p.Y)+0.5)/float64(size.Y))
		for near := range pixels(image.Rectangle{at, at}.Inset(-edgeWidth).Intersect(alone.bounds)) {
			if _, opacity := alone.at(near); opacity > 0 {
				return true
			}
		}
		return false
	}
	across, down, lost := stride(size.X, place.pixel(1, 0)), stride(size.Y, place.pixel(0, 1)), 0
	for cell := range pixels(image.Rect(0, 0, size.X/across, size.Y/down)) {
		p := image.Pt(cell.X*across, cell.Y*down)
		for _, q := range [2]image.Point{{p.X + across, p.Y}, {p.X, p.Y + down}} {
			if q.In(stored.bounds) && stored.edge(p, q) != 0 && !isDrawn(p) && !isDrawn(q) {
				lost++
			}
		}
	}
	return lost >= minLost
}

// isCovered reports whether some patch of a picture has lost its edges on the page. An edge is lost if under a quarter of it is left.
func isCovered(alone bitmap, page *image.Gray) bool {
	inner := alone.bounds.Inset(edgeWidth + 1) // Its border is no edge of its own.
	for cell := range pixels(image.Rectangle{Max: inner.Size().Div(patchSize).Add(image.Pt(1, 1))}) {
		edges, lost := 0, 0
		for p := range pixels(image.Rect(0, 0, patchSize, patchSize).Add(inner.Min.Add(cell.Mul(patchSize))).Intersect(inner)) {
			for _, q := range [2]image.Point{{p.X + edgeWidth, p.Y}, {p.X, p.Y + edgeWidth}} {
				if edge := alone.edge(p, q); edge != 0 && q.In(inner) {
					edges++
					if left := int(page.GrayAt(p.X, p.Y).Y) - int(page.GrayAt(q.X, q.Y).Y); 4*left/edge < 1 {
						lost++
					}
				}
			}
		}
		if lost >= minLost && 2*lost > edges {
			return true
		}
	}
	return false
}

// bitmap is a copy of one of PDFium's. A pixel is a shade, or blue, green, red and perhaps opacity.
type bitmap struct {
	bounds        image.Rectangle
	bytes         []byte
	stride, depth int
	hasOpacity    bool
}

// at returns a pixel's shade on white paper, and its opacity.
func (b *bitmap) at(p image.Point) (shade, opacity int) {
	pixel := b.bytes[(p.Y-b.bounds.Min.Y)*b.stride+(p.X-b.bounds.Min.X)*b.depth:]
	shade, opacity = int(pixel[0]), 255
	if b.depth > 1 {
		shade = (11*int(pixel[0]) + 59*int(pixel[1]) + 30*int(pixel[2])) / 100
	}
	if b.hasOpacity {
		opacity = int(pixel[3])
	}
	return 255 - (255-shade)*opacity/255, opacity
}

// edge returns how much lighter one pixel is than another, or zero if they are alike.
func (b *bitmap) edge(p, q image.Point) int {
	from, _ := b.at(p)
	if to, _ := b.at(q); max(from-to, to-from) >= minEdge {
		return from - to
	}
	return 0
}

// pixelsOf returns a picture as the file stores it, with no mask.
func (s sheet) pixelsOf(picture object) (bitmap, error) {
	got, err := s.engine.FPDFImageObj_GetBitmap(&requests.FPDFImageObj_GetBitmap{ImageObject: picture.handle})
	if err != nil {
		return bitmap{}, err
	}
	return s.take(got.Bitmap, image.Point{})
}

// drawAlone draws a part of the emptied page, with one object on it and no paper.
func (s sheet) drawAlone(o object, part image.Rectangle) (bitmap, error) {
	if part.Empty() {
		return bitmap{}, nil
	}
	made, err := s.engine.FPDFBitmap_Create(&requests.FPDFBitmap_Create{Width: part.Dx(), Height: part.Dy(), Alpha: 1})
	if err != nil {
		return bitmap{}, err
	}
	_, errClear := s.engine.FPDFBitmap_FillRect(&requests.FPDFBitmap_FillRect{Bitmap: made.Bitmap, Width: part.Dx(), Height: part.Dy()})
	errOn := s.setDrawn(true, o)
	_, errDraw := s.engine.FPDF_RenderPageBitmap(&requests.FPDF_RenderPageBitmap{
		Bitmap: made.Bitmap, Page: s.page(s.index), StartX: -part.Min.X, StartY: -part.Min.Y, SizeX: s.whole.Rect.Dx(), SizeY: s.whole.Rect.Dy(),
	})
	drawn, err := s.take(made.Bitmap, part.Min)
	return drawn, errors.Join(errClear, errOn, errDraw, err, s.setDrawn(false, o))
}

var bitmapDepths = map[enums.FPDF_BITMAP_FORMAT]int{
	enums.FPDF_BITMAP_FORMAT_GRAY: 1, enums.FPDF_BITMAP_FORMAT_BGR: 3, enums.FPDF_BITMAP_FORMAT_BGRX: 4, enums.FPDF_BITMAP_FORMAT_BGRA: 4,
}

// take moves a bitmap out of the engine's memory, and puts its corner at origin.
func (f *File) take(handle references.FPDF_BITMAP, origin image.Point) (bitmap, error) {
	width, errWidth := f.engine.FPDFBitmap_GetWidth(&requests.FPDFBitmap_GetWidth{Bitmap: handle})
	height, errHeight := f.engine.FPDFBitmap_GetHeight(&requests.FPDFBitmap_GetHeight{Bitmap: handle})
	stride, errStride := f.engine.FPDFBitmap_GetStride(&requests.FPDFBitmap_GetStride{Bitmap: handle})
	format, errFormat := f.engine.FPDFBitmap_GetFormat(&requests.FPDFBitmap_GetFormat{Bitmap: handle})
	buffer, err := f.engine.FPDFBitmap_GetBuffer(&requests.FPDFBitmap_GetBuffer{Bitmap: handle})
	if errors.Join(errWidth, errHeight, errStride, errFormat, err) != nil || bitmapDepths[format.Format] == 0 {
		return bitmap{}, ErrDamaged
	}
	taken := bitmap{
		bounds: image.Rect(0, 0, width.Width, height.Height).Add(origin), bytes: slices.Clone(buffer.Buffer),
		stride: stride.Stride, depth: bitmapDepths[format.Format], hasOpacity: format.Format == enums.FPDF_BITMAP_FORMAT_BGRA,
	}
	_, err = f.engine.FPDFBitmap_Destroy(&requests.FPDFBitmap_Destroy{Bitmap: handle})
	return taken, err
}
