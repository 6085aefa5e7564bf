package pdf

import (
	"context"
	"errors"
	"image"
	"iter"
	"strings"
	"unicode"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/requests"
)

// A letter shows only if the page looks different without it. So it does not matter what covers it, or what is written on that.

// letter is a character of a page, and where it is in the page's picture.
type letter struct {
	text  string
	box   image.Rectangle
	shows bool
}

func (l letter) isAlphanumeric() bool {
	return strings.ContainsFunc(l.text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
}

// tells reports whether it can be part of a name or a number. A font need not say what its shapes mean, so any can that is high enough.
func (l letter) tells() bool { return l.isAlphanumeric() || l.box.Dy() > minLetter && l.box.Dx() > 0 }

// showsIn judges it by the page with it and without it. A sign, such as a colon, may be mostly gaps.
func (l letter) showsIn(with, without *image.Gray) bool {
	if l.isAlphanumeric() {
		return leavesMark(with, without, l.box)
	}
	return !l.tells() || 2*changed(with, without, l.box, minContrast).Dy() >= l.box.Dy()
}

// letters returns the characters of the page, in the order of its text.
func (s sheet) letters(withFonts bool) ([]Letter, error) {
	for _, run := range s.all(enums.FPDF_PAGEOBJ_TEXT) {
		if err := s.dropActualText(run); err != nil {
			return nil, err
		}
	}
	text, err := s.engine.GetPageTextStructured(&requests.GetPageTextStructured{Page: s.page(s.index), Mode: requests.GetPageTextStructuredModeChars, CollectFontInformation: withFonts})
	if err != nil {
		return nil, err
	}
	letters := make([]Letter, len(text.Chars))
	for i, char := range text.Chars {
		at := char.PointPosition
		letters[i] = Letter{Text: lineEnds.Replace(char.Text), Box: s.place.box(at.Left, at.Bottom, at.Right, at.Top)}
		if char.FontInformation != nil {
			letters[i].Font = char.FontInformation.Name
		}
	}
	return letters, nil
}

// judgeLetters says of each of them whether it shows.
func (s sheet) judgeLetters(ctx context.Context) ([]letter, error) {
	all, err := s.letters(false)
	if err != nil || len(all) == 0 {
		return nil, err
	}
	bare, err := s.without(s.all(enums.FPDF_PAGEOBJ_TEXT)...)
	if err != nil {
		return nil, err
	}
	letters := make([]letter, len(all))
	for i, l := range all {
		letters[i] = letter{text: l.Text, box: l.Box}
		letters[i].shows = letters[i].showsIn(s.whole, bare)
	}
	return letters, s.judgeCrowded(ctx, letters)
}

// dropActualText takes away a run's text for screen readers, which PDFium would give in place of the letters that are drawn.
func (s sheet) dropActualText(run object) error {
	marks, err := s.engine.FPDFPageObj_CountMarks(&requests.FPDFPageObj_CountMarks{PageObject: run.handle})
	if err != nil {
		return err
	}
	for i := range marks.Count {
		got, err := s.engine.FPDFPageObj_GetMark(&requests.FPDFPageObj_GetMark{PageObject: run.handle, Index: uint64(i)})
		if err != nil {
			return err
		}
		// This fails if the mark has none.
		_, _ = s.engine.FPDFPageObjMark_RemoveParam(&requests.FPDFPageObjMark_RemoveParam{PageObject: run.handle, PageObjectMark: got.Mark, Key: "ActualText"})
	}
	return nil
}

// judgeCrowded looks again at the letters whose mark may be another's, and leaves out one run of text at a time.
func (s sheet) judgeCrowded(ctx context.Context, letters []letter) error {
	text, err := s.engine.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: s.page(s.index)})
	if err != nil {
		return err
	}
	var off []object
	var without *image.Gray
	for _, i := range crowded(letters, s.whole.Rect) {
		run, err := s.engine.FPDFText_GetTextObject(&requests.FPDFText_GetTextObject{TextPage: text.TextPage, Index: i})
		if err != nil {
			return err
		}
		drawn, err := s.engine.FPDFPageObj_GetIsActive(&requests.FPDFPageObj_GetIsActive{PageObject: run.TextObject})
		if err != nil {
			return err
		}
		if drawn.Active { // Otherwise it is the run of the letter before.
			errOn := s.setDrawn(true, off...)
			off = []object{{handle: run.TextObject}}
			errOff := s.setDrawn(false, off...)
			without, err = s.shades(s.index)
			if err := errors.Join(errOn, errOff, err, ctx.Err()); err != nil {
				return err
			}
		}
		letters[i].shows = without != nil && letters[i].showsIn(s.whole, without)
	}
	_, err = s.engine.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: text.TextPage})
	return errors.Join(err, s.setDrawn(true, off...))
}

// eachWord yields the position of each word's first letter, and its letters.
func eachWord(letters []letter) iter.Seq2[int, []letter] {
	return func(yield func(int, []letter) bool) {
		first := 0
		for i, l := range append(letters, letter{}) {
			if strings.TrimSpace(l.text) != "" || l.tells() && !l.shows {
				continue
			} else if i > first && !yield(first, letters[first:i]) {
				return
			}
			first = i + 1
		}
	}
}

// divideWords returns the words of which every letter shows, and the rest.
func divideWords(letters []letter) (shown, hidden string) {
	words := map[bool][]string{}
	for _, all := range eachWord(letters) {
		var word strings.Builder
		whole := true
		for _, l := range all {
			if l.text == "" || strings.ContainsFunc(l.text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }) {
				l.text = string(unicode.ReplacementChar)
			}
			word.WriteString(l.text)
			whole = whole && l.shows
		}
		words[whole] = append(words[whole], word.String())
	}
	return strings.Join(words[true], " "), strings.Join(words[false], " ")
}
