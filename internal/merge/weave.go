package merge

import (
	"cmp"
	"slices"
)

// weave returns base with the changes of both sides, or false if they conflict.
// Changes that overlap must come to the same text. So must two that only touch, if bound says so.
func weave(base, a, b []string, bound func(first, second change) bool) (string, bool) {
	var all []sided
	for side, text := range [][]string{a, b} {
		for _, c := range changes(base, text) {
			all = append(all, sided{c, side})
		}
	}
	slices.SortStableFunc(all, func(x, y sided) int { return cmp.Or(x.start-y.start, x.end-y.end) })
	var out, cutByBoth []string
	var added [2][]string
	done := 0
	for len(all) > 0 {
		n, end := together(all, bound)
		group, start := all[:n], all[0].start
		with := apply(base, start, end, group, group[0].side)
		if n == 1 {
			added[group[0].side] = append(added[group[0].side], with...)
		} else if join(with) != join(apply(base, start, end, group, 1-group[0].side)) {
			return "", false
		} else {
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
