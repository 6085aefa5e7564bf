package pdf

import (
	"image"
	"image/color"
	"iter"
	"slices"

	"github.com/klippa-app/go-pdfium/requests"
)

// shades draws a page in grey, on white paper. Wider paper gets more pixels, or its small print would count as hidden.
func (f *File) shades(index int) (*image.Gray, error) {
	paper, err := f.engine.GetPageSize(&requests.GetPageSize{Page: f.page(index)})
	if err != nil {
		return nil, err
	}
	width := min(max(int(paper.Width*pageWidth/letterWidth), pageWidth), pageHeight)
	drawn, err := f.render(index, width, pageHeight, requests.RenderImageFormatGrayscale)
	if err != nil {
		return nil, err
	}
	defer drawn.Cleanup()
	page := *drawn.Result.RenderedImage.(*image.Gray)
	page.Pix = slices.Clone(page.Pix) // out of the engine's memory
	return &page, nil
}

// contrast says how far apart two shades look. The darkest all look black.
func contrast(a, b color.Gray) uint8 { return max(a.Y, b.Y, nearBlack) - max(min(a.Y, b.Y), nearBlack) }

// changed returns the bounds of what differs by so much between two pictures of a page, in and just around a box.
func changed(with, without *image.Gray, box image.Rectangle, by uint8) (bounds image.Rectangle) {
	for p := range pixels(box.Inset(-1).Intersect(with.Rect)) {
		if contrast(with.GrayAt(p.X, p.Y), without.GrayAt(p.X, p.Y)) >= by {
			bounds = bounds.Union(image.Rect(p.X, p.Y, p.X+1, p.Y+1))
		}
	}
	return bounds
}

func isTooSmall(letter image.Rectangle) bool { return max(letter.Dx(), letter.Dy()) < minLetter }

// leavesMark reports whether a letter can be read, given the page with it and without it. It must be large enough,
// change half of the rows and half of the columns of its box, and stand out from most of what else is there.
func leavesMark(with, without *image.Gray, box image.Rectangle) bool {
	part := box.Inset(-1).Intersect(with.Rect)
	rows, columns := map[int]bool{}, map[int]bool{}
	var ink color.Gray
	var strongest uint8
	for p := range pixels(part) {
		if change := contrast(with.GrayAt(p.X, p.Y), without.GrayAt(p.X, p.Y)); change >= minContrast {
			if rows[p.Y], columns[p.X] = true, true; change > strongest {
				ink, strongest = with.GrayAt(p.X, p.Y), change
			}
		}
	}
	if strongest == 0 || isTooSmall(box) || 2*len(rows) < box.Dy() || 2*len(columns) < box.Dx() {
		return false
	}
	alike := 0
	for p := range pixels(part) {
		if contrast(ink, without.GrayAt(p.X, p.Y)) < strongest/2 {
			alike++
		}
	}
	return 2*alike < part.Dx()*part.Dy()
}

// crowded returns the positions of the letters that seem to show, and share a quarter of their box with others.
func crowded(letters []letter, page image.Rectangle) (positions []int) {
	depth := image.NewGray(page)
	for i, l := range letters {
		if isLigature := i > 0 && l.box == letters[i-1].box; isLigature || l.text == " " {
			continue
		}
		for p := range pixels(l.box.Intersect(page)) {
			at := depth.PixOffset(p.X, p.Y)
			depth.Pix[at] = min(depth.Pix[at]+1, 2)
		}
	}
	for i, l := range letters {
		shared := 0
		for p := range pixels(l.box.Intersect(page)) {
			if depth.GrayAt(p.X, p.Y).Y > 1 {
				shared++
			}
		}
		if l.shows && l.tells() && 4*shared > l.box.Dx()*l.box.Dy() {
			positions = append(positions, i)
		}
	}
	return positions
}

func pixels(part image.Rectangle) iter.Seq[image.Point] {
	return func(yield func(image.Point) bool) {
		for y := part.Min.Y; y < part.Max.Y; y++ {
			for x := part.Min.X; x < part.Max.X; x++ {
				if !yield(image.Pt(x, y)) {
					return
				}
			}
		}
	}
}
