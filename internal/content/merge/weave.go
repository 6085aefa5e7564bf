package merge

import (
	"cmp"
	"slices"
)

// sided is a change, and the side that made it.
type sided struct {
	change
	side int
}

// bothChanges returns the changes of both sides, in order.
func bothChanges(base, a, b []string) (all []sided) {
	for side, text := range [][]string{a, b} {
		for _, c := range changes(base, text) {
			all = append(all, sided{c, side})
		}
	}
	slices.SortStableFunc(all, func(x, y sided) int { return cmp.Or(x.start-y.start, x.end-y.end) })
	return all
}

// weave returns base with the changes of both sides, or false if they conflict.
// Changes that overlap must come to the same text. So must two that only touch, if bound says so.
// No change may be unsure of its place.
func weave(base, a, b []string, bound func(first, second change) bool) (string, bool) {
	all := bothChanges(base, a, b)
	if unsure(base, a, b, all) {
		return "", false
	}
	var out, cutByBoth []string
	var added [2][]string
	done := 0
	for len(all) > 0 {
		n, end := together(all, bound)
		group, start := all[:n], all[0].start
		with := apply(base, start, end, group, 0)
		switch {
		case n == 1:
			with = group[0].with
			added[group[0].side] = append(added[group[0].side], with...)
		case join(with) != join(apply(base, start, end, group, 1)):
			return "", false
		default:
			cutByBoth = append(cutByBoth, base[start:end]...)
		}
		out = append(append(out, base[done:start]...), with...)
		all, done = all[n:], end
	}
	if repeatsCut(base, a, added[1]) || repeatsCut(base, b, added[0]) || echoes(cutByBoth, slices.Concat(added[0], added[1])) {
		return "", false
	}
	return join(append(out, base[done:]...)), true
}

// together returns how many of the first changes belong together, and where they end.
func together(all []sided, bound func(first, second change) bool) (n, end int) {
	last := all[0].change
	for n = 1; n < len(all); n++ {
		next := all[n].change
		if next.start > last.end || next.start == last.end && !bound(last, next) {
			break
		}
		if next.end >= last.end {
			last = next
		}
	}
	return n, last.end
}

// apply returns base[start:end] as one side has it.
func apply(base []string, start, end int, group []sided, side int) (tokens []string) {
	for _, c := range group {
		if c.side == side {
			tokens = append(append(tokens, base[start:c.start]...), c.with...)
			start = c.end
		}
	}
	return append(tokens, base[start:end]...)
}
