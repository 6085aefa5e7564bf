// Package likeness tells whether one picture looks made from another. It lost to asking: see journal/bringing-back.md.
package likeness

import (
	"bytes"
	"context"
	"encoding/binary"
	"image"
	_ "image/gif" // Each of these adds its format to image.Decode.
	_ "image/jpeg"
	_ "image/png"
	"io"

	_ "golang.org/x/image/tiff"
	_ "golang.org/x/image/webp"

	"golang.org/x/image/draw"

	"harborline/internal/base/sandbox"
)

// Thumbnail is a picture in grey, squeezed into a small square.
type Thumbnail struct {
	// Width and Height are the picture's.
	Width, Height uint32
	Grey          [side * side]byte
}

var shrinkJob sandbox.Job

func init() {
	shrinkJob = sandbox.NewJob("thumbnail", sandbox.Limits{Time: maxTime, Memory: maxMemory, Output: 2 * side * side}, shrink)
}

// Shrink returns the thumbnail of a JPEG, PNG, GIF, TIFF or WebP file.
func Shrink(ctx context.Context, file []byte) (*Thumbnail, error) {
	out, err := shrinkJob.Run(ctx, bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	t := new(Thumbnail)
	if _, err := binary.Decode(out, binary.BigEndian, t); err != nil || t.Width == 0 || t.Height == 0 {
		return nil, sandbox.ErrCrashed
	}
	return t, nil
}

func shrink(file []byte, out io.Writer) error {
	whole, _, err := image.Decode(bytes.NewReader(file))
	if err != nil {
		return err
	}
	return binary.Write(out, binary.BigEndian, thumbnailOf(whole))
}

func thumbnailOf(whole image.Image) *Thumbnail {
	t := &Thumbnail{Width: uint32(whole.Bounds().Dx()), Height: uint32(whole.Bounds().Dy())}
	small := &image.Gray{Pix: t.Grey[:], Stride: side, Rect: image.Rect(0, 0, side, side)}
	draw.BiLinear.Scale(small, small.Rect, whole, whole.Bounds(), draw.Src, nil)
	return t
}
