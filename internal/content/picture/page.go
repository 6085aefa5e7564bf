package picture

import (
	"cmp"
	"errors"
	"image"
	"math/bits"
	"slices"

	"golang.org/x/image/draw"
	"golang.org/x/image/math/f64"

	"harborline/internal/content/pdf"
)

// The values of tagCompression that faxes use, of tagPhotometric, of tagPlanar and of tagFillOrder.
const (
	faxRuns, group3, group4                 = 2, 3, 4
	zeroIsWhite, zeroIsBlack, inRGB, inCMYK = 0, 1, 2, 5
	inPlanes                                = 2
	lowBitFirst                             = 2
)

var errLayout = errors.New("its pixels are not laid out in a known way")

// pageAt returns a page as it is meant to be seen, or nil if it cannot be decoded.
func pageAt(file []byte, start int64) image.Image {
	d := directoryAt(file, start)
	decode := func() (image.Image, error) { return d.decode(nil) }
	if slices.Contains([]int{faxRuns, group3, group4}, d.value(tagCompression)) {
		decode = d.decodeFax
	} else if d.value(tagPlanar) == inPlanes && d.value(tagSamplesPerPixel) > 1 {
		decode = d.decodePlanes
	}
	page, err := decode()
	if err != nil {
		return nil
	}
	return d.upright(page)
}

// decodeFax sees to the colours itself. A fax's white runs are zeros, whichever colour the file says that those have.
func (d directory) decodeFax() (page image.Image, err error) {
	if d.value(tagCompression) == group3 {
		page, err = d.decodeGroup3()
	} else {
		page, err = d.decode(map[tag][]uint32{tagPhotometric: {zeroIsWhite}})
	}
	if grey, is := page.(*image.Gray); is && d.value(tagPhotometric) == zeroIsBlack {
		for i, shade := range grey.Pix {
			grey.Pix[i] = ^shade
		}
	}
	return page, err
}

// decodeGroup3 does without the library, which reads neither fill bits nor the coding in two dimensions.
func (d directory) decodeGroup3() (image.Image, error) {
	const twoDimensional, uncompressed = 1, 2
	size, options := image.Pt(d.value(tagWidth), d.value(tagHeight)), d.value(tagGroup3Options)
	block := image.Pt(cmp.Or(d.value(tagTileWidth), size.X), cmp.Or(d.value(tagTileHeight), min(d.value(tagRowsPerStrip), size.Y), size.Y))
	if min(size.X, size.Y) <= 0 || max(size.X, size.Y, block.X, block.Y) > maxFaxSide || options&uncompressed != 0 {
		return nil, errLayout
	}
	offsetsField, sizesField := d.blockFields()
	offsets, sizes := d.values(offsetsField), d.values(sizesField)
	var strips []pdf.FaxStrip
	for y := 0; y < size.Y; y += block.Y {
		for x := 0; x < size.X; x += block.X {
			i := len(strips)
			if i >= min(len(offsets), len(sizes)) {
				return nil, errLayout
			}
			data := slices.Clone(d.bytesAt(int64(offsets[i]), int64(sizes[i])))
			if len(data) == 0 {
				return nil, errLayout
			} else if d.value(tagFillOrder) == lowBitFirst {
				for at, b := range data {
					data[at] = bits.Reverse8(b)
				}
			}
			strips = append(strips, pdf.FaxStrip{Place: image.Rect(x, y, x+block.X, min(y+block.Y, size.Y)), Data: data})
		}
	}
	return pdf.DecodeFax(size, options&twoDimensional != 0, strips)
}

// decodePlanes decodes each colour's plane as a grey picture. Any further plane, such as one of opacity, is left out.
func (d directory) decodePlanes() (image.Image, error) {
	offsetsField, sizesField := d.blockFields()
	offsets, sizes := d.values(offsetsField), d.values(sizesField)
	samples, model := d.value(tagSamplesPerPixel), d.value(tagPhotometric)
	colours, each := map[int]int{zeroIsWhite: 1, zeroIsBlack: 1, inRGB: 3, inCMYK: 4}[model], min(len(offsets), len(sizes))/samples
	if colours == 0 || colours > samples || each == 0 {
		return nil, errLayout
	}
	var page *image.RGBA
	for colour := range colours {
		plane, err := d.decode(map[tag][]uint32{
			tagPhotometric: {uint32(min(model, zeroIsBlack))}, tagSamplesPerPixel: {1}, tagBitsPerSample: {uint32(d.value(tagBitsPerSample))},
			tagPlanar: nil, tagExtraSamples: nil, offsetsField: offsets[colour*each:][:each], sizesField: sizes[colour*each:][:each],
		})
		if err != nil || colours == 1 {
			return plane, err
		} else if page == nil {
			page = image.NewRGBA(plane.Bounds())
			draw.Draw(page, page.Rect, image.White, image.Point{}, draw.Src)
		}
		grey := image.NewGray(page.Rect)
		draw.Draw(grey, grey.Rect, plane, image.Point{}, draw.Src)
		for i, shade := range grey.Pix {
			page.Pix[4*i+colour] = shade
		}
	}
	if model == inCMYK {
		return &image.CMYK{Pix: page.Pix, Stride: page.Stride, Rect: page.Rect}, nil
	}
	return page, nil
}

// turns has, for each value of tagOrientation but the usual one, where a step to the right and a step down in the stored page lead.
var turns = map[int][2]image.Point{
	2: {{-1, 0}, {0, 1}}, 3: {{-1, 0}, {0, -1}}, 4: {{1, 0}, {0, -1}},
	5: {{0, 1}, {1, 0}}, 6: {{0, 1}, {-1, 0}}, 7: {{0, -1}, {-1, 0}}, 8: {{0, -1}, {1, 0}},
}

// upright turns a page the right way up, and makes its pixels square. Those of an ordinary fax are twice as high as wide.
func (d directory) upright(page image.Image) image.Image {
	wide, high := 1.0, 1.0
	if x, y := d.values(tagXResolution), d.values(tagYResolution); len(x) == 2 && len(y) == 2 {
		if ratio := float64(x[0]) * float64(y[1]) / (float64(x[1]) * float64(y[0])); ratio > minStretch && ratio < maxStretch {
			high = ratio
		} else if 1/ratio > minStretch && 1/ratio < maxStretch {
			wide = 1 / ratio
		}
	}
	steps, isTurned := turns[d.value(tagOrientation)]
	if !isTurned && wide == high {
		return page
	} else if !isTurned {
		steps = [2]image.Point{{1, 0}, {0, 1}}
	}
	size := page.Bounds().Size()
	place := image.Rectangle{Max: steps[0].Mul(int(wide * float64(size.X))).Add(steps[1].Mul(int(high * float64(size.Y))))}.Canon()
	shown := image.NewRGBA(image.Rectangle{Max: place.Size()})
	draw.ApproxBiLinear.Transform(shown, f64.Aff3{
		wide * float64(steps[0].X), high * float64(steps[1].X), float64(-place.Min.X),
		wide * float64(steps[0].Y), high * float64(steps[1].Y), float64(-place.Min.Y),
	}, page, page.Bounds(), draw.Src, nil)
	return shown
}
