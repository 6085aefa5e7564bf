//go:build reference

package blackout

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheCopyAgainstPopplerAndTesseract(t *testing.T) {
	dir := t.TempDir()
	run := func(script string) string {
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "OMP_THREAD_LIMIT=1")
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%s: %v\n%s", script, err, out)
		}
		return strings.ToLower(string(out))
	}
	save := func(name string, file []byte) {
		if err := os.WriteFile(filepath.Join(dir, name), file, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	commands := line("0 0 0", 640, "The harbour board paid the invoice twice.") + line("0 0 0", 620, "The clerk Jan Novak signed the order,") +
		line("0 0 0", 600, "and wrote from jnovak@port.example in May.")
	save("text.pdf", order(testPage{commands, ""}, testPage{commands, "/Rotate 90"}, testPage{commands, "/Rotate 180/CropBox[150 500 550 700]"}, testPage{commands, "/Rotate 270"}))
	run(`pdftoppm -r 150 -tiff text.pdf side 2>/dev/null; tiffcp -c zip side-*.tif scan.tif; tiff2pdf -j -a Novak -o scan.pdf scan.tif
		pdftoppm -r 120 -f 1 -l 1 -jpeg -singlefile text.pdf photo 2>/dev/null`)

	for name, pages := range map[string]int{"text.pdf": 4, "scan.pdf": 4, "scan.tif": 4, "photo.jpg": 1} {
		file, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		found, err := Find(t.Context(), file, []Name{NewName("Novak")}, "eng")
		if err != nil || len(found.Unread) > 0 {
			t.Fatalf("%s: found %+v: %v", name, found, err)
		}
		redacted, err := Make(t.Context(), file, boxesOf(found))
		if err != nil {
			t.Fatal(err)
		}
		save("copy.pdf", redacted)
		if text := run("qpdf --check copy.pdf >/dev/null; pdftotext copy.pdf -"); strings.TrimSpace(text) != "" {
			t.Errorf("the copy of %s has the text %q", name, text)
		}
		if all := run("qpdf --qdf copy.pdf -; pdfinfo -meta copy.pdf; pdfdetach -list copy.pdf"); strings.Contains(all, "novak") || bytes.Contains(redacted, []byte("Novak")) {
			t.Errorf("the bytes of the copy of %s have the name", name)
		}
		read := run(`rm -f seen-*; qpdf --empty --pages copy.pdf -- --rotate=180 over.pdf
			for file in copy over; do pdftoppm -r 150 -gray -png $file.pdf seen-$file; done
			for page in seen-*; do tesseract $page stdout 2>/dev/null; done`)
		if strings.Contains(read, "novak") || strings.Count(read, "paid the invoice twice") < pages {
			t.Errorf("in the copy of %s, Tesseract reads %s", name, read)
		}
	}
}

func TestASlantedNameAgainstTesseract(t *testing.T) {
	body := line("0 0 0", 700, "The harbour board paid the invoice twice.") + line("0 0 0", 680, "The mayor declined to comment on the order.")
	signed := line("0 0 0", 560, "This was signed by") + "0.6 0 0 rg BT /F 14 Tf 330 560 Td (Novak) Tj ET "
	turn := func(degrees float64) string {
		sin, cos := math.Sincos(degrees * math.Pi / 180)
		return fmt.Sprintf("%f %f %f %f 306 396 cm 1 0 0 1 -306 -560 cm ", cos, sin, -sin, cos)
	}
	scan, err := Make(t.Context(), order(testPage{turn(12) + body + signed, ""}, testPage{body + turn(-25) + signed, ""}, testPage{body + turn(160) + signed, ""}), nil)
	if err != nil {
		t.Fatal(err)
	}
	found, err := Find(t.Context(), scan, []Name{NewName("Novak")}, "eng")
	if err != nil || len(found.Unread) > 0 {
		t.Fatalf("found %+v: %v", found, err)
	}
	redacted, err := Make(t.Context(), scan, boxesOf(found))
	if err != nil {
		t.Fatal(err)
	}
	before := picturesOf(t, scan)
	for i, page := range picturesOf(t, redacted) {
		if had, has := countPixels(before[i], page.Bounds(), isRed), countPixels(page, page.Bounds(), isRed); had == 0 || has > 0 {
			t.Errorf("page %d has %d of the name's %d pixels", i+1, has, had)
		}
	}
}
