package pdf

import (
	"image"
	"math"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
)

// placement takes a point to its place in the picture of a page.
type placement func(x, y float64) (float64, float64)

func (p placement) pixel(x, y float64) image.Point {
	x, y = p(x, y)
	return image.Pt(int(math.Round(x)), int(math.Round(y)))
}

// box returns the pixels around a rectangle, however that is turned.
func (p placement) box(left, bottom, right, top float64) image.Rectangle {
	a, b, c, d := p.pixel(left, bottom), p.pixel(left, top), p.pixel(right, bottom), p.pixel(right, top)
	return image.Rect(min(a.X, b.X, c.X, d.X), min(a.Y, b.Y, c.Y, d.Y), max(a.X, b.X, c.X, d.X), max(a.Y, b.Y, c.Y, d.Y))
}

// placementOf returns that of a page's own points, in a picture of this size.
func (f *File) placementOf(index int, size image.Point) (placement, error) {
	var xs, ys [3]float64
	for i, corner := range [3]image.Point{{}, {X: size.X}, {Y: size.Y}} {
		at, err := f.engine.FPDF_DeviceToPage(&requests.FPDF_DeviceToPage{Page: f.page(index), SizeX: size.X, SizeY: size.Y, DeviceX: corner.X, DeviceY: corner.Y})
		if err != nil {
			return nil, err
		}
		xs[i], ys[i] = at.PageX, at.PageY
	}
	along := func(side int, x, y float64) float64 {
		dx, dy := xs[side]-xs[0], ys[side]-ys[0]
		return ((x-xs[0])*dx + (y-ys[0])*dy) / (dx*dx + dy*dy)
	}
	return func(x, y float64) (float64, float64) {
		return along(1, x, y) * float64(size.X), along(2, x, y) * float64(size.Y)
	}, nil
}

// object is one thing that a page draws: a run of text, a picture, a path or a shading.
type object struct {
	handle references.FPDF_PAGEOBJECT
	kind   enums.FPDF_PAGEOBJ
	// place is that of the page or the form that has it.
	place placement
}

// inside returns the placement of the points of a form or a picture.
func (f *File) inside(o object) (placement, error) {
	got, err := f.engine.FPDFPageObj_GetMatrix(&requests.FPDFPageObj_GetMatrix{PageObject: o.handle})
	if err != nil {
		return nil, err
	}
	m := got.Matrix
	return func(x, y float64) (float64, float64) {
		return o.place(float64(m.A)*x+float64(m.C)*y+float64(m.E), float64(m.B)*x+float64(m.D)*y+float64(m.F))
	}, nil
}

// objectsOf returns a page's objects, with those of each form in its stead.
func (f *File) objectsOf(index int, place placement) (objects []object, _ error) {
	count, err := f.engine.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: f.page(index)})
	if err != nil {
		return nil, err
	}
	for i := range count.Count {
		got, err := f.engine.FPDFPage_GetObject(&requests.FPDFPage_GetObject{Page: f.page(index), Index: i})
		if err == nil {
			objects, err = f.appendObjects(objects, got.PageObject, place)
		}
		if err != nil {
			return nil, err
		}
	}
	return objects, nil
}

func (f *File) appendObjects(objects []object, handle references.FPDF_PAGEOBJECT, place placement) ([]object, error) {
	kind, err := f.engine.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: handle})
	if err != nil {
		return nil, err
	}
	o := object{handle, kind.Type, place}
	if o.kind != enums.FPDF_PAGEOBJ_FORM {
		return append(objects, o), nil
	}
	if place, err = f.inside(o); err != nil {
		return nil, err
	}
	count, err := f.engine.FPDFFormObj_CountObjects(&requests.FPDFFormObj_CountObjects{PageObject: handle})
	if err != nil {
		return nil, err
	}
	for i := range count.Count {
		inner, err := f.engine.FPDFFormObj_GetObject(&requests.FPDFFormObj_GetObject{PageObject: handle, Index: uint64(i)})
		if err == nil {
			objects, err = f.appendObjects(objects, inner.PageObject, place)
		}
		if err != nil {
			return nil, err
		}
	}
	return objects, nil
}

func (f *File) setDrawn(drawn bool, objects ...object) error {
	for _, o := range objects {
		if _, err := f.engine.FPDFPageObj_SetIsActive(&requests.FPDFPageObj_SetIsActive{PageObject: o.handle, Active: drawn}); err != nil {
			return err
		}
	}
	return nil
}
