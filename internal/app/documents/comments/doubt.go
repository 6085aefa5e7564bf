package comments

import (
	"slices"
	"strings"
	"time"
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
// has taken the place of another in its [span.setting].
func (s span) keepsSubject(before string, now span, after string) bool {
	old, kept := wordsOf(s.sentence(before).of(before)), vocabulary(now.paragraph(after).of(after))
	if lost := slices.DeleteFunc(slices.Clone(old), func(word string) bool { return kept[word] }); 2*len(lost) > len(old) {
		return false
	}
	return !losesName(s.setting(before), before, now.setting(after), after) || !losesName(now.setting(after), after, s.setting(before), before)
}

// losesName reports whether a setting has a name that another lacks in any spelling, and that the other's whole text has less often.
func losesName(setting, text, other, otherText string) bool {
	cuts, others := merge.CutsOf(setting, other, false), wordsOf(other)
	return slices.ContainsFunc(strings.FieldsFunc(setting, func(r rune) bool { return !inWord(r) }), func(word string) bool {
		small := strings.ToLower(word)
		respells := func(with string) bool { return len(small) >= 2*sameStart && strings.HasPrefix(with, small[:sameStart]) }
		return word != small && cuts.In(small) > 0 && !isDate(word) && !slices.ContainsFunc(others, respells) && strings.Count(text, word) > strings.Count(otherText, word)
	})
}

func isDate(word string) bool {
	return slices.ContainsFunc([]string{"Monday", "January"}, func(layout string) bool {
		_, err := time.Parse(layout, word)
		return err == nil
	})
}

// sentence widens a span to whole sentences.
func (s span) sentence(text string) span {
	ends := func(r rune) bool { return r == '\n' || unicode.Is(unicode.Sentence_Terminal, r) }
	goesOn := func(r rune) bool { return !ends(r) }
	last := s.Start + len(strings.TrimRightFunc(s.of(text), ends))
	return span{len(strings.TrimRightFunc(text[:s.Start], goesOn)), len(text) - len(strings.TrimLeftFunc(text[last:], goesOn))}
}

// setting returns what says whom a passage is about: its heading, the paragraph before it, and its own up to the sentence's end.
func (s span) setting(text string) (heading string) {
	above := strings.TrimRight(text[:s.paragraph(text).Start], "\n")
	start := strings.LastIndex(above, "\n\n") + 1
	for line := range strings.Lines(text[:start]) {
		if strings.HasPrefix(line, "#") {
			heading = line
		}
	}
	return heading + text[start:s.sentence(text).End]
}
