package merge

import (
	"slices"
	"strings"
)

// A diff shows a move as a cut and an insertion. Left at that, a passage that one
// side cut and the other moved would be cut once, and inserted again.

func count(tokens []string) map[string]int {
	n := make(map[string]int, len(tokens))
	for _, token := range tokens {
		n[strings.TrimSpace(token)]++
	}
	return n
}

// withoutCutMoves returns text without the paragraphs that it moved, word for word, and that other cut.
func withoutCutMoves(base, text, other []string) []string {
	inBase, inText, inOther := count(base), count(text), count(other)
	moved := map[string]bool{}
	for _, c := range changes(base, text) {
		for _, token := range c.with {
			if key := strings.TrimSpace(token); key != "" && inBase[key] == 1 && inText[key] == 1 && inOther[key] == 0 {
				moved[token] = true
			}
		}
	}
	if len(moved) == 0 {
		return text
	}
	var out []string
	for i := 0; i < len(text); i++ {
		if !moved[text[i]] {
			out = append(out, text[i])
			continue
		}
		// Of the gaps on its two sides, the wider stays. At an end of the text, the outer one does.
		from, to := len(out), i+1
		for from > 0 && isGap(out[from-1]) {
			from--
		}
		for to < len(text) && isGap(text[to]) {
			to++
		}
		before, after := out[from:], text[i+1:to]
		if from > 0 && (to == len(text) || strings.Count(join(after), "\n") > strings.Count(join(before), "\n")) {
			out = append(out[:from], after...)
		}
		i = to - 1
	}
	return out
}

// Doubles reports whether a merge has a paragraph of base more often than either side has it.
func Doubles(merged, base, a, b []byte) bool {
	times, inA, inB := count(paragraphs(string(merged))), count(paragraphs(string(a))), count(paragraphs(string(b)))
	for key := range count(paragraphs(string(base))) {
		if key != "" && inA[key] > 0 && inB[key] > 0 && times[key] > max(inA[key], inB[key]) {
			return true
		}
	}
	return false
}

// repeatsCut reports whether added has a token of base that cutter no longer has.
func repeatsCut(base, cutter, added []string) bool {
	inBase, kept := count(base), count(cutter)
	return slices.ContainsFunc(added, func(token string) bool {
		key := strings.TrimSpace(token)
		return key != "" && inBase[key] > 0 && kept[key] == 0
	})
}

// phrases are pairs of words in a row, in lower case. A sentence that is copied into another paragraph is no token, so only they show it.
type phrases map[[2]string]bool

// cutPhrases returns the pairs of base with a word that cutter no longer has anywhere.
func cutPhrases(base, cutter string) phrases {
	left, cut := countWords(cutter), phrases{}
	for _, paragraph := range paragraphs(base) {
		for _, pair := range wordPairs(paragraph) {
			if pair[1] != "" && (left[pair[0]] == 0 || left[pair[1]] == 0) {
				cut[pair] = true
			}
		}
	}
	return cut
}

func (p phrases) anyIn(paragraph string) bool {
	return len(p) > 0 && slices.ContainsFunc(wordPairs(paragraph), func(pair [2]string) bool { return p[pair] })
}

// echoes reports whether one of the added tokens may be a rewording of some that were cut:
// it has two of their words in a row.
func echoes(cut, added []string) bool {
	known := map[[2]string]bool{}
	for _, token := range cut {
		for _, pair := range wordPairs(token) {
			known[pair] = true
		}
	}
	return len(known) > 0 && slices.ContainsFunc(added, func(token string) bool {
		return slices.ContainsFunc(wordPairs(token), func(pair [2]string) bool { return known[pair] })
	})
}

// wordPairs returns each two words in a row, in lower case. A lone word is paired with nothing.
func wordPairs(text string) (pairs [][2]string) {
	list := lowerWords(text)
	if len(list) == 1 {
		list = append(list, "")
	}
	for i := 1; i < len(list); i++ {
		pairs = append(pairs, [2]string{list[i-1], list[i]})
	}
	return pairs
}
