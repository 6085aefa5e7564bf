package merge

import (
	"slices"
	"strings"
)

// A line that repeats, such as "may be named: no" in a list of sources, says whose it is only by the lines around it
// that do not. If one side changes such a line while the other cuts, adds or replaces a record there, a
// diff has several ways to line them up, and a wrong one gives the change to someone else.

// stretch is the tokens from start to end, and the places at both ends.
type stretch struct{ start, end int }

// census is how often each token occurs in the base and on the two sides.
type census [3]map[string]int

func (n census) repeats(token string) bool {
	key := strings.TrimSpace(token)
	return key != "" && max(n[0][key], n[1][key], n[2][key]) > 1
}

func (n census) isLandmark(token string) bool { return !isGap(token) && !n.repeats(token) }

// isAdrift reports whether only repeated tokens say where a change is.
func (n census) isAdrift(base []string, c change) bool {
	around := withoutGaps(base[c.start:c.end])
	if len(around) == 0 && len(withoutGaps(c.with)) > 0 {
		for _, token := range slices.Backward(base[:c.start]) {
			if !isGap(token) {
				around = append(around, token)
				break
			}
		}
		if i := slices.IndexFunc(base[c.end:], func(token string) bool { return !isGap(token) }); i >= 0 {
			around = append(around, base[c.end+i])
		}
	}
	return len(around) > 0 && !slices.ContainsFunc(around, n.isLandmark)
}

// shifts reports whether a change may alter whose the repeated tokens near it are.
func (n census) shifts(base []string, c change) bool {
	cut, added := withoutGaps(base[c.start:c.end]), withoutGaps(c.with)
	isMoved := func(token string) bool { return n.isLandmark(token) && n[0][strings.TrimSpace(token)] > 0 }
	return slices.ContainsFunc(cut, n.isLandmark) || slices.ContainsFunc(added, isMoved) ||
		len(cut) != len(added) && slices.ContainsFunc(slices.Concat(cut, added), n.repeats)
}

func withoutGaps(tokens []string) []string { return slices.DeleteFunc(slices.Clone(tokens), isGap) }

// unsure reports whether, between one untouched landmark and the next, one side's change is adrift and the other's shifts.
func unsure(base, a, b []string, all []sided) bool {
	n := census{count(base), count(a), count(b)}
	for len(all) > 0 {
		var adrift, shifts [2]bool
		for end := all[0].start; len(all) > 0 && !slices.ContainsFunc(base[end:max(end, all[0].start)], n.isLandmark); {
			c := all[0]
			if end, all = max(end, c.end), all[1:]; len(all) > 0 && all[0].equals(c.change) {
				all = all[1:] // both made it
				continue
			}
			adrift[c.side], shifts[c.side] = adrift[c.side] || n.isAdrift(base, c.change), shifts[c.side] || n.shifts(base, c.change)
		}
		if adrift[0] && shifts[1] || adrift[1] && shifts[0] {
			return true
		}
	}
	return false
}

// records returns the stretch of base that has all the repeated tokens, the token on either side of them, and every change that reaches or adds any.
func records(base, a, b []string, all []sided) stretch {
	n, at := census{count(base), count(a), count(b)}, stretch{len(base), 0}
	cover := func(start, end int) { at = stretch{min(at.start, max(start, 0)), max(at.end, min(end, len(base)))} }
	for i, token := range base {
		if n.repeats(token) {
			cover(i-1, i+2)
		}
	}
	for _, c := range all {
		if c.start <= at.end && at.start <= c.end || slices.ContainsFunc(c.with, n.repeats) {
			cover(c.start, c.end)
		}
	}
	return at
}
