package foldersync

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"harborline/internal/authority"
	"harborline/internal/base/osfile"
	"harborline/internal/content/vault"
)

// setting is what is remembered of a folder, besides its index.
type setting struct {
	// ID is in the folder's marker, and names its index.
	ID      string            `json:"id"`
	Space   authority.SpaceID `json:"space"`
	ScopeID authority.ScopeID `json:"scope"`
	Naming  naming            `json:"naming"`
	// Inode is the marker's. It changes when the folder is replaced by a copy.
	Inode uint64 `json:"marker_inode"`
	// Former are the narrower scopes that the directory was synced with, until its files have all been examined.
	Former []vault.Scope `json:"former,omitempty"`
	Gap    gap           `json:"gap,omitzero"`
	// Barred is set from when this device could not write to the scope, until it can again.
	Barred bool `json:"barred,omitempty"`
	// Mounts are the directories inside it that have been mount points.
	Mounts []string `json:"mounts,omitempty"`
	// KnowsMounts is set once the folder has been scanned by a release that is sure to have noted them.
	KnowsMounts bool `json:"knows_mounts,omitempty"`
	// Restored are the generations that the last backup to be put back was older than.
	Restored generations `json:"restored,omitzero"`
}

func (f *folder) updateSetting(change func(*setting)) error {
	updated := f.setting
	change(&updated)
	if err := f.settings.Put(f.location, updated); err != nil {
		return err
	}
	f.Inode, f.Former, f.Gap, f.Barred, f.Mounts, f.Restored = updated.Inode, updated.Former, updated.Gap, updated.Barred, updated.Mounts, updated.Restored
	f.KnowsMounts = updated.KnowsMounts
	return nil
}

// marker is what a folder's marker says. Its generation counts the changes that
// have been synced, so any copy of the folder tells how old it is.
type marker struct{ inode, generation uint64 }

const markerAdvice = "Harborline syncs this folder while this file is here. To stop, run: harborline folder remove"

// markerText varies in length, since some copying programs skip a file whose size and second are unchanged.
func markerText(id string, generation uint64) string {
	return fmt.Sprintf("%s\n%s\n%d%s\n", id, markerAdvice, generation, strings.Repeat(" ", int(generation%256)))
}

var errNoMarker = errors.New("its file " + MarkerName + " is missing, as it is when the drive is not mounted; " +
	"syncing resumes when it is back. If the folder is gone for good, use `harborline folder remove`")

// checkMarker reads the marker, which must be that of the folder with this ID.
func (d *disk) checkMarker(id string) (found marker, err error) {
	var text []byte
	file, err := d.top.openRegular(MarkerName)
	if err == nil {
		defer file.Close()
		var info fs.FileInfo
		if info, err = fstat(file); err == nil {
			found.inode = sysOf(info).inode
			text, err = io.ReadAll(io.LimitReader(file, diskBlock))
		}
	}
	if absent(err) {
		return marker{}, errNoMarker
	} else if err != nil {
		return marker{}, fmt.Errorf("cannot read %s: %w", MarkerName, osfile.Cause(err))
	}
	lines := append(strings.Split(string(text), "\n"), "", "")
	if strings.TrimSpace(lines[0]) != id {
		return marker{}, errors.New("its file " + MarkerName + " is another folder's; use `harborline folder remove` and add it again")
	}
	found.generation, _ = strconv.ParseUint(strings.TrimSpace(lines[2]), 10, 64) // with none, it is from before the first
	return found, nil
}

// isOriginal reports whether the directory is the one that the index describes.
// It fails if that is not there at all, and begins a restore if it is a copy.
func (f *folder) isOriginal() (bool, error) {
	found, err := f.disk.checkMarker(f.ID)
	if err != nil {
		return false, err
	}
	replaced := found.inode != f.Inode && f.Inode != 0
	if replaced && f.restore == nil {
		if naming, err := f.probe(f.disk.top); err != nil {
			return false, osfile.Cause(err)
		} else if naming != f.Naming {
			return false, errors.New("it is now on a filesystem with other rules for names; use `harborline folder remove` and add it again")
		}
	}
	switch {
	case replaced || found.generation < f.index.generation:
		f.beginRestore(found.generation)
	case found.inode != f.Inode:
		err = f.updateSetting(func(s *setting) { s.Inode = found.inode })
	case found.generation > f.index.generation:
		f.index.generation = found.generation // a crash came between the two
	}
	return f.restore == nil && err == nil, err
}

// advanceMarker writes the index's next generation. The next flush makes it durable.
func (f *folder) advanceMarker() error {
	file, err := f.disk.top.root.OpenFile(MarkerName, os.O_WRONLY|noWait, 0)
	if err != nil {
		return err
	}
	text := markerText(f.ID, f.index.generation+1)
	_, err = io.WriteString(file, text) // in place, which needs no room and keeps the inode
	if err = cmp.Or(err, file.Truncate(int64(len(text))), file.Close()); err != nil {
		return err
	}
	f.index.generation, f.index.ahead = f.index.generation+1, false
	f.unsynced[MarkerName] = MarkerName
	return nil
}

// renewMarker takes a restored directory for the original.
func (f *folder) renewMarker() error {
	found, err := f.disk.checkMarker(f.ID)
	if err != nil {
		return err
	}
	if err := f.advanceMarker(); err != nil {
		return err
	}
	return f.updateSetting(func(s *setting) { s.Inode = found.inode })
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
	_, err = io.WriteString(file, markerText(id, 0))
	info, statErr := fstat(file)
	if err = errors.Join(err, statErr, file.Close(), d.sync(unsynced{MarkerName: MarkerName, top: top})); err != nil {
		d.top.discard(MarkerName)
		return 0, err
	}
	return sysOf(info).inode, nil
}
