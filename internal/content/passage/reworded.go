package passage

import (
	"strings"
	"unicode/utf8"

	"harborline/internal/content/merge"
)

// reworded returns where a part of a sentence with no twin is now, and in which sentence, or none.
func (m *Map) reworded(i int, part Span) (Span, int) {
	part, left := part.trimmed(m.before.whole)
	if !left {
		return Span{}, none
	}
	quote := part.of(m.before.whole)
	if j := m.successor(i, quote); j != none && !m.hasRival(i, j, quote) {
		old, now := m.before.sentences[i], m.after.sentences[j]
		if at, found := m.within(part.shifted(-old.Start), m.before.wording(i), m.after.wording(j)); found {
			return at.shifted(now.Start), j
		}
	}
	// Words that each text has just once are the same in a sentence that was written anew, if that stands where the old one stood, or they are many.
	if _, only := onlyPlace(m.before.whole, quote); only {
		at, only := onlyPlace(m.after.whole, quote)
		for j, now := range m.after.sentences {
			if only && now.twin == none && now.Start <= at.Start && at.End <= now.End && (m.standsAlike(i, j) || len(quote) >= distinct) {
				return at, j
			}
		}
	}
	return Span{}, none
}

func (m *Map) standsAlike(i, j int) bool {
	old, now := m.before.sentences[i], m.after.sentences[j]
	return old.above == now.above || old.below == now.below
}

// claim says how well one sentence accounts for another, or is zero. One that has been split or joined is within the other.
func (m *Map) claim(i, j int) float64 {
	old, now := m.before.bag(i), m.after.bag(j)
	ofLighter, ofBoth := old.overlap(now)
	isPart := ofLighter >= nearlyAll && min(old.weight, now.weight) >= distinct
	if !isPart && ofBoth < half && (ofLighter < half || !m.standsAlike(i, j)) && m.before.wording(i) != m.after.wording(j) {
		return 0
	}
	_, above := m.before.bag(i - 1).overlap(m.after.bag(j - 1))
	claim := 1 + ofBoth + above/2
	if m.standsAlike(i, j) {
		claim += 0.25
	}
	return claim
}

// successor returns the one new sentence with the best claim, or none. Those that have the quote go first.
func (m *Map) successor(i int, quote string) int {
	found, best := none, 0.0
	for j, now := range m.after.sentences {
		if now.twin != none {
			continue
		}
		claim := m.claim(i, j)
		if claim > 0 && m.isPartOf(j, i) && strings.Contains(m.after.wording(j), quote) {
			claim++
		}
		if claim > best {
			found, best = j, claim
		} else if claim == best {
			found = none
		}
	}
	return found
}

// isPartOf reports whether a new sentence is hardly more than a piece of an old one.
func (m *Map) isPartOf(j, i int) bool {
	ofLighter, _ := m.before.bag(i).overlap(m.after.bag(j))
	return ofLighter >= half && m.after.bag(j).weight < m.before.bag(i).weight && m.standsAlike(i, j)
}

// hasRival reports whether another old sentence has as good a claim to a new one. Two that were joined are rivals only for words that both had.
func (m *Map) hasRival(i, j int, quote string) bool {
	own, kept := m.claim(i, j), strings.Contains(m.after.wording(j), quote)
	for other, old := range m.before.sentences {
		if other != i && old.twin == none && (!kept || strings.Contains(m.before.wording(other), quote)) && m.claim(other, j) >= own {
			return true
		}
	}
	return false
}

// within follows a stretch of a sentence into what that has become.
func (m *Map) within(s Span, before, after string) (Span, bool) {
	quote := s.of(before)
	if _, only := onlyPlace(before, quote); only {
		if at, only := onlyPlace(after, quote); only {
			return at, true
		}
	}
	now, found := s.through(m.diff(before, after)).trimmed(after)
	if !found {
		return Span{}, false
	}
	left, _ := bagOf(quote).overlap(bagOf(now.of(after)))
	return now, now.of(after) == quote || left >= half || neighbours(s, before) == neighbours(now, after)
}

// neighbours returns the words before and after a stretch.
func neighbours(s Span, text string) (words [2]string) {
	for word := range Words(text[:s.Start]) {
		words[0] = word
	}
	for word := range Words(text[s.End:]) {
		words[1] = word
		break
	}
	return words
}

// onlyPlace returns where a text has a quote as whole words, if it has it so exactly once.
func onlyPlace(text, quote string) (at Span, only bool) {
	for from := 0; from < len(text); {
		i := strings.Index(text[from:], quote)
		if i < 0 {
			break
		}
		found := Span{from + i, from + i + len(quote)}
		if from = found.Start + 1; splitsWord(text, found.Start) || splitsWord(text, found.End) {
			continue
		} else if only {
			return Span{}, false
		}
		at, only = found, true
	}
	return at, only
}

func splitsWord(text string, at int) bool {
	before, _ := utf8.DecodeLastRuneInString(text[:at])
	after, _ := utf8.DecodeRuneInString(text[at:])
	return joins(before, after)
}

// through maps a stretch through edits. One that crosses an end of it joins the stretch
// if it replaces mostly words of the stretch, and otherwise shortens it.
func (s Span) through(edits []merge.Edit) Span {
	moved, shift := s, 0
	for _, e := range edits {
		from, to := e.Start+shift, e.Start+shift+len(e.Text)
		shift += len(e.Text) - (e.End - e.Start)
		joins := 2*(min(e.End, s.End)-max(e.Start, s.Start)) >= e.End-e.Start
		switch {
		case e.End <= s.Start:
			moved.Start = s.Start + shift
		case e.Start <= s.Start && joins:
			moved.Start = from
		case e.Start <= s.Start:
			moved.Start = to
		}
		switch {
		case e.Start >= s.End:
		case e.End < s.End:
			moved.End = s.End + shift
		case joins:
			moved.End = to
		default:
			moved.End = from
		}
	}
	return moved
}
