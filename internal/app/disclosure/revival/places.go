package revival

import (
	"slices"
	"strings"

	"github.com/aymanbagabas/go-udiff/lcs"
)

// Two people can make the same change in two rows that are alike. So a save has a change only if it has it in its place,
// which is known by the shortest run of words on either side that the earlier text has nowhere else.

// row is some words as one string, in which a search finds only whole words.
func row(words ...[]string) string { return " " + strings.Join(slices.Concat(words...), " ") + " " }

// withEnds returns a text's words between two that no text has.
func (t text) withEnds() []string { return slices.Concat([]string{"^"}, t.words, []string{"$"}) }

// misplaces reports whether the save has some words that a change added on neither side of their place, or has some again where the change took them out.
func (s *save) misplaces(older, newer text) bool {
	old := older.withEnds()
	all, inMine, inOver := row(old), row(s.mine.withEnds()), row(s.over.withEnds())
	isUnique := func(words []string) bool { return strings.Index(all, row(words)) == strings.LastIndex(all, row(words)) }
	changes := lcs.DiffLines(older.words, newer.words)
	for _, change := range changes[:min(len(changes), maxPlaces)] {
		from, to := change.Start+1, change.End+1
		left, right := old[from-1:from], old[to:to+1]
		for !isUnique(left) {
			left = old[max(0, from-2*len(left)):from]
		}
		for !isUnique(right) {
			right = old[to:min(len(old), to+2*len(right))]
		}
		has := func(text string, words []string) bool {
			return strings.Contains(text, row(left, words)) || strings.Contains(text, row(words, right))
		}
		added, taken := newer.words[change.ReplStart:change.ReplEnd], old[from:to]
		if len(added) > 0 && has(inOver, added) && !has(inMine, added) || len(taken) > 0 && !has(inOver, taken) && has(inMine, taken) {
			return true
		}
	}
	return false
}
