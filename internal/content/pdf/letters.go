package pdf

import (
	"context"
	"errors"
	"image"
	"strings"
	"unicode"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/responses"
)

// A letter shows only if the page looks different without it. So it does not matter what covers it, or what is written on that.

// letter is a character of a page, and where it is in the page's picture.
type letter struct {
	text  string
	box   image.Rectangle
	shows bool
}

// tells reports whether it can be part of a name or a number. Punctuation is too small to judge.
func (l letter) tells() bool {
	return strings.ContainsFunc(l.text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
}

// judgeLetters returns the characters of a page, in the order of its text.
func (f *File) judgeLetters(ctx context.Context, index int) ([]letter, error) {
	text, err := f.engine.GetPageTextStructured(&requests.GetPageTextStructured{Page: f.page(index), Mode: requests.GetPageTextStructuredModeChars})
	if err != nil || len(text.Chars) == 0 {
		return nil, err
	}
	whole, err := f.shades(index)
	if err != nil {
		return nil, err
	}
	runs, err := f.runsOfText(index)
	if err != nil {
		return nil, err
	}
	errOff := f.setDrawn(false, runs...)
	bare, err := f.shades(index)
	if err := errors.Join(errOff, err, f.setDrawn(true, runs...)); err != nil {
		return nil, err
	}
	letters := make([]letter, len(text.Chars))
	for i, char := range text.Chars {
		l := letter{text: char.Text}
		if l.box, err = f.inPixels(index, char.PointPosition, whole.Bounds().Size()); err != nil {
			return nil, err
		}
		l.shows = !l.tells() || leavesMark(whole, bare, l.box)
		letters[i] = l
	}
	return letters, f.judgeCrowded(ctx, index, letters, whole)
}

// judgeCrowded looks again at the letters whose mark may be another's, and leaves out one run of text at a time.
func (f *File) judgeCrowded(ctx context.Context, index int, letters []letter, whole *image.Gray) error {
	text, err := f.engine.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: f.page(index)})
	if err != nil {
		return err
	}
	var off []references.FPDF_PAGEOBJECT
	var without *image.Gray
	for _, i := range crowded(letters, whole.Bounds()) {
		run, err := f.engine.FPDFText_GetTextObject(&requests.FPDFText_GetTextObject{TextPage: text.TextPage, Index: i})
		if err != nil {
			return err
		}
		drawn, err := f.engine.FPDFPageObj_GetIsActive(&requests.FPDFPageObj_GetIsActive{PageObject: run.TextObject})
		if err != nil {
			return err
		}
		if drawn.Active { // Otherwise it is the run of the letter before.
			errSet := errors.Join(f.setDrawn(true, off...), f.setDrawn(false, run.TextObject))
			off = []references.FPDF_PAGEOBJECT{run.TextObject}
			without, err = f.shades(index)
			if err := errors.Join(errSet, err, ctx.Err()); err != nil {
				return err
			}
		}
		letters[i].shows = without != nil && leavesMark(whole, without, letters[i].box)
	}
	_, err = f.engine.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: text.TextPage})
	return errors.Join(err, f.setDrawn(true, off...))
}

func (f *File) setDrawn(drawn bool, objects ...references.FPDF_PAGEOBJECT) error {
	for _, object := range objects {
		if _, err := f.engine.FPDFPageObj_SetIsActive(&requests.FPDFPageObj_SetIsActive{PageObject: object, Active: drawn}); err != nil {
			return err
		}
	}
	return nil
}

// runsOfText returns a page's objects that are text, also those inside its forms.
func (f *File) runsOfText(index int) (runs []references.FPDF_PAGEOBJECT, _ error) {
	objects, err := f.engine.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: f.page(index)})
	if err != nil {
		return nil, err
	}
	for i := range objects.Count {
		object, err := f.engine.FPDFPage_GetObject(&requests.FPDFPage_GetObject{Page: f.page(index), Index: i})
		if err == nil {
			runs, err = f.appendRuns(runs, object.PageObject)
		}
		if err != nil {
			return nil, err
		}
	}
	return runs, nil
}

func (f *File) appendRuns(runs []references.FPDF_PAGEOBJECT, object references.FPDF_PAGEOBJECT) ([]references.FPDF_PAGEOBJECT, error) {
	switch kind, err := f.engine.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: object}); {
	case err != nil:
		return nil, err
	case kind.Type == enums.FPDF_PAGEOBJ_TEXT:
		return append(runs, object), nil
	case kind.Type != enums.FPDF_PAGEOBJ_FORM:
		return runs, nil
	}
	objects, err := f.engine.FPDFFormObj_CountObjects(&requests.FPDFFormObj_CountObjects{PageObject: object})
	if err != nil {
		return nil, err
	}
	for i := range objects.Count {
		inner, err := f.engine.FPDFFormObj_GetObject(&requests.FPDFFormObj_GetObject{PageObject: object, Index: uint64(i)})
		if err == nil {
			runs, err = f.appendRuns(runs, inner.PageObject)
		}
		if err != nil {
			return nil, err
		}
	}
	return runs, nil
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
