package qr_test

import (
	"bytes"
	"image/png"
	"strings"
	"testing"

	goqr "github.com/piglig/go-qr"

	"harborline/internal/base/qr"
)

func TestAnInvitationFitsATerminalAndMatchesItsImage(t *testing.T) {
	link := "hlinvite1" + strings.Repeat("abc234", 100)
	lines, err := qr.Lines(link)
	if err != nil {
		t.Fatal(err)
	}
	file, err := qr.PNG(link)
	if err != nil {
		t.Fatal(err)
	}
	image, err := png.Decode(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	if text, err := goqr.Decode(image); err != nil || !strings.EqualFold(text, link) {
		t.Errorf("the image reads as %q, %v", text, err)
	}
	width := len([]rune(lines[0]))
	if width > 80 {
		t.Errorf("the code is %d columns wide", width)
	}
	module := image.Bounds().Dx() / width
	for y, line := range lines {
		for x, r := range []rune(line) {
			if light, _, _, _ := image.At(x*module, 2*y*module).RGBA(); (light == 0) != (r == '█' || r == '▀') {
				t.Fatalf("the two differ in column %d of line %d", x, y)
			}
		}
	}
	if _, err := qr.PNG(strings.Repeat("a", 5000)); err == nil {
		t.Error("5,000 letters fit in a code")
	}
}
