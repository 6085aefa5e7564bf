package revival

import "strings"

// neighbours are two words in a row. Beyond the ends of a text they are empty.
type neighbours struct{ left, right string }

// gap is all that stands between two words: spaces, punctuation, markup and symbols.
type gap struct {
	neighbours
	marks string
}

// gapTally counts a text's gaps.
type gapTally struct {
	gaps  map[gap]int
	pairs map[neighbours]int
	// widest is the length of the longest marks between each pair.
	widest map[neighbours]int
	// after and before count the marks on each side of each word.
	after, before map[string]map[string]int
}

func (t text) countGaps() gapTally {
	all := gapTally{map[gap]int{}, map[neighbours]int{}, map[neighbours]int{}, map[string]map[string]int{}, map[string]map[string]int{}}
	note := func(side map[string]map[string]int, word, marks string) {
		if side[word] == nil {
			side[word] = map[string]int{}
		}
		side[word][marks]++
	}
	var g gap
	rest := t.source
	for _, word := range append(split(t.source).words, "") {
		if g.left, g.right, g.marks = g.right, word, rest; word != "" {
			g.marks, rest, _ = strings.Cut(rest, word)
		}
		all.gaps[g]++
		all.pairs[g.neighbours]++
		all.widest[g.neighbours] = max(all.widest[g.neighbours], len(g.marks))
		note(all.after, g.left, g.marks)
		note(all.before, g.right, g.marks)
	}
	return all
}

// lacksGap reports whether a change made a gap that a save has beside neither of its words. The user may have added to it.
// Where the change also brought or took words, spacing does not count.
func lacksGap(mine, over, older, newer gapTally) bool {
	for g, n := range newer.gaps {
		if n <= older.gaps[g] || mine.gaps[g] >= over.gaps[g] {
			continue
		}
		begins, ends := strings.HasPrefix, strings.HasSuffix
		if newer.pairs[g.neighbours] > older.pairs[g.neighbours] {
			tookOneOfSeveral := mine.gaps[g] > 0 && mine.pairs[g.neighbours] < over.pairs[g.neighbours] // Its words tell which.
			if begins, ends = hasVisible, hasVisible; tookOneOfSeveral || visible(g.marks) == "" {
				continue
			}
		} else if len(g.marks) < older.widest[g.neighbours] { // More would be what the change took out.
			begins, ends = isSame, isSame
		}
		if countLike(mine.after[g.left], g.marks, begins) < countLike(over.after[g.left], g.marks, begins) &&
			countLike(mine.before[g.right], g.marks, ends) < countLike(over.before[g.right], g.marks, ends) {
			return true
		}
	}
	return false
}

func countLike(all map[string]int, wanted string, like func(marks, wanted string) bool) (sum int) {
	for marks, n := range all {
		if like(marks, wanted) {
			sum += n
		}
	}
	return sum
}

func isSame(marks, wanted string) bool { return marks == wanted }

func hasVisible(marks, wanted string) bool { return strings.Contains(visible(marks), visible(wanted)) }

func visible(marks string) string { return strings.Join(strings.Fields(marks), "") }
