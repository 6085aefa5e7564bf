package ytext

import (
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"harborline/internal/content/merge"
)

// Change is a [merge.Edit] in UTF-16 units, in which an editor counts.
type Change struct {
	Start int    `json:"start"`
	End   int    `json:"end"`
	Text  string `json:"text"`
}

// Changes returns the edits of a diff from before. Each is trimmed to the
// characters that differ, so that a caret inside a changed word stays put.
func Changes(before string, diff []merge.Edit) []Change {
	edits := []Change{}
	done, units := 0, 0
	unitsTo := func(offset int) int {
		for _, r := range before[done:offset] {
			units += utf16.RuneLen(r)
		}
		done = offset
		return units
	}
	for _, e := range diff {
		for e.Start < e.End {
			first, n := utf8.DecodeRuneInString(before[e.Start:e.End])
			last, m := utf8.DecodeLastRuneInString(before[e.Start:e.End])
			if rest, same := strings.CutPrefix(e.Text, string(first)); same {
				e.Start, e.Text = e.Start+n, rest
			} else if rest, same := strings.CutSuffix(e.Text, string(last)); same {
				e.End, e.Text = e.End-m, rest
			} else {
				break
			}
		}
		edits = append(edits, Change{unitsTo(e.Start), unitsTo(e.End), e.Text})
	}
	return edits
}
