package metadata

import (
	"bytes"
	"fmt"
	"io"

	"github.com/bep/imagemeta"
)

func imageFormat(b []byte) (imagemeta.ImageFormat, bool) {
	at := func(offset int, text string) bool {
		return len(b) > offset && bytes.HasPrefix(b[offset:], []byte(text))
	}
	switch {
	case at(0, "\xff\xd8\xff"):
		return imagemeta.JPEG, true
	case at(0, "\x89PNG"):
		return imagemeta.PNG, true
	case at(0, "II*\x00"), at(0, "MM\x00*"): // most cameras' raw files too
		return imagemeta.TIFF, true
	case at(0, "RIFF") && at(8, "WEBP"):
		return imagemeta.WebP, true
	case at(4, "ftypavi"):
		return imagemeta.AVIF, true
	case at(4, "ftyphei"), at(4, "ftypmif1"):
		return imagemeta.HEIF, true
	}
	return 0, false
}

// image reads EXIF, IPTC and XMP. where says which part of a larger file the image is.
func (x *examination) image(where string, file []byte) error {
	format, ok := imageFormat(file)
	if !ok {
		return nil
	}
	if format == imagemeta.PNG {
		// This goes first, because the library unpacks text without a limit.
		if err := x.pngText(where, file); err != nil {
			return err
		}
	}
	_, err := imagemeta.Decode(imagemeta.Options{
		R: bytes.NewReader(file), ImageFormat: format, Sources: imagemeta.EXIF | imagemeta.IPTC | imagemeta.XMP,
		ShouldHandleTag: func(tag imagemeta.TagInfo) bool { return revealing(tag.Tag) != "" },
		HandleTag: func(tag imagemeta.TagInfo) error {
			if value := fmt.Sprint(tag.Value); value != "0" { // what a camera with no GPS fix writes
				x.add(revealing(tag.Tag), where+tag.Source.String()+" "+tag.Tag, value)
			}
			return x.ctx.Err()
		},
		HandleXMP: func(r io.Reader) error { return x.xml(where+"XMP", r) },
	})
	return err
}
