package resolve

import (
	"path"
	"slices"
	"strings"
	"unicode"

	"harborline/internal/content/document"
)

// MergePaths returns what two changes of one path come to. A path merges by its parts, so a directory's new name and a file's both stand.
// Where both changed one part, the first's stands, unless only that one keeps a word which the other took out. An empty base is unknown.
func MergePaths(base, first, second string) string {
	switch {
	case first == base:
		return second
	case second == base || second == first || base == "":
		return first
	}
	name := saferName(path.Base(base), path.Base(first), path.Base(second))
	merged := path.Join(append(mergeDirs(dirsOf(base), dirsOf(first), dirsOf(second)), name)...)
	if document.CheckPath(merged) != nil { // Together they are too long.
		return first
	}
	return merged
}

// pathAfterErasure is MergePaths for an eraser's path and one that had not seen the erasure. Anything that the eraser changed may have had what they took out.
// So a title of theirs stands, and all of their path does if the two together would keep a word that they took out of it.
func pathAfterErasure(base, erasers, unaware string) string {
	if erasers == base {
		return unaware
	} else if path.Base(erasers) != path.Base(base) {
		unaware = path.Join(path.Dir(unaware), path.Base(erasers))
	}
	merged := unaware // Its blanks may have made the eraser's change already.
	if !strings.Contains("/"+unaware, "/"+path.Dir(erasers)+"/") {
		merged = MergePaths(base, erasers, unaware)
	}
	if keepsCut(base, merged, erasers) {
		return erasers
	}
	return merged
}

func dirsOf(name string) []string {
	parts := strings.Split(name, "/")
	return parts[:len(parts)-1]
}

// splice is a change of the directories from one index up to another.
type splice struct {
	from, to int
	with     []string
}

func spliceBetween(base, changed []string) splice {
	from, after, most := 0, 0, min(len(base), len(changed))
	for from < most && base[from] == changed[from] {
		from++
	}
	for from+after < most && base[len(base)-1-after] == changed[len(changed)-1-after] {
		after++
	}
	return splice{from, len(base) - after, changed[from : len(changed)-after]}
}

func mergeDirs(base, first, second []string) []string {
	switch {
	case slices.Equal(first, base):
		return second
	case slices.Equal(second, base):
		return first
	}
	a, b := spliceBetween(base, first), spliceBetween(base, second)
	if b.from+b.to < a.from+a.to {
		a, b = b, a
	}
	if a.to <= b.from && a.from < b.to {
		return slices.Concat(base[:a.from], a.with, base[a.to:b.from], b.with, base[b.to:])
	} else if givesWay(path.Join(base...), path.Join(first...), path.Join(second...)) {
		return second
	}
	return first
}

func saferName(base, first, second string) string {
	title := func(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }
	if first == base || second != base && givesWay(title(base), title(first), title(second)) {
		return second
	}
	return first
}

// givesWay reports whether the first of two changes keeps a word that the second took out, and not the other way round.
func givesWay(base, first, second string) bool {
	return keepsCut(base, first, second) && !keepsCut(base, second, first)
}

// keepsCut reports whether one change keeps a word that the other took out.
func keepsCut(base, one, other string) bool {
	wordsOf := func(name string) []string {
		return strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r) })
	}
	return slices.ContainsFunc(wordsOf(base), func(word string) bool {
		return slices.Contains(wordsOf(one), word) && !slices.Contains(wordsOf(other), word)
	})
}
