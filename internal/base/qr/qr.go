// Package qr draws links as QR codes.
package qr

import (
	"fmt"
	"strings"

	"github.com/skip2/go-qrcode"
)

// pixelsPerModule makes an image that a phone can read from a screen.
const pixelsPerModule = 8

// encode uses capitals, which take a third less room. Links ignore case.
func encode(link string) (*qrcode.QRCode, error) {
	code, err := qrcode.New(strings.ToUpper(link), qrcode.Low)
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
	return code.PNG(-pixelsPerModule)
}

// Lines returns a link's code as block characters, to be shown dark on light.
func Lines(link string) ([]string, error) {
	code, err := encode(link)
	if err != nil {
		return nil, err
	}
	return strings.Split(strings.TrimSuffix(code.ToSmallString(true), "\n"), "\n"), nil
}
