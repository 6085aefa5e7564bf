package pdf

import (
	"context"
	"errors"
	"image"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/responses"
)

// Sight is what a page shows when it is drawn, and what it holds besides.
type Sight struct {
	// Shown and Hidden divide its words. A word is hidden if any of it is covered, off the page, too small or too like its ground.
	Shown, Hidden string
	// HidesPicture is set if some detail of a picture is covered, cropped or masked.
	HidesPicture bool
	// HidesDrawing is set if a shape as intricate as a letter leaves no mark.
	HidesDrawing bool
	// Undrawn is set if it has a mark-up whose look is left to each viewer, and so may cover anything.
	Undrawn bool
}

// sheet is a page under examination, with its fields and mark-ups made part of it.
type sheet struct {
	*File
	index   int
	whole   *image.Gray
	place   placement
	objects []object
}

// judgement is what a page does not show. [File.Look] reports it, and [File.Print] leaves it out.
type judgement struct {
	sheet
	letters []letter
	// drawings are the intricate paths that leave no mark.
	drawings []drawing
	// undrawn are the places of the mark-ups that have no look, and redactions those of the marks that ask for something to be taken out.
	undrawn, redactions []image.Rectangle
}

// Look draws a page several times, to find what it does not show. That changes the page, so it is the last thing to ask of one.
func (f *File) Look(ctx context.Context, index int) (sight Sight, _ error) {
	j, err := f.judge(ctx, index)
	if err != nil {
		return sight, err
	}
	sight.Shown, sight.Hidden = divideWords(j.letters)
	sight.HidesDrawing, sight.Undrawn = len(j.drawings) > 0, len(j.undrawn) > 0
	sight.HidesPicture, err = j.hidesPicture(ctx)
	return sight, err
}

func (f *File) judge(ctx context.Context, index int) (j judgement, err error) {
	j.sheet = sheet{File: f, index: index}
	if err := j.takeInAnnotations(); err != nil {
		return j, err
	}
	if j.whole, err = f.shades(index); err != nil {
		return j, err
	}
	if j.place, err = f.placementOf(index, j.whole.Rect.Size()); err != nil {
		return j, err
	}
	if j.objects, err = f.objectsOf(index, j.place); err != nil {
		return j, err
	}
	if j.letters, err = j.judgeLetters(ctx); err != nil {
		return j, err
	}
	j.drawings, err = j.hiddenDrawings()
	return j, err
}

// takeInAnnotations makes objects of the page's fields and mark-ups, and notes those that cannot do their work.
func (j *judgement) takeInAnnotations() error {
	s := j.sheet
	count, err := s.engine.FPDFPage_GetAnnotCount(&requests.FPDFPage_GetAnnotCount{Page: s.page(s.index)})
	if err != nil || count.Count == 0 {
		return err
	}
	page, err := s.shades(s.index) // Drawing gives a look to those that PDFium has one for.
	if err != nil {
		return err
	}
	place, err := s.placementOf(s.index, page.Rect.Size())
	if err != nil {
		return err
	}
	for note, err := range s.annotations(s.index) {
		if err != nil {
			return err
		}
		j.noteMarkup(note, place, page.Rect)
	}
	// Flattening overlooks the size that a page inherits.
	bounds, err := s.engine.FPDF_GetPageBoundingBox(&requests.FPDF_GetPageBoundingBox{Page: s.page(s.index)})
	if err != nil {
		return err
	}
	r := bounds.Rect
	if _, err := s.engine.FPDFPage_SetCropBox(&requests.FPDFPage_SetCropBox{Page: s.page(s.index), Left: r.Left, Bottom: r.Bottom, Right: r.Right, Top: r.Top}); err != nil {
		return err
	}
	flat, err := s.engine.FPDFPage_Flatten(&requests.FPDFPage_Flatten{Page: s.page(s.index)})
	if err == nil && flat.Result == responses.FPDFPage_FlattenResultFail {
		err = ErrDamaged
	}
	return err
}

// coverNothing is the kinds of annotation that need no look of their own.
var coverNothing = []enums.FPDF_ANNOTATION_SUBTYPE{enums.FPDF_ANNOT_SUBTYPE_LINK, enums.FPDF_ANNOT_SUBTYPE_POPUP, enums.FPDF_ANNOT_SUBTYPE_WIDGET}

// noteMarkup takes a mark-up whose place is unknown to be anywhere on the page.
func (j *judgement) noteMarkup(note references.FPDF_ANNOTATION, place placement, page image.Rectangle) {
	box := page
	if at, err := j.engine.FPDFAnnot_GetRect(&requests.FPDFAnnot_GetRect{Annotation: note}); err == nil {
		box = place.box(float64(at.Rect.Left), float64(at.Rect.Bottom), float64(at.Rect.Right), float64(at.Rect.Top))
	}
	kind, errKind := j.engine.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: note})
	look, errLook := j.engine.FPDFAnnot_HasKey(&requests.FPDFAnnot_HasKey{Annotation: note, Key: "AP"})
	if errors.Join(errKind, errLook) != nil || !look.HasKey && !slices.Contains(coverNothing, kind.Subtype) {
		j.undrawn = append(j.undrawn, box)
	} else if kind.Subtype == enums.FPDF_ANNOT_SUBTYPE_REDACT {
		j.redactions = append(j.redactions, box)
	}
}

func (s sheet) all(kind enums.FPDF_PAGEOBJ) []object {
	return slices.DeleteFunc(slices.Clone(s.objects), func(o object) bool { return o.kind != kind })
}

// without draws the page with some objects left out.
func (s sheet) without(objects ...object) (*image.Gray, error) {
	errOff := s.setDrawn(false, objects...)
	page, err := s.shades(s.index)
	return page, errors.Join(errOff, err, s.setDrawn(true, objects...))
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
