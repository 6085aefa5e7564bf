package merge

import (
	"hash/maphash"
	"strings"
	"unicode"
	"unicode/utf8"
)

// word is a word of a text and its neighbours in that line, all in lower case. One that was cut is back if a text has it:
//
//  1. between the same neighbours;
//  2. anywhere, unless it is [word.slight] there or where it was cut;
//  3. anywhere at all, if it was paraphrased: its neighbours stay, and have several words between them, as when "kim" becomes "a clerk";
//  4. with a capital, if it had one too and either is [asName]. So a "Will" that is cut stays out though "will" stays in.
//
// Only rule 1 applies to a single letter or a short number. In a script without spaces, one neighbour is enough for it.
type word struct {
	before, text, after string
	form                form
	// token is its index among the text's [words].
	token int
}

// form says how a word is written.
type form uint8

const (
	noCapital form = iota
	// opening has a capital where a sentence may begin.
	opening
	// asName has one in the middle of a sentence, as in "Mr He".
	asName
)

func formAt(tokens []string, i int) form {
	switch {
	case tokens[i] == strings.ToLower(tokens[i]):
		return noCapital
	case i >= 2 && len(tokens[i]) > 1 && tokens[i-1] == " " && isWord(tokens[i-2]):
		return asName
	}
	return opening
}

func wordsAmong(tokens []string) (all []word) {
	before := ""
	for i, token := range tokens {
		if isWord(token) {
			w := word{before: before, text: strings.ToLower(token), form: formAt(tokens, i), token: i}
			if before != "" {
				all[len(all)-1].after = w.text
			}
			all, before = append(all, w), w.text
		} else if strings.HasSuffix(token, "\n") {
			before = ""
		}
	}
	return all
}

// slight reports whether a word is short, and not written as a name would be. In any language, those are the words that everyone uses.
func (w word) slight() bool {
	letters := utf8.RuneCountInString(w.text)
	return (w.form == noCapital && letters <= maxSlight || w.form == opening && letters <= maxSlightOpening) &&
		!strings.ContainsFunc(w.text, func(r rune) bool { return !unicode.IsLower(r) })
}

// standsAlone reports whether a word means anything without its neighbours.
func (w word) standsAlone() bool {
	return utf8.RuneCountInString(w.text) > 1 && (len(w.text) >= minNumber || strings.ContainsFunc(w.text, unicode.IsLetter))
}

// mark stands for a word and its neighbours, or for a word and a [reach].
type mark uint64

var markSeed = maphash.MakeSeed()

func markOf(before, word, after string) mark {
	return mark(maphash.Comparable(markSeed, [3]string{before, word, after}))
}

// reach says how a word must be written for a cut to count, whatever its neighbours are. No word equals one.
type reach string

const (
	anywhere     reach = "*"
	unlessSlight reach = "+"
	withCapital  reach = "^"
	onlyAsName   reach = "!"
	// toAsk is for any word at all that is gone from the whole text. It is enough for a question, and for nothing else.
	toAsk reach = "?"
	// inOtherForms is for a name that is gone from the whole text. It too is enough only for a question.
	inOtherForms reach = "~"
)

func (w word) markAs(r reach) mark { return markOf(string(r), w.text, string(r)) }

// marksInPlace returns those of rule 1.
func (w word) marksInPlace() []mark {
	marks := []mark{markOf(w.before, w.text, w.after)}
	if first, _ := utf8.DecodeRuneInString(w.text); !inWord(first) {
		if w.before != "" {
			marks = append(marks, markOf(w.before, w.text, string(anywhere)))
		}
		if w.after != "" {
			marks = append(marks, markOf(string(anywhere), w.text, w.after))
		}
	}
	return marks
}

// marksIfCut returns what an edit leaves in [Cuts] when it takes a word out.
func (w word) marksIfCut(paraphrased bool) []mark {
	marks := w.marksInPlace()
	if !w.standsAlone() {
		return marks
	}
	if marks = append(marks, w.markAs(toAsk)); !w.slight() { // 2
		marks = append(marks, w.markAs(unlessSlight))
	}
	if paraphrased { // 3
		marks = append(marks, w.markAs(anywhere))
	}
	if w.form == asName || w.form == opening && paraphrased { // 4
		marks = append(marks, w.markAs(withCapital))
	}
	if w.form != noCapital {
		marks = append(marks, w.markAs(onlyAsName))
	}
	return marks
}

// marks returns the cuts that a word brings back.
func (w word) marks() []mark {
	marks := w.marksInPlace()
	if !w.standsAlone() {
		return marks
	}
	if marks = append(marks, w.markAs(anywhere)); !w.slight() {
		marks = append(marks, w.markAs(unlessSlight))
	}
	if w.form != noCapital {
		marks = append(marks, w.markAs(withCapital))
	}
	if w.form == asName {
		marks = append(marks, w.markAs(onlyAsName))
	}
	return marks
}
