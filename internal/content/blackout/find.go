package blackout

import (
	"context"
	"image"
	"slices"
	"unicode/utf8"

	"harborline/internal/content/filetext"
	"harborline/internal/content/pdf"
	"harborline/internal/content/picture"
)

// Mark is a box around one of the names, and the words that it covers.
type Mark struct {
	Box
	Text string
}

// Found is the result of a search.
type Found struct {
	Pages int
	Marks []Mark
	// Shown says of each name whether it was found.
	Shown []bool
	// Unread are the pages, counted from zero, that may show words which could not be searched.
	Unread []int
}

// Find looks for names in the text of a file's pages, and with a scanner in their pictures too.
func Find(ctx context.Context, file []byte, names []Name, scanner filetext.Scanner) (found Found, _ error) {
	var (
		searches []search
		honest   fonts
	)
	err := eachPage(ctx, file, func(total int) error {
		searches = make([]search, total)
		return nil
	}, func(ctx context.Context, index int, p page) error {
		s := search{names: names, size: p.Size, isRead: p.AllText, shown: make([]bool, len(names))}
		inText := findIn(p.Letters, names, false)
		if !p.AllText {
			widen(inText)
		}
		if s.add(inText); scanner != "" && (!p.AllText || !honest.haveAll(p.Letters)) {
			s.isRead = s.scan(ctx, p, scanner) && (p.AllText || s.scanSlanted(ctx, p, scanner)) || p.AllText
			honest.learn(p.Letters, s.seen)
		}
		searches[index] = s
		return ctx.Err()
	})
	if err != nil {
		return found, err
	}
	found.Pages, found.Shown = len(searches), make([]bool, len(names))
	for index, s := range searches {
		for _, h := range s.hits {
			found.Marks = append(found.Marks, Mark{boxAround(index, h.area, s.size), h.text})
		}
		for i, shown := range s.shown {
			found.Shown[i] = found.Shown[i] || shown
		}
		if !s.isRead {
			found.Unread = append(found.Unread, index)
		}
	}
	return found, nil
}

// widen lengthens each area by a letter at both ends. The invisible text of a scan lies only roughly over its picture.
func widen(hits []hit) {
	for i, h := range hits {
		by := image.Pt(h.area.Dy(), 0)
		if h.area.Dy() > h.area.Dx() {
			by = image.Pt(0, h.area.Dx())
		}
		by = by.Mul(2).Div(3)
		hits[i].area = image.Rectangle{h.area.Min.Sub(by), h.area.Max.Add(by)}
	}
}

// search is that of one page.
type search struct {
	names  []Name
	size   image.Point
	hits   []hit
	shown  []bool
	isRead bool
	// seen are the words that the scanner has read.
	seen []string
	// sure are the places of those that it was sure of.
	sure []image.Rectangle
}

// add keeps the hits that are on the page, and reports whether they cover any more of it.
func (s *search) add(hits []hit) (more bool) {
	for _, h := range hits {
		h.area = h.area.Intersect(image.Rectangle{Max: s.size})
		s.shown[h.name] = s.shown[h.name] || !h.area.Empty()
		if !h.area.Empty() && !slices.ContainsFunc(s.hits, func(known hit) bool { return h.area.In(known.area) }) {
			s.hits, more = append(s.hits, h), true
		}
	}
	return more
}

// scan reads the page as it will be, with all that was found covered, until that shows no name. Tesseract may make out
// a word only once its neighbours are gone. A page with pictures is first read bare, since its text may be in the wrong place.
// It reports whether it came to that end.
func (s *search) scan(ctx context.Context, p page, scanner filetext.Scanner) bool {
	for reading := range maxReadings {
		var areas []image.Rectangle
		for _, h := range s.hits {
			if reading > 0 || p.AllText {
				areas = append(areas, h.area)
			}
		}
		covered, err := cover(ctx, covering{PNG: p.PNG, Areas: areas})
		if err != nil {
			return false
		}
		if more, err := s.readAnyWayUp(ctx, covered, tiltBy(0, s.size), scanner); err != nil || !more && len(areas) == len(s.hits) {
			return err == nil
		}
	}
	return false
}

// scanSlanted reads what is left of the page, one direction after another. It reports whether it could.
func (s *search) scanSlanted(ctx context.Context, p page, scanner filetext.Scanner) bool {
	for tried := []int{0}; len(tried) <= maxSlants; {
		level, err := straighten(ctx, straightening{p.PNG, s.sure})
		if err != nil || slices.Contains(tried, level.Degrees) {
			return err == nil
		} else if _, err := s.readAnyWayUp(ctx, level.PNG, tiltBy(level.Degrees, s.size), scanner); err != nil {
			return false
		}
		tried = append(tried, level.Degrees)
	}
	return true
}

// readAnyWayUp turns a picture of the page until it reads well.
func (s *search) readAnyWayUp(ctx context.Context, stored []byte, t tilt, scanner filetext.Scanner) (more bool, err error) {
	for _, quarters := range []uint8{0, 2, 1, 3} {
		turned := stored
		if quarters > 0 {
			if turned, err = picture.Turned(ctx, stored, 0, quarters); err != nil {
				return more, err
			}
		}
		words, isUpright, err := scanner.Sight(ctx, turned)
		if err != nil {
			return more, err
		}
		var pieces []pdf.Letter
		for _, w := range words {
			box := turnBack(w.Box, t.size, quarters)
			if s.seen = append(s.seen, w.Word); w.Sure && utf8.RuneCountInString(w.Word) >= minSure {
				s.sure = append(s.sure, t.back(box))
			}
			pieces = append(pieces, pdf.Letter{Text: w.Word, Box: box}, pdf.Letter{Text: " "})
		}
		hits := findIn(pieces, s.names, true)
		for i := range hits {
			hits[i].area = t.back(hits[i].area)
		}
		if more = s.add(hits) || more; isUpright {
			break
		}
	}
	return more, nil
}

// turnBack takes a box in a picture that was turned clockwise to its place in the page, which has this size.
func turnBack(b image.Rectangle, size image.Point, quarters uint8) image.Rectangle {
	switch quarters {
	case 1:
		return image.Rect(b.Min.Y, size.Y-b.Max.X, b.Max.Y, size.Y-b.Min.X)
	case 2:
		return image.Rectangle{size.Sub(b.Max), size.Sub(b.Min)}
	case 3:
		return image.Rect(size.X-b.Max.Y, b.Min.X, size.X-b.Min.Y, b.Max.X)
	}
	return b
}
