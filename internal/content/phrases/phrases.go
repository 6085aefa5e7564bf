// Package phrases finds names in a text as a search would, and says which bytes to blank.
package phrases

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/content/filetext"
	"harborline/internal/content/merge"
	"harborline/internal/content/wordindex"
)

// Phrase is one name.
type Phrase struct {
	// Words are folded as a search folds them.
	Words []string
	// joined has them with nothing between, and ends says where in it each ends.
	joined string
	ends   []int
	// marks are the characters that were written between them.
	marks string
}

// List is some phrases, any of which is looked for.
type List []Phrase

// Parse reports false for a text that has no word.
func Parse(text string) (p Phrase, ok bool) {
	end := -1
	for _, w := range wordindex.Words(text) {
		if end >= 0 {
			p.marks += text[end:w.Start]
		}
		p.Words, p.joined, end = append(p.Words, w.Folded), p.joined+w.Folded, w.End
		p.ends = append(p.ends, len(p.joined))
	}
	return p, p.joined != ""
}

// attempt is a phrase whose start has been read.
type attempt struct {
	*Phrase
	read  int
	spans []merge.Span
}

// scan calls found with the places of each match's words, until that returns false. The words of a phrase may be written together, or be split.
func (all List) scan(text string, found func(*Phrase, []merge.Span) bool) {
	var open []attempt
	for w := range wordindex.Scan(text) {
		for i := range all {
			if len(w.Folded) > 0 && all[i].joined[0] == w.Folded[0] {
				open = append(open, attempt{Phrase: &all[i]})
			}
		}
		going := open[:0]
		for _, a := range open {
			rest := a.joined[a.read:]
			if len(rest) < len(w.Folded) || rest[:len(w.Folded)] != string(w.Folded) || !a.takes(text, merge.Span{Start: w.Start, End: w.End}) {
				continue
			}
			if a.read += len(w.Folded); a.read < len(a.joined) {
				going = append(going, a)
			} else if !found(a.Phrase, a.spans) {
				return
			}
		}
		open = going
	}
}

// takes notes the place of the next word, unless what stands before that parts it from the last.
func (a *attempt) takes(text string, word merge.Span) bool {
	last := len(a.spans) - 1
	switch {
	case last < 0, slices.Contains(a.ends, a.read) && joins(text[a.spans[last].End:word.Start]):
		a.spans = append(a.spans, word)
	case len(a.joined) >= leastSplit && splits(text[:a.spans[last].End], text[a.spans[last].End:word.Start], text[word.Start:]):
		a.spans[last].End = word.End
	default:
		return false
	}
	return true
}

// splits reports whether a gap can stand inside one name or number: a space between digits, a stop, a dash or an apostrophe.
// The last cannot before a small letter, since "she'll" is not Shell.
func splits(before, gap, after string) bool {
	last, _ := utf8.DecodeLastRuneInString(before)
	mark, size := utf8.DecodeRuneInString(gap)
	next, _ := utf8.DecodeRuneInString(after)
	switch {
	case size != len(gap):
		return false
	case unicode.Is(unicode.Zs, mark):
		return unicode.IsDigit(last) && unicode.IsDigit(next)
	case mark == '\'' || mark == '’':
		return !unicode.IsLower(next)
	}
	return mark == '.' || unicode.Is(unicode.Dash, mark)
}

// joins reports whether the words on either side of a gap follow each other.
func joins(gap string) bool { return len(gap) <= maxGap && !strings.Contains(gap, merge.Blank) }

// In reports whether a text has any of the phrases.
func (all List) In(text string) (has bool) {
	return slices.ContainsFunc(readings(Readable(text)), func(r reading) bool {
		all.scan(r.text, func(*Phrase, []merge.Span) bool { has = true; return false })
		return has
	})
}

// Find returns what to blank in a text, in order. Line ends, markup and the walls of cells inside a match stay, unless the phrase has them.
func (all List) Find(stored string) (spans []merge.Span) {
	text := Readable(stored)
	var each []merge.Span
	for _, r := range readings(text) {
		all.scan(r.text, func(p *Phrase, match []merge.Span) bool {
			for i, at := range match {
				if i > 0 && strings.Trim(r.text[match[i-1].End:at.Start], p.marks) == "" {
					at.Start = match[i-1].End
				}
				each = append(each, merge.Span{Start: r.written(at.Start), End: r.written(at.End)})
			}
			return true
		})
	}
	slices.SortFunc(each, func(a, b merge.Span) int { return a.Start - b.Start })
	for _, at := range each {
		if last := len(spans) - 1; last >= 0 && (at.Start <= spans[last].End || strings.Trim(text[spans[last].End:at.Start], " \u00a0") == "") {
			spans[last].End = max(spans[last].End, at.End)
		} else {
			spans = append(spans, at)
		}
	}
	if len(text) != len(stored) {
		placeIn(stored, text, spans)
	}
	return spans
}

// Blanked returns a text with a [merge.Blank] for each match.
func (all List) Blanked(text string) string { return merge.Blanked(text, all.Find(text)) }

// Readable gives a text in an older encoding its letters. Each character keeps its number.
func Readable(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	return filetext.AsUTF8([]byte(text))
}

// placeIn turns places in what [Readable] made of a text into places in that text.
func placeIn(stored, text string, spans []merge.Span) {
	from, to := 0, 0
	move := func(place *int) {
		for from < *place {
			_, wide := utf8.DecodeRuneInString(text[from:])
			_, narrow := utf8.DecodeRuneInString(stored[to:])
			from, to = from+wide, to+narrow
		}
		*place = to
	}
	for i := range spans {
		move(&spans[i].Start)
		move(&spans[i].End)
	}
}
