package merge

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// IsText reports whether content can be merged: it has no NUL byte, which rules
// out binary formats and UTF-16, and is at most [MaxText] long.
func IsText(content []byte) bool {
	return len(content) <= MaxText && bytes.IndexByte(content, 0) < 0
}

// lines cuts text after each line feed. The pieces join to text exactly.
func lines(text string) []string { return slices.Collect(strings.Lines(text)) }

// words cuts text into words, line ends and single other characters. The pieces join to text exactly.
func words(text string) (tokens []string) {
	for text != "" {
		r, n := utf8.DecodeRuneInString(text)
		if strings.HasPrefix(text, "\r\n") {
			n = 2
		}
		for isWordRune(r) && !inWord(r) && n < len(text) { // A character that stands alone keeps its marks.
			next, size := utf8.DecodeRuneInString(text[n:])
			if !unicode.IsMark(next) {
				break
			}
			n += size
		}
		for inWord(r) && n < len(text) {
			next, size := utf8.DecodeRuneInString(text[n:])
			if !inWord(next) && !inNumber(text, n) {
				break
			}
			n += size
		}
		tokens, text = append(tokens, text[:n]), text[n:]
	}
	return tokens
}

var unspacedAlphabets = []*unicode.RangeTable{unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar}

// longVowel is a letter of both kinds of kana, and so is in the table of neither.
const longVowel = 'ー'

// inWord lets each character stand alone in scripts that are written without spaces.
func inWord(r rune) bool {
	if r >= utf8.RuneSelf && (r == longVowel || unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana) || unicode.In(r, unspacedAlphabets...)) {
		return false
	}
	return isWordRune(r)
}

func isWord(token string) bool { return strings.ContainsFunc(token, isWordRune) }

// isWordRune takes bytes that are not UTF-8 for letters of another encoding.
func isWordRune(r rune) bool {
	return r == utf8.RuneError || unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)
}

// inNumber reports whether the byte at i is a separator between two digits, as in 4.2.
func inNumber(text string, i int) bool {
	isDigit := func(i int) bool { return i < len(text) && '0' <= text[i] && text[i] <= '9' }
	return strings.IndexByte(".,:/-", text[i]) >= 0 && isDigit(i-1) && isDigit(i+1)
}

func join(tokens []string) string { return strings.Join(tokens, "") }
