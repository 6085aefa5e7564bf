package merge

import (
	"maps"
	"slices"
)

// History is the versions of one document.
type History struct {
	// Parents gives each version's parents.
	Parents map[string][]string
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
