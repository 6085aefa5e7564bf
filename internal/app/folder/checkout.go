package folder

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// If the marker has been committed, git puts an earlier one back with a checkout, a stash or a reset. That is the user's
// edit and no backup, though the bytes are the same. It counts as one only on git's own word, in both of these places:
//
//  1. Its log has such a command, which ended just as the marker was written.
//  2. Its index has the marker's times. That alone proves nothing, since `git status` also notes those of a file that was copied.

// gitWroteMarker reports whether a repository at or above the folder has put the marker there.
func (f *folder) gitWroteMarker() bool {
	info, err := f.disk.top.stat(MarkerName)
	if err != nil || stampOf(info).isOld() {
		return false
	}
	for dir, last := f.location, ""; dir != last; dir, last = filepath.Dir(dir), dir {
		repository := gitDirOf(dir)
		if index, err := os.ReadFile(filepath.Join(repository, "index")); err == nil {
			log, _ := os.ReadFile(filepath.Join(repository, "logs", "HEAD")) // with none, nothing is proven
			return logsCheckoutAt(log, info.ModTime()) && indexHas(index, info.ModTime())
		}
	}
	return false
}

// gitLogEntry matches a line of git's log of HEAD: the old commit, the new one, the time and the command.
var gitLogEntry = regexp.MustCompile(`(?m)^(\w+) (\w+) [^\t\n]* (\d+) [-+]\d+\t(checkout|reset|rebase|merge|pull|revert|cherry-pick)\b`)

func logsCheckoutAt(log []byte, written time.Time) bool {
	for _, entry := range gitLogEntry.FindAllSubmatch(log, -1) {
		seconds, _ := strconv.ParseInt(string(entry[3]), 10, 64) // one that is too large matches no time
		after := time.Unix(seconds, 0).Sub(written.Truncate(time.Second))
		startsBranch := string(entry[4]) == "checkout" && bytes.Equal(entry[1], entry[2]) // which writes no file
		if after >= 0 && after <= together && !startsBranch {
			return true
		}
	}
	return false
}

// indexHas looks for the marker, and for an entry with a time of change. Every format has that, and only the last may shorten a name.
func indexHas(index []byte, written time.Time) bool {
	at := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(written.Unix())), uint32(written.Nanosecond()))
	return bytes.Contains(index, at) && bytes.Contains(index, []byte(strings.TrimPrefix(MarkerName, ".")))
}

// gitDirOf returns where a working tree would have its repository. A linked one has a file that says so.
func gitDirOf(tree string) string {
	own := filepath.Join(tree, ".git")
	text, _ := os.ReadFile(own) // a directory links to nothing
	linked, isLink := strings.CutPrefix(strings.TrimSpace(string(text)), "gitdir: ")
	switch {
	case !isLink:
		return own
	case filepath.IsAbs(linked):
		return linked
	}
	return filepath.Join(tree, linked)
}
