//go:build reference

package filetext

import (
	"bytes"
	"errors"
	"image/jpeg"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline/internal/content/pdf"
)

const (
	flatFile = `<?xml version="1.0"?><office:document xmlns:office="urn:oasis:names:tc:opendocument:xmlns:office:1.0"
 xmlns:text="urn:oasis:names:tc:opendocument:xmlns:text:1.0" xmlns:table="urn:oasis:names:tc:opendocument:xmlns:table:1.0"
 xmlns:draw="urn:oasis:names:tc:opendocument:xmlns:drawing:1.0" xmlns:svg="urn:oasis:names:tc:opendocument:xmlns:svg-compatible:1.0"
 office:version="1.2" office:mimetype="application/vnd.oasis.opendocument.KIND"><office:body><office:KIND>BODY</office:KIND></office:body></office:document>`
	story = `<text:p>The Łódź office paid Tromsø<text:note text:note-class="footnote"><text:note-citation>1</text:note-citation>
<text:note-body><text:p>Footnoted invoice</text:p></text:note-body></text:note> twice.<office:annotation><text:p>Commented doubt</text:p></office:annotation></text:p>`
	ledger = `<table:table table:name="Payments"><table:table-row><table:table-cell office:value-type="string"><office:annotation><text:p>Commented doubt</text:p></office:annotation>
<text:p>Tromsø</text:p></table:table-cell><table:table-cell office:value-type="float" office:value="48213"><text:p>48213</text:p></table:table-cell></table:table-row></table:table>`
	slides = `<draw:page><draw:frame svg:width="10cm" svg:height="3cm"><draw:text-box><text:p>Slide on Tromsø</text:p></draw:text-box></draw:frame></draw:page>`
)

func TestWordsAgainstFilesOfRealPrograms(t *testing.T) {
	w := workshop{t, t.TempDir()}
	run, convert, load := w.run, w.convert, w.load
	for _, source := range [][]string{
		{"story.fodt", "text", story, "docx", "odt", "pdf", "doc", "png", "txt:Text (encoded):UNICODE"},
		{"ledger.fods", "spreadsheet", ledger, "xlsx", "ods"},
		{"slides.fodp", "presentation", slides, "pptx", "odp"},
	} {
		w.saveFlat(source[0], source[1], source[2])
		convert(source[0], source[3:]...)
	}
	run("cp", "story.png", "scan.png")
	convert("scan.png", "pdf")
	run("qpdf", "--empty", "--pages", "story.pdf", "scan.pdf", "--", "mixed.pdf")
	run("qpdf", "--encrypt", "secret", "secret", "256", "--", "story.pdf", "locked.pdf")
	run("qpdf", "--object-streams=generate", "--encrypt", "", "owner", "256", "--extract=n", "--", "story.pdf", "restricted.pdf")
	run("pdftocairo", "-pdf", "story.pdf", "cairo.pdf")
	run("tar", "czf", "all.tar.gz", "story.pdf", "ledger.xlsx")
	run("dd", "if=story.pdf", "of=cut.pdf", "bs=200", "count=1")

	const sentence = "The Łódź office paid Tromsø"
	cases := []struct {
		name  string
		gap   Gap
		part  string
		words []string
	}{
		{name: "story.docx", words: []string{sentence, "Footnoted invoice", "Commented doubt"}},
		{name: "story.odt", words: []string{sentence + " ", "Footnoted invoice", "Commented doubt"}},
		{name: "story.pdf", words: []string{sentence, "Footnoted invoice"}},
		{name: "restricted.pdf", words: []string{sentence}},
		{name: "cairo.pdf", words: []string{sentence}},
		{name: "story.txt", words: []string{sentence}},
		{name: "ledger.xlsx", words: []string{"Payments", "Tromsø", "48213", "Commented doubt"}},
		{name: "ledger.ods", words: []string{"Tromsø", "48213", "Commented doubt"}},
		{name: "slides.pptx", words: []string{"Slide on Tromsø"}},
		{name: "slides.odp", words: []string{"Slide on Tromsø"}},
		{name: "all.tar.gz", words: []string{sentence, "48213"}},
		{name: "mixed.pdf", gap: NoText, part: "page 2", words: []string{sentence}},
		{name: "locked.pdf", gap: Password},
		{name: "cut.pdf", gap: Damaged},
		{name: "story.doc", gap: UnknownType},
	}
	var files [][]byte
	for _, c := range cases {
		files = append(files, load(c.name))
	}
	var texts []Text
	for len(texts) < len(files) {
		more, err := Extract(t.Context(), files[len(texts):]...)
		if err != nil {
			t.Fatal(err)
		}
		texts = append(texts, more...)
	}
	for i, c := range cases {
		if got := texts[i]; got.Gap != c.gap || got.Part != c.part {
			t.Errorf("%s gave %+v", c.name, got)
		}
		for _, words := range c.words {
			if !strings.Contains(texts[i].Words, words) {
				t.Errorf("%s lacks %q: %q", c.name, words, texts[i].Words)
			}
		}
	}

	drawing, err := pdf.Draw(t.Context(), bytes.NewReader(load("mixed.pdf")), 1)
	if err != nil || drawing.Total != 2 || len(drawing.Pages) != 1 {
		t.Fatalf("drew %d of %d pages: %v", len(drawing.Pages), drawing.Total, err)
	}
	if size, err := jpeg.DecodeConfig(bytes.NewReader(drawing.Pages[0].JPEG)); err != nil || size.Width < 1000 {
		t.Errorf("the picture is %d wide: %v", size.Width, err)
	}
	if _, err := pdf.Draw(t.Context(), bytes.NewReader(load("locked.pdf")), 0); !errors.Is(err, pdf.ErrPassword) {
		t.Errorf("drawing a locked file: %v", err)
	}
}

func TestViewsAgainstFilesOfLibreOffice(t *testing.T) {
	dir := t.TempDir()
	const page = "<html><body><p>It is <s>not</s> 10<sup>2</sup> tons.</p><table><tr><td>7</td><td></td><td>8</td></tr></table>"
	if err := os.WriteFile(filepath.Join(dir, "fee.html"), []byte(page), 0o600); err != nil {
		t.Fatal(err)
	}
	for extension, filter := range map[string]string{"docx": "MS Word 2007 XML", "odt": "writer8", "rtf": "Rich Text Format"} {
		convert := exec.CommandContext(t.Context(), "soffice", "-env:UserInstallation=file://"+filepath.Join(dir, "profile"), "--headless", "--convert-to", extension+":"+filter, "fee.html")
		convert.Dir = dir
		out, failure := convert.CombinedOutput()
		file, err := os.ReadFile(filepath.Join(dir, "fee."+extension))
		if err != nil {
			t.Fatal(err, failure, string(out))
		}
		if got := seen(t, "fee."+extension, string(file)); !strings.Contains(got, "It is {del not} 10² tons.") || !strings.Contains(got, "7 |  | 8") {
			t.Errorf("%s is shown as %q", extension, got)
		}
	}
}
