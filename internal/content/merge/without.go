package merge

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
)

// Without returns prose less the whole sentences that keep a word which cutter took out of base. It adds nothing.
// A text of any other format, or one that this would leave ill formed, is returned as it is.
func Without(name string, base, cutter, text []byte) []byte {
	if !isProse(name) {
		return text
	}
	starts := keepers(string(base), string(cutter), string(text))
	if len(starts) == 0 {
		return text
	}
	var rest []byte
	gap, end, dropped := "", 0, false
	for _, token := range wholeSentences(string(text)) {
		end += len(token)
		switch {
		case isGap(token) && dropped && (len(rest) == 0 || strings.Contains(gap, "\n\n") || !strings.Contains(token, "\n")):
		case isGap(token) && dropped:
			gap = strings.TrimRight(gap, " \t") + token
		case isGap(token):
			gap += token
		case len(starts) > 0 && starts[0] < end:
			next, _ := slices.BinarySearch(starts, end)
			starts, dropped = starts[next:], true
		default:
			rest, gap, dropped = append(append(rest, gap...), token...), "", false
		}
	}
	if dropped { // The text ends as it did.
		gap = string(text[len(bytes.TrimRightFunc(text, unicode.IsSpace)):])
	}
	if len(rest) == 0 {
		gap = ""
	}
	if rest = append(rest, gap...); !wellFormed(extension(name), text, text, rest) {
		return text
	}
	return rest
}

// keepers returns the offsets of the sentences of text that cutter lacks, and that have a word which it took out:
// out of that sentence, out of those in whose place an added one stands, or out of the whole text.
func keepers(base, cutter, text string) (starts []int) {
	old, cut, kept := proseOf(base), proseOf(cutter), proseOf(text)
	cut.trace(old, len(old.list))
	kept.trace(old, len(old.list))
	inBase, inCutter, written := count(distinctWords(base)), count(distinctWords(cutter)), count(cut.texts())
	takenOut := make([]map[string]int, len(old.list))
	for id, s := range old.list {
		takenOut[id] = count(distinctWords(s.text))
		if now := cut.find(id); now != nil {
			for _, word := range distinctWords(now.text) {
				delete(takenOut[id], word)
			}
		}
	}
	at, times := 0, count(kept.texts())
	for _, s := range kept.list {
		from := takenOut[max(s.at-1, 0):min(s.at+2, len(old.list))]
		if s.id < len(old.list) {
			from = takenOut[s.id : s.id+1]
		}
		if at += len(s.gap); written[s.text] < times[s.text] && slices.ContainsFunc(distinctWords(s.text), func(word string) bool {
			return inBase[word] > 0 && inCutter[word] == 0 || slices.ContainsFunc(from, func(words map[string]int) bool { return words[word] > 0 })
		}) {
			starts = append(starts, at)
		}
		at += len(s.text)
	}
	return starts
}
