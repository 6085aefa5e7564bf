package revival

import (
	"slices"
	"sort"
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
		if len(added) > 0 && has(inOver, added) && !has(inMine, added) && !hasSpread(inMine, left, added, right) {
			return true
		}
		// A new sentence may repeat the old wording. The one that stands in its place has more of the text around it.
		if len(taken) > 0 && !has(inOver, taken) && has(inMine, taken) &&
			surroundings(inMine, old, from, to) >= surroundings(inMine, newer.withEnds(), change.ReplStart, change.ReplEnd+2) {
			return true
		}
	}
	return false
}

// hasSpread reports whether a row has some words in order between left and right, the first of them next to left.
func hasSpread(text string, left, words, right []string) bool {
	_, rest, found := strings.Cut(text, row(left, words[:1]))
	for i := 1; found && i < len(words); i++ {
		_, rest, found = strings.Cut(text[len(text)-len(rest)-1:], row(words[i:i+1]))
	}
	return found && strings.Contains(" "+rest, row(right))
}

// surroundings counts how many of the words before and after words[from:to] a row has beside those.
func surroundings(text string, words []string, from, to int) int {
	lacks := func(run []string) bool { return !strings.Contains(text, row(run)) }
	return sort.Search(from, func(n int) bool { return lacks(words[from-n-1 : to]) }) +
		sort.Search(len(words)-to, func(n int) bool { return lacks(words[from : to+n+1]) })
}
