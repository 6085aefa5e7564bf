package foldersync

import (
	"iter"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/base/lazyre"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// A name is a slash-separated path inside a folder, and top is the folder itself.
const top = "."

// The folder's own files.
const (
	reserved = ".harborline-"
	// MarkerName is the file whose presence shows that a folder's drive is there.
	MarkerName = reserved + "folder"
	tempPrefix = reserved + "tmp-"
)

func anyPart(name string, is func(part string) bool) bool {
	for part := range strings.SplitSeq(name, "/") {
		if is(part) {
			return true
		}
	}
	return false
}

// windowsAlias matches names that Windows refuses, or reads as another name.
var windowsAlias = lazyre.New(`[<>:"|?*]|[. ]$|` + shortName)

// shortName is the pattern of the second names that Windows gives to files, such as "REPORT~1.DOC".
const shortName = `^[^~]{1,6}~[0-9]+(\.[^.]{1,3})?$`

// unplaceable says why a document's path cannot be a file here, or returns "".
func unplaceable(name string) string {
	if ignored(name) {
		return "folders leave out names like this one; `harborline get` reads it"
	}
	if _, err := filepath.Localize(name); err != nil || runtime.GOOS == "windows" && anyPart(name, windowsAlias.MatchString) {
		return "this system does not allow the name; rename it with `harborline mv`"
	}
	return ""
}

// naming says which names a filesystem takes for the same.
type naming struct {
	FoldsCase  bool `json:"folds_case,omitempty"`
	Normalizes bool `json:"normalizes,omitempty"`
}

// loosest is the naming of the filesystems that tell the fewest names apart.
var loosest = naming{FoldsCase: true, Normalizes: true}

// key is a name in the form that all its spellings share on one filesystem.
type key string

func (n naming) key(name string) key { return key(n.fold(name)) }

func (n naming) fold(name string) string {
	switch {
	case !n.FoldsCase:
		return n.spelling(name)
	case !strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf }):
		return strings.ToLower(name)
	case !n.Normalizes:
		// NTFS and exFAT go letter by letter, so "Maße" and "Masse" are two names there.
		return strings.Map(foldLetter, name)
	}
	return n.spelling(cases.Fold().String(n.spelling(name)))
}

// foldLetter gives all the cases of one letter the same value.
func foldLetter(r rune) rune {
	least := r
	for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
		least = min(least, other)
	}
	if least < utf8.RuneSelf {
		return unicode.ToLower(least)
	}
	return least
}

// spelling hides the changes that the filesystem itself may make to a name.
func (n naming) spelling(name string) string {
	if n.Normalizes {
		return norm.NFC.String(name)
	}
	return name
}

// respelled reports whether a file that kept its key has been renamed. Only its
// own name counts: two documents may spell their shared directory differently.
func (n naming) respelled(was, is string) bool {
	return n.spelling(path.Base(was)) != n.spelling(path.Base(is))
}

// parents yields the directories above a name, the nearest first, without top.
func parents[S ~string](name S) iter.Seq[S] {
	return func(yield func(S) bool) {
		for i := len(name) - 1; i > 0; i-- {
			if name[i] == '/' && !yield(name[:i]) {
				return
			}
		}
	}
}

// set is a set of comparable values.
type set[T comparable] map[T]struct{}

func (s set[T]) add(v T) { s[v] = struct{}{} }

func (s set[T]) has(v T) bool {
	_, ok := s[v]
	return ok
}

// within reports whether k is one of roots, or under one.
func within(roots set[key], k key) bool {
	if len(roots) == 0 {
		return false
	}
	for dir := range parents(k) {
		if roots.has(dir) {
			return true
		}
	}
	return roots.has(k) || roots.has(top)
}

// tally counts the files under each directory.
type tally map[key]int

// count adds delta to the directories above k, and calls flipped, if set, for
// each that has come into use or gone out of it.
func (t tally) count(k key, delta int, flipped func(key)) {
	for dir := range parents(k) {
		n := t[dir] + delta
		if t[dir] = n; n == 0 {
			delete(t, dir)
		}
		if flipped != nil && (n == 0 || n == delta) {
			flipped(dir)
		}
	}
}

func isTemp(name string) bool { return strings.HasPrefix(path.Base(name), tempPrefix) }
