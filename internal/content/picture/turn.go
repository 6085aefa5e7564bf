package picture

import (
	"bytes"
	"context"
	"encoding/binary"
	"image"
	"image/draw"
	"image/png"
	"io"

	"harborline/internal/base/sandbox"
)

var turnJob sandbox.Job

func init() {
	turnJob = sandbox.NewJob("turn", sandbox.Limits{Time: maxTime, Memory: maxMemory, Output: maxDrawn}, turn)
}

// Turned returns a page of a picture as a grey PNG file, turned clockwise. It returns nothing if that cannot be decoded.
func Turned(ctx context.Context, file []byte, page uint32, quarters uint8) ([]byte, error) {
	return turnJob.Run(ctx, io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32([]byte{quarters}, page)), bytes.NewReader(file)))
}

func turn(input []byte, out io.Writer) error {
	decoded := decodePage(input[5:], int(binary.BigEndian.Uint32(input[1:])))
	if decoded == nil {
		return nil
	}
	page := image.NewGray(image.Rectangle{Max: decoded.Bounds().Size()})
	draw.Draw(page, page.Rect, image.White, image.Point{}, draw.Src)
	draw.Draw(page, page.Rect, decoded, decoded.Bounds().Min, draw.Over)
	for range input[0] {
		width, height := page.Rect.Dx(), page.Rect.Dy()
		next := image.NewGray(image.Rect(0, 0, height, width))
		for i, shade := range page.Pix {
			next.Pix[i%width*height+height-1-i/width] = shade
		}
		page = next
	}
	return (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(out, page)
}
