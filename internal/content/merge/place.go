package merge

import (
	"slices"
	"sort"
	"strings"
)

// A redaction is blanked in another document by its place, and never by its spelling. A word there is the redacted one if:
//
//  1. the edits since the text that it was taken out of have left it, and a word beside it, alone; or
//  2. its passage has been moved or repeated, so that it has the same two words of its sentence on each side.

// BlankedAt returns a text with a [Blank] wherever it has a word that was taken out of source. edits lead from source to text.
// It reports whether a place is lost: its line has been reworded, and still has the word.
func (c Cuts) BlankedAt(source, text string, edits []Edit) (_ string, lost bool) {
	from, to := layOut(source), layOut(text)
	goes, passages := make([]bool, len(to.tokens)), map[passage]bool{}
	var reworded []int
	for i, w := range from.words {
		if !c.has(w) {
			continue
		}
		passages[from.passageOf(i)] = true
		if k, found := to.placeOf(from, i, edits); found { // 1
			goes[to.words[k].token] = c.has(to.words[k])
		} else {
			reworded = append(reworded, i)
		}
	}
	left := map[string][]int{} // where each word that stays begins
	for k, w := range to.words {
		if !c.has(w) || goes[w.token] {
			continue
		} else if goes[w.token] = passages[to.passageOf(k)]; !goes[w.token] { // 2
			left[w.text] = append(left[w.text], to.at[w.token])
		}
	}
	lost = slices.ContainsFunc(reworded, func(i int) bool {
		start, end, _ := from.spanOf(i, edits)
		if strings.Contains(text[start:end], Blank) {
			return false
		}
		start = strings.LastIndexByte(text[:start], '\n') + 1
		end += strings.IndexByte(text[end:]+"\n", '\n')
		return slices.ContainsFunc(left[from.words[i].text], func(at int) bool { return start <= at && at < end })
	})
	return blanked(to.tokens, goes), lost
}

// layout is a text's words, and where each of its tokens begins.
type layout struct {
	tokens []string
	at     []int
	words  []word
}

func layOut(text string) layout {
	tokens := words(text)
	return layout{tokens, offsets(tokens), allWordsOf(text)}
}

// spanOf returns the bytes that some edits make of a word, and whether they leave it alone. Otherwise those are what has replaced it.
func (l layout) spanOf(i int, edits []Edit) (start, end int, kept bool) {
	start, end, shift := l.at[l.words[i].token], l.at[l.words[i].token+1], 0
	for _, e := range edits {
		if e.Start >= end {
			break
		} else if e.End > start {
			return e.Start + shift, e.Start + shift + len(e.Text), false
		}
		shift += len(e.Text) - (e.End - e.Start)
	}
	return start + shift, end + shift, true
}

// placeOf returns which of the words stands for one of an earlier text's under the first rule.
func (l layout) placeOf(earlier layout, i int, edits []Edit) (k int, found bool) {
	start, _, kept := earlier.spanOf(i, edits)
	k = sort.Search(len(l.words), func(k int) bool { return l.at[l.words[k].token] >= start })
	if !kept || k == len(l.words) {
		return 0, false
	}
	was, is := earlier.words[i], l.words[k]
	return k, was.text == is.text && (was.before != "" && was.before == is.before || was.after != "" && was.after == is.after)
}

// passage is a word in the middle of the two before it and the two after it, as far as its sentence goes.
type passage [5]string

func (l layout) passageOf(i int) (p passage) {
	const middle = len(p) / 2
	endsSentence := func(k int) bool {
		return strings.ContainsFunc(join(l.tokens[l.words[k].token+1:l.words[k+1].token]), func(r rune) bool { return r == '\n' || isStop(r) })
	}
	p[middle] = l.words[i].text
	for n := 1; n <= middle && i-n >= 0 && !endsSentence(i-n); n++ {
		p[middle-n] = l.words[i-n].text
	}
	for n := 1; n <= middle && i+n < len(l.words) && !endsSentence(i+n-1); n++ {
		p[middle+n] = l.words[i+n].text
	}
	return p
}
