package comments

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"harborline/internal/content/merge"
	"harborline/internal/content/passage"
)

// A passage may keep its words and yet come to be about someone else. A suggestion on it then no longer fits.

// keepsSubject reports whether a passage is still about the same: most of its sentence is there, and no name
// has taken the place of another in its [span.setting].
func (s span) keepsSubject(before string, now span, after string) bool {
	old, kept := slices.Collect(passage.Words(s.sentence(before).of(before))), map[string]bool{}
	for word := range passage.Words(now.paragraph(after).of(after)) {
		kept[word] = true
	}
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
