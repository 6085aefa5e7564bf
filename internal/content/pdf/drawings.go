package pdf

import (
	"image"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/requests"
)

// hidesDrawing reports whether an intricate path leaves no mark. A signature is one, and so is text that a printer's driver made into outlines.
func (s sheet) hidesDrawing() (bool, error) {
	var paths []object
	var boxes []image.Rectangle
	for _, path := range s.all(enums.FPDF_PAGEOBJ_PATH) {
		points, err := s.engine.FPDFPath_CountSegments(&requests.FPDFPath_CountSegments{PageObject: path.handle})
		if err != nil {
			return false, err
		} else if points.Count < minIntricate {
			continue
		}
		at, err := s.engine.FPDFPageObj_GetBounds(&requests.FPDFPageObj_GetBounds{PageObject: path.handle})
		if err != nil {
			return false, err
		}
		if box := path.place.box(float64(at.Left), float64(at.Bottom), float64(at.Right), float64(at.Top)); min(box.Dx(), box.Dy()) >= minLetter {
			paths, boxes = append(paths, path), append(boxes, box)
		}
	}
	if len(paths) == 0 {
		return false, nil
	}
	bare, err := s.without(paths...)
	return err == nil && slices.ContainsFunc(boxes, func(box image.Rectangle) bool { return changed(s.whole, bare, box, 1).Empty() }), err
}
