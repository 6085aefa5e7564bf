package filetext

import (
	"bytes"
	"cmp"
	"io"
	"mime"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

var (
	encodedWord = regexp.MustCompile(`=\?[\w*-]+\?[BbQq]\?`)
	// parameter matches a name, the number of its piece, a star if it is in RFC 2231's encoding, and a value with or without quotes.
	parameter  = regexp.MustCompile(`[;\s]\s*([\w-]+)(?:\*(\d+))?(\*)?\s*=\s*(?:"((?:[^"\\]|\\.)*)"|([^;]*))`)
	quotedPair = strings.NewReplacer(`\\`, `\`, `\"`, `"`)
)

// decode returns a header's value in UTF-8. It leaves undecoded what it must.
func (n entity) decode(value string) (text string, doubt error) {
	raw := []byte(value)
	if !utf8.Valid(raw) {
		raw, doubt = fromCharset(n.charset, raw)
	}
	words := mime.WordDecoder{CharsetReader: func(label string, word io.Reader) (io.Reader, error) {
		content, err := io.ReadAll(word)
		content, failure := fromCharset(label, content)
		doubt = cmp.Or(doubt, failure)
		return bytes.NewReader(content), err
	}}
	text, err := words.DecodeHeader(string(raw))
	if err != nil || !utf8.ValidString(text) || encodedWord.MatchString(text) || strings.Contains(text, "\x1b") {
		text, doubt = AsUTF8([]byte(cmp.Or(text, value))), gapError(Encoding)
	}
	return strings.Map(func(r rune) rune { // What is labelled ISO-8859-1 is Windows-1252.
		if 0x80 <= r && r < 0xa0 {
			return charmap.Windows1252.DecodeByte(byte(r))
		}
		return r
	}, text), doubt
}

// parameters takes apart a header such as Content-Type. [mime.ParseMediaType] drops all for one that is malformed, and any in Latin-1.
func (n entity) parameters(header string) (kind string, values map[string]string, doubt error) {
	field := n.get(header)
	pieces := parameter.FindAllStringSubmatch(field, -1)
	number := func(piece []string) int {
		i, _ := strconv.Atoi(piece[2]) // Most have none.
		return i
	}
	slices.SortStableFunc(pieces, func(a, b []string) int { return cmp.Or(cmp.Compare(number(a), number(b)), cmp.Compare(a[3], b[3])) })
	values, charsets := map[string]string{}, map[string]string{}
	for _, piece := range pieces {
		name, value := strings.ToLower(piece[1]), quotedPair.Replace(piece[4])+strings.Trim(piece[5], "\" \t")
		if number(piece) == 0 {
			values[name] = ""
		}
		if piece[3] != "" {
			if labelled := strings.SplitN(value, "'", 3); len(labelled) == 3 && number(piece) == 0 {
				charsets[name], value = labelled[0], labelled[2]
			}
			unescaped, err := url.PathUnescape(value)
			value, doubt = cmp.Or(unescaped, value), cmp.Or(doubt, err)
		}
		values[name] += value
	}
	for name, value := range values {
		if charsets[name] != "" {
			text, err := fromCharset(charsets[name], []byte(value))
			value, doubt = string(text), cmp.Or(doubt, err)
		}
		if text, err := n.decode(value); name != "boundary" {
			values[name], doubt = text, cmp.Or(doubt, err)
		}
	}
	return strings.ToLower(field[:strings.IndexAny(field+";", "; \t(")]), values, doubt
}
