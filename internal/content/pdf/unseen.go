package pdf

import (
	"context"
	"errors"
	"image"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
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

// Look draws a page several times, to find what it does not show. That changes the page, so it is the last thing to ask of one.
func (f *File) Look(ctx context.Context, index int) (sight Sight, err error) {
	s := sheet{File: f, index: index}
	if sight.Undrawn, err = s.takeInAnnotations(); err != nil {
		return sight, err
	}
	if s.whole, err = f.shades(index); err != nil {
		return sight, err
	}
	if s.place, err = f.placementOf(index, s.whole.Rect.Size()); err != nil {
		return sight, err
	}
	if s.objects, err = f.objectsOf(index, s.place); err != nil {
		return sight, err
	}
	letters, err := s.judgeLetters(ctx)
	if err != nil {
		return sight, err
	}
	sight.Shown, sight.Hidden = divideWords(letters)
	if sight.HidesDrawing, err = s.hidesDrawing(); err != nil {
		return sight, err
	}
	sight.HidesPicture, err = s.hidesPicture(ctx)
	return sight, err
}

// takeInAnnotations makes objects of the page's fields and mark-ups, and reports whether one of them has no look.
func (s sheet) takeInAnnotations() (undrawn bool, _ error) {
	count, err := s.engine.FPDFPage_GetAnnotCount(&requests.FPDFPage_GetAnnotCount{Page: s.page(s.index)})
	if err != nil || count.Count == 0 {
		return false, err
	}
	if _, err := s.shades(s.index); err != nil { // Drawing gives a look to those that PDFium has one for.
		return false, err
	}
	for i := range count.Count {
		undrawn = undrawn || s.lacksLook(i)
	}
	// Flattening overlooks the size that a page inherits.
	bounds, err := s.engine.FPDF_GetPageBoundingBox(&requests.FPDF_GetPageBoundingBox{Page: s.page(s.index)})
	if err != nil {
		return false, err
	}
	r := bounds.Rect
	if _, err := s.engine.FPDFPage_SetCropBox(&requests.FPDFPage_SetCropBox{Page: s.page(s.index), Left: r.Left, Bottom: r.Bottom, Right: r.Right, Top: r.Top}); err != nil {
		return false, err
	}
	flat, err := s.engine.FPDFPage_Flatten(&requests.FPDFPage_Flatten{Page: s.page(s.index)})
	if err == nil && flat.Result == responses.FPDFPage_FlattenResultFail {
		err = ErrDamaged
	}
	return undrawn, err
}

// coverNothing is the kinds of annotation that need no look of their own.
var coverNothing = []enums.FPDF_ANNOTATION_SUBTYPE{enums.FPDF_ANNOT_SUBTYPE_LINK, enums.FPDF_ANNOT_SUBTYPE_POPUP, enums.FPDF_ANNOT_SUBTYPE_WIDGET}

func (s sheet) lacksLook(annotation int) bool {
	got, err := s.engine.FPDFPage_GetAnnot(&requests.FPDFPage_GetAnnot{Page: s.page(s.index), Index: annotation})
	if err != nil {
		return false // The list may have holes.
	}
	kind, errKind := s.engine.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: got.Annotation})
	look, errLook := s.engine.FPDFAnnot_HasKey(&requests.FPDFAnnot_HasKey{Annotation: got.Annotation, Key: "AP"})
	_, err = s.engine.FPDFPage_CloseAnnot(&requests.FPDFPage_CloseAnnot{Annotation: got.Annotation})
	return errors.Join(errKind, errLook, err) != nil || !look.HasKey && !slices.Contains(coverNothing, kind.Subtype)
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
