package folder

import (
	"iter"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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

// Files of editors, file managers and version control, in lower case.
var (
	repositoryNames = []string{".git", ".hg", ".svn"}
	ignoredNames    = []string{
		".ds_store", "thumbs.db", "desktop.ini", "lost+found", "4913", "$recycle.bin",
		"system volume information", ".trashes", ".fseventsd", ".spotlight-v100", ".temporaryitems", ".stfolder",
	}
	ignoredPrefixes = []string{reserved, ".~lock.", "~$", ".#", "._", ".goutputstream-", ".trash-", ".nfs", ".fuse_hidden"}
	ignoredSuffixes = []string{
		"~", ".tmp", ".swp", ".swo", ".swx", ".kate-swp", ".crswap", ".crdownload", ".part", "___jb_tmp___", "___jb_old___",
	}
)

// ignored reports whether one part of a name is left out of syncing, in both directions.
func ignored(part string) bool {
	part = loosest.fold(part)
	return isRepository(part) || slices.Contains(ignoredNames, part) ||
		slices.ContainsFunc(ignoredPrefixes, func(prefix string) bool { return strings.HasPrefix(part, prefix) }) ||
		slices.ContainsFunc(ignoredSuffixes, func(suffix string) bool { return strings.HasSuffix(part, suffix) }) ||
		len(part) > 2 && part[0] == '#' && part[len(part)-1] == '#'
}

// isRepository takes a folded name. It allows for HFS+, which skips invisible
// characters, and for Windows, which has short names and drops final dots.
func isRepository(part string) bool {
	part = strings.Map(func(r rune) rune {
		if r >= utf8.RuneSelf && unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, part)
	return part == "git~1" || slices.Contains(repositoryNames, strings.TrimRight(part, ". "))
}

// InRepository reports whether a slash-separated path is among a version control
// system's own files. Those can make it run a program.
func InRepository(name string) bool { return anyPart(loosest.fold(name), isRepository) }

// IsLeftover reports whether a file's name shows it to be a program's, and not the user's.
func IsLeftover(base string) bool { return ignored(base) }

func anyPart(name string, is func(part string) bool) bool {
	for part := range strings.SplitSeq(name, "/") {
		if is(part) {
			return true
		}
	}
	return false
}

// windowsAlias matches names that Windows refuses, or reads as another name.
var windowsAlias = regexp.MustCompile(`[<>:"|?*]|[. ]$|^[^~]{1,6}~[0-9]+(\.[^.]{1,3})?$`)

// unplaceable says why a document's path cannot be a file here, or returns "".
func unplaceable(name string) string {
	if anyPart(name, ignored) {
		return "folders leave out names like this one; `harborline get` reads it"
	}
	if _, err := filepath.Localize(name); err != nil || runtime.GOOS == "windows" && anyPart(name, windowsAlias.MatchString) {
		return "this system does not allow the name; rename it with `harborline mv`"
	}
	return ""
}

// lockNames are the files by which LibreOffice and Microsoft Office mark a file as open.
func lockNames(base string) []string {
	names := []string{".~lock." + base + "#", "~$" + base}
	// Word drops up to two letters of a long name.
	if ext := strings.ToLower(path.Ext(base)); strings.HasPrefix(ext, ".do") || ext == ".rtf" {
		letters := []rune(base)
		if drop := min(2, len(letters)-len(ext)-6); drop > 0 {
			names = append(names, "~$"+string(letters[drop:]))
		}
	}
	return names
}

func isLock(base string) bool {
	return strings.HasPrefix(base, ".~lock.") || strings.HasPrefix(base, "~$")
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
	}
	return n.spelling(cases.Fold().String(n.spelling(name)))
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
