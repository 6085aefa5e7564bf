package wordindex

import (
	"slices"
	"unicode/utf8"

	"harborline/internal/base/lazyre"
)

// Span is a stretch of a snippet.
type Span struct {
	Text  string
	Match bool
}

var blanks = lazyre.New(`[\s\p{Z}]+`)

// Snippet returns, on one line, the text around the first match, or else its start.
func Snippet(text string, terms []Term) (spans []Span) {
	var matches []place
	for _, reading := range readings(text) {
		if found := firstMatches(reading, terms); len(found) > len(matches) {
			text, matches = reading, found
		}
	}
	from, to := 0, snippetBefore+snippetAfter
	if len(matches) > 0 {
		from, to = matches[0].start-snippetBefore, max(matches[0].start+snippetAfter, matches[len(matches)-1].end)
	}
	from, to = boundary(text, from), boundary(text, to)
	add := func(stretch string, match bool) {
		if stretch != "" {
			spans = append(spans, Span{blanks.ReplaceAllString(stretch, " "), match})
		}
	}
	if from > 0 {
		add("…", false)
	}
	for _, m := range matches {
		add(text[min(from, m.start):m.start], false)
		add(text[m.start:m.end], true)
		from = m.end
	}
	if add(text[from:max(from, to)], false); to < len(text) {
		add("…", false)
	}
	return spans
}

// boundary returns the place at or soon after an offset where a word, or failing that a character, begins.
func boundary(text string, at int) int {
	if at <= 0 || at >= len(text) {
		return min(max(at, 0), len(text))
	}
	const longWord = 16
	if blank := blanks.FindStringIndex(text[at:min(len(text), at+longWord)]); blank != nil {
		return at + blank[1]
	}
	for at < len(text) && !utf8.RuneStart(text[at]) {
		at++
	}
	return at
}

// firstMatches finds the first match and those soon after it, in order and apart.
func firstMatches(text string, terms []Term) (matches []place) {
	var recent []string
	var starts []int
	for word, at := range words(text) {
		if len(matches) > 0 && at.start > matches[0].start+snippetAfter {
			break
		}
		if len(recent) == 2*maxPhrase {
			recent, starts = slices.Delete(recent, 0, maxPhrase), slices.Delete(starts, 0, maxPhrase)
		}
		recent, starts = append(recent, string(word)), append(starts, at.start)
		for _, t := range terms {
			first, last := len(recent)-len(t.words), len(recent)-1
			if first < 0 || !t.endsWith(recent[last]) || !slices.Equal(recent[first:last], t.words[:len(t.words)-1]) {
				continue
			}
			match := place{starts[first], min(at.end, boundary(text, at.start+snippetAfter))}
			for len(matches) > 0 && matches[len(matches)-1].end >= match.start {
				match.start, matches = min(match.start, matches[len(matches)-1].start), matches[:len(matches)-1]
			}
			matches = append(matches, match)
		}
	}
	return matches
}
