package revival

import (
	"slices"
	"strings"
	"unicode"
)

// Two passages can share a stock phrase, such as "said in a statement". That brings nothing back if all of this holds:
//
//  1. They share a few words in a row, with no name or number, which are at most half of the passage that was cut.
//  2. Where that passage was, the file reads just as the current text does. So it was made after the cut.

// places has where the middle of each of a text's phrases is.
type places map[phrase][]int

func (t text) places() places {
	all := places{}
	for i := range t.words {
		all[t.around(i)] = append(all[t.around(i)], i)
	}
	return all
}

// alignment lays a file beside the text that it replaces and an older one.
type alignment struct {
	file, over, old       text
	inFile, inOver, inOld places
}

// byChance reports whether the file's phrase at i is so, for each place at which the older text has it.
func (a alignment) byChance(i int) bool {
	stock := a.file.around(i)
	if len(a.inOld[stock]) == 0 { // It is the first or last word of both. That is chance only if they share no other.
		fresh := a.file.surplus(a.old)
		return !slices.ContainsFunc(a.file.words, func(word string) bool { return !fresh[word] && !slices.Contains(stock[:], word) })
	} else if len(a.inOld[stock])+len(a.inFile[stock]) > maxRepeats {
		return false
	}
	for _, j := range a.inOld[stock] {
		oldFrom, from := a.anchor(j, -1)
		oldTo, to := a.anchor(j, 1)
		if from >= to || oldTo-oldFrom > maxPassage {
			return false
		} else if slices.Equal(a.old.words[oldFrom+1:oldTo], a.over.words[from+1:to]) {
			continue // Nothing was cut here.
		}
		if shared := a.sharedAround(i, j); len(shared) > maxStock || 2*len(shared) >= oldTo-oldFrom || slices.ContainsFunc(shared, a.mayIdentify) {
			return false
		}
		for k := from + 1; k < to; k++ {
			if p := a.over.around(k); len(a.inFile[p]) < len(a.inOver[p]) {
				return false
			}
		}
	}
	return true
}

// sharedAround returns the words in a row that the file has around i and the older text around j, or enough to be too many.
func (a alignment) sharedAround(i, j int) []string {
	mine, old, before, after := a.file.words, a.old.words, 0, 0
	for before < min(i, j, maxStock) && mine[i-before-1] == old[j-before-1] {
		before++
	}
	for after < min(len(mine)-i, len(old)-j, maxStock+1) && mine[i+after] == old[j+after] {
		after++
	}
	return mine[i-before : i+after]
}

// mayIdentify reports whether a word is a name, or has a digit or a letter of a script in which names do not stand out.
func (a alignment) mayIdentify(word string) bool {
	return a.file.names[word] || a.old.names[word] ||
		strings.ContainsFunc(word, func(r rune) bool { return !unicode.In(r, unicode.Lower, unicode.Upper, unicode.Mark) })
}

// anchor goes from a place in the older text to the next phrase that it and the current one have once each, or past their ends.
func (a alignment) anchor(j, step int) (inOld, inOver int) {
	for j += step; j >= 0 && j < len(a.old.words); j += step {
		if p := a.old.around(j); len(a.inOld[p]) == 1 && len(a.inOver[p]) == 1 {
			return j, a.inOver[p][0]
		}
	}
	if j < 0 {
		return j, j
	}
	return j, len(a.over.words)
}
