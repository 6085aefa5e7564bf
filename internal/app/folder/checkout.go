package folder

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
)

// If the marker has been committed, git puts an earlier one back with each checkout, stash or reset. That is the user's
// edit and no backup, though the bytes are the same. Git's index tells them apart: it has the times of each file that git wrote.

// gitWroteMarker reports whether the marker is as a repository at or above the folder has left it.
func (f *folder) gitWroteMarker() bool {
	info, err := f.disk.top.stat(MarkerName)
	if err != nil || stampOf(info).isOld() {
		return false
	}
	// In every format of the index, an entry starts with these.
	var times []byte
	for _, at := range []int64{stampOf(info).Changed, stampOf(info).Modified} {
		times = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(times, uint32(at/1e9)), uint32(at%1e9))
	}
	for dir, last := f.location, ""; dir != last; dir, last = filepath.Dir(dir), dir {
		if index, err := os.ReadFile(filepath.Join(gitDirOf(dir), "index")); err == nil {
			return bytes.Contains(index, times) && bytes.Contains(index, []byte(strings.TrimPrefix(MarkerName, ".")))
		}
	}
	return false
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
