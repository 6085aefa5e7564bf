package merge

import (
	"maps"
	"slices"
)

// History is the versions of one document.
type History struct {
	// Parents gives each version's parents.
	Parents map[string][]string
	// AfterGap has the versions whose own parents have been removed.
	AfterGap map[string]bool
}

// Bases returns the nearest common ancestors of two sets of versions, sorted.
// It returns none if each set has a gap in its own past, since they may have gone apart there.
func (h History) Bases(a, b []string) []string {
	common, ofB := h.past(a), h.past(b)
	if h.hasGap(common, ofB) && h.hasGap(ofB, common) {
		return nil
	}
	maps.DeleteFunc(common, func(version string, _ bool) bool { return !ofB[version] })
	nearest := maps.Clone(common)
	for version := range common {
		for _, parent := range h.Parents[version] {
			delete(nearest, parent)
		}
	}
	return slices.Sorted(maps.Keys(nearest))
}

func (h History) hasGap(side, other map[string]bool) bool {
	for version := range side {
		if h.AfterGap[version] && !other[version] {
			return true
		}
	}
	return false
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
