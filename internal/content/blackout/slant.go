package blackout

import (
	"bytes"
	"context"
	"image"
	"image/png"
	"io"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/image/draw"
	"golang.org/x/image/math/f64"

	"harborline/internal/base/sandbox"
)

// Tesseract reads only level lines. So the ink that it could not read is turned until its lines are level, and read again.

// straightening asks for that. Read are the areas that are left out.
type straightening struct {
	PNG  []byte
	Read []image.Rectangle
}

// straightened is a page that was turned, or has no PNG if nothing on it is slanted.
type straightened struct {
	PNG     []byte
	Degrees int
}

func straighten(ctx context.Context, req straightening) (s straightened, _ error) {
	input, err := cbor.Marshal(req)
	if err != nil {
		return s, err
	}
	out, err := straightenJob.Run(ctx, bytes.NewReader(input))
	if err == nil && cbor.Unmarshal(out, &s) != nil {
		err = sandbox.ErrCrashed
	}
	return s, err
}

func straightenPage(input []byte, out io.Writer) error {
	var req straightening
	if err := cbor.Unmarshal(input, &req); err != nil {
		return err
	}
	decoded, err := png.Decode(bytes.NewReader(req.PNG))
	if err != nil {
		return err
	}
	page := image.NewGray(decoded.Bounds())
	draw.Draw(page, page.Rect, decoded, image.Point{}, draw.Src)
	for _, area := range req.Read {
		draw.Draw(page, area, image.White, image.Point{}, draw.Src)
	}
	var s straightened
	if s.Degrees = slantOf(page); s.Degrees != 0 {
		t := tiltBy(s.Degrees, page.Rect.Size())
		level := image.NewGray(image.Rectangle{Max: t.size})
		draw.Draw(level, level.Rect, image.White, image.Point{}, draw.Src)
		draw.ApproxBiLinear.Transform(level, f64.Aff3{t.cos, t.sin, t.shift.X, -t.sin, t.cos, t.shift.Y}, page, page.Rect, draw.Src, nil)
		var encoded bytes.Buffer
		if err := (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&encoded, level); err != nil {
			return err
		}
		s.PNG = encoded.Bytes()
	}
	return cbor.NewEncoder(out).Encode(s)
}

// slantOf returns the slanted direction in which the edges of a page's ink line up best, clockwise from level. It is zero if none stands out.
func slantOf(page *image.Gray) (degrees int) {
	size := page.Rect.Size()
	var edges []image.Point
	for y := range size.Y - edgeWidth {
		for x := range size.X - edgeWidth {
			at := page.PixOffset(x, y)
			if shade := int(page.Pix[at]); int(page.Pix[at+edgeWidth])-shade > edgeContrast || int(page.Pix[at+edgeWidth*page.Stride])-shade > edgeContrast {
				edges = append(edges, image.Pt(x, y))
			}
		}
	}
	if len(edges) < minEdges {
		return 0
	}
	const directions = 180
	sharpness, rows := make([]int, directions), make([]int, 2*(size.X+size.Y)/slantRow+2)
	for angle := range sharpness {
		sin, cos := math.Sincos(float64(angle) * math.Pi / directions)
		clear(rows)
		for i := 0; i < len(edges); i += 1 + len(edges)/maxEdges {
			rows[int(float64(size.X+size.Y)+float64(edges[i].Y)*cos-float64(edges[i].X)*sin)/slantRow]++
		}
		for i := 1; i < len(rows); i++ {
			sharpness[angle] += (rows[i] - rows[i-1]) * (rows[i] - rows[i-1])
		}
	}
	best := slantPeak * slices.Sorted(slices.Values(sharpness))[directions/2]
	for angle, own := range sharpness {
		if off := angle % 90; off >= minSlant && off <= 90-minSlant && own > best && own >= max(sharpness[angle-1], sharpness[angle+1]) {
			best, degrees = own, angle
		}
	}
	if degrees > 90 {
		degrees -= directions
	}
	return degrees
}

// tilt turns a page so that a direction becomes level, and shifts it into a picture of some size.
type tilt struct {
	sin, cos float64
	shift    struct{ X, Y float64 }
	size     image.Point
}

func tiltBy(degrees int, page image.Point) (t tilt) {
	t.sin, t.cos = math.Sincos(float64(degrees) * math.Pi / 180)
	x, y := float64(page.X), float64(page.Y)
	width, height := x*math.Abs(t.cos)+y*math.Abs(t.sin), x*math.Abs(t.sin)+y*math.Abs(t.cos)
	t.shift.X, t.shift.Y = (width-x*t.cos-y*t.sin)/2, (height+x*t.sin-y*t.cos)/2
	t.size = image.Pt(int(math.Ceil(width)), int(math.Ceil(height)))
	return t
}

// back returns the upright box on the page around one in the turned picture.
func (t tilt) back(b image.Rectangle) (around image.Rectangle) {
	for i, corner := range []image.Point{b.Min, b.Max, {b.Min.X, b.Max.Y}, {b.Max.X, b.Min.Y}} {
		x, y := float64(corner.X)-t.shift.X, float64(corner.Y)-t.shift.Y
		at := image.Pt(int(math.Round(x*t.cos-y*t.sin)), int(math.Round(x*t.sin+y*t.cos)))
		if i == 0 {
			around = image.Rectangle{at, at}
		}
		around = image.Rect(min(around.Min.X, at.X), min(around.Min.Y, at.Y), max(around.Max.X, at.X), max(around.Max.Y, at.Y))
	}
	return around
}
