package blackout

import (
	"image"
	"slices"
	"sort"
	"strings"
	"unicode"

	"harborline/internal/content/pdf"
	"harborline/internal/content/wordindex"
)

// Name is some words to look for, without case, accents, spaces or punctuation.
type Name []rune

// NewName returns an empty one for words that have no letter or digit.
func NewName(words string) (n Name) {
	for _, word := range wordindex.Words(words) {
		n = append(n, []rune(word.Folded)...)
	}
	return n
}

// PartsOf returns the words of a name that has several, and the halves of a word such as "al-Bashir", since each may stand alone.
// It leaves out numbers, initials, and particles such as "van": short words before the last that are in lower case where others are not.
func PartsOf(words string) (parts []Name) {
	whole := NewName(words)
	add := func(pieces []string, areLast bool) {
		for i, piece := range pieces {
			part, isLast := NewName(piece), areLast && i == len(pieces)-1
			isParticle := !isLast && len(part) <= maxParticle && piece == strings.ToLower(piece) && piece != strings.ToUpper(piece) && words != strings.ToLower(words)
			isKnown := slices.Equal(part, whole) || slices.ContainsFunc(parts, func(known Name) bool { return slices.Equal(known, part) })
			if len(part) >= minPart && !isParticle && !isKnown && strings.ContainsFunc(piece, unicode.IsLetter) {
				parts = append(parts, part)
			}
		}
	}
	fields := strings.Fields(words)
	add(fields, true)
	for i, field := range fields {
		add(strings.FieldsFunc(field, func(r rune) bool { return unicode.Is(unicode.Dash, r) }), i == len(fields)-1)
	}
	return parts
}

// reach returns how many of the first words must be covered to hide the name, or zero if it does not begin in the first.
// It may be inside one word, as in an address. Or it may begin with one and run over several, as it does if it is spaced out or hyphenated.
func (n Name) reach(words []wordindex.Word, mayBeMisread bool) int {
	if len(n) >= minInside && strings.Contains(words[0].Folded, string(n)) {
		return 1
	}
	var run []rune
	for i, word := range words {
		run = append(run, []rune(word.Folded)...)
		hasEnding := len(n) >= minInside && strings.HasPrefix(string(run), string(n))
		if string(run) == string(n) || hasEnding || mayBeMisread && len(n) >= minMisread && oneApart(run, n) && !n.goesOn(run, words[i+1:]) {
			return i + 1
		} else if len(run) > len(n) {
			break
		}
	}
	return 0
}

// goesOn reports whether the next word has the name's last letter, which a run lacks.
func (n Name) goesOn(run []rune, next []wordindex.Word) bool {
	return len(next) > 0 && strings.HasPrefix(string(run)+next[0].Folded, string(n))
}

// oneApart reports whether two words differ by at most one letter that is changed, added or left out.
func oneApart(a, b []rune) bool {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) <= 1 && len(b) <= 1
}

// hit is an area in which one of the names stands, and what is written there.
type hit struct {
	name int
	text string
	area image.Rectangle
}

// findIn looks for the names in pieces of text that each have a place.
func findIn(pieces []pdf.Letter, names []Name, mayBeMisread bool) (hits []hit) {
	text, ends := textOf(pieces)
	words := wordindex.Words(text)
	for which, name := range names {
		for i := range words {
			if count := name.reach(words[i:], mayBeMisread); count > 0 {
				start, end := words[i].Start, words[i+count-1].End
				for _, area := range areasOf(pieces[sort.SearchInts(ends, start+1) : sort.SearchInts(ends, end)+1]) {
					hits = append(hits, hit{which, strings.Join(strings.Fields(text[start:end]), " "), area})
				}
			}
		}
	}
	return hits
}

// textOf joins the pieces, and says where each ends.
func textOf(pieces []pdf.Letter) (text string, ends []int) {
	var all strings.Builder
	for _, piece := range pieces {
		all.WriteString(piece.Text)
		ends = append(ends, all.Len())
	}
	return all.String(), ends
}

// areasOf returns one area for each line that the pieces are on. It has their gaps too, which would tell the lengths of the words.
func areasOf(pieces []pdf.Letter) (areas []image.Rectangle) {
	var last image.Rectangle
	for _, piece := range pieces {
		if strings.TrimSpace(piece.Text) == "" || piece.Box == (image.Rectangle{}) {
			continue
		}
		box := piece.Box.Inset(-1) // A thin letter may have no width.
		if len(areas) > 0 && box.Inset(-2*max(min(box.Dx(), box.Dy()), min(last.Dx(), last.Dy()))).Overlaps(last) {
			areas[len(areas)-1] = areas[len(areas)-1].Union(box)
		} else {
			areas = append(areas, box)
		}
		last = areas[len(areas)-1]
	}
	for i, area := range areas {
		areas[i] = area.Inset(-minMargin - min(area.Dx(), area.Dy())/marginShare)
	}
	return areas
}
