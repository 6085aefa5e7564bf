// Package qr draws links as QR codes.
package qr

import (
	"cmp"
	"fmt"
	"strings"

	goqr "github.com/piglig/go-qr"
)

const (
	// pixelsPerModule makes an image that a phone can read from a screen.
	pixelsPerModule = 8
	// margin is the blank border that readers need, in modules.
	margin = 4
)

// encode uses capitals, which take a third less room. Links ignore case.
func encode(link string) (*goqr.QrCode, error) {
	at := strings.LastIndex(link, "#") + 1 // That sign is not among the compact ones.
	address, err := goqr.MakeSegments(link[:at])
	rest, other := goqr.MakeSegments(strings.ToUpper(link[at:]))
	code, last := goqr.EncodeStandardSegments(append(address, rest...), goqr.Low)
	err = cmp.Or(err, other, last)
	if err != nil {
		return nil, fmt.Errorf("drawing a QR code: %w", err)
	}
	return code, nil
}

// PNG returns a link's code as an image.
func PNG(link string) ([]byte, error) {
	code, err := encode(link)
	if err != nil {
		return nil, err
	}
	return code.ToPNGBytes(goqr.NewQrCodeImgConfig(pixelsPerModule, margin))
}

// Lines returns a link's code as block characters, to be shown dark on light. Each line has two rows of modules.
func Lines(link string) (lines []string, _ error) {
	code, err := encode(link)
	if err != nil {
		return nil, err
	}
	blocks := map[[2]bool]rune{{false, false}: ' ', {true, false}: '▀', {false, true}: '▄', {true, true}: '█'}
	for y := -margin; y < code.Size()+margin; y += 2 {
		var line strings.Builder
		for x := -margin; x < code.Size()+margin; x++ {
			line.WriteRune(blocks[[2]bool{code.Module(x, y), code.Module(x, y+1)}])
		}
		lines = append(lines, line.String())
	}
	return lines, nil
}
