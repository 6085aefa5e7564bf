package merge

import (
	"hash/maphash"
	"slices"
	"strings"
	"unicode"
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

// setting is a run, or four words in a row of which each end of a sentence counts as one.
type setting [4]string

// eachSetting visits both kinds. The last word of a run is empty.
func eachSetting(text string, visit func(m mark, s setting, long bool)) {
	eachRun(text, func(m mark, run [3]string) { visit(m, setting{run[0], run[1], run[2]}, false) })
	var s, lower setting
	for _, token := range append(words(text), ".") {
		if !isWord(token) {
			if s[3] == "" || !isStop(firstRune(token)) {
				continue
			}
			token = ""
		}
		s, lower = setting{s[1], s[2], s[3], token}, setting{lower[1], lower[2], lower[3], strings.ToLower(token)}
		visit(mark(maphash.Comparable(markSeed, lower)), s, true)
	}
}

// Settings are those in which some texts have certain words. Each says which of its words those are.
type Settings map[mark][4]bool

// SettingsOf reads some texts. Unrelated stories share many a run, such as "met in private". So a word in small letters needs the longer setting.
func SettingsOf(of []string, texts ...string) Settings {
	settings, wanted := Settings{}, VocabularyOf(strings.Join(of, " "))
	for _, text := range texts {
		eachSetting(text, func(m mark, s setting, long bool) {
			which := settings[m]
			for i, token := range s {
				plain := !strings.ContainsFunc(token, func(r rune) bool { return !unicode.IsLower(r) })
				which[i] = which[i] || wanted.Has(token) && long == plain && (!plain || !word{text: token}.isGrammar())
			}
			if which != [4]bool{} {
				settings[m] = which
			}
		})
	}
	return settings
}

// Gain is the settings that a text has, and that those which it was made from lack.
type Gain struct {
	settings map[mark]setting
	had      Vocabulary
}

// GainOf compares them.
func GainOf(text string, before ...string) Gain {
	g, old := Gain{map[mark]setting{}, VocabularyOf(strings.Join(before, " "))}, map[mark]bool{}
	for _, text := range before {
		eachSetting(text, func(m mark, _ setting, _ bool) { old[m] = true })
	}
	eachSetting(text, func(m mark, s setting, _ bool) {
		if !old[m] {
			g.settings[m] = s
		}
	})
	return g
}

// Brings returns the words that have come in one of their settings. One that was there already must have come with a neighbour on each side.
func (g Gain) Brings(settings Settings) (brought []string) {
	for m, which := range settings {
		s, gained := g.settings[m]
		for i, word := range s {
			if inner := i == 1 || i == 2 && s[3] != ""; gained && which[i] && (inner || !g.had.Has(word)) {
				brought = append(brought, word)
			}
		}
	}
	return brought
}
