package merge

import (
	"maps"
	"slices"
)

// History is the versions of one document.
type History struct {
	// Parents gives each version's parents.
	Parents map[string][]string
	// Read returns a version's content, which is empty for a deletion.
	Read func(version string) ([]byte, error)
}

// Merge combines one or more concurrent versions, given in any order. Where they
// have several nearest common ancestors, as they do once two peers have each
// merged and edited on, the base is the merge of those. Versions with no common
// ancestor have an empty base.
func (h History) Merge(versions []string, three Func) (Result, error) {
	budget := maxBaseMerges
	return h.fold(slices.Compact(slices.Sorted(slices.Values(versions))), three, &budget)
}

func (h History) fold(versions []string, three Func, budget *int) (out Result, err error) {
	for i, version := range versions {
		text, err := h.Read(version)
		if err != nil {
			return Result{}, err
		}
		if i == 0 {
			out.Text = text
			continue
		}
		bases := h.Bases(versions[:i], versions[i:i+1])
		if *budget -= len(bases) - 1; *budget < 0 {
			bases = bases[:min(1, len(bases))]
		}
		base, err := h.fold(bases, three, budget)
		if err != nil {
			return Result{}, err
		}
		merged := three(base.Text, out.Text, text)
		out = Result{merged.Text, out.Conflicts + merged.Conflicts}
	}
	return out, nil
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
