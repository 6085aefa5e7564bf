package filetext

import (
	"bytes"
	"encoding/json"
	"strings"
	"unicode/utf8"

	"harborline/internal/base/lazyre"

	"golang.org/x/net/html"
	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/ianaindex"
)

// decode turns text into UTF-8. If it is in another encoding and does not say which, the gap is [Encoding].
func decode(file []byte) (text string, gap error) {
	if !utf8.Valid(file) {
		encoding, name, _ := charset.DetermineEncoding(file, "")
		if name == "utf-8" || name == "windows-1252" { // what the library answers when it is not told
			return strings.TrimPrefix(AsUTF8(file), "\ufeff"), gapError(Encoding)
		}
		file, gap = encoding.NewDecoder().Bytes(file)
	} else if bytes.Contains(file, []byte("\x1b$")) {
		if text, err := fromCharset("iso-2022-jp", file); err == nil {
			file = text
		}
	}
	return strings.TrimPrefix(string(file), "\ufeff"), gap
}

// fromCharset reads a label as browsers do, so ISO-8859-1 means Windows-1252. If it fails, it still returns the best that it has.
func fromCharset(label string, content []byte) ([]byte, error) {
	label = strings.ToLower(label[:strings.IndexAny(label+" ", " (*")])
	encoding, name := charset.Lookup(label)
	if encoding == nil || name == "replacement" || label == "utf-16" { // Mail's UTF-16 goes by its mark.
		encoding, _ = ianaindex.MIME.Encoding(label) // It is nil for an unknown one.
	}
	switch {
	case (name == "utf-8" || name == "windows-1252") && utf8.Valid(content):
		return content, nil
	case encoding == nil, name == "utf-8", strings.Contains(label, "ascii"):
		return content, gapError(Encoding)
	}
	text, err := encoding.NewDecoder().Bytes(content)
	if err != nil {
		return content, gapError(Encoding)
	} else if bytes.ContainsRune(text, utf8.RuneError) {
		return text, gapError(Encoding)
	}
	return text, nil
}

// AsUTF8 shows each byte that is not UTF-8 as its character in Windows-1252. So one such byte spoils nothing else, and no two look alike.
func AsUTF8(file []byte) string {
	var text strings.Builder
	for len(file) > 0 {
		r, size := utf8.DecodeRune(file)
		if size == 1 {
			if r = charmap.Windows1252.DecodeByte(file[0]); r == utf8.RuneError {
				r = rune(file[0])
			}
		}
		text.WriteRune(r)
		file = file[size:]
	}
	return text.String()
}

var (
	quoted     = lazyre.New(`"(?:[^"\\]|\\.)*"`)
	pageEntity = lazyre.New(`&#?\w+;`)
	// terminalCode matches what sets a colour or moves the cursor.
	terminalCode = lazyre.New(`\x1b(\[[0-?]*[ -/]*[@-~]|[ -/]+[0-~])`)
)

// writePlain writes a text, and after it what its lines say once JSON's escapes and HTML's entities
// are spelt out, and a terminal's codes left out. Both are kept, since nothing shows whether a backslash or an ampersand is meant as one.
func (e *extraction) writePlain(text string) error {
	err := e.write(text)
	for line := range strings.Lines(text) {
		if err != nil {
			break
		}
		spelt := line
		if strings.Contains(spelt, `\`) {
			spelt = quoted.ReplaceAllStringFunc(spelt, func(literal string) string {
				if plain := ""; json.Unmarshal([]byte(literal), &plain) == nil {
					return `"` + plain + `"`
				}
				return literal
			})
		}
		if strings.Contains(spelt, "&") {
			spelt = pageEntity.ReplaceAllStringFunc(spelt, html.UnescapeString)
		}
		if strings.Contains(spelt, "\x1b") {
			spelt = terminalCode.ReplaceAllString(spelt, "")
		}
		if spelt != line {
			err = e.write("\n\n" + spelt)
		}
	}
	return err
}
