package merge

import (
	"strings"
	"sync"
)

// Vocabulary has where a text first has each of its words, whatever their case.
type Vocabulary map[string]Span

// VocabularyOf reads a text.
func VocabularyOf(text string) Vocabulary {
	v, at := Vocabulary{}, 0
	for token := range tokensOf(text) {
		if key := strings.ToLower(token); isWord(token) && !v.Has(key) {
			v[key] = Span{at, at + len(token)}
		}
		at += len(token)
	}
	return v
}

// Find returns the first place of a word.
func (v Vocabulary) Find(word string) (at Span, found bool) {
	at, found = v[strings.ToLower(word)]
	return at, found
}

// Has reports whether the text has a word.
func (v Vocabulary) Has(word string) bool {
	_, found := v.Find(word)
	return found
}

// Mentions returns whether a text has a word or, in a script without spaces, a passage of several.
func Mentions(text string) func(string) bool {
	v := VocabularyOf(text)
	return func(word string) bool { return v.Has(word) || len(words(word)) > 1 && strings.Contains(text, word) }
}

// Drops reports whether a merge lacks a word that both sides have.
func Drops(merged, a, b []byte) bool {
	own := Unshared(string(merged), string(a), string(b)) // The merge has every word of the other lines.
	ofMerge, ofB := VocabularyOf(own[0]), VocabularyOf(own[2])
	whole := sync.OnceValue(func() Vocabulary { return VocabularyOf(string(merged)) })
	for word := range VocabularyOf(own[1]) {
		if ofB.Has(word) && !ofMerge.Has(word) && !whole().Has(word) {
			return true
		}
	}
	return false
}
