package pdf

import (
	"bytes"
	"fmt"
	"image"
	"image/draw"

	"github.com/klippa-app/go-pdfium/requests"
)

// FaxStrip is a part of a page in the coding of a Group 3 fax.
type FaxStrip struct {
	Place image.Rectangle
	Data  []byte
}

// DecodeFax draws a page of a Group 3 fax, with its white runs white. It is for the work of a sandbox job.
// PDFium reads both of that group's codings, and goes on after a line that was garbled on its way.
func DecodeFax(size image.Point, twoDimensional bool, strips []FaxStrip) (image.Image, error) {
	coding := 0
	if twoDimensional {
		coding = 1
	}
	var objects, names, commands bytes.Buffer
	const firstStrip = 5
	for i, s := range strips {
		width, height := s.Place.Dx(), s.Place.Dy()
		fmt.Fprintf(&objects, "%d 0 obj<</Subtype/Image/Width %d/Height %d/ColorSpace/DeviceGray/BitsPerComponent 1/Filter/CCITTFaxDecode"+
			"/DecodeParms<</K %d/Columns %[2]d/Rows %[3]d>>/Length %[5]d>>stream\n%s\nendstream endobj\n", firstStrip+i, width, height, coding, len(s.Data), s.Data)
		fmt.Fprintf(&names, "/S%d %d 0 R", i, firstStrip+i)
		fmt.Fprintf(&commands, "q %d 0 0 %d %d %d cm/S%d Do Q\n", width, height, s.Place.Min.X, size.Y-s.Place.Max.Y, i)
	}
	file, err := Open(fmt.Appendf(nil, "%%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Count 1/Kids[3 0 R]>>endobj\n"+
		"3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 %d %d]/Resources<</XObject<<%s>>>>/Contents 4 0 R>>endobj\n"+
		"4 0 obj<</Length %d>>stream\n%s\nendstream endobj\n%strailer<</Root 1 0 R>>", size.X, size.Y, &names, commands.Len(), &commands, &objects))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	drawn, err := file.render(0, size.X, size.Y, requests.RenderImageFormatRGBA)
	if err != nil {
		return nil, ErrDamaged
	}
	defer drawn.Cleanup()
	page := image.NewGray(image.Rectangle{Max: size})
	draw.Draw(page, page.Rect, drawn.Result.RenderedImage, image.Point{}, draw.Src)
	return page, nil
}
