package merge

import (
	"slices"
	"strings"
)

// Blank stands in a text for words that someone has taken out, until a person has chosen the wording.
const Blank = "[...]"

// Without returns prose with a [Blank] in the place of what cutter took out of base, where it stood and wherever text has moved or repeated it.
// It adds no word, so it cannot make a claim that nobody wrote.
// A text of any other format, or one that this would leave ill formed, is returned as it is.
func Without(name string, base, cutter, text []byte) []byte {
	if !IsProse(name) || !Mergeable(base) || !Mergeable(cutter) || !Mergeable(text) {
		return text
	}
	old, cut, kept := proseOf(string(base)), proseOf(string(cutter)), proseOf(string(text))
	cut.trace(old, len(old.list))
	kept.trace(old, len(old.list)+len(cut.list))
	written, times := count(cut.texts()), count(kept.texts())
	inBase, inCutter, inText := countWords(string(base)), countWords(string(cutter)), countWords(string(text))
	isBack := func(token string) bool {
		word := strings.ToLower(token)
		return min(inBase[word], inText[word]) > inCutter[word]
	}
	var rest strings.Builder
	for _, p := range kept.list {
		tokens := words(p.text)
		goes := make([]bool, len(tokens))
		if source := old.find(p.id); source != nil && written[p.text] < times[p.text] {
			left := ""
			if now := cut.find(p.id); now != nil {
				left = now.text
			}
			markCuts(goes, words(source.text), words(left), tokens)
		}
		back := false
		for i, token := range tokens {
			word := strings.ToLower(token)
			goes[i] = goes[i] || inBase[word] > 0 && inCutter[word] == 0
			back = back || goes[i] && isBack(token)
		}
		if rest.WriteString(p.gap); back {
			rest.WriteString(blanked(tokens, goes))
		} else { // The cutter has only moved those words, or this paragraph only resembles the one that was cut.
			rest.WriteString(p.text)
		}
	}
	if out := []byte(rest.String() + kept.end); wellFormed(extension(name), text, text, out) {
		return out
	}
	return text
}

// markCuts marks the tokens of text that cutter took out of a paragraph: by their places, and by themselves if it kept none like them.
func markCuts(goes []bool, base, cutter, text []string) {
	isCut := make([]bool, len(base))
	for _, c := range changes(base, cutter) {
		for i := c.start; i < c.end; i++ {
			isCut[i] = true
		}
	}
	from, to := 0, 0
	for _, c := range append(changes(base, text), change{start: len(base)}) {
		for ; from < c.start; from, to = from+1, to+1 {
			goes[to] = goes[to] || isCut[from]
		}
		from, to = c.end, to+len(c.with)
	}
	had, left := countWords(join(base)), countWords(join(cutter))
	for i, token := range text {
		if word := strings.ToLower(token); had[word] > 0 && left[word] == 0 {
			goes[i] = true
		}
	}
}

func countWords(text string) map[string]int { return count(lowerWords(text)) }

// blanked puts one [Blank] for each run of the words that go.
func blanked(tokens []string, goes []bool) string {
	var out []string
	last := -1 // the latest blank, if nothing that stays has followed it
	for i, token := range tokens {
		switch {
		case isGap(token), goes[i] && !isWord(token):
			out = append(out, token)
		case !goes[i]:
			out, last = append(out, token), -1
		case last >= 0:
			out = out[:last+1]
		default:
			out, last = append(out, Blank), len(out)
		}
	}
	return join(out)
}

// HidesOwnWords reports whether blanking has cost a text a word that none of some others has beside either of its neighbours.
func HidesOwnWords(text, blanked string, others ...string) bool {
	had, left := countWords(text), countWords(blanked)
	known := pairsOf(wordsAmong(words(strings.Join(append(others, blanked), "\n"))))
	return slices.ContainsFunc(wordsAmong(words(text)), func(w word) bool {
		return left[w.text] < had[w.text] && !known[[2]string{w.before, w.text}] && !known[[2]string{w.text, w.after}]
	})
}
