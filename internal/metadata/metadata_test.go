package metadata_test

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"image/jpeg"
	"image/png"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/metadata"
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

// pdf numbers its objects from 3, after the catalog and the page tree. The first is the document's properties.
func pdf(objects ...string) string {
	objects = append([]string{"<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[]/Count 0>>"}, objects...)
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

// photo has an EXIF block with the artist "Ada" and a latitude of whole degrees.
func photo(latitude uint32) string {
	exif := []byte("Exif\x00\x00MM\x00*")
	for _, v := range []any{
		uint32(8), uint16(2), uint16(0x013b), uint16(2), uint32(4), []byte("Ada\x00"), uint16(0x8825), uint16(4), uint32(1), uint32(38), uint32(0),
		uint16(1), uint16(2), uint16(5), uint32(3), uint32(56), uint32(0), []uint32{latitude, 1, 0, 1, 0, 1},
	} {
		exif, _ = binary.Append(exif, binary.BigEndian, v)
	}
	return "\xff\xd8\xff\xe1" + string(binary.BigEndian.AppendUint16(nil, uint16(len(exif)+2))) + string(exif) + plainPhoto()[2:]
}

func deflated(text string) string {
	var b bytes.Buffer
	w := zlib.NewWriter(&b)
	fmt.Fprint(w, text)
	_ = w.Close()
	return b.String()
}

func drawing(kind, text string) string {
	var b bytes.Buffer
	_ = png.Encode(&b, image.NewGray(image.Rect(0, 0, 1, 1)))
	chunk := append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), kind+text...)
	chunk = binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
	const header = 33
	return b.String()[:header] + string(chunk) + b.String()[header:]
}

type example struct{ name, file, want string }

func examples() []example {
	const xmp = `<x:xmpmeta><rdf:Description photoshop:City="Oslo"><dc:creator><rdf:Seq><rdf:li>Ada</rdf:li></rdf:Seq></dc:creator></rdf:Description></x:xmpmeta>`
	return []example{
		{"text", "Author: Ada", ""},
		{"an empty file", "", ""},
		{"a clean photograph", plainPhoto(), ""},
		{"a photograph", photo(51), "author Ada, location 51"},
		{"a photograph with no GPS fix", photo(0), "author Ada"},
		{"a PNG", drawing("tEXt", "Author\x00Ada"), "author Ada"},
		{"a PNG's XMP", drawing("iTXt", "XML:com.adobe.xmp\x00\x00\x00\x00\x00"+xmp), "location Oslo, author Ada"},
		{"a PNG's compressed text", drawing("zTXt", "Author\x00\x00"+deflated("Ada")), "author Ada"},
		{"a PNG's compressed international text", drawing("iTXt", "Author\x00\x01\x00en\x00\x00"+deflated("Ada")), "author Ada"},
		{"a Word file with a workbook inside", word("word/embeddings/a.xlsx", word("docProps/core.xml", "<c><dc:creator>Ada</dc:creator></c>")), "unchecked"},
		{"a clean PDF", pdf("<</Producer(Writer)/Author()>>"), ""},
		{"a PDF's author in UTF-16", pdf("<</Author<FEFF00C50073>>>"), "author Ås"},
		{"a PDF's author in another object", pdf("<</Author 4 0 R>>", "(Ada)"), "author Ada"},
		{"a PDF's XMP", pdf("<<>>", stream("/Type/Metadata/Subtype/XML", xmp)), "location Oslo, author Ada"},
		{"a PDF's comment", pdf("<<>>", "<</Subtype/Text/Rect[0 0 1 1]/T(Ben)>>", "<</Subtype/Widget/Rect[0 0 1 1]/T(field)>>"), "author Ben"},
		{"a PDF's photograph", pdf("<<>>", stream("/Subtype/Image/Filter/DCTDecode", photo(51))), "author Ada, location 51"},
		{"a PDF whose author was removed by an update", revised(pdf("<</Author(Ada)>>"), "<<>>"), "author Ada"},
		{"a clean PDF with an update", revised(pdf("<<>>"), "<</Title(T)>>"), ""},
		{"a phone's video", "\x00\x00\x00\x14ftypqt  \x00\x00\x00\x00qt  ", "unchecked"},
		{"a Word file nested without end", word("word/document.xml", strings.Repeat("<a>", 5000)+strings.Repeat("</a>", 5000)), "unchecked"},
		{"a damaged PDF", "%PDF-1.7\nrubbish", "unchecked"},
		{"a clean Word file", word("docProps/core.xml", "<c><dc:creator/></c>", "word/document.xml", "<w:t>Ada</w:t>"), ""},
		{"Word's properties", word("docProps/core.xml", "<c><dc:creator>Ada</dc:creator><cp:lastModifiedBy>Ben</cp:lastModifiedBy></c>"), "author Ada, author Ben"},
		{"Word's tracked changes", word("word/document.xml", `<d><w:ins w:author="Ben"/><w:del w:author="Ben"/></d>`), "author Ben"},
		{"Word's pictures", word("word/media/image1.jpeg", photo(51)), "author Ada, location 51"},
		{"a spreadsheet's link", word("xl/worksheets/sheet1.xml", `<s><hyperlink location="A1"/></s>`), ""},
		{"PowerPoint's comments", word("ppt/commentAuthors.xml", `<l><p:cmAuthor name="Ben"/></l>`), "author Ben"},
		{"OpenDocument", archive("mimetype", "text", "meta.xml", "<m><meta:initial-creator>Ada</meta:initial-creator></m>"), "author Ada"},
		{"an archive", archive("a.jpg", photo(51)), "unchecked"},
		{"an old Word file", "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", "unchecked"},
	}
}

func TestExamine(t *testing.T) {
	for _, e := range examples() {
		found := metadata.Examine(t.Context(), strings.NewReader(e.file), int64(len(e.file)))
		var got []string
		for _, f := range found {
			if f.Kind == client.WarnUnchecked {
				got = append(got, string(f.Kind))
			} else {
				got = append(got, string(f.Kind)+" "+f.Value)
			}
		}
		if strings.Join(got, ", ") != e.want {
			t.Errorf("%s: found %q, want %q", e.name, found, e.want)
		}
	}
}

func TestAHugeFileIsReportedAsUnchecked(t *testing.T) {
	found := metadata.Examine(t.Context(), strings.NewReader(plainPhoto()), 1<<30)
	if len(found) != 1 || found[0].Kind != client.WarnUnchecked {
		t.Errorf("found %q", found)
	}
}

func TestADamagedFileIsDescribedInOurOwnWords(t *testing.T) {
	for _, file := range []string{"%PDF-1.7\nrubbish", "PK\x03\x04rubbish"} {
		found := metadata.Examine(t.Context(), strings.NewReader(file), int64(len(file)))
		if len(found) != 1 || found[0].Value != "it is damaged or locked, so it was not read" {
			t.Errorf("%q: found %q", file, found)
		}
	}
}

func FuzzExamine(f *testing.F) {
	for _, e := range examples() {
		f.Add([]byte(e.file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		for i, found := range metadata.Examine(t.Context(), bytes.NewReader(file), int64(len(file))) {
			if i > 40 || found.Value == "" || len([]rune(found.Value)) > 120 {
				t.Fatalf("finding %d is %q", i, found)
			}
		}
	})
}
