package metadata

import (
	"bytes"
	"encoding/base64"
	"slices"

	"harborline/internal/base/lazyre"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// withoutBOM returns text in UTF-8 if it starts with a byte order mark, and else as it is.
func withoutBOM(file []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // it replaces what it cannot decode
	return text
}

// isText reports whether a file has only characters that an editor shows, in whichever code page.
func isText(file []byte) bool {
	// The bell, backspace, white space, DOS's end of file, escape and the separators of fields do turn up in text.
	return !slices.ContainsFunc(withoutBOM(file), func(b byte) bool { return b < '\a' || b > '\r' && b < 0x1a })
}

// Some formats are written in text, but are opened in programs that show only a part of it.
var (
	svgStart     = lazyre.New(`(?s)^\s*(<\?.*?\?>\s*|<!.*?>\s*)*<(\w+:)?svg[\s>]`)
	webPageStart = lazyre.New(`(?is)^\s*(<\?.*?\?>\s*|<!--.*?-->\s*)*<(!doctype\s+html|html|head|meta|body)[\s>]`)
	xmlStart     = lazyre.New(`(?s)^\s*(<!--.*?-->\s*)*(<\?x|<!DOCTYPE|<[\w:.-]+\s[^>]*xmlns)`)
	otherStart   = lazyre.New(`(?i)^\s*(\{\\rtf|%!PS|%FDF-|BEGIN:V(CARD|CALENDAR)|-----BEGIN PGP MESSAGE|begin [0-7]{3} |\{\s*"cells"\s*:)`)
)

// readText takes plain text to show all that it holds, but for comments, and files that are encoded inside it.
func readText(p part, file []byte) ([]byte, error) {
	text := withoutBOM(file)
	switch start := text[:min(len(text), 4096)]; {
	case svgStart.Match(start):
		return readSVG(p, file)
	case webPageStart.Match(start):
		return readHTML(p, file)
	case xmlStart.Match(start):
		p.encodedFiles(text)
		return nil, describeUnknownXML(p, file)
	case otherStart.Match(start):
		p.encodedFiles(text)
		return nil, unread("files of this type are not read")
	}
	p.reportMarkdown(text)
	if cleaned := p.encodedFiles(text); !bytes.Equal(cleaned, text) {
		return cleaned, nil
	}
	return file, nil
}

// describeUnknownXML reports the fields whose names give them away.
func describeUnknownXML(p part, file []byte) error {
	_, _ = p.editXML(file, func(e *element) { // it is unchecked whether or not it parses
		if kind := kindOf(e.Name.Local, ""); kind != "" {
			e.remove(kind)
		}
	})
	return unread("XML of this kind is not understood")
}

// A run of base64 is taken for a file if it follows the header of a data URL, or has at least
// minEncoded characters. It may be broken into lines of at least minEncodedLine.
const (
	minEncoded     = 256
	minEncodedLine = 60
)

// encodedFiles reads the files that are in text as base64, such as a photo pasted into Markdown, and puts cleaned ones in their place.
func (p part) encodedFiles(text []byte) []byte {
	var out []byte
	copied := 0
	for at := 0; at < len(text); at++ {
		start := at
		at += base64Length(text[at:])
		run, declared := text[start:at], bytes.HasSuffix(text[:start], []byte(";base64,"))
		if !declared && (len(run) < minEncoded || !bytes.ContainsAny(run, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") || !bytes.ContainsAny(run, "abcdefghijklmnopqrstuvwxyz") ||
			!bytes.ContainsAny(run, "0123456789")) {
			continue
		}
		file, err := base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(bytes.Join(bytes.Fields(run), nil), "="))
		if err != nil {
			p.unknown("text in base64", run)
		} else if cleaned := p.in("a file in base64").read(file); !bytes.Equal(cleaned, file) {
			out, copied = base64.StdEncoding.AppendEncode(append(out, text[copied:start]...), cleaned), at
		}
	}
	if copied == 0 {
		return text
	}
	return append(out, text[copied:]...)
}

// base64Length returns how much of the start of text could be base64.
func base64Length(text []byte) (end int) {
	for line := 0; ; {
		at := line
		for at < len(text) && (text[at]|0x20 >= 'a' && text[at]|0x20 <= 'z' || text[at] >= '/' && text[at] <= '9' || text[at] == '+') {
			at++
		}
		if at == line {
			return end
		}
		end = len(text) - len(bytes.TrimLeft(text[at:], "="))
		next := len(text) - len(bytes.TrimLeft(text[end:], " \t\r\n"))
		if end > at || next == end || at-line < minEncodedLine {
			return end
		}
		line = next
	}
}
