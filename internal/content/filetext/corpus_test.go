//go:build reference

package filetext

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline/internal/content/picture"
)

// workshop is a directory in which real programs make files.
type workshop struct {
	*testing.T
	dir string
}

func (w workshop) run(program string, args ...string) {
	cmd := exec.CommandContext(w.Context(), program, args...)
	cmd.Dir = w.dir
	if out, err := cmd.CombinedOutput(); err != nil {
		w.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
}

func (w workshop) convert(name string, formats ...string) {
	for _, to := range formats {
		w.run("soffice", "-env:UserInstallation=file://"+filepath.Join(w.dir, "profile"), "--headless", "--convert-to", to, name)
	}
}

func (w workshop) save(name, content string) {
	if err := os.WriteFile(filepath.Join(w.dir, name), []byte(content), 0o600); err != nil {
		w.Fatal(err)
	}
}

func (w workshop) saveFlat(name, kind, body string) {
	w.save(name, strings.NewReplacer("KIND", kind, "BODY", body).Replace(flatFile))
}

func (w workshop) load(name string) []byte {
	file, err := os.ReadFile(filepath.Join(w.dir, name))
	if err != nil {
		w.Fatal(err)
	}
	return file
}

func TestPlantedWordsAgainstLibreOffice(t *testing.T) {
	const link = `<text:a xmlns:xlink="http://www.w3.org/1999/xlink" xlink:href="https://example.org/addressed">clerk</text:a>`
	const changed = `<text:changed-region text:id="%[1]s"><text:deletion><office:change-info xmlns:dc="http://purl.org/dc/elements/1.1/"><dc:creator>%[1]s</dc:creator>` +
		`<dc:date>2024-03-01T10:00:00</dc:date></office:change-info><text:p>%[2]s</text:p></text:deletion></text:changed-region>`
	w := workshop{t, t.TempDir()}
	w.saveFlat("story.fodt", "text", `<text:tracked-changes>`+fmt.Sprintf(changed, "a", "Grunn")+fmt.Sprintf(changed, "b", "vik")+`</text:tracked-changes>`+story+
		`<text:p>Lind<office:annotation><text:p>Inside</text:p></office:annotation>qvist met Соколова and a `+link+`.</text:p>`+
		`<text:p>To <text:change text:change-id="a"/><text:change text:change-id="b"/>, alone.</text:p>`+
		`<text:p><draw:frame svg:width="5cm" svg:height="2cm"><draw:text-box><text:p>Boxed</text:p></draw:text-box></draw:frame></text:p>`)
	w.convert("story.fodt", "docx", "odt", "rtf", "png")
	w.saveFlat("scan.fodt", "text", `<text:p>`+strings.Repeat("High tide. ", 60)+`<draw:frame text:anchor-type="as-char" svg:width="8cm" svg:height="8cm"><draw:image><office:binary-data>`+
		inBase64(string(w.load("story.png")))+`</office:binary-data></draw:image></draw:frame></text:p>`)
	w.convert("scan.fodt", "docx", "odt", "rtf", "pdf")
	w.saveFlat("ledger.fods", "spreadsheet", `<table:table><table:table-row><table:table-cell office:value-type="float" office:value="4571736012345670"/>`+
		`<table:table-cell office:value-type="percentage" office:value="0.123456"/><table:table-cell><text:p>`+link+`</text:p></table:table-cell></table:table-row></table:table>`)
	w.convert("ledger.fods", "xlsx", "ods")
	cases := map[string]planted{}
	for names, c := range map[string]planted{
		"story.docx story.odt story.rtf":       {phrases: "Łódź|Tromsø|Footnoted|Commented|Inside|Lindqvist met Соколова|addressed|Grunnvik|Boxed"},
		"scan.docx scan.odt scan.rtf scan.pdf": {phrases: "High tide", gap: NoText},
		"ledger.xlsx ledger.ods":               {phrases: "4571736012345670|0.123456|addressed"},
	} {
		for name := range strings.FieldsSeq(names) {
			cases[name] = planted{string(w.load(name)), c.phrases, c.gap}
		}
	}
	checkPlanted(t, cases)
}

// Which letters a page gives for these scripts depends on the fonts, so it must be counted whatever it gives.
func TestPlantedWordsAgainstChromium(t *testing.T) {
	w := workshop{t, t.TempDir()}
	cases := map[string]planted{
		"Latin":  {`<title>Titled</title><ul><li>The office in Tromsø paid a <a href="https://example.org/addressed">clerk</a>`, "Titled|office in Tromsø|addressed", ""},
		"Arabic": {"<p dir=rtl>عقد السلام مع سالم", "", Encoding},
		"Hindi":  {"किशोर शर्मा", "", Encoding},
		"Thai":   {"ท่าเรือ น้ำมัน", "", Encoding},
	}
	for name, c := range cases {
		w.save("page.html", "<meta charset=utf-8>Paid"+c.file)
		w.run("chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND", "--user-data-dir=profile",
			"--no-pdf-header-footer", "--print-to-pdf="+name+".pdf", "file://"+filepath.Join(w.dir, "page.html"))
		cases[name] = planted{string(w.load(name + ".pdf")), c.phrases, c.gap}
	}
	checkPlanted(t, cases)
}

func TestTurnedPagesAndTIFFsAgainstRealPrograms(t *testing.T) {
	const sentence = "The port paid for the crane twice"
	w := workshop{t, t.TempDir()}
	w.saveFlat("page.fodt", "text", "<text:p>"+sentence+"</text:p>")
	w.convert("page.fodt", "pdf")
	w.run("qpdf", "--empty", "--pages", "page.pdf", "1,1,1,1", "--", "--rotate=90:2", "--rotate=180:3", "--rotate=270:4", "turned.pdf")
	w.run("pdftoppm", "-tiff", "turned.pdf", "side")
	w.run("pdftoppm", "-jpeg", "turned.pdf", "side")
	w.convert("side-3.jpg", "pdf")
	w.run("tiffcp", "-c", "jpeg", "-r", "64", "side-1.tif", "side-2.tif", "side-3.tif", "side-4.tif", "all.tif")
	times := func(file []byte) int {
		text, err := Scanner("eng").Complete(t.Context(), Text{Gap: NoText}, file)
		if err != nil || text.Gap != Scanned {
			t.Errorf("the gap is %q: %v", text.Gap, err)
		}
		return strings.Count(text.Words, sentence)
	}
	for name, pages := range map[string]int{"all.tif": 4, "side-4.jpg": 1, "side-3.pdf": 1} {
		if got := times(w.load(name)); got != pages {
			t.Errorf("%d of the %d pages of %s are read", got, pages, name)
		}
	}
	for _, compression := range []string{"jpeg", "jpeg:r", "lzw", "zip", "packbits"} {
		w.run("tiffcp", "-c", compression, "-r", "64", "side-1.tif", "one.tif")
		if drawn, err := picture.Draw(t.Context(), bytes.NewReader(w.load("one.tif")), 0); err != nil || len(drawn.JPEGs) != 1 || times(drawn.JPEGs[0]) != 1 {
			t.Errorf("a page in %s is not drawn so that it can be read: %v", compression, err)
		}
	}
}
