package check

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// searchHosts looks for Marker in the homes of the machine's community peers.
func searchHosts(run *Run) tally {
	return inParallel(run.Peers, runtime.GOMAXPROCS(0), func(p Peer, found tally) {
		if !p.Community {
			return
		}
		if file, err := searchHome(p.Home, []byte(Marker)); err != nil {
			found.gap(err, NoMetadata)
		} else {
			found.expect(file == "", NoMetadata, "host %v has plaintext in %s", short(p.Device), file)
		}
	})
}

// searchHome returns the name of a file under home that has the needle in its
// name or its bytes, or "" if there is none.
func searchHome(home string, needle []byte) (file string, err error) {
	buffer := make([]byte, 128<<10)
	err = filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
		var found bool
		if err == nil && entry.Type().IsRegular() {
			found, err = searchFile(path, needle, buffer)
		}
		if found || err == nil && path != home && bytes.Contains([]byte(entry.Name()), needle) {
			file = entry.Name()
			return fs.SkipAll
		}
		if errors.Is(err, fs.ErrNotExist) && path != home {
			return nil // the peer is running, and tidies up
		}
		return err
	})
	return file, err
}

func searchFile(path string, needle, buffer []byte) (bool, error) {
	f, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer f.Close()
	for offset := int64(0); ; offset += int64(len(buffer) - len(needle)) {
		n, err := f.ReadAt(buffer, offset)
		if found := bytes.Contains(buffer[:n], needle); found || errors.Is(err, io.EOF) {
			return found, nil
		} else if err != nil {
			return false, err
		}
	}
}
