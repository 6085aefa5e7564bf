package wordindex

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Term is one word to find, or several in a row.
type Term struct {
	words []string
	// quoted terms match only whole words. Otherwise the last word may go on.
	quoted bool
	// pattern is what a [Line] that has the term contains.
	pattern string
}

// ErrLongQuery refuses a query, rather than answer a shorter one.
var ErrLongQuery = errors.New("the query is too long")

// StraightQuotes turns every kind of double quote into the plain one.
var StraightQuotes = strings.NewReplacer("“", `"`, "”", `"`, "„", `"`, "«", `"`, "»", `"`)

// Parse splits a query into words and "quoted phrases". What punctuation joins, as in an address, is one term.
func Parse(query string) (terms []Term, _ error) {
	for i, part := range strings.Split(StraightQuotes.Replace(query), `"`) {
		quoted, texts := i%2 == 1, []string{part}
		if !quoted {
			texts = strings.Fields(part)
		}
		for _, text := range texts {
			line := string(NewLine(text))
			term := Term{strings.Fields(line), quoted, line}
			if len(term.words) == 0 {
				continue
			} else if len(term.words) > maxPhrase || len(terms) == maxTerms {
				return nil, fmt.Errorf("%w: it may have %d words or phrases, and a phrase %d words", ErrLongQuery, maxTerms, maxPhrase)
			}
			if term.goesInside() {
				term.pattern = term.words[0]
			} else if !quoted {
				term.pattern = strings.TrimSuffix(line, " ")
			}
			terms = append(terms, term)
		}
	}
	return terms, nil
}

func (t Term) goesInside() bool {
	return !t.quoted && len(t.words) == 1 && len(t.words[0]) >= leastInside
}

// endsWith reports whether a word can be the term's last.
func (t Term) endsWith(word string) bool {
	switch last := t.words[len(t.words)-1]; {
	case t.quoted:
		return word == last
	case t.goesInside():
		return strings.Contains(word, last)
	default:
		return strings.HasPrefix(word, last)
	}
}

// Line is a short text, such as a name, in a form that is searched without an index.
type Line string

// NewLine folds a text's words, and puts a space around each.
func NewLine(text string) Line {
	line := []byte{' '}
	for word := range words(text) {
		line = append(append(line, word...), ' ')
	}
	return Line(line)
}

// Has reports whether the term is in the line.
func (l Line) Has(t Term) bool { return strings.Contains(string(l), t.pattern) }

// HasPhrase reports whether a text has some whole words in a row.
func HasPhrase(text, phrase string) bool {
	wanted := string(NewLine(phrase))
	return wanted != " " && slices.ContainsFunc(readings(text), func(reading string) bool { return strings.Contains(string(NewLine(reading)), wanted) })
}
