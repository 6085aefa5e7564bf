package merge

import "strings"

// Remnant says which words of a text an erased version had too. It has the lengths of the runs of words
// that it had and had not, in turn. So it holds nothing of what only the erased version said.
type Remnant []uint

// RemnantOf returns what a text has of a version that is about to be erased.
func RemnantOf(doomed, text string) Remnant { return remnantOf(wordsAmong(words(doomed)), text) }

// MovedTo returns a remnant in a doomed version as one in a text that stays.
func (r Remnant) MovedTo(doomed, text string) Remnant { return remnantOf(r.wordsIn(doomed), text) }

// remnantOf counts no word more often than old has it. Those that have kept more of their neighbours come first.
func remnantOf(old []word, text string) Remnant {
	now, pairs, left := wordsAmong(words(text)), pairsOf(old), map[string]int{}
	for _, w := range old {
		left[w.text]++
	}
	had := make([]bool, len(now))
	for _, fits := range []func(before, after bool) bool{
		func(before, after bool) bool { return before && after },
		func(before, after bool) bool { return before || after },
		func(bool, bool) bool { return true },
	} {
		for i, w := range now {
			if !had[i] && left[w.text] > 0 && fits(pairs[[2]string{w.before, w.text}], pairs[[2]string{w.text, w.after}]) {
				had[i] = true
				left[w.text]--
			}
		}
	}
	runs := Remnant{0}
	for _, is := range had {
		if inRunOfOld := len(runs)%2 == 1; is != inRunOfOld {
			runs = append(runs, 0)
		}
		runs[len(runs)-1]++
	}
	return runs
}

func (r Remnant) wordsIn(text string) (old []word) {
	rest := wordsAmong(words(text))
	for i, length := range r {
		n := min(length, uint(len(rest)))
		if i%2 == 0 {
			old = append(old, rest[:n]...)
		}
		rest = rest[n:]
	}
	return old
}

// Text returns the words that a text has from the erased version, each between its neighbours.
func (r Remnant) Text(text string) string {
	var all strings.Builder
	for _, w := range r.wordsIn(text) {
		all.WriteString(w.before + " " + w.text + " " + w.after + "\n")
	}
	return all.String()
}

// CutBy returns what an edit of the erased version took out, of the words that a text has from that.
// It has none if the edit lacks most of them, and so is another text.
func (r Remnant) CutBy(text, edit string) Cuts {
	old := r.wordsIn(text)
	if cuts := cutsOf(old, wordsAmong(words(edit)), false); 2*cuts.In(text) <= len(old) {
		return cuts
	}
	return nil
}
