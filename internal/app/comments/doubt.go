package comments

import (
	"slices"
	"strings"
	"unicode"

	"harborline/internal/content/merge"
)

// The same words may be said of two people. A diff cannot tell whose have stayed, so what it finds is checked here.

// agreement counts the words that are the same before two passages, and after them.
type agreement struct{ before, after int }

func agreementOf(a span, inA string, b span, inB string) agreement {
	left, right := 0, 0
	for left < min(a.Start, b.Start, maxSurroundings) && inA[a.Start-left-1] == inB[b.Start-left-1] {
		left++
	}
	for right < min(len(inA)-a.End, len(inB)-b.End, maxSurroundings) && inA[a.End+right] == inB[b.End+right] {
		right++
	}
	before, after := inA[a.Start-left:a.Start], inA[a.End:a.End+right]
	if goesOnAt(inA, a.Start-left-1) || goesOnAt(inB, b.Start-left-1) {
		before = strings.TrimLeftFunc(before, inWord)
	}
	if goesOnAt(inA, a.End+right) || goesOnAt(inB, b.End+right) {
		after = strings.TrimRightFunc(after, inWord)
	}
	return agreement{len(wordsOf(before)), len(wordsOf(after))}
}

// goesOnAt reports whether a byte may be part of a word, which then agrees only in part.
func goesOnAt(text string, i int) bool {
	return 0 <= i && i < len(text) && (text[i] > unicode.MaxASCII || inWord(rune(text[i])))
}

func (a agreement) beats(other agreement) bool {
	return a != other && a.before >= other.before && a.after >= other.after
}

// hasRival reports whether the same words at another place, in either text, have as good a claim to be the passage.
func (s span) hasRival(before string, now span, after string) bool {
	quote, own := s.of(before), agreementOf(s, before, now, after)
	for _, at := range occurrences(before, now.of(after)) {
		if other := now.shifted(at - now.Start); (other.End <= s.Start || s.End <= other.Start) && !own.beats(agreementOf(other, before, now, after)) {
			return true
		}
	}
	for _, at := range occurrences(after, quote) {
		if now.of(after) == quote && at != now.Start && !own.beats(agreementOf(s, before, s.shifted(at-s.Start), after)) {
			return true
		}
	}
	return false
}

// keepsSubject reports whether a passage is still about the same: most of its sentence is there, and no name
// has taken the place of another in its section's heading, or in its paragraph up to the sentence's end.
func (s span) keepsSubject(before string, now span, after string) bool {
	old, kept := wordsOf(s.sentence(before).of(before)), vocabulary(now.paragraph(after).of(after))
	if lost := slices.DeleteFunc(slices.Clone(old), func(word string) bool { return kept[word] }); 2*len(lost) > len(old) {
		return false
	}
	was, is := s.setting(before), now.setting(after)
	return !losesName(was, is) || !losesName(is, was)
}

// losesName reports whether one text has a word with a capital that another lacks.
func losesName(from, to string) bool {
	cuts := merge.CutsOf(from, to, false)
	return slices.ContainsFunc(strings.Fields(from), func(word string) bool { return word != strings.ToLower(word) && cuts.In(word) > 0 })
}

// sentence widens a span to whole sentences.
func (s span) sentence(text string) span {
	ends := func(r rune) bool { return r == '\n' || unicode.Is(unicode.Sentence_Terminal, r) }
	goesOn := func(r rune) bool { return !ends(r) }
	last := s.Start + len(strings.TrimRightFunc(s.of(text), ends))
	return span{len(strings.TrimRightFunc(text[:s.Start], goesOn)), len(text) - len(strings.TrimLeftFunc(text[last:], goesOn))}
}

// setting returns what says whom a passage is about.
func (s span) setting(text string) (heading string) {
	start := s.paragraph(text).Start
	for line := range strings.Lines(text[:start]) {
		if strings.HasPrefix(line, "##") {
			heading = line
		}
	}
	return heading + text[start:s.sentence(text).End]
}
