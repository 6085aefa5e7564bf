package merge

import (
	"slices"
	"strings"
)

// Choices returns what there is to choose once a conflict between winner and lost has come to kept.
// Each edit of kept gives some sentences lost's wording, and any of them can be made without the others.
// A nil base is an unknown one, and then every difference is a choice.
func Choices(name string, base, winner, kept, lost []byte) (edits []Edit) {
	rival := string(lost)
	if base != nil && isProse(name) {
		rival = blended(string(base), string(winner), rival, true)
	}
	old := wholeSentences(string(kept))
	isRewording := func(c change) bool {
		return c.end-c.start == 1 && len(c.with) == 1 && !isGap(c.with[0]) && !isGap(old[c.start])
	}
	var passages []change
	for _, c := range changes(old, wholeSentences(rival)) {
		if last := len(passages) - 1; last >= 0 && (!isRewording(c) || !isRewording(passages[last])) {
			if between := old[passages[last].end:c.start]; len(withoutGaps(between)) == 0 {
				passages[last] = change{passages[last].start, c.end, slices.Concat(passages[last].with, between, c.with)}
				continue
			}
		}
		passages = append(passages, c)
	}
	at := offsets(old)
	for _, c := range passages {
		if !slices.Equal(strings.Fields(join(old[c.start:c.end])), strings.Fields(join(c.with))) {
			edits = append(edits, Edit{at[c.start], at[c.end], join(c.with)})
		}
	}
	return edits
}

// OnlyAdded reports whether both sides only added paragraphs to some prose, and kept has them all. Then a conflict copy would have nothing more.
func OnlyAdded(name string, base, winner, kept, lost []byte) bool {
	paragraphs := func(text []byte) (list []string) {
		previous := ""
		for line := range strings.Lines(string(text)) {
			if line = strings.TrimSpace(line); line != "" && previous != "" && isWrapped(previous, "\n", line) {
				list[len(list)-1] += "\n" + line
			} else if line != "" {
				list = append(list, line)
			}
			previous = line
		}
		return list
	}
	extends := func(before, after []byte) bool {
		return !slices.ContainsFunc(changes(paragraphs(before), paragraphs(after)), func(c change) bool { return !c.isInsertion() })
	}
	// A paragraph that both added, and that is kept once, would shuffle their additions into each other.
	apart := len(paragraphs(kept))+len(paragraphs(base)) == len(paragraphs(winner))+len(paragraphs(lost))
	return isProse(name) && apart && extends(base, winner) && extends(base, lost) && extends(winner, kept) && extends(lost, kept)
}
