package merge

import (
	"slices"
	"strings"
)

// Where two texts conflict, the winner's changes are taken for a whole stretch. A paragraph that the
// other side added next to the stretch, or at the same place as one of the winner's, would go with it.
// So those are lifted out before the merge, and put back afterwards.

// paragraph is the sentences between two line ends, and the gap before them.
type paragraph struct {
	gap       string
	sentences []string
}

func (p paragraph) text() string { return strings.TrimSpace(join(p.sentences)) }

// prose is a text as paragraphs, and the gap after the last.
type prose struct {
	paragraphs []paragraph
	end        string
}

func paragraphsOf(text string) (p prose) {
	for _, token := range sentences(text) {
		if isGap(token) {
			p.end += token
			continue
		}
		if len(p.paragraphs) == 0 || strings.Contains(p.end, "\n") {
			p.paragraphs, p.end = append(p.paragraphs, paragraph{gap: p.end}), ""
		}
		last, sentence := &p.paragraphs[len(p.paragraphs)-1], strings.TrimRight(token, "\r\n")
		last.sentences, p.end = append(last.sentences, p.end, sentence), token[len(sentence):]
	}
	return p
}

func (p prose) texts() (texts []string) {
	for _, one := range p.paragraphs {
		texts = append(texts, one.text())
	}
	return texts
}

// rejoin writes paragraphs out with this text's two ends. One that was the first, and is no longer, gets between as its gap.
func (p prose) rejoin(paragraphs []paragraph, between string) string {
	var text strings.Builder
	for i, one := range paragraphs {
		if i == 0 && len(p.paragraphs) > 0 {
			one.gap = p.paragraphs[0].gap
		} else if i > 0 && !strings.Contains(one.gap, "\n") {
			one.gap = between
		}
		text.WriteString(one.gap + join(one.sentences))
	}
	return text.String() + p.end
}

// withAddedParagraphs is [bySentences] in favour of winner, and keeps the paragraphs that other added whatever else fails.
func withAddedParagraphs(base, winner, other string) string {
	whole := paragraphsOf(other)
	added, between := addedParagraphs(paragraphsOf(base), whole, paragraphsOf(winner)), ""
	var rest prose
	before := map[int][]paragraph{} // by the number of the rest's paragraph that follows
	for i, one := range whole.paragraphs {
		if added[i] {
			before[len(rest.paragraphs)] = append(before[len(rest.paragraphs)], one)
		} else {
			rest.paragraphs = append(rest.paragraphs, one)
		}
		if i == 1 {
			between = one.gap
		}
	}
	merged, clean := bySentences(base, winner, whole.rejoin(rest.paragraphs, between), true)
	if !clean {
		merged = winner
	}
	into := paragraphsOf(merged)
	out, changed := into.paragraphs, changes(rest.texts(), into.texts())
	for i := len(rest.paragraphs); i >= 0; i-- {
		out = slices.Insert(out, placeAfter(changed, i), before[i]...)
	}
	return into.rejoin(out, between)
}

// placeAfter returns where the place before token i is once changes are made. It comes after what they insert there.
func placeAfter(changed []change, i int) int {
	shift := 0
	for _, c := range changed {
		if i < c.end {
			return shift + min(i, c.start+len(c.with))
		}
		shift += len(c.with) - (c.end - c.start)
	}
	return shift + i
}

// addedParagraphs finds the paragraphs of other that winner lacks, and that owe nothing to base. One may be a move or a
// rewording if it has a sentence of base, or is the most like a sentence that has gone, or stands in the place of a paragraph.
func addedParagraphs(base, other, winner prose) map[int]bool {
	old, kept, has := map[string]bool{}, map[string]bool{}, count(winner.texts())
	for _, one := range base.paragraphs {
		for _, sentence := range one.sentences {
			old[sentence] = !isGap(sentence)
		}
	}
	added, byWord := map[int]bool{}, map[string][]int{}
	var paragraphOf []int // of each new sentence
	for i, one := range other.paragraphs {
		added[i] = has[one.text()] == 0
		for _, sentence := range one.sentences {
			if old[sentence] {
				added[i], kept[sentence] = false, true
				continue
			}
			for _, word := range distinctWords(sentence) {
				byWord[word] = append(byWord[word], len(paragraphOf))
			}
			paragraphOf = append(paragraphOf, i)
		}
	}
	for sentence := range old {
		if kept[sentence] {
			continue
		}
		shared, most := map[int]int{}, 0
		for _, word := range distinctWords(sentence) {
			for _, candidate := range byWord[word] {
				shared[candidate]++
				most = max(most, shared[candidate])
			}
		}
		for candidate, n := range shared {
			added[paragraphOf[candidate]] = added[paragraphOf[candidate]] && n < most
		}
	}
	shift := 0
	for _, c := range changes(base.texts(), other.texts()) {
		first, all := c.start+shift, !c.isInsertion()
		for i := range c.with {
			all = all && added[first+i]
		}
		for i := range c.with {
			added[first+i] = added[first+i] && !all
		}
		shift += len(c.with) - (c.end - c.start)
	}
	return added
}

func distinctWords(sentence string) []string {
	list := slices.DeleteFunc(words(strings.ToLower(sentence)), func(word string) bool { return !strings.ContainsFunc(word, isWordRune) })
	slices.Sort(list)
	return slices.Compact(list)
}
