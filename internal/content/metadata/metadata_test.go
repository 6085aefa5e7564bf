package metadata

import (
	"archive/zip"
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

// example is a file, what it gives away, and what its cleaned copy still does.
type example struct{ name, file, found, left string }

// summary lists names and places with their values, and the other kinds once each.
func summary(found []Finding) string {
	var words []string
	for _, f := range found {
		if f.Kind == Author || f.Kind == Location {
			words = append(words, string(f.Kind)+" "+f.Value)
		} else {
			words = append(words, string(f.Kind))
		}
	}
	return strings.Join(slices.Compact(words), ", ")
}

const (
	xmp = `<x:xmpmeta><rdf:Description photoshop:City="Oslo"><dc:creator><rdf:Seq><rdf:li>Ada</rdf:li></rdf:Seq></dc:creator></rdf:Description></x:xmpmeta>`
	// inXMP is what xmp gives away, and inPhoto what photo(51) does.
	inXMP   = "author Ada, location Oslo"
	inPhoto = "author Ada, location 51"
)

func textExamples() []example {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Café\r\n")
	return []example{
		{"an empty file", "", "", ""},
		{"text", "Author: Ada", "", ""},
		{"text with a byte order mark", "\ufeffCafé\r\n", "", ""},
		{"UTF-16", utf16, "", ""},
		{"a Windows code page", "\x93Caf\xe9\x94\r\n\x1a", "", ""},
		{"a typed memo", "From: Ada\nTo: Ben\nSubject: tides\n\nHello", "", ""},
		{"Markdown that starts with a tag", "<!-- files -->\n<div>Files start with %PDF-1.7</div>", "", ""},
		{"a list of hashes", strings.Repeat(strings.Repeat("0a", 32)+"\n", 20), "", ""},
		{"text that starts like a format", "GIF89a, ID3 and BZh are signatures", "", ""},
		{"a photograph pasted into Markdown", "![](data:image/jpeg;base64," + inBase64(photo(51)) + ")", inPhoto, ""},
		{"a clean SVG", `<?xml version="1.0"?><svg xmlns="http://www.w3.org/2000/svg"><g><title>Bar</title></g></svg>`, "", ""},
		{"an SVG's metadata", "<svg><metadata>" + xmp + "</metadata></svg>", inXMP, ""},
		{"an SVG's editor", `<!-- Ada --><svg inkscape:export-filename="/home/Ada/a.png"/>`, "detail", ""},
		{"an SVG's photograph", `<svg><image href="data:image/jpeg;base64,` + inBase64(photo(51)) + `"/></svg>`, inPhoto, ""},
		{"an SVG's hidden layer", `<svg><g style="display: none"/></svg>`, "hidden", "hidden"},
		{"a plain web page", `<!DOCTYPE html><meta charset="utf-8"><title>Tides</title><p>Ben`, "", ""},
		{"a saved web page", `<!-- saved from --><html><meta name="author" content="Ben"><input type="hidden">`, "author Ben, hidden, detail", "author Ben, hidden, detail"},
		{"other XML", `<?xml version="1.0"?><gpx><author>Ben</author></gpx>`, "author Ben, unchecked", "author Ben, unchecked"},
	}
}

func unreadExamples() (all []example) {
	for name, file := range map[string]string{
		"a phone's video": "\x00\x00\x00\x14ftypqt  \x00\x00\x00\x00qt  ", "MP3": "ID3\x03\x00\x00", "WAV": riff("RIFF", "WAVE"),
		"JPEG XL": boxed("JXL ", "\r\n\x87\n"), "PSD": "8BPS\x00\x01", "an old Word file": "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1",
		"RTF": `{\rtf1}`, "a web page's data": `<html><script>user="Ben"</script>`, "PostScript": "%!PS-Adobe", "text with a NUL": "a\x00b", "bytes": "\x01\x02\x03", "7z": "7z\xbc\xaf\x27\x1c\x00\x04",
		"a damaged PDF": "%PDF-1.7\nrubbish", "a damaged archive": "PK\x03\x04rubbish", "a damaged photograph": plainPhoto()[:30],
		"a raw photograph": "MM\x00*\x00\x00\x00\x0aCR\x00\x00\x00\x00\x00\x00",
	} {
		all = append(all, example{name, file, "unchecked", "unchecked"})
	}
	return all
}

func pictureExamples() []example {
	extended := func(photo, piece string) string {
		return withSegment(photo, 0xe1, extendedXMPPrefix+strings.Repeat("0", 40)+piece)
	}
	iptc := encode("\x1c\x02\x50", uint16(4), "Ada ")
	return []example{
		{"a clean photograph", plainPhoto(), "", ""},
		{"a turned photograph", withEXIF(string(orientationOnly(6))), "", ""},
		{"a photograph", photo(51), inPhoto, ""},
		{"a photograph from the south", withEXIF(encode("MM\x00*", uint32(8), uint16(1), uint16(0x8825), uint16(4), uint32(1), uint32(26), uint32(0), uint16(2),
			uint16(1), uint16(2), uint32(2), "S\x00\x00\x00", uint16(2), uint16(5), uint32(3), uint32(56), uint32(0), []uint32{33, 1, 0, 1, 0, 1})), "location -33", ""},
		{"a photograph with no GPS fix", photo(0), "author Ada", ""},
		{"a camera's name", withEXIF(oneTag(0x0110, typeText, "Ada's phone")), "device", ""},
		{"a maker's notes", withEXIF(oneTag(tagMakerNote, 7, "Ada's camera")), "unchecked", ""},
		{"an unknown tag", withEXIF(oneTag(0xfe00, 7, "Ada's camera")), "unchecked", ""},
		{"bytes between tags", withEXIF(string(orientationOnly(1)) + "Ada"), "unchecked", ""},
		{"damaged EXIF", withEXIF("MM\x00*Ada!"), "unchecked", ""},
		{"XMP", withSegment(plainPhoto(), 0xe1, xmpPrefix+xmp), inXMP, ""},
		{"extended XMP", extended(extended(plainPhoto(), xmp[50:]), xmp[:50]), inXMP, ""},
		{"IPTC", withSegment(plainPhoto(), 0xed, photoshopPrefix+encode("8BIM\x04\x04\x00\x00", uint32(len(iptc)), iptc)), "author Ada", ""},
		{"a comment", withSegment(plainPhoto(), 0xfe, "Ada"), "detail", ""},
		{"an unknown segment", withSegment(plainPhoto(), 0xeb, "\xc5da"), "unchecked", ""},
		{"bytes between segments", plainPhoto()[:2] + "\xff\xfe\x00\x02Ada" + plainPhoto()[2:], "unchecked", ""},
		{"a second photograph after the first", plainPhoto() + photo(51), inPhoto + ", hidden", ""},
		{"a stock colour profile", withProfile("sRGB IEC61966-2.1"), "", ""},
		{"a monitor's colour profile", withProfile("Ada's monitor"), "device", ""},
		{"a clean PNG", drawing("sRGB", "\x00"), "", ""},
		{"a PNG's text", drawing("tEXt", "Author\x00Ada"), "author Ada", ""},
		{"a PNG's XMP", drawing("iTXt", "XML:com.adobe.xmp\x00\x00\x00\x00\x00"+xmp), inXMP, ""},
		{"a PNG's compressed text", drawing("zTXt", "Author\x00\x00"+deflated("Ada")), "author Ada", ""},
		{"a PNG's compressed international text", drawing("iTXt", "Author\x00\x01\x00en\x00\x00"+deflated("Ada")), "author Ada", ""},
		{"a PNG's EXIF", drawing("eXIf", position(51)), inPhoto, ""},
		{"a PNG's private chunk", drawing("prVt", "Ada"), "unchecked", ""},
		{"a PNG that was cropped in place", drawing("sRGB", "\x00") + "\x01Ada", "unchecked, hidden", ""},
		{"a clean GIF", animation(""), "", ""},
		{"a GIF's comment", animation("\x21\xfe\x03Ada\x00"), "detail", ""},
		{"WebP", riff("RIFF", "WEBP"+riff("VP8L", "pixels")+riff("EXIF", position(51))+riff("XMP ", xmp)), inPhoto + ", location Oslo", ""},
		{"TIFF", position(51), inPhoto, ""},
		{"HEIC", heic("Exif", "\x00\x00\x00\x00"+position(51)), inPhoto, ""},
		{"an unknown item in HEIC", heic("uri ", "Ada"), "unchecked", ""},
		{"a video after HEIC", heic("hvc1", "more") + boxed("mpvd", "Ada"), "unchecked", ""},
		{"JPEG 2000", boxed("jP  ", "\r\n\x87\n") + boxed("xml ", "Ada"), "unchecked", ""},
	}
}

func pdfExamples() []example {
	const picture, none = "/Resources<</XObject<</Thumb 4 0 R>>>>/Contents 5 0 R", "<<>>"
	draw := stream("", "/Thumb Do")
	return []example{
		{"a clean PDF", pdfFile("/Contents 4 0 R", "<</Author()>>", stream("", "0 0 m")), "", ""},
		{"its properties", pdfFile("", "<</Producer(Scanner)/Title(Ada)/ModDate(D:2020)>>"), "device, time, detail", ""},
		{"its author in UTF-16", pdfFile("", "<</Author<FEFF00C50073>>>"), "author Ås", ""},
		{"its author in another object", pdfFile("", "<</Author 4 0 R>>", "(Ada)"), "author Ada", ""},
		{"its XMP", pdfFile("/Metadata 4 0 R", none, stream("/Filter/FlateDecode", deflated(xmp))), inXMP, ""},
		{"a comment", pdfFile("/Annots[4 0 R]", none, "<</Subtype/Text/Rect[0 0 1 1]/T(Ada)/Contents(Ada said)>>"), "author Ada, hidden", ""},
		{"an inline annotation", pdfFile("/Annots[<</Subtype/Highlight/Rect[0 0 1 1]/T(Ada)>>]", none), "author Ada", ""},
		{"a form's field", pdfFile("/Annots[<</Subtype/Widget/Rect[0 0 1 1]/T(field)>>]", none), "", ""},
		{"a signature", pdfFile("/Annots[<</V<</ByteRange[0 1]/Name(Ada)>>>>]", none), "author Ada, author a digital signature", ""},
		{"a link to a file", pdfFile("/Annots[<</A<</URI(file:///home/Ada/a.pdf)>>>>]", none), "detail", ""},
		{"a photograph", pdfFile(picture, none, stream("/Subtype/Image/Filter/DCTDecode", photo(51)), draw), inPhoto, ""},
		{"a photograph behind chained filters", pdfFile(picture, none,
			stream("/Subtype/Image/Filter[/ASCIIHexDecode/FlateDecode/DCTDecode]", hex.EncodeToString([]byte(deflated(photo(51))))+">"), draw), inPhoto, ""},
		{"a photograph among the commands", pdfFile("/Contents 4 0 R", none, stream("", "BI /F /DCT ID x EI")), "unchecked", "unchecked"},
		{"an attachment", pdfFile("/AF[<</F(a.jpg)/EF<</F 4 0 R>>>>]", none, stream("", photo(51))), inPhoto + ", hidden", "hidden"},
		{"a program's own string", pdfFile("/PTEX.FileName(Ada)", none), "detail", ""},
		{"a program's own stream", pdfFile("/Private 4 0 R", none, stream("", "Ada")), "unchecked", ""},
		{"a deleted page", pdfFile("/Annots[<</Dest[4 0 R/Fit]>>]", none, "<</Type/Page/Contents 5 0 R>>", stream("", "(Ada) Tj")), "hidden", ""},
		{"an object at offset 0, as macOS writes", strings.NewReplacer("0 4\n", "0 5\n", "trailer", "0000000000 00000 n \ntrailer").Replace(pdfFile("", "<</Author(Ada)>>")), "author Ada", ""},
		{"an unlinked object", pdfFile("", none, stream("/Subtype/XML", xmp)), inXMP + ", hidden", ""},
		{"an author that an update removed", revised(pdfFile("", "<</Author(Ada)>>"), none), "author Ada, hidden", ""},
		{"bytes after its end", pdfFile("", none) + "Ada", "unchecked", ""},
		{"a redaction that was not applied", pdfFile("/Annots[<</Subtype/Redact/Rect[0 0 1 1]>>]", none), "hidden", "hidden"},
	}
}

func officeExamples() []example {
	const body, book, sheet = "word/document.xml", "xl/workbook.xml", "xl/worksheets/sheet1.xml"
	link := func(kind, target string) string {
		return `<r><Relationship Id="a" Type="x/` + kind + `" Target="` + target + `" TargetMode="External"/></r>`
	}
	open := func(parts ...string) string { return archive(append([]string{"mimetype", "text"}, parts...)...) }
	return []example{
		{"a clean Word file", word("docProps/core.xml", "<c><dc:creator/></c>", body, "<w:t>Ben</w:t>"), "", ""},
		{"its properties", word("docProps/core.xml", "<c><dc:creator>Ada</dc:creator><cp:lastModifiedBy>Ben</cp:lastModifiedBy></c>"), "author Ada, author Ben", ""},
		{"custom properties", word("docProps/custom.xml", `<p><property name="Owner"><vt:lpwstr>Ada</vt:lpwstr></property></p>`), "detail", ""},
		{"tracked changes", word(body, `<d><w:ins w:author="Ben"/><w:del w:author="Ben"><w:delText>Ada</w:delText></w:del></d>`), "author Ben, hidden", ""},
		{"hidden text", word(body, `<d><w:r><w:rPr><w:vanish/></w:rPr><w:t>Ada</w:t></w:r></d>`), "hidden", ""},
		{"comments", word("word/comments.xml", `<c><w:comment w:author="Ada"><w:t>Who?</w:t></w:comment></c>`), "author Ada, hidden", ""},
		{"pictures", word("word/media/image1.jpeg", photo(51)), inPhoto, ""},
		{"a picture's path", word(body, `<wp:docPr descr="C:\Users\Ada\My Pictures\a.jpg"/>`), "hidden, detail", "hidden"},
		{"a path with an apostrophe", word(body, `<wp:docPr descr="C:\Pay\O'Ada\a.jpg" title="/home/Ada"/>`), "hidden, detail", "hidden"},
		{"a path in a field", word(body, `<w:instrText>LINK "C:\\Users\\Ada"</w:instrText>`), "detail", ""},
		{"a cropped picture", word(body, `<a:srcRect l="9000"/>`), "hidden", "hidden"},
		{"a template's path", word("word/_rels/settings.xml.rels", link("attachedTemplate", "file:///C:/Users/Ada/a.dotx")), "detail", ""},
		{"a link to the web", word("word/_rels/document.xml.rels", link("hyperlink", "https://example.org/home/a")), "hidden", "hidden"},
		{"a workbook inside", word("word/embeddings/a.xlsx", word("docProps/core.xml", "<c><dc:creator>Ada</dc:creator></c>")), "author Ada", ""},
		{"another program's element", word(body, `<w:p xmlns:go="http://example.org/"><go:data user="Ada"/></w:p>`), "unchecked", ""},
		{"another program's attribute", word(body, `<w:p xmlns:go="http://example.org/" go:user="Ada"/>`), "detail", ""},
		{"words in an unknown element", word(body, `<w:novel>Ben</w:novel>`), "unchecked", "unchecked"},
		{"an unknown part", word("word/novel.xml", "<a/>"), "unchecked", "unchecked"},
		{"macros", word("word/vbaProject.bin", "\xd0\xcf\x11\xe0"), "unchecked", "unchecked"},
		{"nested without end", word(body, strings.Repeat("<a>", 5000)+strings.Repeat("</a>", 5000)), "unchecked", "unchecked"},
		{"a workbook's saved path", word(book, `<w><mc:AlternateContent><mc:Choice><x15ac:absPath url="C:\Users\Ada\"/></mc:Choice></mc:AlternateContent></w>`), "detail", ""},
		{"a linked workbook", word("xl/externalLinks/_rels/externalLink1.xml.rels", link("externalLinkPath", "https://example.org/Ada/a.xlsx")), "hidden, detail", "hidden"},
		{"a printer", word("xl/printerSettings/printerSettings1.bin", "Ada\x00"), "device", ""},
		{"a link within a sheet", word(sheet, `<s><hyperlink location="A1"/><f>A1/B1</f></s>`), "", ""},
		{"a hidden sheet", word(book, `<sheet name="Pay" state="hidden"/>`), "hidden", "hidden"},
		{"PowerPoint's commenters", word("ppt/commentAuthors.xml", `<l><p:cmAuthor name="Ada"/></l>`), "author Ada", ""},
		{"speaker's notes", word("ppt/notesSlides/notesSlide1.xml", "<n><a:t>Ada</a:t></n>"), "hidden", ""},
		{"OpenDocument's properties", open("meta.xml", "<m><office:meta><meta:initial-creator>Ada</meta:initial-creator></office:meta></m>"), "author Ada", ""},
		{"OpenDocument's comments", open("content.xml", "<c><office:annotation><dc:creator>Ada</dc:creator><p>Who?</p></office:annotation></c>"), "author Ada, hidden", ""},
		{"OpenDocument's printer", open("settings.xml", `<s><config-item name="PrinterName" type="string">Ada</config-item></s>`), "device", ""},
	}
}

func containerExamples() []example {
	nested := "text"
	for range maxNesting {
		nested = archive("a", nested)
	}
	const inMail = "author ben@example.org, " + inPhoto + ", detail"
	return []example{
		{"a clean archive", archive("a.txt", "text", "b/", ""), "", ""},
		{"an archive", archive("a.jpg", photo(51)), inPhoto, ""},
		{"an archive of something unknown", archive("a", "\x01", "b.jpg", photo(51)), inPhoto + ", unchecked", "unchecked"},
		{"an editor's lock in an archive", archive(".~lock.a.odt#", "Ada"), "hidden", ""},
		{"bytes after an archive", archive("a.txt", "text") + "Ada", "unchecked", ""},
		{"archives without end", nested, "unchecked", "unchecked"},
		{"a tarball", tarball("Ben", photo(51)), "author Ben, " + inPhoto, ""},
		{"mail", message(photo(51)), inMail, inMail},
		{"a mailbox", "From a Mon Jan 1 00:00:00 2001\n" + message("a") + "\nFrom b Mon Jan 1 00:00:00 2001\n" + message(photo(51)), inMail, inMail},
	}
}

func examples() []example {
	return slices.Concat(textExamples(), unreadExamples(), pictureExamples(), pdfExamples(), officeExamples(), containerExamples(), remnantExamples(), unshownExamples())
}

func clean(t *testing.T, file string) Cleaned {
	t.Helper()
	c, err := Clean(t.Context(), strings.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// unzipped returns a file, followed by its members if it is an archive.
func unzipped(file []byte) string {
	all := string(file)
	if archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file))); err == nil {
		for _, f := range archive.File {
			content, _ := fs.ReadFile(archive, f.Name)
			all += unzipped(content)
		}
	}
	return all
}

func TestExamine(t *testing.T) {
	for _, e := range examples() {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			c := clean(t, e.file)
			if summary(c.Found) != e.found || summary(c.Left) != e.left {
				t.Errorf("found %q and left %q, want %q and %q", c.Found, c.Left, e.found, e.left)
			}
			if found, err := Inspect(t.Context(), strings.NewReader(e.file), int64(len(e.file))); err != nil || !slices.Equal(found, c.Found) {
				t.Errorf("inspecting finds %q, %v", found, err)
			}
			if (c.Copy != nil) != (e.found != e.left) || strings.Contains(unzipped(c.Copy), "Ada") {
				t.Errorf("the copy is %q", unzipped(c.Copy))
			}
			if c.Copy != nil && !bytes.Equal(clean(t, e.file).Copy, c.Copy) {
				t.Error("a second copy has other bytes, so erasing the file would miss its public copy")
			}
		})
	}
}

func TestACleanedPhotographKeepsItsPixelsAndItsOrientation(t *testing.T) {
	turned := withEXIF(string(orientationOnly(6)))
	if got := clean(t, withSegment(turned, 0xe1, xmpPrefix+xmp)+"video").Copy; string(got) != turned {
		t.Errorf("got %q, want %q", got, turned)
	}
}

func TestACleanedOfficeFileRefersToNothingThatIsGone(t *testing.T) {
	got := unzipped(clean(t, archive(
		contentTypes, `<Types><Override PartName="/word/comments.xml"/><Override PartName="/word/document.xml"/></Types>`,
		"word/_rels/document.xml.rels", `<r><Relationship Id="a" Target="comments.xml"/><Relationship Id="b" Target="printerSettings/1.bin"/></r>`,
		"word/comments.xml", `<w:comment w:author="Ada"/>`,
		"word/document.xml", `<w:p w:rsidR="1" a='&lt;'><w:commentReference/><w:ins w:author="Ada"><w:t> new &amp; </w:t></w:ins><w:del><w:t>old</w:t></w:del>`+
			`<a:moveTo/><w:printerSettings r:id="b"/></w:p>`,
	)).Copy)
	if want := `<Types><Override PartName="/word/document.xml"/></Types><r></r><w:p a="&lt;"><w:t> new &amp; </w:t><a:moveTo/></w:p>`; !strings.HasSuffix(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAHugeFileIsReportedAsUnchecked(t *testing.T) {
	found, err := Inspect(t.Context(), strings.NewReader("text"), maxFile+1)
	if err != nil || summary(found) != "unchecked" {
		t.Errorf("found %q, %v", found, err)
	}
}

func TestAFileThatUnpacksToTooMuchIsReportedAsUnchecked(t *testing.T) {
	x := &examination{found: map[Kind][]Finding{}, room: 1000}
	part{examination: x}.read([]byte(archive("a", strings.Repeat("a", 600), "b", strings.Repeat("b", 600))))
	if got := x.found[Unchecked]; len(got) != 1 || got[0].Value != string(errTooLarge) {
		t.Errorf("found %q", got)
	}
}

func TestAFailureToReadIsNotACleanFile(t *testing.T) {
	broken := errors.New("the disk failed")
	if _, err := Clean(t.Context(), io.MultiReader(strings.NewReader("text"), iotest.ErrReader(broken)), 100); !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
}

func TestADamagedFileIsDescribedInOurOwnWords(t *testing.T) {
	for _, file := range []string{"%PDF-1.7\nrubbish", "PK\x03\x04rubbish", plainPhoto()[:30]} {
		if found := clean(t, file).Found; len(found) != 1 || found[0].Value != string(errDamaged) {
			t.Errorf("%q: found %q", file, found)
		}
	}
}

func TestANameIsListedHoweverManyDetailsComeFirst(t *testing.T) {
	file := photo(51)
	for i := range 2 * maxFindings {
		file = withSegment(file, 0xfe, "\x1b[2J"+strings.Repeat("a", i))
	}
	if found := clean(t, file).Found; summary(found) != inPhoto+", detail" || len(found) != maxFindings+1 || strings.Contains(found[2].Value, "\x1b") {
		t.Errorf("found %q", found)
	}
}

func FuzzExamine(f *testing.F) {
	for _, e := range examples() {
		f.Add([]byte(e.file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		original := bytes.Clone(file)
		all, _ := examine(file, true)
		for i, found := range all {
			if i > maxFindings || found.Value == "" || len([]rune(found.Value)) > maxValue {
				t.Fatalf("finding %d is %q", i, found)
			}
		}
		if !bytes.Equal(file, original) {
			t.Fatal("the original was changed")
		}
	})
}
