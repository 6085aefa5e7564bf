package redacting

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/content/merge"
	"harborline/internal/content/phrases"
	"harborline/internal/content/wordindex"
	"harborline/schema"
)

// words are what one request takes out. They live no longer than it and its [pursuit] do.
type words struct{ phrases.List }

func parseWords(typed []string) (all words, _ error) {
	if len(typed) > maxPhrases {
		return all, schema.Errorf(schema.CodeTooLarge, "a redaction takes at most %d names or phrases", maxPhrases).WithHint("redact the others afterwards")
	}
	for i, text := range typed {
		if len(text) > maxPhrase {
			return all, schema.Errorf(schema.CodeTooLarge, "a phrase has at most %d bytes", maxPhrase).WithHint("name the words in it that must go")
		}
		switch p, ok := phrases.Parse(text); {
		case strings.TrimSpace(text) == "":
		case !ok || !utf8.ValidString(text):
			return all, schema.Errorf(schema.CodeInvalid, "phrase %d has no letter or digit, or is not UTF-8", i+1)
		default:
			all.List = append(all.List, p)
		}
	}
	if len(all.List) == 0 {
		return all, schema.Errorf(schema.CodeInvalid, "no words were named")
	}
	return all, nil
}

// pieces returns the starts and ends of the words, but for those that could be on the way to a word of some clean texts.
func (all words) pieces(clean ...string) map[string]bool {
	pieces := map[string]bool{}
	for _, p := range all.List {
		for _, word := range p.Words {
			for cut := range word {
				for _, piece := range []string{word[:cut], word[cut:]} {
					if utf8.RuneCountInString(piece) >= leastPiece {
						pieces[piece] = true
					}
				}
			}
		}
	}
	for _, text := range clean {
		for w := range wordindex.Scan(phrases.Readable(text)) {
			for cut := range w.Folded {
				delete(pieces, string(w.Folded[:cut]))
				delete(pieces, string(w.Folded[cut:]))
			}
		}
	}
	return pieces
}

// piecesIn returns the words of a text that are among some pieces, as they are written.
func piecesIn(text string, pieces map[string]bool) (found []string) {
	text = phrases.Readable(text)
	for w := range wordindex.Scan(text) {
		if pieces[string(w.Folded)] {
			found = append(found, text[w.Start:w.End])
		}
	}
	return found
}

// similar returns the words of a clean text that may still give a name away: a part of a phrase, or a word with such a part inside.
func (all words) similar(clean string) (found []string) {
	clean = phrases.Readable(clean)
	for w := range wordindex.Scan(clean) {
		written := clean[w.Start:w.End]
		first, _ := utf8.DecodeRuneInString(written)
		if slices.ContainsFunc(all.List, func(p phrases.Phrase) bool { return resembles(p, string(w.Folded), !unicode.IsLower(first)) }) && !slices.Contains(found, written) {
			if found = append(found, written); len(found) == maxSimilar {
				break
			}
		}
	}
	return found
}

// resembles reports whether a word is one of the phrase's and written like a name, or has a long one inside. A name may differ in its last letter, and a short one may have an s more.
func resembles(p phrases.Phrase, folded string, likeName bool) bool {
	return slices.ContainsFunc(p.Words, func(word string) bool {
		_, last := utf8.DecodeLastRuneInString(word)
		switch {
		case folded == word:
			return likeName && len(word) >= leastPiece
		case len(word) < longWord:
			return likeName && len(word) >= leastPiece && folded == word+"s"
		}
		return strings.Contains(folded, word) || likeName && strings.HasPrefix(folded, word[:len(word)-last])
	})
}

// query is the search for any of the phrases.
func (all words) query() string {
	var quoted []string
	for _, p := range all.List {
		quoted = append(quoted, `"`+strings.Join(p.Words, " ")+`"`)
	}
	return strings.Join(quoted, " OR ")
}

// excerpts shows the first of some places, each within its line.
func excerpts(text string, spans []merge.Span) (list []schema.Excerpt) {
	for _, at := range spans[:min(len(spans), maxExcerpts)] {
		before := text[max(0, at.Start-utf8.UTFMax*(excerptSide+1)):at.Start]
		after, _, _ := strings.Cut(text[at.End:min(len(text), at.End+utf8.UTFMax*(excerptSide+1))], "\n")
		left, right := []rune(before[strings.LastIndexByte(before, '\n')+1:]), []rune(strings.TrimSuffix(after, "\r"))
		if len(left) > excerptSide {
			left = append([]rune("…"), left[len(left)-excerptSide:]...)
		}
		if len(right) > excerptSide {
			right = append(right[:excerptSide], '…')
		}
		list = append(list, schema.Excerpt{Before: string(left), Words: phrases.Readable(text[at.Start:at.End]), After: string(right)})
	}
	return list
}

// cover reports whether each word of a text is part of a phrase.
func (all words) cover(text string) bool {
	for w := range wordindex.Scan(text) {
		if !slices.ContainsFunc(all.List, func(p phrases.Phrase) bool { return slices.Contains(p.Words, string(w.Folded)) }) {
			return false
		}
	}
	return true
}
