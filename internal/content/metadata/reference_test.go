//go:build reference

package metadata

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"text/template"

	tiffcodec "golang.org/x/image/tiff"
)

// These tests hold the readers to other programs: exiftool writes and finds
// metadata, and Go's decoders, libheif, libwebp, poppler and LibreOffice draw the files. See .ci/metadata.

const secret = "Zebedee"

// bench is a folder in which programs are run.
type bench struct {
	*testing.T
	dir string
}

func newBench(t *testing.T) bench {
	t.Parallel()
	b := bench{t, t.TempDir()}
	b.draw("plain.jpg", encoders["jpg"])
	return b
}

var encoders = map[string]func(io.Writer, image.Image) error{
	"jpg":  func(w io.Writer, m image.Image) error { return jpeg.Encode(w, m, nil) },
	"gif":  func(w io.Writer, m image.Image) error { return gif.Encode(w, m, nil) },
	"tiff": func(w io.Writer, m image.Image) error { return tiffcodec.Encode(w, m, nil) },
	"png":  png.Encode,
}

func (b bench) draw(name string, encode func(io.Writer, image.Image) error) {
	picture := image.NewRGBA(image.Rect(0, 0, 128, 96))
	for i := range 128 * 96 {
		picture.Set(i%128, i/128, color.RGBA{uint8(i), uint8(i / 64), 90, 255})
	}
	var file bytes.Buffer
	_ = encode(&file, picture)
	b.write(name, file.String())
}

func (b bench) run(program string, args ...string) string {
	b.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(b.Context(), program, args...)
	cmd.Dir, cmd.Stderr = b.dir, &stderr
	out, err := cmd.Output()
	if err != nil {
		b.Fatalf("%s %q: %v\n%s%s", program, args, err, out, &stderr)
	}
	return string(out)
}

func (b bench) read(name string) string {
	b.Helper()
	content, err := os.ReadFile(filepath.Join(b.dir, name))
	if err != nil {
		b.Fatal(err)
	}
	return string(content)
}

func (b bench) write(name, content string) {
	b.Helper()
	if err := os.WriteFile(filepath.Join(b.dir, name), []byte(content), 0o600); err != nil {
		b.Fatal(err)
	}
}

func (b bench) tag(name string, tags ...string) {
	b.Helper()
	b.run("exiftool", append(tags, "-m", "-overwrite_original", name)...)
}

// secrets returns the tags in which exiftool finds the secret or a position.
func (b bench) secrets(name string) (tags []string) {
	b.Helper()
	var files []map[string]any
	if err := json.Unmarshal([]byte(b.run("exiftool", "-json", "-a", "-u", "-ee", "-G1", name)), &files); err != nil {
		b.Fatal(err)
	}
	for tag, value := range files[0] {
		if text, _ := json.Marshal(value); strings.Contains(string(text), secret) || strings.Contains(tag, "GPS") || strings.Contains(tag, "Thumbnail") {
			tags = append(tags, tag)
		}
	}
	return tags
}

// cleanCopy checks that what exiftool finds in a file is reported and is not in the copy, and returns the copy's name.
func (b bench) cleanCopy(name string, left ...Finding) string {
	b.Helper()
	c := clean(b.T, b.read(name))
	if len(b.secrets(name)) == 0 {
		b.Fatalf("exiftool finds nothing in %s", name)
	} else if c.Copy == nil || !slices.Equal(c.Left, left) {
		b.Fatalf("%s: found %q, left %q", name, c.Found, c.Left)
	}
	b.write("clean-"+name, string(c.Copy))
	if left := b.secrets("clean-" + name); len(left) > 0 || strings.Contains(strings.ReplaceAll(unzipped(c.Copy), "\x00", ""), secret) {
		b.Errorf("the copy of %s still has the secret; exiftool finds %q", name, left)
	}
	return "clean-" + name
}

var photoTags = []string{
	"-EXIF:Artist=" + secret, "-EXIF:UserComment=" + secret, "-EXIF:XPAuthor=" + secret, "-EXIF:SerialNumber=" + secret, "-EXIF:ImageUniqueID=" + secret,
	"-EXIF:GPSLatitude=48.1", "-XMP:PersonInImage=" + secret, "-XMP:CreatorWorkEmail=" + secret, "-XMP:RawFileName=" + secret, "-XMP:GPSLongitude=11.5",
	"-XMP:Description=" + strings.Repeat("long ", 15_000) + secret, "-IPTC:By-line=" + secret, "-IPTC:SpecialInstructions=" + secret,
	"-Comment=" + secret, "-ThumbnailImage<=plain.jpg",
}

func TestPicturesAgainstExiftool(t *testing.T) {
	for _, kind := range []string{"jpg", "png", "gif", "tiff", "webp", "heic", "avif"} {
		t.Run(kind, func(t *testing.T) {
			b, name := newBench(t), "photo."+kind
			draw := func(name string) string {
				picture, _, err := image.Decode(strings.NewReader(b.read(name)))
				if err != nil {
					t.Fatal(err)
				}
				return fmt.Sprint(picture, b.run("exiftool", "-s3", "-EXIF:Orientation", name))
			}
			switch kind {
			case "heic", "avif":
				b.run("heif-enc", slices.Concat(map[string][]string{"avif": {"--avif"}}[kind], []string{"--thumb", "64", "-o", name, "plain.jpg"})...)
				draw = func(name string) string {
					b.run("heif-convert", name, "drawn.y4m")
					return b.read("drawn.y4m")
				}
			case "webp":
				b.run("cwebp", "-o", name, "plain.jpg")
				draw = func(name string) string { return b.run("dwebp", name, "-pam", "-o", "-") }
			default:
				b.draw(name, encoders[kind])
			}
			b.tag(name, append([]string{"-Orientation#=6"}, photoTags...)...)
			if draw(name) != draw(b.cleanCopy(name)) {
				t.Error("the copy looks different")
			}

			// Each tag must be reported even when it is the only one.
			bare := b.read("clean-" + name)
			for _, tag := range photoTags {
				b.write(name, bare)
				if b.tag(name, tag, "-XMP:XMPToolkit="); len(b.secrets(name)) > 0 && len(clean(t, b.read(name)).Found) == 0 {
					t.Errorf("%.40s is missed", tag)
				}
			}
		})
	}
}

// office has LibreOffice convert a file, and returns the new one's name.
func (b bench) office(name, format string) string {
	b.Helper()
	b.run("soffice", "-env:UserInstallation=file://"+filepath.Join(b.dir, "profile"), "--headless", "--convert-to", format, name)
	extension, _, _ := strings.Cut(format, ":")
	return strings.TrimSuffix(name, filepath.Ext(name)) + "." + extension
}

// document writes a flat OpenDocument file with properties, a comment or notes, and a tagged photograph.
func (b bench) document(name, kind string, tracked bool) string {
	b.Helper()
	b.tag("plain.jpg", "-Artist="+secret, "-GPSLatitude=48.1")
	var file strings.Builder
	values := map[string]any{"Type": kind, "Secret": secret, "Tracked": tracked, "Photo": inBase64(b.read("plain.jpg"))}
	if err := template.Must(template.ParseFiles("testdata/document.xml")).Execute(&file, values); err != nil {
		b.Fatal(err)
	}
	b.write(name, file.String())
	return name
}

func pdfExport(options map[string]bool) string {
	typed := map[string]any{}
	for name, value := range options {
		typed[name] = map[string]string{"type": "boolean", "value": fmt.Sprint(value)}
	}
	text, _ := json.Marshal(typed)
	return "pdf:writer_pdf_Export:" + string(text)
}

// plainPDF leaves out the icons of comments, which a cleaned copy does not have.
var plainPDF = pdfExport(map[string]bool{"ExportNotes": false})

func (b bench) pages(pdf string) string { return b.run("pdftoppm", "-r", "60", pdf) }

func TestOfficeFilesAgainstLibreOffice(t *testing.T) {
	for format, kind := range map[string]string{
		"odt": "text", "docx": "text", "ods": "spreadsheet", "xlsx": "spreadsheet", "odp": "presentation", "pptx": "presentation",
	} {
		t.Run(format, func(t *testing.T) {
			b := newBench(t)
			name := b.office(b.document("story.fod"+kind[:1], kind, false), format)
			if b.pages(b.office(name, plainPDF)) != b.pages(b.office(b.cleanCopy(name), plainPDF)) {
				t.Error("the copy looks different")
			}
			if kind == "text" {
				tracked := b.cleanCopy(b.office(b.document("tracked.fodt", kind, true), format))
				if b.pages(b.office(tracked, plainPDF)) != b.pages("story.pdf") {
					t.Error("the copy does not look as if the changes had been accepted")
				}
			}
		})
	}
}

func TestPDFsAgainstPoppler(t *testing.T) {
	b := newBench(t)
	b.office(b.document("story.fodt", "text", false), pdfExport(map[string]bool{"UseTaggedPDF": true, "IsAddStream": true, "ExportNotes": true}))
	want := b.pages(b.office(b.document("uncommented.fodt", "text", false), plainPDF))
	b.run("qpdf", "story.pdf", "--linearize", "--object-streams=generate", "packed.pdf")
	b.run("qpdf", "story.pdf", "--encrypt", "", "owner", "256", "--", "restricted.pdf")
	b.run("qpdf", "story.pdf", "--add-attachment", "plain.jpg", "--", "attached.pdf")
	b.write("updated.pdf", b.read("packed.pdf"))
	b.tag("updated.pdf", "-Author=", "-XMP:Creator="+secret)
	for _, name := range []string{"story.pdf", "packed.pdf", "restricted.pdf", "attached.pdf", "updated.pdf"} {
		cleaned := b.cleanCopy(name, map[string][]Finding{"attached.pdf": {{Hidden, "the file", attachedFile}}}[name]...)
		b.run("qpdf", "--check", cleaned)
		if strings.Contains(b.run("qpdf", "--qdf", "--preserve-unreferenced", cleaned, "-"), secret) {
			t.Errorf("the copy of %s has the secret in a stream", name)
		}
		if b.pages(cleaned) != want || b.run("pdftotext", name, "-") != b.run("pdftotext", cleaned, "-") {
			t.Errorf("the copy of %s looks different", name)
		}
	}

	// Another program's way of laying out a clean file is no cause for a warning.
	b.run("qpdf", "clean-story.pdf", "--linearize", "--object-streams=generate", "repacked.pdf")
	if found := clean(t, b.read("repacked.pdf")).Found; len(found) > 0 {
		t.Errorf("found %q", found)
	}
}

func TestHiddenNamesAgainstLibreOffice(t *testing.T) {
	b := newBench(t)
	for place, markup := range map[string]string{
		"nowhere": "<b>" + secret + `</b> <img src="plain.jpg">`,
		"black":   `<span style="color:#222222;background:#000000">` + secret + "</span>",
		"red":     `<span style="color:#ff0000;background:#ff0000">` + secret + "</span>",
		"link":    `<a href="sip:` + secret + `@example.org">a clerk</a>`,
	} {
		b.write(place+".html", "<html><body><h1>The port</h1><p>It came from "+markup)
		for _, format := range []string{"docx:MS Word 2007 XML", "odt:writer8", plainPDF} {
			file := b.read(b.office(place+".html", format))
			asked := clean(t, file).Left
			if format == plainPDF {
				asked = append(asked, unseenIn([]byte(file))...)
			}
			if strings.Contains(fmt.Sprint(asked), secret) == (place == "nowhere") || place == "nowhere" && format == plainPDF && len(asked) > 0 {
				t.Errorf("hidden %s in %.4s: asked about %q", place, format, asked)
			}
		}
	}
}
