package blackout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/draw"
	"image/jpeg"
	"image/png"
	"io"
	"math"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/base/sandbox"
)

// Box is a part of a page as it is shown. Page counts from zero. The rest are shares of its width and height, from its top left corner.
type Box struct {
	Page                     int
	Left, Top, Width, Height float64
}

// pixels returns every pixel that the box touches.
func (b Box) pixels(size image.Point) image.Rectangle {
	x, y := float64(size.X), float64(size.Y)
	return image.Rect(int(b.Left*x), int(b.Top*y), int(math.Ceil((b.Left+b.Width)*x)), int(math.Ceil((b.Top+b.Height)*y)))
}

func boxAround(index int, pixels image.Rectangle, size image.Point) Box {
	x, y := float64(size.X), float64(size.Y)
	return Box{index, float64(pixels.Min.X) / x, float64(pixels.Min.Y) / y, float64(pixels.Dx()) / x, float64(pixels.Dy()) / y}
}

// Make returns a PDF with a picture of each page of a file, in which the boxes are black.
func Make(ctx context.Context, file []byte, boxes []Box) ([]byte, error) {
	var (
		leaves []leaf
		size   atomic.Int64
	)
	err := eachPage(ctx, file, func(total int) error {
		for _, b := range boxes {
			if b.Page < 0 || b.Page >= total {
				return UnusableError(fmt.Sprintf("a box is on page %d, and the last page is %d", b.Page+1, total))
			}
		}
		leaves = make([]leaf, total)
		return nil
	}, func(ctx context.Context, index int, p page) error {
		var areas []image.Rectangle
		for _, b := range boxes {
			if b.Page == index {
				areas = append(areas, b.pixels(p.Size))
			}
		}
		covered, err := cover(ctx, covering{PNG: p.PNG, Areas: areas, AsLeaf: true})
		switch {
		case err != nil:
			return err
		case size.Add(int64(len(covered))) > MaxSize:
			return UnusableError(fmt.Sprintf("the pictures of its pages take over %d MiB", MaxSize>>20))
		case cbor.Unmarshal(covered, &leaves[index]) != nil:
			return sandbox.ErrCrashed
		}
		leaves[index].width, leaves[index].height = p.Width, p.Height
		return nil
	})
	if err != nil {
		return nil, err
	}
	return bind(leaves), nil
}

type covering struct {
	PNG   []byte
	Areas []image.Rectangle
	// AsLeaf asks for a [leaf], and not a JPEG file.
	AsLeaf bool
}

// cover paints the areas before the page is compressed, so they leave no echo around them.
func cover(ctx context.Context, c covering) ([]byte, error) {
	input, err := cbor.Marshal(c)
	if err != nil {
		return nil, err
	}
	return coverJob.Run(ctx, bytes.NewReader(input))
}

func coverPage(input []byte, out io.Writer) error {
	var c covering
	if err := cbor.Unmarshal(input, &c); err != nil {
		return err
	}
	decoded, err := png.Decode(bytes.NewReader(c.PNG))
	paper, canPaint := decoded.(draw.Image)
	if err != nil || !canPaint {
		return errors.Join(err, errors.ErrUnsupported)
	}
	for _, area := range c.Areas {
		draw.Draw(paper, area, image.Black, image.Point{}, draw.Src)
	}
	if !c.AsLeaf {
		return jpeg.Encode(out, paper, &jpeg.Options{Quality: quality})
	}
	l, err := leafOf(paper)
	if err != nil {
		return err
	}
	return cbor.NewEncoder(out).Encode(l)
}
