package metadata

import (
	"slices"
	"strings"
	"unicode"

	"harborline/internal/base/lazyre"

	"golang.org/x/text/unicode/norm"
)

// vocabulary is the words that a file shows. What it keeps elsewhere gives nothing away if it has no others.
type vocabulary map[string]bool

var (
	// oneWord matches a word, or one character of a script that has no spaces.
	oneWord = lazyre.New(`[\p{Han}\p{Hiragana}\p{Katakana}\p{Thai}]|[^ \p{Han}\p{Hiragana}\p{Katakana}\p{Thai}]+`)
	// brokenWord matches a hyphen, which may only mark the end of a line. PDFium has a sign of its own for those.
	brokenWord = lazyre.New(`[-\x{ad}\x{fffd}] ?`)
	// linkStart matches what any link may begin with.
	linkStart = lazyre.New(`(?i)\b(https?|mailto|tel):(//)?(www\.)?`)
)

// wordsOf returns the words of a text, with no capitals, accents or ligatures.
func wordsOf(text string) (words []string) {
	plain := strings.Map(func(r rune) rune {
		switch {
		case unicode.IsLetter(r), unicode.IsDigit(r):
			return unicode.ToLower(r)
		case unicode.IsMark(r):
			return -1
		}
		return ' '
	}, norm.NFKD.String(text))
	for word := range strings.FieldsSeq(plain) {
		if strings.ContainsFunc(word, func(r rune) bool { return r > unicode.MaxASCII }) {
			words = append(words, oneWord.FindAllString(word, -1)...)
		} else {
			words = append(words, word)
		}
	}
	return words
}

func (v vocabulary) learn(text string) {
	for _, word := range wordsOf(text) {
		v[word] = true
	}
}

func (v vocabulary) lacks(text string) bool {
	return slices.ContainsFunc(wordsOf(linkStart.ReplaceAllString(text, "")), func(word string) bool { return !v[word] })
}
