package foldersync

import "strings"

// SQLite is the file format of many programs. It keeps recent changes in side
// files, which fit only the very database that they were written beside.

var sideFileSuffixes = []string{"-wal", "-journal", "-shm"}

// The first bytes of a database, of its write-ahead log, and of a journal that is in use.
const (
	databaseMagic = "SQLite format 3\x00"
	logMagic      = "\x37\x7f\x06"
	journalMagic  = "\xd9\xd5\x05\xf9"
)

// databaseOf returns the database that a side file with this name would belong to.
func databaseOf(base string) (string, bool) {
	for _, suffix := range sideFileSuffixes {
		if database, found := strings.CutSuffix(base, suffix); found {
			return database, database != ""
		}
	}
	return "", false
}

func (in dir) isDatabase(base string) bool { return in.startsWith(base, databaseMagic) }

func (in dir) isLiveJournal(base string) bool {
	return in.startsWith(base, logMagic) || in.startsWith(base, journalMagic)
}

// hasLiveJournal reports whether a file is only a part of a database. Sent, it
// could be corrupt. Replaced, it would have the journal applied to the wrong pages.
func (in dir) hasLiveJournal(base string) bool {
	return in.isLiveJournal(base+"-wal") || in.isLiveJournal(base+"-journal")
}
