package foldersync

import (
	"io/fs"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/base/lazyre"
)

// The names that folders leave out, in lower case.
var (
	repositoryNames = []string{".git", ".hg", ".svn"}
	// A file manager keeps its settings and previews in these, and makes them again.
	litterNames = []string{".ds_store", "thumbs.db", "desktop.ini"}
	// These files and directories are the system's.
	systemNames = []string{
		"lost+found", "$recycle.bin", "system volume information", ".trashes", ".fseventsd", ".spotlight-v100", ".temporaryitems", ".stfolder",
	}
	systemPrefixes = []string{".trash-", ".nfs0", ".fuse_hidden"}
	// Programs give these to their temporary and lock files. A directory may have such a name.
	scratchPrefixes = []string{".~lock.", "~$", ".#", "._", ".goutputstream-"}
	scratchSuffixes = []string{
		"~", ".tmp", ".swp", ".swo", ".swx", ".kate-swp", ".crswap", ".crdownload", ".part", "___jb_tmp___", "___jb_old___",
		".laccdb", ".idlk", ".dwl", ".dwl2",
	}
)

// The reasons why a name is not synced, in either direction.
const (
	errScratch    skipError = "programs give such names to temporary files, so folders leave it out; if it is your work, rename it"
	errRepository skipError = "a version control system's own files are left out"
	errReserved   skipError = "names that start with " + reserved + " are Harborline's own; rename it"
	errSideFile   skipError = "it holds changes to a database, which are synced once its program has closed that"
	// errNobodys is not worth the user's notice.
	errNobodys skipError = "it is the system's"
)

func hasPrefix(s string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(s, prefix) })
}

func hasSuffix(s string, suffixes []string) bool {
	return slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(s, suffix) })
}

// whyNoDirectory says why a directory with this name is left out, or returns nil.
func whyNoDirectory(base string) error {
	switch folded := loosest.fold(base); {
	case isRepository(folded):
		return errRepository
	case base == MarkerName || isTemp(base) || slices.Contains(litterNames, folded) || slices.Contains(systemNames, folded) || hasPrefix(folded, systemPrefixes):
		return errNobodys
	case strings.HasPrefix(folded, reserved):
		return errReserved
	}
	return nil
}

// whyNoFile says why a file with this name is left out, or returns nil.
func whyNoFile(base string) error {
	if err := whyNoDirectory(base); err != nil {
		return err
	}
	folded := loosest.fold(base)
	switch database, beside := databaseOf(folded); {
	case beside && path.Ext(database) != "":
		return errSideFile
	case hasPrefix(folded, scratchPrefixes) || hasSuffix(folded, scratchSuffixes) || len(base) > 2 && base[0] == '#' && base[len(base)-1] == '#':
		return errScratch
	}
	return nil
}

// rsyncName is a dot, a file's name, a dot and six random characters.
var rsyncName = lazyre.New(`^\..+\.([A-Za-z0-9]{6})$`)

// mayBeRsyncs reports whether a name may be that of a file which rsync is receiving. A word at the end, as in ".env.backup", shows that it is not.
// The name alone proves nothing, as ".notes.2026Q1" shows. But rsync keeps its file open, and closed to other users, until it is whole.
func mayBeRsyncs(base string) bool {
	if base == "" || base[0] != '.' {
		return false
	}
	match := rsyncName.FindStringSubmatch(base)
	return match != nil && strings.ContainsFunc(match[1], func(r rune) bool { return !unicode.IsLower(r) })
}

// randomEnd follows an extension, and has a capital after a small letter, as no word or date has.
var randomEnd = lazyre.New(`^\..+\..+\.\w*[a-z]\d*[A-Z]\w*$`)

// isRsyncs reports whether a file is one that rsync is receiving, or has left behind. Just before it renames one, only the name can tell.
func isRsyncs(base string, info fs.FileInfo) bool {
	return mayBeRsyncs(base) && (info.Mode().Perm()&0o077 == 0 || randomEnd.MatchString(base))
}

// whyLeftOut is [whyNoFile] for a file whose neighbours can be seen.
func (in dir) whyLeftOut(base string) error {
	if in.isLitter(base) || strings.HasPrefix(base, ".~lock.") && strings.HasSuffix(base, "#") {
		return errNobodys
	} else if database, beside := databaseOf(base); beside && in.isDatabase(database) {
		if !in.isLiveJournal(base) {
			return errNobodys
		}
		return errSideFile
	}
	return whyNoFile(base)
}

// isLitter reports whether a file is a file manager's, and holds nobody's work.
func (in dir) isLitter(base string) bool {
	const appleDouble = "\x00\x05\x16\x07"
	return slices.Contains(litterNames, strings.ToLower(base)) || strings.HasPrefix(base, "._") && in.startsWith(base, appleDouble)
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

// IsLeftover reports whether a file's name suggests that it is a program's, and not the user's.
func IsLeftover(base string) bool { return whyNoFile(base) != nil || mayBeRsyncs(base) }

// ignored reports whether a file is left out for its name, or that of a directory above it.
func ignored(name string) bool { return whyNoFile(path.Base(name)) != nil || inLeftOutDirectory(name) }

func inLeftOutDirectory(name string) bool {
	return anyPart(path.Dir(name), func(part string) bool { return whyNoDirectory(part) != nil })
}
