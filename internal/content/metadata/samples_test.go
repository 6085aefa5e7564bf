package metadata

// This file builds the files that the tests examine.

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"image/gif"
	"image/jpeg"
	"image/png"
	"slices"
	"strings"
)

func archive(parts ...string) string {
	var b bytes.Buffer
	z := zip.NewWriter(&b)
	for part := range slices.Chunk(parts, 2) {
		w, _ := z.Create(part[0])
		fmt.Fprint(w, part[1])
	}
	_ = z.Close()
	return b.String()
}

func word(parts ...string) string {
	return archive(append(parts, "[Content_Types].xml", "<Types/>")...)
}

// pdfFile has one page, with these entries. It numbers its objects from 3. The first is the document's properties.
func pdfFile(page string, objects ...string) string {
	return pdfOf(append([]string{"<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[<</Type/Page/Parent 2 0 R" + page + ">>]/Count 1>>"}, objects...))
}

// pdfOf numbers objects from 1. The first is the catalog, and the third the properties.
func pdfOf(objects []string) string {
	file, table := "%PDF-1.7\n", ""
	for i, object := range objects {
		table += fmt.Sprintf("%010d 00000 n \n", len(file))
		file += fmt.Sprintf("%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Sprintf("%sxref\n0 %d\n0000000000 65535 f \n%strailer\n<</Size %[2]d/Root 1 0 R/Info 3 0 R>>\nstartxref\n%[4]d\n%%%%EOF\n",
		file, len(objects)+1, table, len(file))
}

// revised replaces a PDF's properties as exiftool does: by appending, which leaves the old ones in the file.
func revised(file, properties string) string {
	object := "3 0 obj\n" + properties + "\nendobj\n"
	return fmt.Sprintf("%s%sxref\n0 1\n0000000000 65535 f \n3 1\n%010d 00000 n \ntrailer\n<</Size 4/Root 1 0 R/Info 3 0 R/Prev %d>>\nstartxref\n%d\n%%%%EOF\n",
		file, object, len(file), strings.Index(file, "xref\n"), len(file)+len(object))
}

func stream(keys, data string) string {
	return fmt.Sprintf("<<%s/Length %d>>\nstream\n%s\nendstream", keys, len(data), data)
}

func plainPhoto() string {
	var b bytes.Buffer
	_ = jpeg.Encode(&b, image.NewGray(image.Rect(0, 0, 1, 1)), nil)
	return b.String()
}

func encode(values ...any) string {
	var b []byte
	for _, v := range values {
		if text, is := v.(string); is {
			v = []byte(text)
		}
		b, _ = binary.Append(b, binary.BigEndian, v)
	}
	return string(b)
}

// position is an EXIF block with the artist "Ada" and a latitude of whole degrees.
func position(latitude uint32) string {
	return encode("MM\x00*", uint32(8), uint16(2), uint16(0x013b), uint16(2), uint32(4), "Ada\x00", uint16(0x8825), uint16(4), uint32(1), uint32(38), uint32(0),
		uint16(1), uint16(2), uint16(5), uint32(3), uint32(56), uint32(0), []uint32{latitude, 1, 0, 1, 0, 1})
}

// oneTag is an EXIF block whose only value, of more than four bytes, follows its directory.
func oneTag(tag, kind uint16, value string) string {
	return encode("MM\x00*", uint32(8), uint16(1), tag, kind, uint32(len(value)), uint32(26), uint32(0), value)
}

func withSegment(photo string, marker byte, data string) string {
	return photo[:2] + encode(byte(0xff), marker, uint16(len(data)+2), data) + photo[2:]
}

func withEXIF(block string) string { return withSegment(plainPhoto(), 0xe1, exifPrefix+block) }

func photo(latitude uint32) string { return withEXIF(position(latitude)) }

func withProfile(description string) string {
	text := encode("desc", uint32(0), uint32(len(description)), description)
	profile := encode(make([]byte, 128), uint32(1), "desc", uint32(144), uint32(len(text)), text)
	return withSegment(plainPhoto(), 0xe2, profilePrefix+"\x01\x01"+profile)
}

func deflated(text string) string { return string(deflate([]byte(text))) }

func inBase64(file string) string { return base64.StdEncoding.EncodeToString([]byte(file)) }

func animation(extension string) string {
	var b bytes.Buffer
	_ = gif.Encode(&b, image.NewGray(image.Rect(0, 0, 1, 1)), nil)
	return strings.TrimSuffix(b.String(), ";") + extension + ";"
}

func riff(kind, data string) string {
	return kind + string(binary.LittleEndian.AppendUint32(nil, uint32(len(data)))) + data + "\x00"[:len(data)%2]
}

func boxed(kind string, values ...any) string {
	body := encode(values...)
	return encode(uint32(len(body)+8), kind, body)
}

// heic has a picture and one more item.
func heic(kind, data string) string {
	const inline = uint16(1)
	return boxed("ftyp", "heic", uint32(0)) + boxed("meta", uint32(0),
		boxed("iinf", uint32(0), uint16(2), boxed("infe", uint32(2<<24), uint16(1), uint16(0), "hvc1\x00"), boxed("infe", uint32(2<<24), uint16(2), uint16(0), kind+"\x00")),
		boxed("iloc", uint32(1<<24), uint16(0x4400), uint16(2),
			uint16(1), inline, uint16(0), uint16(1), uint32(0), uint32(6), uint16(2), inline, uint16(0), uint16(1), uint32(6), uint32(len(data))),
		boxed("idat", "pixels", data))
}

func tarball(owner, content string) string {
	var b bytes.Buffer
	z := gzip.NewWriter(&b)
	w := tar.NewWriter(z)
	_ = w.WriteHeader(&tar.Header{Name: "a", Uname: owner, Size: int64(len(content))})
	fmt.Fprint(w, content)
	_, _ = w.Close(), z.Close()
	return b.String()
}

func message(attachment string) string {
	return "Delivered-To: ben@example.org\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\nHello\r\n--b\r\n" +
		"Content-Transfer-Encoding: base64\r\n\r\n" + inBase64(attachment) + "\r\n--b--\r\n"
}

func drawing(kind, text string) string {
	var b bytes.Buffer
	_ = png.Encode(&b, image.NewGray(image.Rect(0, 0, 1, 1)))
	chunk := append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), kind+text...)
	chunk = binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
	const header = 33
	return b.String()[:header] + string(chunk) + b.String()[header:]
}
