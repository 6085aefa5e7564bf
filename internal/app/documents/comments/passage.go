package comments

import (
	"iter"
	"regexp"
	"strings"
	"unicode/utf8"

	"harborline/internal/app/local/input"
	"harborline/internal/content/passage"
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

// placesOf returns where a text has a quote. If it has it nowhere exactly, any blanks stand for any others, since nobody can see which a text has.
func placesOf(text, quote string) (places []span) {
	for _, at := range occurrences(text, quote) {
		places = append(places, span{at, at + len(quote)})
	}
	if len(places) > 0 {
		return places
	}
	words := strings.Fields(quote)
	for i, word := range words {
		words[i] = regexp.QuoteMeta(word)
	}
	if loose, err := regexp.Compile(strings.Join(words, `[\s\p{Z}]+`)); err == nil { // One that is too long is not there.
		for _, at := range loose.FindAllStringIndex(text, -1) {
			places = append(places, span{at[0], at[1]})
		}
	}
	return places
}

// find returns the stretch that a user means.
func find(text string, p schema.Passage) (span, error) {
	quote := strings.ReplaceAll(p.Quote, "\r", "")
	if strings.TrimSpace(quote) == "" || !utf8.ValidString(quote) {
		return span{}, schema.Errorf(schema.CodeInvalid, "the passage has no words")
	}
	switch places := placesOf(text, quote); {
	case len(places) == 0:
		return span{}, schema.Errorf(schema.CodeNotFound, "the document does not have the words %q", input.Clip(quote)).WithHint("copy them from its current text")
	case len(places) == 1 && p.Occurrence == 0:
		return places[0], nil
	case 0 < p.Occurrence && p.Occurrence <= len(places):
		return places[p.Occurrence-1], nil
	default:
		return span{}, schema.Errorf(schema.CodeInvalid, "the document has %q in %d places", input.Clip(quote), len(places)).WithHint("quote more of it, or say which one you mean")
	}
}

// passage is the reverse of find.
func (s span) passage(text string) *schema.Passage {
	p := &schema.Passage{Quote: s.of(text), Line: 1 + strings.Count(text[:s.Start], "\n")}
	for n := range occurrences(text[:s.End], p.Quote) {
		p.Occurrence = n
	}
	return p
}

// follow returns where a stretch of one text is in another, or the zero span.
func (s span) follow(m *passage.Map) (span, bool) {
	if now, found := m.Follow(passage.Span(s)); found {
		return span(now), true
	}
	return span{}, false
}

// paragraph widens a span to whole lines.
func (s span) paragraph(text string) span {
	rest, _, _ := strings.Cut(text[s.End:], "\n")
	return span{strings.LastIndexByte(text[:s.Start], '\n') + 1, s.End + len(rest)}
}
