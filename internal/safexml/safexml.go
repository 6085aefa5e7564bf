// Package safexml reads XML from anyone's files. An [xml.Decoder] keeps each open
// element and each whole token in memory, so a small compressed file could take
// gigabytes.
package safexml

import (
	"encoding/xml"
	"errors"
	"io"
)

const (
	maxDepth = 1000
	// maxToken bounds one tag with its attributes, or one run of text.
	maxToken = 4 << 20
)

// ErrLimit reports XML that nests too deep or has too long a token.
var ErrLimit = errors.New("the XML is too deep or too long")

// Decoder is an [xml.Decoder] whose Token and Skip use bounded memory.
type Decoder struct {
	*xml.Decoder
	in    io.LimitedReader
	depth int
}

// NewDecoder reads from r.
func NewDecoder(r io.Reader) *Decoder {
	d := &Decoder{in: io.LimitedReader{R: r}}
	d.Decoder = xml.NewDecoder(&d.in)
	return d
}

// Token returns the next token.
func (d *Decoder) Token() (xml.Token, error) {
	d.in.N = maxToken
	token, err := d.Decoder.Token()
	switch token.(type) {
	case xml.StartElement:
		d.depth++
	case xml.EndElement:
		d.depth--
	}
	if d.depth > maxDepth || d.in.N == 0 {
		return nil, ErrLimit
	}
	return token, err
}

// Skip reads to the end of the element that has just started.
func (d *Decoder) Skip() error {
	for inside := d.depth; d.depth >= inside; {
		if _, err := d.Token(); err != nil {
			return err
		}
	}
	return nil
}
