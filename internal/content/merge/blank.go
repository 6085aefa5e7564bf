package merge

import (
	"strings"
	"unicode"
)

// Blank stands in a text for words that someone has taken out, until a person has chosen the wording.
const Blank = "[...]"

// blanked puts one [Blank] for each run of the words that go.
func blanked(tokens []string, goes []bool) string {
	var out []string
	last := -1 // the latest blank, if nothing that stays has followed it
	for i, token := range tokens {
		switch {
		case isGap(token), goes[i] && !isWord(token):
			out = append(out, token)
		case !goes[i]:
			out, last = append(out, token), -1
		case last >= 0:
			out = out[:last+1]
		default:
			out, last = append(out, Blank), len(out)
		}
	}
	return join(out)
}

// Blanked returns a text with a [Blank] wherever it has a word that was cut.
func (c Cuts) Blanked(text string) string {
	tokens := words(text)
	goes := make([]bool, len(tokens))
	for w := range wordsOf(text) {
		goes[w.token] = c.has(w)
	}
	return blanked(tokens, goes)
}

// MayNameSomeoneIn reports whether a word that was cut from a text is written as a name may be, or is a number as long as a telephone's.
func (c Cuts) MayNameSomeoneIn(text string) bool {
	for w := range wordsOf(text) {
		isNumber := len(w.text) > len("1000000") && strings.ContainsFunc(w.text, unicode.IsDigit)
		if (w.form == asName || w.mayBeName() || isUnspaced(w.text) || isNumber) && !w.isStock() && c.has(w) {
			return true
		}
	}
	return false
}
