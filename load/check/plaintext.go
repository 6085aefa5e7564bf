package check

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// searchHosts looks for Marker in the names and the bytes of every file in the
// homes of the machine's community peers.
func searchHosts(run *Run) tally {
	return inParallel(run.Peers, runtime.GOMAXPROCS(0), func(p Peer, found tally) {
		if !p.Community {
			return
		}
		buffer := make([]byte, 1<<20)
		err := filepath.WalkDir(p.Home, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				var marked bool
				if marked, err = holdsMarker(path, buffer); err == nil {
					found.expect(!marked && !strings.Contains(entry.Name(), Marker), NoMetadata, "host %v has plaintext in %s", short(p.Device), entry.Name())
				}
			}
			if errors.Is(err, fs.ErrNotExist) && path != p.Home {
				return nil // the peer is running, and tidies up
			}
			return err
		})
		if err != nil {
			found.gap(err, NoMetadata)
		}
	})
}

func holdsMarker(path string, buffer []byte) (bool, error) {
	f, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer f.Close()
	for offset := int64(0); ; offset += int64(len(buffer) - len(Marker)) {
		n, err := f.ReadAt(buffer, offset)
		if marked := bytes.Contains(buffer[:n], []byte(Marker)); marked || errors.Is(err, io.EOF) {
			return marked, nil
		} else if err != nil {
			return false, err
		}
	}
}
