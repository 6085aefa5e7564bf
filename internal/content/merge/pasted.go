package merge

import "strings"

// Unrelated stories share many a run of words. So a text has been pasted from a sentence that was redacted only if, in runs of that sentence, it has:
//
//  1. a name that is gone from the story; or
//  2. most of the words that went and that tell something, or [minTelling] of them, and some word that went is in two runs.
//
// If only stock words went, rule 2 goes by those that stayed.

// Redaction is the sentences from which an edit has taken words that the text then lacks altogether.
type Redaction struct{ sentences []redacted }

// redacted is one of those.
type redacted struct {
	// gone has the runs of the words that went, and counted those of the words that rule 2 counts.
	gone, counted Settings
	// names and count are the names among the first, in lower case, and the number of the second.
	names map[string]bool
	count int
}

// RedactionOf compares the text before the edit with the one after.
func RedactionOf(before, after string) (r Redaction) {
	was, has, asNames := layOut(before), VocabularyOf(after), NamesCutOf(before, after)
	if was.capitalisesNouns() {
		was = was.withoutNounCapitals(indefiniteArticles, definiteArticles)
	}
	for _, sentence := range was.sentencesOf(before) {
		var went, stayed, stock []int
		for i := sentence.start; i < sentence.end; i++ {
			switch w := was.words[i]; {
			case w.tells() && has.Has(w.text):
				stayed = append(stayed, i)
			case w.tells():
				went = append(went, i)
			case !has.Has(w.text) && w.standsAlone() && !w.isGrammar():
				stock = append(stock, i)
			}
		}
		gone, counted := went, went
		if len(went) == 0 {
			gone, counted = stock, stayed
		}
		if len(gone) == 0 {
			continue
		}
		s, distinct := redacted{gone: was.settingsOf(gone), counted: was.settingsOf(counted), names: map[string]bool{}}, map[string]bool{}
		for _, i := range went {
			if w := was.words[i]; w.form != noCapital && asNames.has(w) {
				s.names[w.text] = true
			}
		}
		for _, i := range counted {
			distinct[was.words[i].text] = true
		}
		s.count = len(distinct)
		r.sentences = append(r.sentences, s)
	}
	return r
}

// sentencesOf returns which of a text's words each of its sentences has.
func (l layout) sentencesOf(text string) (sentences []stretch) {
	t, next := tokenize(text), 0
	for _, s := range t.sentences() {
		start := next
		for next < len(l.words) && l.at[l.words[next].token] < t.end(s.end-1) {
			next++
		}
		sentences = append(sentences, stretch{start, next})
	}
	return sentences
}

// settingsOf returns the runs that some of the words are in.
func (l layout) settingsOf(words []int) Settings {
	settings, text := Settings{}, func(i int) string {
		if i < 0 || i >= len(l.words) {
			return ""
		}
		return l.words[i].text
	}
	for _, i := range words {
		for place := range 3 {
			run := markOf(text(i-place), text(i-place+1), text(i-place+2))
			which := settings[run]
			which[place] = true
			settings[run] = which
		}
	}
	return settings
}

// IsEmpty reports whether the edit took out no such word.
func (r Redaction) IsEmpty() bool { return len(r.sentences) == 0 }

// Undoes returns the words of a redaction that have come in a passage of its text.
func (g Gain) Undoes(r Redaction) (words []string) {
	for _, s := range r.sentences {
		back, inRuns := g.Brings(s.gone), map[string]int{}
		hasName, inTwo := false, false
		for _, word := range back {
			word = strings.ToLower(word)
			inRuns[word]++
			hasName, inTwo = hasName || s.names[word], inTwo || inRuns[word] > 1
		}
		if hasName || inTwo && isEnough(g.Brings(s.counted), s.count) {
			words = append(words, back...)
		}
	}
	return words
}

// isEnough reports whether some of the words that rule 2 counts in a sentence are enough for it. A character of a script without spaces is too little to count by itself.
func isEnough(words []string, of int) bool {
	shared, whole := VocabularyOf(strings.Join(words, " ")), 0
	for word := range shared {
		if !isUnspaced(word) {
			whole++
		}
	}
	return 2*len(shared) > of || whole >= minTelling
}

// NamesBeside is for a story whose earlier text is gone. It returns the names of a text that the story lacks, and that are next to a run of the story.
// Their sentence must have enough of the story for rule 2. A run that the story repeats is a formula, and does not count for that.
func NamesBeside(text, story string) (names []string) {
	l, has, runs := layOut(text), VocabularyOf(story), map[mark]int{}
	if l.capitalisesNouns() {
		l = l.withoutNounCapitals(indefiniteArticles, definiteArticles)
	}
	eachRun(story, func(m mark, _ [3]string) { runs[m]++ })
	count := func(i int) int {
		if i < 0 || i+3 > len(l.words) {
			return 0
		}
		return runs[markOf(l.words[i].text, l.words[i+1].text, l.words[i+2].text)]
	}
	isLacking := func(w word) bool { return w.form != noCapital && w.mayBeName() && w.tells() && !has.Has(w.text) }
	for _, sentence := range l.sentencesOf(text) {
		var beside, shared []string
		counted := map[string]bool{}
		for start := sentence.start; start < sentence.end; {
			end := start
			for end < sentence.end && isLacking(l.words[end]) {
				end++
			}
			if end > start && (count(end) > 0 || count(start-3) > 0 && l.isName(l.words[start])) {
				for _, w := range l.words[start:end] {
					beside = append(beside, l.tokens[w.token])
				}
			} else if w := l.words[start]; end == start && w.tells() {
				if counted[w.text] = true; count(start) == 1 || count(start-1) == 1 || count(start-2) == 1 {
					shared = append(shared, w.text)
				}
			}
			start = max(end, start+1)
		}
		if len(counted) == 0 || isEnough(shared, len(counted)) {
			names = append(names, beside...)
		}
	}
	return names
}
