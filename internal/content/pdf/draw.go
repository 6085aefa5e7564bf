package pdf

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"image/jpeg"
	"io"
	"time"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/responses"

	"harborline/internal/base/sandbox"
)

// Drawing is some consecutive pages of a PDF.
type Drawing struct {
	// Total is the number of pages in the file.
	Total int    `json:"total"`
	Pages []Page `json:"pages"`
	// PassedOver is set if the file has something that no picture shows: attachments, a form in XFA, or comments on these pages.
	PassedOver bool `json:"passed_over"`
}

// Page is a page as a picture, and its words. A page that could not be drawn has no picture.
type Page struct {
	JPEG []byte `json:"jpeg"`
	Text string `json:"text"`
}

type drawAnswer struct {
	Drawing
	NeedsPassword bool
}

var drawJob sandbox.Job

func init() {
	drawJob = sandbox.NewJob("pdf", sandbox.Limits{Time: maxTime, Memory: maxMemory, Output: maxDrawn}, drawPages)
}

// Draw draws a few pages in a [sandbox.Job], from the one given, counted from zero.
func Draw(ctx context.Context, content io.Reader, first uint32) (Drawing, error) {
	out, err := drawJob.Run(ctx, io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32(nil, first)), content))
	if err != nil {
		return Drawing{}, err
	}
	var answer drawAnswer
	switch err := json.Unmarshal(out, &answer); {
	case answer.NeedsPassword:
		return Drawing{}, ErrPassword
	case err != nil || answer.Total <= 0:
		return Drawing{}, ErrDamaged
	}
	return answer.Drawing, nil
}

func drawPages(input []byte, out io.Writer) error {
	file, err := Open(input[4:])
	if errors.Is(err, ErrPassword) || errors.Is(err, ErrDamaged) {
		return json.NewEncoder(out).Encode(drawAnswer{NeedsPassword: errors.Is(err, ErrPassword)})
	} else if err != nil {
		return err
	}
	drawing, began := Drawing{file.Pages, []Page{}, file.HasOwnForms() || file.hasAttachments()}, time.Now()
	for i := int(binary.BigEndian.Uint32(input)); i < file.Pages && len(drawing.Pages) < pagesAtOnce; i++ {
		drawing.PassedOver = drawing.PassedOver || file.hasClosedNotes(i)
		text, _ := file.Text(i) // the picture may do without
		if drawing.Pages = append(drawing.Pages, Page{file.picture(i, pageWidth, pageHeight), text}); time.Since(began) > drawTime {
			break
		}
	}
	return json.NewEncoder(out).Encode(drawAnswer{Drawing: drawing})
}

func (f *File) hasAttachments() bool {
	count, err := f.engine.FPDFDoc_GetAttachmentCount(&requests.FPDFDoc_GetAttachmentCount{Document: f.document})
	return err != nil || count.AttachmentCount > 0
}

// hasClosedNotes reports whether a page has a comment or a file that opens only at a click.
func (f *File) hasClosedNotes(index int) bool {
	for note, err := range f.annotations(index) {
		if err != nil {
			return true
		}
		kind, err := f.engine.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: note})
		if err != nil {
			return true
		}
		switch kind.Subtype {
		case enums.FPDF_ANNOT_SUBTYPE_LINK, enums.FPDF_ANNOT_SUBTYPE_WIDGET, enums.FPDF_ANNOT_SUBTYPE_FREETEXT:
		case enums.FPDF_ANNOT_SUBTYPE_FILEATTACHMENT, enums.FPDF_ANNOT_SUBTYPE_SOUND, enums.FPDF_ANNOT_SUBTYPE_SCREEN, enums.FPDF_ANNOT_SUBTYPE_TEXT:
			return true
		default:
			if words, err := f.engine.FPDFAnnot_GetStringValue(&requests.FPDFAnnot_GetStringValue{Annotation: note, Key: "Contents"}); err == nil && words.Value != "" {
				return true
			}
		}
	}
	return false
}

func (f *File) render(index, width, height int, format requests.RenderImageFormat) (*responses.RenderPageInPixels, error) {
	return f.engine.RenderPageInPixels(&requests.RenderPageInPixels{
		Page: f.page(index), Width: width, Height: height, ImageFormat: format,
		RenderFlags: enums.FPDF_RENDER_FLAG_ANNOT, RenderForm: true, Document: &f.document,
	})
}

// Scan draws a page as a JPEG file that is fine enough to recognise its words in, or returns nil.
func (f *File) Scan(index int) []byte { return f.picture(index, scanSize, scanSize) }

func (f *File) picture(index, width, height int) []byte {
	drawn, err := f.render(index, width, height, requests.RenderImageFormatRGBA)
	if err != nil {
		return nil
	}
	defer drawn.Cleanup()
	var picture bytes.Buffer
	_ = jpeg.Encode(&picture, drawn.Result.RenderedImage, &jpeg.Options{Quality: pageQuality}) // to memory, and of a size that JPEG allows
	return picture.Bytes()
}
