package merge

import (
	"cmp"
	"maps"
	"slices"
)

// replay enters each version since heads parted into a [ledger], and returns what they show together.
func (h History) replay(heads []string) (*view, error) {
	versions := h.span(heads)
	passed := h.passedOver(versions, heads)
	if len(heads) > maxHeads || len(versions)-len(passed) > maxWork/leastWork {
		return nil, ErrTangled
	}
	var (
		l     ledger
		work  int
		steps = map[string][]*step{} // a version's step or, if it was left out, those of its parents
	)
	stepsOf := func(versions []string) (found []*step) {
		for _, version := range versions {
			found = append(found, steps[version]...)
		}
		slices.SortFunc(found, func(a, b *step) int { return a.index - b.index })
		return slices.Compact(found)
	}
	for i, version := range versions {
		parents := stepsOf(h.Parents[version])
		if steps[version] = parents; passed[version] {
			continue
		}
		text, err := h.Read(version)
		// A version on the way that is deleted, emptied or unreadable is left out, or its child would be all new words.
		if onTheWay := i > 0 && !slices.Contains(heads, version); onTheWay && (err != nil || len(text) == 0) {
			continue
		} else if err != nil {
			return nil, err
		}
		tokens := words(string(text))
		if work += max(len(text), l.size, leastWork); work > maxWork || l.size+len(tokens) > maxCells || len(parents) > maxHeads {
			return nil, ErrTangled
		}
		steps[version] = []*step{l.add(version, parents, tokens)}
	}
	return l.show(stepsOf(heads)), nil
}

// span returns the versions from the latest one that every line of descent passes through, up to heads. Parents come first.
func (h History) span(heads []string) []string {
	order := h.order(heads)
	open := map[string]bool{}
	for _, head := range heads {
		open[head] = true
	}
	for i, version := range slices.Backward(order) {
		if len(open) == 1 {
			return order[i:]
		}
		if len(h.Parents[version]) == 0 {
			break // the heads have several beginnings
		}
		delete(open, version)
		for _, parent := range h.Parents[version] {
			open[parent] = true
		}
	}
	return order
}

// order returns heads and their ancestors, by their distance from the beginning.
func (h History) order(heads []string) []string {
	depth := map[string]int{}
	var measure func(version string) int
	measure = func(version string) int {
		if depth[version] == 0 {
			depth[version] = 1
			for _, parent := range h.Parents[version] {
				depth[version] = max(depth[version], measure(parent)+1)
			}
		}
		return depth[version]
	}
	for _, head := range heads {
		measure(head)
	}
	return slices.SortedFunc(maps.Keys(depth), func(a, b string) int { return cmp.Or(depth[a]-depth[b], cmp.Compare(a, b)) })
}

// passedOver returns the versions inside long stretches of one person's saves, as after work offline. Each stretch counts as one edit.
func (h History) passedOver(versions, heads []string) map[string]bool {
	children := map[string][]string{}
	for _, version := range versions {
		for _, parent := range h.Parents[version] {
			children[parent] = append(children[parent], version)
		}
	}
	inside := func(version string) bool {
		next := children[version]
		return version != versions[0] && len(h.Parents[version]) == 1 && len(next) == 1 && !h.isMerge(next[0]) && !slices.Contains(heads, version)
	}
	passed := map[string]bool{}
	for _, version := range versions {
		if !inside(version) || inside(h.Parents[version][0]) {
			continue
		}
		var stretch []string
		for ; inside(version); version = children[version][0] {
			stretch = append(stretch, version)
		}
		if len(stretch) > maxStretch {
			for _, version := range stretch {
				passed[version] = true
			}
		}
	}
	return passed
}
