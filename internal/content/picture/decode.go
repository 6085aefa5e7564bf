package picture

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/draw"
	_ "image/gif" // for image.Decode

	_ "golang.org/x/image/webp" // for image.Decode
)

// Count returns how many pages a picture has.
func Count(file []byte) int {
	if IsTIFF(file) {
		return len(pagesOf(file))
	}
	return 1
}

// Decode returns a page the way up that its file asks for, on white paper, or nil if it is damaged or of an unknown kind.
// It parses in this process, so it is only for the work of a sandbox job.
func Decode(file []byte, index int) image.Image {
	page := decodePage(file, index)
	if page == nil {
		return nil
	}
	if exif := exifOf(file); IsTIFF(exif) {
		tags := directoryAt(exif, int64(orderOf(exif).Uint32(exif[4:])))
		delete(tags.entries, tagXResolution) // A photo's pixels are square.
		page = tags.upright(page)
	}
	paper := image.NewRGBA(image.Rectangle{Max: page.Bounds().Size()})
	draw.Draw(paper, paper.Rect, image.White, image.Point{}, draw.Src)
	draw.Draw(paper, paper.Rect, page, page.Bounds().Min, draw.Over)
	return paper
}

// decodePage returns a photo as it is stored, as Tesseract sees it.
func decodePage(file []byte, index int) image.Image {
	if IsTIFF(file) {
		if starts := pagesOf(file); index < len(starts) {
			return pageAt(file, starts[index])
		}
	} else if page, _, err := image.Decode(bytes.NewReader(file)); err == nil {
		return page
	}
	return nil
}

// exifOf returns the tags that a camera put in a JPEG file. They are laid out as a TIFF file is.
func exifOf(file []byte) []byte {
	const startOfScan = 0xda
	rest, isJPEG := bytes.CutPrefix(file, []byte("\xff\xd8"))
	for isJPEG && len(rest) >= 4 && rest[0] == 0xff && rest[1] != startOfScan {
		end := min(max(2+int(binary.BigEndian.Uint16(rest[2:])), 4), len(rest))
		if tags, found := bytes.CutPrefix(rest[4:end], []byte("Exif\x00\x00")); found {
			return tags
		}
		rest = rest[end:]
	}
	return nil
}
