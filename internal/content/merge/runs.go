package merge

import (
	"slices"
	"strings"
)

// Run is three words in a row, in lower case. One that begins or ends a text is filled up with an empty word.
type Run [3]string

// Runs are those of a text.
type Runs map[Run]bool

// RunsOf reads a text.
func RunsOf(text string) Runs {
	runs, last := Runs{}, Run{}
	for _, token := range append(slices.DeleteFunc(words(text), func(token string) bool { return !isWord(token) }), "") {
		if last = (Run{last[1], last[2], strings.ToLower(token)}); last[1] != "" {
			runs[last] = true
		}
	}
	return runs
}

// Shared returns the runs that another text has too.
func (r Runs) Shared(other Runs) (shared []Run) {
	for run := range r {
		if other[run] {
			shared = append(shared, run)
		}
	}
	return shared
}

// Has reports whether a word is in the run, whatever its case.
func (r Run) Has(word string) bool { return slices.Contains(r[:], strings.ToLower(word)) }
