package pdf

import (
	"image"
	"slices"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/requests"
)

// drawing is a path, and where it is in the page's picture.
type drawing struct {
	object
	box image.Rectangle
}

// hiddenDrawings returns the intricate paths that leave no mark. A signature is one, and so is text that a printer's driver made into outlines.
func (s sheet) hiddenDrawings() (drawings []drawing, _ error) {
	var paths []object
	for _, path := range s.all(enums.FPDF_PAGEOBJ_PATH) {
		points, err := s.engine.FPDFPath_CountSegments(&requests.FPDFPath_CountSegments{PageObject: path.handle})
		if err != nil {
			return nil, err
		} else if points.Count < minIntricate {
			continue
		}
		at, err := s.engine.FPDFPageObj_GetBounds(&requests.FPDFPageObj_GetBounds{PageObject: path.handle})
		if err != nil {
			return nil, err
		}
		if box := path.place.box(float64(at.Left), float64(at.Bottom), float64(at.Right), float64(at.Top)); min(box.Dx(), box.Dy()) >= minLetter {
			paths, drawings = append(paths, path), append(drawings, drawing{path, box})
		}
	}
	if len(paths) == 0 {
		return nil, nil
	}
	bare, err := s.without(paths...)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(drawings, func(d drawing) bool { return !changed(s.whole, bare, d.box, 1).Empty() }), nil
}
