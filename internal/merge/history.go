package merge

import (
	"errors"
	"maps"
	"slices"
	"strings"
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

// Merge combines one or more concurrent versions, given in any order. Where they
// have several nearest common ancestors, as they do once two peers have each
// merged and edited on, the base is the merge of those. Versions with no common
// ancestor have an empty base.
func (h History) Merge(versions []string, three Func) (Result, error) {
	f := folding{History: h, three: three, done: map[string]Result{}}
	return f.fold(slices.Compact(slices.Sorted(slices.Values(versions))))
}

// folding is one call of [History.Merge]. It remembers each set's merge, since a criss-cross history needs the same bases many times.
type folding struct {
	History
	three Func
	done  map[string]Result
	work  int
}

func (f *folding) fold(versions []string) (out Result, err error) {
	key := strings.Join(versions, " ")
	if known, ok := f.done[key]; ok {
		return known, nil
	}
	for i, version := range versions {
		text, err := f.Read(version)
		if err != nil {
			return Result{}, err
		}
		if f.work += max(len(text), leastWork); f.work > maxWork {
			return Result{}, ErrTangled
		}
		if i == 0 {
			out.Text = text
			continue
		}
		base, err := f.fold(f.Bases(versions[:i], versions[i:i+1]))
		if err != nil {
			return Result{}, err
		}
		merged := f.three(base.Text, out.Text, text)
		out = Result{merged.Text, out.Conflicts + merged.Conflicts}
	}
	f.done[key] = out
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
