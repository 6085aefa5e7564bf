package blackout

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"slices"
	"strings"

	"github.com/klauspost/compress/zlib"
)

// leaf is a finished page.
type leaf struct {
	Data           []byte
	Size           image.Point
	IsGrey, IsJPEG bool
	// width and height are in points.
	width, height float64
}

// leafOf keeps every pixel of a page of print, for which that takes a third of the room of JPEG. A scan or a photo gets JPEG.
func leafOf(paper image.Image) (l leaf, _ error) {
	var pixels []byte
	switch paper := paper.(type) {
	case *image.Gray:
		pixels, l.IsGrey = paper.Pix, true
	case *image.RGBA:
		pixels = make([]byte, 0, len(paper.Pix))
		for pixel := range slices.Chunk(paper.Pix, 4) {
			pixels = append(pixels, pixel[:3]...)
		}
	default:
		return l, errors.ErrUnsupported
	}
	var data bytes.Buffer
	packer := zlib.NewWriter(&data)
	_, err := packer.Write(pixels)
	err = errors.Join(err, packer.Close())
	if l.Size = paper.Bounds().Size(); data.Len() > l.Size.X*l.Size.Y/minPixelsInByte {
		data.Reset()
		l.IsJPEG, err = true, jpeg.Encode(&data, paper, &jpeg.Options{Quality: quality})
	}
	l.Data = data.Bytes()
	return l, err
}

// bind writes a PDF of nothing but the leaves. A library would add its name, the time and an ID.
func bind(leaves []leaf) []byte {
	const firstLeaf, objectsOfLeaf = 3, 3
	var (
		file   = bytes.NewBufferString("%PDF-1.4\n%\xe2\xe3\xcf\xd3\n")
		starts []int
		kids   strings.Builder
	)
	object := func(format string, args ...any) {
		starts = append(starts, file.Len())
		fmt.Fprintf(file, "%d 0 obj\n%s\nendobj\n", len(starts), fmt.Appendf(nil, format, args...))
	}
	for i := range leaves {
		fmt.Fprintf(&kids, "%d 0 R ", firstLeaf+objectsOfLeaf*i)
	}
	object("<</Type/Catalog/Pages 2 0 R>>")
	object("<</Type/Pages/Count %d/Kids[%s]>>", len(leaves), &kids)
	for _, l := range leaves {
		own, colours, filter, commands := len(starts)+1, "DeviceRGB", "FlateDecode", fmt.Sprintf("%.2f 0 0 %.2f 0 0 cm/P Do", l.width, l.height)
		if l.IsGrey {
			colours = "DeviceGray"
		}
		if l.IsJPEG {
			filter = "DCTDecode"
		}
		object("<</Type/Page/Parent 2 0 R/MediaBox[0 0 %.2f %.2f]/Contents %d 0 R/Resources<</XObject<</P %d 0 R>>>>>>", l.width, l.height, own+1, own+2)
		object("<</Length %d>>\nstream\n%s\nendstream", len(commands), commands)
		object("<</Type/XObject/Subtype/Image/Width %d/Height %d/ColorSpace/%s/BitsPerComponent 8/Filter/%s/Length %d>>\nstream\n%s\nendstream",
			l.Size.X, l.Size.Y, colours, filter, len(l.Data), l.Data)
	}
	table := file.Len()
	fmt.Fprintf(file, "xref\n0 %d\n0000000000 65535 f \n", len(starts)+1)
	for _, start := range starts {
		fmt.Fprintf(file, "%010d 00000 n \n", start)
	}
	fmt.Fprintf(file, "trailer\n<</Size %d/Root 1 0 R>>\nstartxref\n%d\n%%%%EOF\n", len(starts)+1, table)
	return file.Bytes()
}
