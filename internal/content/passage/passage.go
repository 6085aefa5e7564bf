// Package passage finds where a stretch of one text is in a later one.
//
//  1. A sentence that both texts have is the same one, wherever it stands. Of several like it, its neighbours tell which.
//  2. Any other has become the new sentence that has most of its words, if one has half, and no other has as good a claim to that.
//  3. In that sentence a passage is its own words, or what is left of them, or what stands between the same two neighbours.
//
// Where none of these holds the passage is lost. It is never put on words that merely stand where it stood.
package passage

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/content/merge"
)

// Span is a stretch of a text, in bytes.
type Span struct{ Start, End int }

func (s Span) of(text string) string { return text[s.Start:s.End] }

func (s Span) shifted(by int) Span { return Span{s.Start + by, s.End + by} }

// trimmed drops the blanks at the ends of a span, and reports whether anything is left.
func (s Span) trimmed(text string) (Span, bool) {
	if s.Start < 0 || s.Start >= s.End || s.End > len(text) || !utf8.ValidString(s.of(text)) {
		return Span{}, false
	}
	rest := strings.TrimLeftFunc(s.of(text), unicode.IsSpace)
	s.Start = s.End - len(rest)
	s.End = s.Start + len(strings.TrimRightFunc(rest, unicode.IsSpace))
	return s, s.Start < s.End
}

// Map leads from one text to another. It is not goroutine-safe.
type Map struct {
	before, after *text
	diff          func(before, after string) []merge.Edit
}

// Between compares two texts. diff is called only with a sentence and what it has become.
func Between(before, after string, diff func(before, after string) []merge.Edit) *Map {
	m := &Map{parse(before), parse(after), diff}
	pair(m.before, m.after)
	return m
}

// Follow returns where a stretch of the earlier text is in the later. If its sentences have been parted, that is the longest run of them.
func (m *Map) Follow(s Span) (best Span, found bool) {
	if m.before.whole == m.after.whole {
		return s, true
	}
	first, _ := slices.BinarySearchFunc(m.before.sentences, s.Start+1, func(x sentence, at int) int { return x.End - at })
	last, _ := slices.BinarySearchFunc(m.before.sentences, s.End, func(x sentence, at int) int { return x.Start - at })
	var run Span
	previous := none
	for i := first; i < last; i++ {
		old := &m.before.sentences[i]
		part, to := Span{max(s.Start, old.Start), min(s.End, old.End)}, old.twin
		if to != none {
			part = part.shifted(m.after.sentences[to].Start - old.Start)
		} else if min(i-first, last-1-i) < maxReworded {
			part, to = m.reworded(i, part)
		}
		switch {
		case to == none:
			continue
		case previous != none && run.End <= part.Start && m.adjoin(previous, to):
			run.End = part.End
		default:
			run = part
		}
		if previous = to; run.End-run.Start > best.End-best.Start {
			best = run
		}
	}
	return best.trimmed(m.after.whole)
}

// adjoin reports whether only new sentences are between two of the later text.
func (m *Map) adjoin(first, second int) bool {
	return !slices.ContainsFunc(m.after.sentences[min(first+1, second):second], func(s sentence) bool { return s.twin != none })
}
