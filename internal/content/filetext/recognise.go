package filetext

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"strconv"
	"strings"

	"harborline/internal/base/sandbox"
	"harborline/internal/content/picture"
)

// recognised is what Tesseract has read on a page: all the words, and those that it is sure of.
type recognised struct {
	all, sure []byte
	places    []Sighting
}

// Sighting is a word that was recognised, and its place in the picture.
type Sighting struct {
	Word string
	Box  image.Rectangle
	Sure bool
}

// Sight returns the words of a picture of one page, in the order of its lines, and whether they read as if it is the right way up.
func (s Scanner) Sight(ctx context.Context, page []byte) (words []Sighting, upright bool, _ error) {
	pages, err := s.recognise(ctx, page)
	if len(pages) == 0 {
		return nil, false, cmp.Or(err, sandbox.ErrRefused)
	}
	return pages[0].places, pages[0].isUpright(), err
}

func (r recognised) isUpright() bool { return float64(len(r.sure)) > sureShare*float64(len(r.all)) }

// read returns the words of each page of a picture, and an error if another try may find more.
func (s Scanner) read(ctx context.Context, file []byte) (string, error) {
	pages, failure := s.recognise(ctx, file)
	var words []byte
	for i, stored := range pages {
		page, err := s.upright(ctx, file, uint32(i), stored)
		words, failure = append(words, page...), cmp.Or(failure, err)
	}
	return string(words), failure
}

// upright turns a page until it reads well. A photo's tag may be wrong, and Tesseract's own detection fails on a few lines.
// It keeps the words that were sure any way up, since a page may have text in two directions.
func (s Scanner) upright(ctx context.Context, file []byte, page uint32, stored recognised) ([]byte, error) {
	best, others := stored, []byte("\n")
	for _, quarters := range []uint8{2, 1, 3} {
		if best.isUpright() {
			break
		}
		var readings []recognised
		turned, err := picture.Turned(ctx, file, page, quarters)
		if len(turned) > 0 {
			readings, err = s.recognise(ctx, turned)
		}
		if len(readings) == 0 {
			return stored.all, err
		}
		other := readings[0]
		if len(other.sure) > len(best.sure) {
			best, other = other, best
		}
		others = append(others, other.sure...)
	}
	if !best.isUpright() && !bytes.Equal(best.all, stored.all) {
		others = append(others, stored.all...)
	}
	return append(best.all, others...), nil
}

// blankPicture is one that Tesseract reads whenever it works at all.
const blankPicture = "P5 8 8 255\n" + "zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz"

// recognise tries twice. A picture has no pages only if Tesseract itself refuses it, just after it has read another.
func (s Scanner) recognise(ctx context.Context, file []byte) ([]recognised, error) {
	run := func(file []byte) ([]byte, error) {
		return tesseract.Run(ctx, bytes.NewReader(file), "stdin", "stdout", "-l", string(s), "-c", "tessedit_create_tsv=1")
	}
	table, err := run(file)
	if err != nil && !errors.Is(err, sandbox.ErrTime) {
		if _, err := run([]byte(blankPicture)); err != nil {
			return nil, err
		}
		if table, err = run(file); errors.Is(err, sandbox.ErrRefused) {
			return nil, nil
		}
	}
	return pagesIn(string(table)), err
}

// pagesIn reads Tesseract's table, which has a row for each page, block, paragraph, line and word.
func pagesIn(table string) (pages []recognised) {
	const page, line, word, left, confidence, text = "1", "4", "5", 6, 10, 11
	for row := range strings.SplitSeq(table, "\n") {
		cells, last := strings.Split(row, "\t"), len(pages)-1
		switch {
		case cells[0] == page:
			pages = append(pages, recognised{})
		case last < 0 || len(cells) <= text:
		case cells[0] == line:
			pages[last].all = append(pages[last].all, '\n')
		case cells[0] == word && strings.TrimSpace(cells[text]) != "":
			pages[last].all = append(pages[last].all, cells[text]+" "...)
			sure, err := strconv.ParseFloat(cells[confidence], 64)
			isSure := err == nil && sure >= sureWord
			var at, size image.Point
			if _, err := fmt.Sscan(strings.Join(cells[left:confidence], " "), &at.X, &at.Y, &size.X, &size.Y); err == nil {
				pages[last].places = append(pages[last].places, Sighting{cells[text], image.Rectangle{at, at.Add(size)}, isSure})
			}
			if isSure {
				pages[last].sure = append(pages[last].sure, cells[text]+" "...)
			}
		}
	}
	return pages
}
