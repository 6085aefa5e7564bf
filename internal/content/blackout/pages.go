// Package blackout redacts a PDF or a scan. It makes a new PDF of the pages' pictures with some pixels gone, so that nothing else of the
// original can be in it. Every file is parsed in a [sandbox.Job], and none touches the disk.
package blackout

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/png"
	"io"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/image/draw"
	"golang.org/x/sync/errgroup"

	"harborline/internal/base/sandbox"
	"harborline/internal/content/filetext"
	"harborline/internal/content/pdf"
	"harborline/internal/content/picture"
)

// UnusableError is why a file cannot be redacted.
type UnusableError string

func (u UnusableError) Error() string { return string(u) }

// page is a picture of one, as a PNG file, with the fields of a [pdf.Print].
type page struct {
	PNG           []byte
	Size          image.Point
	Width, Height float64
	Letters       []pdf.Letter
	AllText       bool
}

// batch is some consecutive pages.
type batch struct {
	Total   int
	Pages   []page
	Refusal UnusableError
}

var pagesJob, coverJob, straightenJob sandbox.Job

func init() {
	limits := sandbox.Limits{Time: maxTime, Memory: maxMemory, Output: maxOutput}
	pagesJob = sandbox.NewJob("print", limits, printPages)
	coverJob = sandbox.NewJob("cover", limits, coverPage)
	straightenJob = sandbox.NewJob("straighten", limits, straightenPage)
}

// eachPage draws a file's pages and visits them, several at once. It first tells begin how many there are.
func eachPage(ctx context.Context, file []byte, begin func(total int) error, visit func(ctx context.Context, index int, p page) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(1 + pagesAtOnce)
	visits.Go(func() error {
		for next, total := 0, 1; next < total; {
			some, err := drawFrom(ctx, file, next)
			if err == nil && next == 0 {
				total, err = some.Total, begin(some.Total)
			}
			if err != nil {
				return err
			}
			for _, p := range some.Pages[:min(len(some.Pages), total-next)] {
				index := next
				visits.Go(func() error { return visit(ctx, index, p) })
				next++
			}
		}
		return nil
	})
	return visits.Wait()
}

func drawFrom(ctx context.Context, file []byte, first int) (some batch, _ error) {
	out, err := pagesJob.Run(ctx, io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32(nil, uint32(first))), bytes.NewReader(file)))
	switch {
	case err != nil:
		return some, err
	case cbor.Unmarshal(out, &some) != nil:
		return some, sandbox.ErrCrashed
	case some.Refusal != "":
		return some, some.Refusal
	case len(some.Pages) == 0 || some.Total < 1 || some.Total > MaxPages:
		return some, sandbox.ErrCrashed
	}
	return some, nil
}

func printPages(input []byte, out io.Writer) error {
	some, err := printFrom(input[4:], int(binary.BigEndian.Uint32(input)))
	if err != nil {
		some = batch{Refusal: UnusableError(err.Error())}
	}
	return cbor.NewEncoder(out).Encode(some)
}

func printFrom(file []byte, first int) (some batch, _ error) {
	total, printPage, err := open(file)
	if err != nil {
		return some, err
	} else if total > MaxPages {
		return some, fmt.Errorf("it has %d pages, and the limit is %d", total, MaxPages)
	}
	some.Total = total
	for i, size, began := first, 0, time.Now(); i < total && size < batchSize && time.Since(began) < batchTime; i++ {
		p, err := printPage(i)
		var encoded bytes.Buffer
		if err != nil || (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&encoded, simplest(p.Picture)) != nil {
			return some, fmt.Errorf("page %d cannot be drawn", i+1)
		}
		some.Pages, size = append(some.Pages, page{encoded.Bytes(), p.Picture.Rect.Size(), p.Width, p.Height, p.Letters, p.AllText}), size+encoded.Len()
	}
	return some, nil
}

func open(file []byte) (total int, _ func(index int) (pdf.Print, error), _ error) {
	if filetext.IsPicture(file) {
		return picture.Count(file), func(index int) (pdf.Print, error) { return printPicture(picture.Decode(file, index)) }, nil
	} else if !bytes.Contains(file[:min(len(file), 1024)], []byte("%PDF-")) {
		return 0, nil, errors.New("it is neither a PDF nor a picture")
	}
	opened, err := pdf.Open(file)
	switch {
	case err != nil:
		return 0, nil, err
	case opened.Pages == 0:
		return 0, nil, pdf.ErrDamaged
	}
	return opened.Pages, opened.Print, nil
}

func printPicture(decoded image.Image) (pdf.Print, error) {
	if decoded == nil || decoded.Bounds().Empty() {
		return pdf.Print{}, errors.ErrUnsupported
	}
	size := decoded.Bounds().Size()
	side := max(size.X, size.Y)
	kept := size.Mul(min(side, maxSide)).Div(side)
	paper := image.NewRGBA(image.Rect(0, 0, max(kept.X, 1), max(kept.Y, 1)))
	if side > maxSide {
		draw.BiLinear.Scale(paper, paper.Rect, decoded, decoded.Bounds(), draw.Src, nil)
	} else {
		draw.Draw(paper, paper.Rect, decoded, decoded.Bounds().Min, draw.Src)
	}
	return pdf.Print{Picture: paper, Width: paperSide * float64(size.X) / float64(side), Height: paperSide * float64(size.Y) / float64(side)}, nil
}

// simplest evens out the darkest and the lightest shades, and returns a page without colours in grey, which is a third of the work.
func simplest(p *image.RGBA) image.Image {
	grey, isGrey := image.NewGray(p.Rect), true
	for i := range grey.Pix {
		pixel := p.Pix[4*i:][:4]
		if max(pixel[0], pixel[1], pixel[2]) <= nearBlack {
			copy(pixel, "\x00\x00\x00")
		} else if min(pixel[0], pixel[1], pixel[2]) >= nearWhite {
			copy(pixel, "\xff\xff\xff")
		}
		grey.Pix[i], pixel[3], isGrey = pixel[0], 0xff, isGrey && pixel[0] == pixel[1] && pixel[1] == pixel[2]
	}
	if isGrey {
		return grey
	}
	return p
}
