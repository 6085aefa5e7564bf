package merge

import (
	"bytes"
	"slices"
	"strings"
)

// Options say how [Prose] deals with wordings that cannot all stay.
type Options struct {
	// Firm gives every passage that clashes the wording of a.
	Firm bool
	// Strict puts a [Blank] for every word that a clash would keep though the other side deleted it. Otherwise only a name may get it, as standins.go says.
	// Verbatim puts none.
	Strict, Verbatim bool
	// Hold has the IDs of the typed passages to leave out. One that replaced other words, or is part of a rewording, leaves a [Blank].
	Hold []int
}

// Merged is what two edits of some prose come to. Side 0 is a, and side 1 is b.
type Merged struct {
	Text []byte
	// Lost says of each side whether Text lacks some of its wording.
	Lost [2]bool
	// Typed are the passages that only one side has, and Spared the words that a clash has kept though one side took them out.
	Typed  []Typed
	Spared []Span
	// Undoes is set if a clash has kept any word that one side deleted, even one that is too plain to be among those.
	Undoes bool
	// Shared are the sentences that both changed. If Astray is set, some are there for what they stand under or cite.
	Shared []Span
	Astray bool
}

// Typed is a passage that a side wrote. Its ID is the same in every merge of the same texts.
type Typed struct {
	Span
	Side, ID int
}

// Prose merges a and b, two edits of base, by place and word by word.
//
//  1. What either side deleted stays deleted, and what either typed stays.
//  2. A paragraph or a sentence that one side moved takes the other's edits with it. If both moved it, it appears once.
//  3. Edits clash if they touch, as [merger.touch] says. So do all those to a stretch in which it is unsure whose a repeated line is.
//     The sentences of that passage get one side's wording, and the other side is Lost.
//  4. Spaces, line ends and the end of the file are merged apart from the words.
//  5. Headings, lists, tables and notes are followed as structure.go says.
//
// It reports false if the texts are not prose, or the result would mix encodings or be ill formed.
// But for the winner of a clash, the result does not depend on which side is a.
func Prose(name string, base, a, b []byte, with Options) (Merged, bool) {
	if !IsProse(name) || !Mergeable(base) || !Mergeable(a) || !Mergeable(b) || !sameEncoding(base, a, b) {
		return Merged{}, false
	}
	m := newMerger(base, a, b, with)
	if !m.run(true) { // Each has moved a passage into the other's.
		m = newMerger(base, a, b, with)
		m.run(false)
	}
	return m.Merged, wellFormed(extension(name), a, b, m.Text) && (!mixesLineEnds(m.Text) || mixesLineEnds(a) || mixesLineEnds(b))
}

// merger is one run of [Prose]. Its sides are in the order of their bytes.
type merger struct {
	Options
	Merged
	base  *tokenized
	texts [2]*tokenized
	sides [2]*revision
	dress dress
	// favoured is the side that is a.
	favoured int
	lost     [2]bool
	all      []*alteration
	// tied is the stretch of rule 3.
	tied stretch
	// spared are the tokens of the base that a clash has kept against a deletion, and blanked those of them that become a [Blank].
	spared, blanked map[int]bool
	// standIns has those for which a word of the loser's is put in.
	standIns map[int]standIn
	// torn is set if a move could not be made, whichever side wins.
	torn bool
	// mixing is set to apply both wordings of a clash, where they are for different words.
	mixing bool
}

func newMerger(base, a, b []byte, with Options) *merger {
	m := &merger{Options: with, spared: map[int]bool{}, blanked: map[int]bool{}, standIns: map[int]standIn{}}
	if bytes.Compare(a, b) > 0 {
		a, b, m.favoured = b, a, 1
	}
	var bare [3]string
	bare, m.dress = undress(base, a, b)
	m.base, m.texts = tokenize(bare[0]), [2]*tokenized{tokenize(bare[1]), tokenize(bare[2])}
	return m
}

// run reports whether every passage has found a place.
func (m *merger) run(withMoves bool) bool {
	m.compare(withMoves)
	if m.tied = m.unsureStretch(); m.tied != (stretch{}) && len(m.sides[0].moves)+len(m.sides[1].moves) > 0 {
		m.compare(false)
	}
	inOrder(m.all)
	m.voidRepeats()
	clashes := m.clashes()
	if !m.mixing {
		clashes = m.inWholeSentences(clashes)
	}
	for _, group := range clashes {
		if !m.mixing || overlaps(group) {
			m.decide(group)
		}
	}
	m.undoTornMoves()
	m.placeAddedSentences()
	for _, id := range m.Hold {
		if id >= 0 && id < len(m.all) {
			m.all[id].held, m.lost[m.all[id].by.side] = true, true
		}
	}
	order, whole := m.arrange()
	m.print(order)
	m.Lost = [2]bool{m.lost[m.favoured], m.lost[1-m.favoured]}
	return whole
}

func (m *merger) compare(withMoves bool) {
	m.all = nil
	for side, text := range m.texts {
		m.sides[side] = revisionOf(m.base, text, side, withMoves)
		m.all = append(m.all, m.sides[side].alterations...)
	}
}

func overlaps(group []*alteration) bool {
	for i, a := range group[1:] {
		if a.start < group[i].end || a.stretch == group[i].stretch {
			return true
		}
	}
	return false
}

// unsureStretch returns the tokens of the base among which it is unsure whose a repeated paragraph is, or an empty stretch.
// It is also unsure if one side has changed such a paragraph and the other has moved anything, since repeated ones are never seen to move.
func (m *merger) unsureStretch() stretch {
	units := m.base.paragraphs()
	old, a, b := m.base.wordings(units), m.texts[0].wordings(m.texts[0].paragraphs()), m.texts[1].wordings(m.texts[1].paragraphs())
	all := bothChanges(old, a, b)
	n := census{count(old), count(a), count(b)}
	if !unsure(old, a, b, all) && !slices.ContainsFunc(all, func(c sided) bool { return len(m.sides[1-c.side].moves) > 0 && n.isAdrift(old, c.change) }) {
		return stretch{}
	} else if at := records(old, a, b, all); at.start < at.end {
		return stretch{units[at.start].start, units[at.end-1].end}
	}
	return stretch{0, len(m.base.tokens)}
}

// dress is what an editor gives a whole file: a byte order mark, and its kind of line end.
type dress struct{ mark, lineEnd string }

// undress returns some texts with no mark and with plain line feeds, and the dress that their merge gets.
// If one has several kinds of line end, all keep theirs.
func undress(texts ...[]byte) (bare [3]string, merged dress) {
	var marks, ends [3]string
	mixed := false
	for i, text := range texts {
		bare[i] = string(withoutBOM(text))
		marks[i] = string(text[:len(text)-len(bare[i])])
		crlf := strings.Count(bare[i], "\r\n")
		for end, n := range map[string]int{"\r\n": crlf, "\n": strings.Count(bare[i], "\n") - crlf, "\r": strings.Count(bare[i], "\r") - crlf} {
			if n > 0 {
				mixed, ends[i] = mixed || ends[i] != "", end
			}
		}
	}
	merged = dress{changed(marks[0], marks[1], marks[2]), "\n"}
	if mixed {
		return bare, merged
	}
	for i, end := range ends {
		if end != "" {
			bare[i] = strings.ReplaceAll(bare[i], end, "\n")
		} else {
			ends[i] = ends[0]
		}
	}
	if end := changed(ends[0], ends[1], ends[2]); end != "" {
		merged.lineEnd = end
	}
	return bare, merged
}

// changed returns the value that a side has changed base to. Of two it returns the longer.
func changed(base, a, b string) string {
	switch {
	case a == base:
		return b
	case b == base:
		return a
	}
	return slices.MaxFunc([]string{a, b}, func(x, y string) int { return len(x) - len(y) })
}
