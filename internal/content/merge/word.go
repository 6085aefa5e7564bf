package merge

import (
	"hash/maphash"
	"iter"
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

// formOf returns that of a word which is lower in small letters. midSentence is set if a word and one space come before it.
func formOf(token, lower string, midSentence bool) form {
	switch {
	case token == lower:
		return noCapital
	case midSentence && len(token) > 1:
		return asName
	}
	return opening
}

// wordsOf yields the words of a text with their places, and keeps none. Nothing about a word depends on any line but its own, except its index.
func wordsOf(text string) iter.Seq2[word, Span] {
	return func(yield func(word, Span) bool) {
		var last word // It is yielded once the next is known.
		var at Span
		before := ""
		for i, start := 0, 0; start < len(text); i++ {
			token := text[start : start+tokenLength(text[start:])]
			if isWordRune(firstRune(token)) {
				lower := strings.ToLower(token)
				if before != "" {
					last.after = lower
				}
				if last.text != "" && !yield(last, at) {
					return
				}
				midSentence := before != "" && text[at.End:start] == " "
				last, at, before = word{before: before, text: lower, form: formOf(token, lower, midSentence), token: i}, Span{start, start + len(token)}, lower
			} else if token[len(token)-1] == '\n' {
				before = ""
			}
			start += len(token)
		}
		if last.text != "" {
			yield(last, at)
		}
	}
}

// allWordsOf returns the [wordsOf] a text.
func allWordsOf(text string) []word {
	all := make([]word, 0, len(text)/usualWord)
	for w := range wordsOf(text) {
		all = append(all, w)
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

// markRoom holds the marks of any word, so that reading a text allocates nothing.
type markRoom [9]mark

// marksInPlace returns those of rule 1.
func (w word) marksInPlace(room *markRoom) []mark {
	room[0] = markOf(w.before, w.text, w.after)
	marks := room[:1]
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
func (w word) marksIfCut(room *markRoom, paraphrased bool) []mark {
	marks := w.marksInPlace(room)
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
func (w word) marks(room *markRoom) []mark {
	marks := w.marksInPlace(room)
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
