package pdf

import (
	"errors"
	"image"
	"image/draw"
	"slices"

	"github.com/klippa-app/go-pdfium/requests"
)

// leaveOut takes what the page hides out of a picture of it, and blacks out whatever a mark-up may have been meant to cover.
func (j judgement) leaveOut(page *image.RGBA, side int) error {
	if err := j.wipeHidden(page, side); err != nil {
		return err
	}
	for _, box := range slices.Concat(j.undrawn, j.redactions) {
		draw.Draw(page, j.scaled(box, page.Rect), image.Black, image.Point{}, draw.Src)
	}
	return nil
}

// scaled returns the pixels in and just around a box, in another picture of the page.
func (j judgement) scaled(box, page image.Rectangle) image.Rectangle {
	from, to := j.whole.Rect.Size(), page.Size()
	box = box.Inset(-1).Intersect(j.whole.Rect)
	return image.Rect(box.Min.X*to.X/from.X, box.Min.Y*to.Y/from.Y, (box.Max.X*to.X+from.X-1)/from.X, (box.Max.Y*to.Y+from.Y-1)/from.Y)
}

// wipeHidden changes only the pixels that hidden letters and drawings colour. So a scan keeps the picture under its invisible text.
func (j judgement) wipeHidden(page *image.RGBA, side int) error {
	hidden := lostLetters(j.letters)
	if len(hidden)+len(j.drawings) == 0 {
		return nil
	}
	with, err := j.colours(side)
	if err != nil {
		return err
	}
	boxes, err := j.takeOff(hidden)
	if err != nil {
		return err
	}
	without, err := j.colours(side)
	if err != nil {
		return err
	}
	for _, box := range boxes {
		for p := range pixels(j.scaled(box, page.Rect)) {
			if ground := without.RGBAAt(p.X, p.Y); ground != with.RGBAAt(p.X, p.Y) {
				page.SetRGBA(p.X, p.Y, ground)
			}
		}
	}
	return nil
}

// takeOff stops the page from drawing its hidden drawings and the runs that have some letters, and returns the boxes of those drawings and letters.
func (j judgement) takeOff(letters []int) (boxes []image.Rectangle, _ error) {
	text, err := j.engine.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: j.page(j.index)})
	if err != nil {
		return nil, err
	}
	var objects []object
	for _, d := range j.drawings {
		objects, boxes = append(objects, d.object), append(boxes, d.box)
	}
	for _, i := range letters {
		if boxes = append(boxes, j.letters[i].box); !j.letters[i].tells() { // PDFium may have made it up.
			continue
		}
		run, err := j.engine.FPDFText_GetTextObject(&requests.FPDFText_GetTextObject{TextPage: text.TextPage, Index: i})
		if err != nil {
			return nil, err
		}
		objects = append(objects, object{handle: run.TextObject})
	}
	_, err = j.engine.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: text.TextPage})
	return boxes, errors.Join(err, j.setDrawn(false, objects...))
}

// lostLetters returns the positions of the letters that do not show, and of every letter of a word that mostly does not or is in tiny type.
// So no tall letters are left to guess from, and a cell that is cut short keeps its start.
func lostLetters(letters []letter) (positions []int) {
	for first, word := range eachWord(letters) {
		hidden, isTiny := 0, false
		for _, l := range word {
			if !l.shows {
				hidden, isTiny = hidden+1, isTiny || !l.box.Empty() && isTooSmall(l.box)
			}
		}
		for i, l := range word {
			if !l.shows || isTiny || 2*hidden > len(word) {
				positions = append(positions, first+i)
			}
		}
	}
	return positions
}
