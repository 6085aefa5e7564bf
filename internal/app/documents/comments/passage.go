package comments

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/app/local/input"
	"harborline/internal/content/merge"
	"harborline/schema"
)

// span is a stretch of a text, in bytes.
type span struct {
	Start int `cbor:"1,keyasint"`
	End   int `cbor:"2,keyasint"`
}

func (s span) of(text string) string { return text[s.Start:s.End] }

// fits reports whether the span is of whole characters of a text, and at least one.
func (s span) fits(text string) bool {
	return 0 <= s.Start && s.Start < s.End && s.End <= len(text) && utf8.ValidString(s.of(text))
}

// occurrences yields the number, from 1, and the start of each place where a text has a quote.
func occurrences(text, quote string) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for n, from := 1, 0; from < len(text); n++ {
			i := strings.Index(text[from:], quote)
			if i < 0 || !yield(n, from+i) {
				return
			}
			from += i + 1
		}
	}
}

// onlyPlace returns where a text has a quote, if it has it exactly once.
func onlyPlace(text, quote string) (int, bool) {
	at := strings.Index(text, quote)
	return at, at >= 0 && !strings.Contains(text[at+1:], quote)
}

// find returns the stretch that a user means.
func find(text string, p schema.Passage) (span, error) {
	quote := strings.ReplaceAll(p.Quote, "\r", "")
	if strings.TrimSpace(quote) == "" || !utf8.ValidString(quote) {
		return span{}, schema.Errorf(schema.CodeInvalid, "the passage has no words")
	}
	if at, only := onlyPlace(text, quote); only && p.Occurrence == 0 {
		return span{at, at + len(quote)}, nil
	}
	times := 0
	for n, at := range occurrences(text, quote) {
		if times = n; n == p.Occurrence {
			return span{at, at + len(quote)}, nil
		}
	}
	if times == 0 {
		return span{}, schema.Errorf(schema.CodeNotFound, "the document does not have the words %q", input.Clip(quote)).WithHint("copy them from its current text")
	}
	return span{}, schema.Errorf(schema.CodeInvalid, "the document has %q in %d places", input.Clip(quote), times).WithHint("quote more of it, or say which one you mean")
}

// passage is the reverse of find.
func (s span) passage(text string) *schema.Passage {
	p := &schema.Passage{Quote: s.of(text), Line: 1 + strings.Count(text[:s.Start], "\n")}
	for n := range occurrences(text[:s.End], p.Quote) {
		p.Occurrence = n
	}
	return p
}

// follow returns where a stretch of one text is in another, or the zero span. diff is called only if the words around it have changed.
func (s span) follow(before, after string, diff func(before, after string) []merge.Edit) (span, bool) {
	if before == after {
		return s, true
	} else if now, found := s.seek(before, after, diff); found && !s.hasRival(before, now, after) {
		return now, true
	}
	return span{}, false
}

// seek returns the likeliest place.
func (s span) seek(before, after string, diff func(before, after string) []merge.Edit) (span, bool) {
	margin := max(0, distinct-(s.End-s.Start)+1) / 2
	around := span{max(0, s.Start-margin), min(len(before), s.End+margin)}
	if _, only := onlyPlace(before, around.of(before)); only {
		if at, only := onlyPlace(after, around.of(before)); only { // This finds a passage that was moved, too.
			return s.shifted(at - around.Start), true
		}
	}
	if moved, found := s.through(diff(before, after)).trimmed(after); found {
		return moved, true
	}
	// To a diff, a paragraph that was both moved and reworded is one that was cut.
	old := s.paragraph(before)
	now, found := mostAlike(old.of(before), before, after)
	if !found {
		return span{}, false
	}
	return s.shifted(-old.Start).through(diff(old.of(before), now.of(after))).shifted(now.Start).trimmed(after)
}

func (s span) shifted(by int) span { return span{s.Start + by, s.End + by} }

// trimmed drops the blanks at the ends of a span, and reports whether anything is left.
func (s span) trimmed(text string) (span, bool) {
	if !s.fits(text) {
		return span{}, false
	}
	rest := strings.TrimLeftFunc(s.of(text), unicode.IsSpace)
	s.Start = s.End - len(rest)
	s.End = s.Start + len(strings.TrimRightFunc(rest, unicode.IsSpace))
	if s.Start == s.End {
		return span{}, false
	}
	return s, true
}

// paragraph widens a span to whole lines.
func (s span) paragraph(text string) span {
	rest, _, _ := strings.Cut(text[s.End:], "\n")
	return span{strings.LastIndexByte(text[:s.Start], '\n') + 1, s.End + len(rest)}
}

// mostAlike returns the new line of a text that has most of a paragraph's words, if one has over half.
func mostAlike(paragraph, before, after string) (best span, found bool) {
	words, old := map[string]bool{}, map[string]bool{}
	for word := range strings.FieldsSeq(paragraph) {
		words[word] = true
	}
	for line := range strings.Lines(before) {
		old[line] = true
	}
	most, at := len(words)/2, 0
	for line := range strings.Lines(after) {
		shared := map[string]bool{}
		for word := range strings.FieldsSeq(line) {
			if words[word] {
				shared[word] = true
			}
		}
		if len(shared) > most && !old[line] {
			best, found, most = span{at, at + len(strings.TrimSuffix(line, "\n"))}, true, len(shared)
		}
		at += len(line)
	}
	return best, found
}

// through maps a stretch through edits. One that crosses an end of it joins the stretch
// if it replaces mostly words of the stretch, and otherwise shortens it.
func (s span) through(edits []merge.Edit) span {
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
