package merge

import (
	"cmp"
	"slices"
	"strings"

	"github.com/aymanbagabas/go-udiff/lcs"
)

// Edit replaces the bytes from Start to End of a text.
type Edit struct {
	Start, End int
	Text       string
}

// Diff returns the edits, in order and in whole words, that turn before into after.
func Diff(before, after string) (edits []Edit) {
	oldLines, newLines := lines(before), lines(after)
	lineAt := offsets(oldLines)
	for _, block := range changes(oldLines, newLines) {
		old := words(join(oldLines[block.start:block.end]))
		start, wordAt := lineAt[block.start], offsets(old)
		for _, c := range changes(old, words(join(block.with))) {
			edits = append(edits, Edit{start + wordAt[c.start], start + wordAt[c.end], join(c.with)})
		}
	}
	return edits
}

// Beside returns a text with some edits, and with those of more that overlap none of them.
func Beside(text string, edits, more []Edit) string {
	all := slices.Concat(edits, slices.DeleteFunc(slices.Clone(more), func(m Edit) bool {
		return slices.ContainsFunc(edits, func(e Edit) bool { return e.Start < m.End && m.Start < e.End || e == m })
	}))
	slices.SortStableFunc(all, func(x, y Edit) int { return cmp.Or(x.Start-y.Start, x.End-y.End) })
	var out strings.Builder
	done := 0
	for _, e := range all {
		out.WriteString(text[done:e.Start] + e.Text)
		done = e.End
	}
	return out.String() + text[done:]
}

// offsets returns where each token starts, and where the last one ends.
func offsets(tokens []string) []int {
	at := make([]int, len(tokens)+1)
	for i, token := range tokens {
		at[i+1] = at[i] + len(token)
	}
	return at
}

// change replaces the tokens from start to end.
type change struct {
	start, end int
	with       []string
}

func (c change) isInsertion() bool { return c.start == c.end }

func (c change) equals(other change) bool {
	return c.start == other.start && c.end == other.end && slices.Equal(c.with, other.with)
}

// changes returns what turns a into b, in order. No two of them touch.
func changes(a, b []string) []change {
	var d differ
	d.compare(a, b, 0, maxAnchorDepth)
	return slide(a, d.found)
}

// slide moves each plain insertion or deletion as far on as gives the same text.
// Otherwise one change, made on both sides, could be found in two places and applied twice.
func slide(a []string, found []change) []change {
	for i := len(found) - 1; i >= 0; i-- {
		c, limit := &found[i], len(a)
		if i+1 < len(found) {
			limit = found[i+1].start - 1
		}
		for c.end < limit {
			if c.isInsertion() && c.with[0] == a[c.end] {
				c.with = append(slices.Clip(c.with[1:]), a[c.end])
			} else if len(c.with) > 0 || a[c.start] != a[c.end] {
				break
			}
			c.start, c.end = c.start+1, c.end+1
		}
	}
	return found
}

// differ is a patience diff. It pins the tokens that occur once on each side,
// and leaves the gaps to an LCS search, which alone gives up after 100 differences.
type differ struct{ found []change }

// compare records the changes to a, which starts at token at of the whole.
func (d *differ) compare(a, b []string, at, depth int) {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b, at = a[1:], b[1:], at+1
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	if len(a) == 0 || len(b) == 0 {
		d.add(change{at, at + len(a), b})
		return
	}
	var pins []pin
	if depth > 0 {
		pins = anchors(a, b)
	}
	if len(pins) == 0 {
		for _, diff := range lcs.DiffLines(a, b) {
			d.add(change{at + diff.Start, at + diff.End, b[diff.ReplStart:diff.ReplEnd]})
		}
		return
	}
	var from pin
	for _, to := range append(pins, pin{len(a), len(b)}) {
		d.compare(a[from.a:to.a], b[from.b:to.b], at+from.a, depth-1)
		from = pin{to.a + 1, to.b + 1}
	}
}

func (d *differ) add(c change) {
	last := len(d.found) - 1
	switch {
	case c.isInsertion() && len(c.with) == 0:
	case last >= 0 && d.found[last].end == c.start:
		d.found[last] = change{d.found[last].start, c.end, slices.Concat(d.found[last].with, c.with)}
	default:
		d.found = append(d.found, c)
	}
}

// pin is the position of one token on both sides.
type pin struct{ a, b int }

// anchors returns the longest run, in the same order on both sides, of tokens that occur once on each.
// A gap is never one: it could take the place of a word, which would then seem to have been removed and typed again.
func anchors(a, b []string) []pin {
	type tally struct{ inA, inB, atB int }
	seen := make(map[string]tally, len(a))
	for _, token := range a {
		seen[token] = tally{inA: seen[token].inA + 1}
	}
	for i, token := range b {
		if t, shared := seen[token]; shared {
			seen[token] = tally{t.inA, t.inB + 1, i}
		}
	}
	type run struct {
		pin
		before *run
	}
	var best []*run // best[n] is the run of n+1 pins that ends earliest in b
	for i, token := range a {
		t := seen[token]
		if t.inA != 1 || t.inB != 1 || isGap(token) {
			continue
		}
		n, _ := slices.BinarySearchFunc(best, t.atB, func(r *run, at int) int { return r.b - at })
		if n == len(best) {
			best = append(best, nil)
		}
		best[n] = &run{pin: pin{i, t.atB}}
		if n > 0 {
			best[n].before = best[n-1]
		}
	}
	pins := make([]pin, len(best))
	for n := len(best) - 1; n >= 0; n-- {
		if pins[n] = best[n].pin; n > 0 {
			best[n-1] = best[n].before
		}
	}
	return pins
}

// Borders reports whether one side added or removed a line end, and the other changed something with no word between the two.
// Typing that is combined letter by letter can then end up in the other's paragraph.
func Borders(base, a, b string) bool {
	breaks := func(e Edit) bool { return strings.Contains(base[e.Start:e.End]+e.Text, "\n") }
	ofB := Diff(base, b)
	for _, x := range Diff(base, a) {
		from := x.earliest(base)
		for len(ofB) > 0 && ofB[0].End < from {
			ofB = ofB[1:]
		}
		for _, y := range ofB {
			if y.earliest(base) > x.End {
				break
			}
			oneRun := x.Start == y.Start && (strings.HasPrefix(x.Text, y.Text) || strings.HasPrefix(y.Text, x.Text)) // Its first keys have reached the other side.
			if !oneRun && (breaks(x) || breaks(y)) {
				return true
			}
		}
	}
	return false
}

// earliest returns the end of the last word before an edit. An insertion that repeats the text before it may have been made before that.
func (e Edit) earliest(text string) int {
	from := e.Start
	for e.Start == e.End && from > 0 && text[from-1] == e.Text[len(e.Text)-1-(e.Start-from)%len(e.Text)] {
		from--
	}
	return len(strings.TrimRightFunc(text[:from], func(r rune) bool { return !isWordRune(r) }))
}
