package merge

import (
	"slices"
	"strings"
)

// Runs are words in a row, three at a time. One that begins or ends a text is filled up with an empty word.
// It holds only hashes, which mean nothing to another process.
type Runs map[mark]bool

// eachRun visits the runs of a text, with their words as it has them.
func eachRun(text string, visit func(mark, [3]string)) {
	var run, lower [3]string
	for _, token := range append(slices.DeleteFunc(words(text), func(token string) bool { return !isWord(token) }), "") {
		if run, lower = [3]string{run[1], run[2], token}, [3]string{lower[1], lower[2], strings.ToLower(token)}; run[1] != "" {
			visit(markOf(lower[0], lower[1], lower[2]), run)
		}
	}
}

// RunsOf reads some texts.
func RunsOf(texts ...string) Runs {
	runs := Runs{}
	for _, text := range texts {
		eachRun(text, func(m mark, _ [3]string) { runs[m] = true })
	}
	return runs
}

// Shared counts the runs that another text has too.
func (r Runs) Shared(other Runs) (n int) {
	for run := range r {
		if other[run] {
			n++
		}
	}
	return n
}

// Settings are the runs in which some texts have certain words. Each says which of its three words those are.
type Settings map[mark][3]bool

// SettingsOf reads some texts. It passes over the small words that earlier releases asked about.
func SettingsOf(of []string, texts ...string) Settings {
	of = slices.DeleteFunc(slices.Clone(of), func(text string) bool { return text == strings.ToLower(text) && word{text: text}.isGrammar() })
	settings, wanted := Settings{}, VocabularyOf(strings.Join(of, " "))
	for _, text := range texts {
		eachRun(text, func(m mark, run [3]string) {
			if which := [3]bool{wanted.Has(run[0]), wanted.Has(run[1]), wanted.Has(run[2])}; which != [3]bool{} {
				settings[m] = which
			}
		})
	}
	return settings
}

// Gain is the runs that a text has, and that those which it was made from lack.
type Gain struct {
	runs map[mark][3]string
	had  Vocabulary
}

// GainOf compares them.
func GainOf(text string, before ...string) Gain {
	g, old := Gain{map[mark][3]string{}, VocabularyOf(strings.Join(before, " "))}, RunsOf(before...)
	eachRun(text, func(m mark, run [3]string) {
		if !old[m] {
			g.runs[m] = run
		}
	})
	return g
}

// Brings returns the words that have come in one of their settings. One that was there already must have come with a neighbour on each side.
func (g Gain) Brings(settings Settings) (brought []string) {
	for m, which := range settings {
		run, gained := g.runs[m]
		for i, word := range run {
			if gained && which[i] && (i == 1 || !g.had.Has(word)) {
				brought = append(brought, word)
			}
		}
	}
	return brought
}
