package merge

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"harborline/internal/base/lazyre"
)

// What a paragraph means depends on the heading, the entry of a list or the header of a table that it stands under, and on the notes that it cites. So:
//
//  1. A paragraph that one side added goes with its heading or entry if the other moved that, and comes before one that the other added.
//  2. It clashes if the other deleted that, with all that led up to the paragraph.
//  3. It is marked if it stands under anything else in the result, however that came about.
//  4. A sentence is marked if a note that it cites is not what it was for the sentence's writer.

// above returns what the paragraph with a token stands under, or nil.
func (l *tokenized) above(token int) *block { return l.outline().above(l.at[token]) }

// tokenAt returns the first token from an offset on.
func (l *tokenized) tokenAt(offset int) int { return sort.SearchInts(l.at, offset) }

// holder returns the token of the base that begins what some added paragraphs stand under, or absent. A title is none.
func (a *alteration) holder() int {
	if a.deletes() || !a.addsParagraphs() {
		return absent
	} else if above := a.by.above(a.now.start); above != nil && !above.isTitle {
		return a.by.from[a.by.tokenAt(above.start)]
	}
	return absent
}

// addsHeading reports whether what follows an alteration would stand under a heading of its own. A short last line may only be unfinished.
func (a *alteration) addsHeading() bool {
	blocks := a.by.outline()
	from := sort.Search(len(blocks), func(i int) bool { return a.by.tokenAt(blocks[i].start) >= a.now.start })
	to := sort.Search(len(blocks), func(i int) bool { return a.by.tokenAt(blocks[i].start) >= a.now.end })
	return slices.ContainsFunc(blocks[from:to], func(b *block) bool { return b.level > 0 && (b.level < labelLevel || b != blocks[to-1]) })
}

// byStructure orders two additions of paragraphs at one place, for rule 1.
func byStructure(x, y *alteration) int {
	if order := y.holder() - x.holder(); order != 0 {
		return order
	} else if x.addsHeading() == y.addsHeading() {
		return 0
	} else if x.addsHeading() {
		return 1
	}
	return -1
}

// isOrphaned applies rule 2.
func (a *alteration) isOrphaned(other *revision) bool {
	holder := a.holder()
	for i := holder; i != absent && i < a.start; i++ {
		if other.to[i] != absent && other.base.tokens[i] != paragraphEnd {
			return false
		}
	}
	return holder != absent && holder < a.start
}

// misplaced returns the offsets in the result of the paragraphs that rule 3 marks.
func (p *printer) misplaced() (offsets []int) {
	result := sync.OnceValue(func() outline { return outlineOf(p.result()) })
	for side, r := range p.sides {
		for _, unit := range r.paragraphs() {
			first := r.firstWordIfPut(unit)
			if first == absent || p.offsets[side][first] == absent || begins(noteDefinition, r.text[r.at[unit.start]:]) {
				continue
			}
			if at := p.offsets[side][first]; !r.above(first).readsAs(result().above(at)) {
				offsets = append(offsets, at)
			}
		}
	}
	return offsets
}

// firstWordIfPut returns the first word of a paragraph that the side has added or moved, or absent.
func (r *revision) firstWordIfPut(paragraph stretch) int {
	first := absent
	for i := paragraph.end - 1; i >= paragraph.start; i-- {
		if !isWord(r.tokens[i]) {
			continue
		} else if first = i; r.from[i] != absent && r.isIn[i] == nil {
			return absent
		}
	}
	return first
}

var (
	// noteDefinition matches a footnote or the address of a link, and citation the label of either.
	noteDefinition = lazyre.New(`\A\[([^\[\]\n]+)\]:`)
	citation       = lazyre.New(`\[([^\[\]\n]+)\]`)
)

// notesOf returns the wordings of a text's notes by their labels. That of a label which is given twice has both.
func notesOf(text string) map[string]string {
	notes := map[string]string{}
	for line := range strings.Lines(text) {
		if label, rest, _ := strings.Cut(line, "]:"); strings.HasPrefix(line, "[") && begins(noteDefinition, line) {
			notes[strings.ToLower(label[1:])] += strings.Join(strings.Fields(rest), "") + "\n"
		}
	}
	return notes
}

// miscited returns the offsets in the result of the citations that rule 4 marks.
func (p *printer) miscited() (offsets []int) {
	result, isRight := notesOf(p.result()), map[int]bool{}
	for side, r := range p.sides {
		notes := notesOf(r.text)
		if len(notes)+len(result) == 0 {
			continue
		}
		for _, found := range citation.FindAllStringSubmatchIndex(r.text, -1) {
			label := strings.ToLower(r.text[found[0]+1 : found[1]-1])
			last := r.tokenAt(found[1]-1) - 1 // A label that a side has changed is only that side's.
			if at := p.offsets[side][last]; at != absent && !strings.HasPrefix(r.text[found[1]:], ":") {
				isRight[at] = isRight[at] || notes[label] == result[label] || notes[label] == "" && !strings.HasPrefix(label, "^")
			}
		}
	}
	for at, right := range isRight {
		if !right {
			offsets = append(offsets, at)
		}
	}
	return offsets
}

// markStructure applies rules 3 and 4.
func (p *printer) markStructure() {
	offsets := slices.Concat(p.misplaced(), p.miscited())
	if len(offsets) == 0 {
		return
	}
	l := tokenize(p.result())
	units := l.paragraphs()
	for _, at := range offsets {
		unit := units[sort.Search(len(units), func(i int) bool { return l.at[units[i].end-1] > at })]
		whole := Span{l.at[unit.start], l.at[unit.end-1]}
		p.Shared = append(slices.DeleteFunc(p.Shared, func(s Span) bool { return whole.Start <= s.Start && s.End <= whole.End }), whole)
	}
	slices.SortFunc(p.Shared, func(x, y Span) int { return x.Start - y.Start })
	p.Astray = true
}
