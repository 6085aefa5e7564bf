package filetext

import (
	"encoding/json"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/charmap"
)

// decode turns text into UTF-8. If it is in another encoding and does not say which, the gap is [Encoding].
func decode(file []byte) (text string, gap error) {
	if !utf8.Valid(file) {
		encoding, name, _ := charset.DetermineEncoding(file, "")
		if name == "utf-8" || name == "windows-1252" { // what the library answers when it is not told
			return strings.TrimPrefix(AsUTF8(file), "\ufeff"), gapError(Encoding)
		}
		file, gap = encoding.NewDecoder().Bytes(file)
	}
	return strings.TrimPrefix(string(file), "\ufeff"), gap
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
	quoted = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
	entity = regexp.MustCompile(`&#?\w+;`)
)

// writePlain writes a text, and after it what its lines say once JSON's escapes and HTML's entities
// are spelt out. Both are kept, since nothing shows whether a backslash or an ampersand is meant as one.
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
			spelt = entity.ReplaceAllStringFunc(spelt, html.UnescapeString)
		}
		if spelt != line {
			err = e.write("\n\n" + spelt)
		}
	}
	return err
}
