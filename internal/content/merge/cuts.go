package merge

import (
	"maps"
	"slices"
	"strings"
	"unicode"
)

// Cuts is what edits have taken out of a text. Any of it may tell who someone is, so no other text may have it again, as [word] says.
// It holds only hashes, which mean nothing to another process. Only a mark for [inOtherForms] has a stem.
type Cuts map[mark]*stem

// CutsOf returns what an edit has taken out. A word that was only respelled is no cut. Nor, if the edit was typed, is one which has only gained letters.
//
// Only the lines that differ are compared. The others are read once, and only if some word is there less often than it was.
func CutsOf(before, after string, typed bool) Cuts {
	differing := Unshared(before, after)
	gain := map[string]int{}
	for w := range wordsOf(differing[0]) {
		gain[w.text]--
	}
	for w := range wordsOf(differing[1]) {
		gain[w.text]++
	}
	cuts := Cuts{}
	if !anyLoss(gain) {
		return cuts
	}
	lost, places := map[word]bool{}, map[[2]string]*vacancy{}
	for w := range wordsOf(before) {
		if w.token = 0; gain[w.text] < 0 {
			lost[w], places[[2]string{w.before, w.after}] = true, &vacancy{}
		}
	}
	staying := map[word]bool{}
	for w := range wordsOf(after) {
		for _, pair := range [...][2]string{{w.before, w.text}, {w.text, w.after}} {
			if place := places[pair]; place != nil {
				place.near = true
			}
		}
		if w.token = 0; gain[w.text] < 0 {
			staying[w] = true
		} else if place := places[[2]string{w.before, w.after}]; place != nil && gain[w.text] > 0 && w.form != asName {
			*place = vacancy{true, w}
		}
	}
	keys := typing{}
	if typed {
		keys = typingOf(allWordsOf(differing[0]), allWordsOf(differing[1]))
	}
	for w := range lost {
		place := places[[2]string{w.before, w.after}]
		if keys.wentInto(w) || place.with.text != "" && place.with.respells(w) {
			continue
		}
		paraphrased := gain[w.before] >= 0 && gain[w.after] >= 0 && !place.near
		for _, mark := range w.marksIfCut(new(markRoom), paraphrased) {
			cuts[mark] = nil
		}
		cuts.addStem(w)
	}
	for w := range staying {
		cuts.spare(w)
	}
	return cuts
}

// vacancy is what has come between the neighbours of a word that is there less often than it was.
type vacancy struct {
	// near is set if they now have one new word between them, or none. with is the last such word, if there is one.
	near bool
	with word
}

func anyLoss(gain map[string]int) bool {
	for _, n := range gain {
		if n < 0 {
			return true
		}
	}
	return false
}

// IsAnotherText reports whether after lacks most of before.
func IsAnotherText(before, after string) bool {
	all := 0
	for range wordsOf(before) {
		all++
	}
	return 2*CutsOf(before, after, false).In(before) > all
}

// NamesCutOf is [CutsOf] for only the words that have a capital.
func NamesCutOf(before, after string) Cuts {
	cuts := Cuts{}
	for w := range wordsOf(before) {
		if w.form == asName {
			cuts[w.markAs(withCapital)] = nil
		} else if w.form == opening && w.standsAlone() && !w.slight() {
			cuts[w.markAs(unlessSlight)] = nil
		}
	}
	cuts.Spare(after)
	return cuts
}

// typing has each beginning of a new word with the word before it, and each ending with the word after it.
type typing map[mark]bool

func typingOf(old, now []word) typing {
	keys, had := typing{}, map[mark]int{}
	for _, w := range old {
		had[markOf(w.before, w.text, w.after)]++
	}
	for _, w := range now {
		if same := markOf(w.before, w.text, w.after); had[same] > 0 {
			had[same]--
			continue
		}
		for n := 1; n <= min(len(w.text), maxHalfTyped); n++ {
			keys[markOf(w.before, w.text[:n], string(anywhere))], keys[markOf(string(anywhere), w.text[len(w.text)-n:], w.after)] = true, true
		}
	}
	return keys
}

// wentInto reports whether a word is gone only because keys were typed at one point of it.
func (keys typing) wentInto(w word) bool {
	for caret := range min(len(w.text), maxHalfTyped) + 1 {
		left, right := w.text[:caret], w.text[caret:]
		if (left == "" || keys[markOf(w.before, left, string(anywhere))]) && (right == "" || keys[markOf(string(anywhere), right, w.after)]) {
			return true
		}
	}
	return false
}

// Add adds more cuts.
func (c Cuts) Add(more Cuts) { maps.Copy(c, more) }

// Drop drops those that are among some others.
func (c Cuts) Drop(others Cuts) {
	maps.DeleteFunc(c, func(m mark, _ *stem) bool { return others.marked(m) })
}

func (c Cuts) marked(m mark) bool {
	_, is := c[m]
	return is
}

func (c Cuts) addStem(w word) {
	if w.mayBeName() {
		c[w.markAs(inOtherForms)] = stemOf(w)
	}
}

// Spare drops what a later text of the cutter's has, since that was put back knowingly.
func (c Cuts) Spare(text string) {
	for w := range wordsOf(text) {
		if len(c) == 0 {
			break
		}
		c.spare(w)
	}
}

// SpareReturned drops what a text has again after it was taken out there, though that edit may have been worded otherwise.
func (c Cuts) SpareReturned(text string, takenOut Cuts) {
	for _, w := range slices.DeleteFunc(allWordsOf(text), func(w word) bool { return !takenOut.has(w) }) {
		c.spare(w)
	}
}

func (c Cuts) spare(w word) {
	for _, mark := range append(w.marksIfCut(new(markRoom), true), w.markAs(unlessSlight)) {
		delete(c, mark)
	}
	if w.mayBeName() {
		delete(c, w.markAs(inOtherForms))
	}
}

// Ask adds some words for [Cuts.Returned] and [Cuts.OtherForms] alone.
func (c Cuts) Ask(words []string) {
	for _, text := range words {
		lower := strings.ToLower(text)
		w := word{text: lower, form: formOf(text, lower, false)}
		c[w.markAs(toAsk)] = nil
		c.addStem(w)
	}
}

// Returned returns the words of a text that were cut. Unlike [Cuts.In] it spares none for being short, but only the [grammarWords].
func (c Cuts) Returned(text string) (found []Span) {
	if len(c) == 0 {
		return nil
	}
	for w, at := range wordsOf(text) {
		if (c.has(w) || c.marked(w.markAs(toAsk))) && !w.isGrammar() {
			found = append(found, at)
		}
	}
	return found
}

// ToAsk returns, in order, both what has [Cuts.Returned] and its [Cuts.OtherForms].
func (c Cuts) ToAsk(text, kept string) []Span {
	found := append(c.Returned(text), c.OtherForms(text, kept)...)
	slices.SortFunc(found, func(x, y Span) int { return x.Start - y.Start })
	return slices.Compact(found)
}

// In counts the words of a text that were cut.
func (c Cuts) In(text string) (found int) {
	if len(c) == 0 {
		return 0
	}
	for w := range wordsOf(text) {
		if c.has(w) {
			found++
		}
	}
	return found
}

// AddedTo reports whether a text has a word [Cuts.ToAsk], and has it more often than any of the texts that it was made from.
// One of two small letters does not count, since it is mostly the start of another. Nor does the start of one that runs into a word which was kept.
func (c Cuts) AddedTo(text, kept string, bases ...string) bool {
	if len(c) == 0 {
		return false
	}
	now, had := countWords(text), map[string]int{}
	for _, base := range bases {
		for word, n := range countWords(base) {
			had[word] = max(had[word], n)
		}
	}
	return slices.ContainsFunc(c.ToAsk(text, kept), func(at Span) bool {
		typed := text[at.Start:at.End]
		lower := strings.ToLower(typed)
		runsOn := unicode.IsLower(firstRune(typed)) && lastPart(typed) != typed && strings.Contains(kept, lastPart(typed))
		return now[lower] > had[lower] && !runsOn && (typed != lower || !word{text: lower, form: opening}.slight())
	})
}

func (c Cuts) has(w word) bool {
	return slices.ContainsFunc(w.marks(new(markRoom)), c.marked)
}

// Exposure says how much a word is written like a name.
type Exposure uint8

// The exposures, from the least.
const (
	NoName Exposure = iota
	// PerhapsName has a capital where a sentence may begin.
	PerhapsName
	// Name has one in the middle of a sentence.
	Name
)

// ExposureIn returns the greatest among the words of a text that were cut.
func (c Cuts) ExposureIn(text string) (worst Exposure) {
	for w := range wordsOf(text) {
		if w.form == asName && c.has(w) {
			return Name
		} else if w.form == opening && !w.slight() && c.marked(w.markAs(unlessSlight)) {
			worst = PerhapsName
		}
	}
	return worst
}
