package resolve

import (
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
)

// A title is shown to all who read the story. So if one side has put a name into the path which the other has taken out of the text, the merge asks about it.

// inPath returns the places of a name in a path, in which any mark may part words.
func inPath(path, name string) []merge.Span {
	if p, ok := phrases.Parse(name); ok {
		return phrases.List{p}.Find(path)
	}
	return nil
}

// withTitledNames adds those names. The first side's path may have the second's changes already.
func (p *proseMerge) withTitledNames(a asked, base *draft, sides [2]*draft) (asked, error) {
	if sides[0].Resource == vault.GuestCopyOf(sides[0].Scope) {
		return a, nil
	}
	for renamer, side := range sides {
		if side.Path == base.Path {
			continue
		}
		names := slices.DeleteFunc(merge.LostNames(string(p.texts[0]), string(p.texts[2-renamer])), func(name string) bool {
			return len(inPath(side.Path, name)) == 0 || len(inPath(base.Path, name)) > 0 || renamer == 0 && len(inPath(sides[1].Path, name)) > 0
		})
		if len(names) == 0 {
			continue
		}
		known, shown, err := p.readersKnow(names, base, sides)
		if err != nil {
			return a, err
		}
		a.titled, a.known, a.unshown = slices.Concat(a.titled, names), slices.Concat(a.known, known), a.unshown || !shown
	}
	return a, nil
}

// placesIn returns where a path has the names that are asked about.
func (a asked) placesIn(path string) (places []document.Span) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(a.titled))) {
		if at := inPath(path, name); len(at) > 0 {
			places = append(places, document.Span{Start: document.InPath + uint32(at[0].Start), End: document.InPath + uint32(at[0].End)})
		}
	}
	return places
}

// titledIn is the reverse of [asked.placesIn].
func titledIn(path string, places []document.Span) (names []string) {
	for _, at := range places {
		if document.InPath <= at.Start && at.Start < at.End && int(at.End-document.InPath) <= len(path) {
			names = append(names, path[at.Start-document.InPath:at.End-document.InPath])
		}
	}
	return names
}
