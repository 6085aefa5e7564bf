package filetext

import (
	"bytes"
	"slices"

	"harborline/internal/base/lazyre"

	"github.com/jhillyerd/enmime/v2"
)

// mimeNotice matches what mail programs put before the parts, for readers that know nothing of those.
var mimeNotice = lazyre.New(`(?is)^.{0,100}\bMIME\b.{0,200}$`)

// looseText is text that a message has outside the bodies of its parts.
type looseText struct {
	text []byte
	// isHeader is set for one of a part that has a body too.
	isHeader bool
}

// outside returns what comes before and after the parts at each level, and their unusual headers. A part
// that lacks the blank line after its headers has its words taken for one.
func (l message) outside() (found []looseText) {
	for _, part := range l.DepthMatchAll(func(*enmime.Part) bool { return true }) {
		found = append(found, looseText{text: l.leadOf(part)}, looseText{text: part.Epilogue})
		for name, raw := range (message{Part: part}).fields() {
			if part.Parent != nil && !plumbingHeader.MatchString(name) {
				value, _ := decodeHeader(raw) // Search has its own doubts about what stays encoded.
				found = append(found, looseText{[]byte(name + ": " + value), len(part.Content) > 0 || part.FirstChild != nil})
			}
		}
	}
	return slices.DeleteFunc(found, func(loose looseText) bool { return len(bytes.TrimSpace(loose.text)) == 0 })
}

// leadOf returns what comes between a part's headers and its own first part, which the library drops.
func (l message) leadOf(part *enmime.Part) []byte {
	if part.Boundary == "" {
		return nil
	}
	before, _, found := bytes.Cut(l.source, []byte("\n--"+part.Boundary+"\n"))
	if !found {
		before, _, found = bytes.Cut(l.source, []byte("\n--"+part.Boundary+"\r"))
	}
	if !found { // Blanks may follow it.
		before, _, found = bytes.Cut(l.source, []byte("\n--"+part.Boundary))
	}
	if part.Parent != nil {
		before = before[bytes.LastIndex(before, []byte("\n--"+part.Parent.Boundary))+1:]
	}
	if end := endOfHeaders.FindIndex(before); found && end != nil {
		return before[end[1]:]
	}
	return nil
}
