package folder

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/unicode/norm"

	"harborline/internal/authority"
	"harborline/internal/osfile"
)

// setting is what is remembered of a folder, besides its index.
type setting struct {
	// ID is in the folder's marker, and names its index.
	ID      string            `json:"id"`
	Space   authority.SpaceID `json:"space"`
	ScopeID authority.ScopeID `json:"scope"`
	Naming  naming            `json:"naming"`
	// Inode is the marker's. It changes when the folder is restored from a copy.
	Inode uint64 `json:"marker_inode"`
}

func markerText(id string) string {
	return id + "\nHarborline syncs this folder while this file is here. To stop, run: harborline folder remove\n"
}

var errNoMarker = errors.New("its file " + MarkerName + " is missing, as it is when the drive is not mounted; " +
	"syncing resumes when it is back. If the folder is gone for good, use `harborline folder remove`")

// checkMarker returns the marker's inode, if it is that of the folder with this ID.
func (d *disk) checkMarker(id string) (uint64, error) {
	file, err := d.top.read(MarkerName)
	if absent(err) {
		return 0, errNoMarker
	} else if err != nil {
		return 0, fmt.Errorf("cannot read %s: %w", MarkerName, osfile.Cause(err))
	}
	defer file.close()
	found := make([]byte, len(id))
	if _, err := io.ReadFull(file, found); err != nil || string(found) != id {
		return 0, errors.New("its file " + MarkerName + " is another folder's; use `harborline folder remove` and add it again")
	}
	return file.stamp.Inode, nil
}

// recogniseFolder fails unless the directory is the one that was added. A copy
// of it may be old, so there neither an absence nor an earlier text is a change.
func (f *folder) recogniseFolder() error {
	inode, err := f.disk.checkMarker(f.ID)
	if err != nil || inode == f.Inode {
		return err
	}
	if found, err := f.probe(f.disk.top); err != nil {
		return osfile.Cause(err)
	} else if found != f.Naming {
		return errors.New("it is now on a filesystem with other rules for names; use `harborline folder remove` and add it again")
	}
	f.dropView()
	f.index.doubtAll()
	if err := f.flush(nil); err != nil {
		return err
	}
	updated := f.setting
	updated.Inode = inode
	if err := f.settings.Put(f.location, updated); err != nil {
		return err
	}
	f.Inode = inode
	return nil
}

// probe finds out which names a filesystem takes for the same.
func (m *Manager) probe(in dir) (naming, error) {
	if m.FoldNames {
		return loosest, nil
	}
	temp := tempName() + "-\u00e9"
	if err := in.root.WriteFile(temp, nil, 0o600); err != nil {
		return naming{}, err
	}
	defer in.discard(temp)
	opens := func(name string) bool {
		_, err := in.root.Lstat(name)
		return err == nil
	}
	upper := strings.ToUpper(tempPrefix) + strings.TrimPrefix(temp, tempPrefix)
	return naming{FoldsCase: opens(upper), Normalizes: opens(norm.NFD.String(temp))}, nil
}

// writeMarker durably claims a directory, and returns the marker's inode.
func (d *disk) writeMarker(id string) (uint64, error) {
	file, err := d.top.root.OpenFile(MarkerName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return 0, err
	}
	_, err = io.WriteString(file, markerText(id))
	info, statErr := file.Stat()
	if err = errors.Join(err, statErr, file.Sync(), file.Close(), d.syncOne(top)); err != nil {
		d.top.discard(MarkerName)
		return 0, err
	}
	return sysOf(info).inode, nil
}
