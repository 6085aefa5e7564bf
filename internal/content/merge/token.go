package merge

import (
	"bytes"
	"iter"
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

// usualWord is how many bytes a word and its space have at least in most texts. Room is made by that.
const usualWord = 5

// words cuts text into words, line ends and single other characters. The pieces join to text exactly.
func words(text string) []string {
	return slices.AppendSeq(make([]string, 0, 2*len(text)/usualWord), tokensOf(text))
}

// tokensOf yields the [words] of a text.
func tokensOf(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := text; rest != ""; {
			n := tokenLength(rest)
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// tokenLength returns that of the first of a text's [words].
func tokenLength(text string) int {
	r, n := utf8.DecodeRuneInString(text)
	switch {
	case strings.HasPrefix(text, "\r\n"):
		return 2
	case inWord(r):
		for n < len(text) {
			if isAlphanumeric(rune(text[n])) {
				n++
				continue
			}
			next, size := utf8.DecodeRuneInString(text[n:])
			if !inWord(next) && !inNumber(text, n) {
				break
			}
			n += size
		}
	case isWordRune(r): // A character that stands alone keeps its marks.
		for n < len(text) {
			next, size := utf8.DecodeRuneInString(text[n:])
			if !unicode.IsMark(next) {
				break
			}
			n += size
		}
	}
	return n
}

var unspacedAlphabets = []*unicode.RangeTable{unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar}

// longVowel is a letter of both kinds of kana, and so is in the table of neither.
const longVowel = 'ー'

// inWord lets each character stand alone in scripts that are written without spaces.
func inWord(r rune) bool {
	if r < utf8.RuneSelf {
		return isAlphanumeric(r)
	}
	return r != longVowel && !unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana) && !unicode.In(r, unspacedAlphabets...) && isWordRune(r)
}

func isAlphanumeric(r rune) bool { return 'a' <= r|0x20 && r|0x20 <= 'z' || '0' <= r && r <= '9' }

func isWord(token string) bool { return strings.ContainsFunc(token, isWordRune) }

// isWordRune takes bytes that are not UTF-8 for letters of another encoding.
func isWordRune(r rune) bool {
	if r < utf8.RuneSelf {
		return isAlphanumeric(r)
	}
	return r == utf8.RuneError || unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)
}

// inNumber reports whether the byte at i is a separator between two digits, as in 4.2.
func inNumber(text string, i int) bool {
	isDigit := func(i int) bool { return i < len(text) && '0' <= text[i] && text[i] <= '9' }
	return isDigit(i-1) && isDigit(i+1) && strings.IndexByte(".,:/-", text[i]) >= 0
}

func join(tokens []string) string { return strings.Join(tokens, "") }
