package merge

import (
	"errors"
	"maps"
	"slices"
)

// ErrTangled is a history that would take too long to merge. To guess at a base instead can lose words.
var ErrTangled = errors.New("the versions' history is too tangled to merge")

// History is the versions of one document.
type History struct {
	// Parents gives each version's parents.
	Parents map[string][]string
	// Read returns a version's content, which is empty for a deletion.
	Read func(version string) ([]byte, error)
}

// Merge combines one or more concurrent versions of prose, given in any order.
//
// It replays the edits since they parted, so a word goes only if someone removed
// it. Merging three texts at a time cannot promise that: peers that meet insertions
// in different orders arrange them differently, and later merges take that for edits.
func (h History) Merge(versions []string) (Result, error) {
	heads := slices.Compact(slices.Sorted(slices.Values(versions)))
	shown, err := h.replay(heads)
	switch {
	case errors.Is(err, ErrTangled):
		return h.direct(heads)
	case err != nil:
		return Result{}, err
	case len(shown.restored) > 0 && !h.Crossed(heads):
		// A passage that was cut and then put back would be there twice. The texts alone do not show that it was ever gone.
		if merged, err := h.direct(heads); err == nil && merged.Conflicts == 0 {
			return merged, nil
		}
	}
	return shown.result(), nil
}

// Crossed reports whether anyone has merged since concurrent versions parted. Then
// their texts and a base do not tell what people changed from what merges did.
func (h History) Crossed(versions []string) bool {
	return len(versions) > 1 && slices.ContainsFunc(h.span(versions)[1:], h.isMerge)
}

func (h History) isMerge(version string) bool { return len(h.Parents[version]) > 1 }

// direct merges two versions with [Words], if they have one nearest common ancestor.
func (h History) direct(heads []string) (_ Result, err error) {
	bases := h.Bases(heads[:1], heads[1:])
	if len(heads) != 2 || len(bases) != 1 {
		return Result{}, ErrTangled
	}
	var texts [3][]byte
	for i, version := range append(bases, heads...) {
		if texts[i], err = h.Read(version); err != nil {
			return Result{}, err
		}
	}
	return Words(texts[0], texts[1], texts[2]), nil
}

// Bases returns the nearest common ancestors of two sets of versions, sorted.
func (h History) Bases(a, b []string) []string {
	common, ofB := h.past(a), h.past(b)
	maps.DeleteFunc(common, func(version string, _ bool) bool { return !ofB[version] })
	nearest := maps.Clone(common)
	for version := range common {
		for _, parent := range h.Parents[version] {
			delete(nearest, parent)
		}
	}
	return slices.Sorted(maps.Keys(nearest))
}

// past returns the versions and all their ancestors.
func (h History) past(versions []string) map[string]bool {
	found := map[string]bool{}
	for queue := slices.Clone(versions); len(queue) > 0; queue = queue[1:] {
		if version := queue[0]; !found[version] {
			found[version] = true
			queue = append(queue, h.Parents[version]...)
		}
	}
	return found
}
