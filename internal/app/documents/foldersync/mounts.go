package foldersync

import (
	"errors"
	"os"
	"path"
	"slices"
)

// A directory of the folder may be a mount point. Without its mount it looks empty, or is gone,
// though nobody has deleted a file. So the folder remembers its mount points, and never looks into a bare one.

var errUnmounted = errors.New("something was mounted here and no longer is; its files are synced again when it is back. " +
	"If it is gone for good, use `harborline folder remove` and add the folder again")

// mounts are the names of a folder's mount points, and the way to tell one.
type mounts struct {
	known []string
	// pretend is [Options.IsMount].
	pretend func(name string) bool
}

func (m mounts) isMount(root *os.Root, name string) bool {
	if m.pretend != nil {
		return m.pretend(name)
	}
	return isMountRoot(root)
}

// noteMount remembers a mount point, before any file in it is looked at.
func (f *folder) noteMount(name string) error {
	if slices.Contains(f.Mounts, name) {
		return nil
	}
	// It may hide synced files.
	below := set[key]{f.Naming.key(name): {}}
	for k, r := range f.index.records[tracked] {
		if within(below, k) {
			f.index.doubt(r)
		}
	}
	if err := f.flush(nil); err != nil {
		return err
	}
	err := f.updateSetting(func(s *setting) { s.Mounts = append(slices.Clip(s.Mounts), name) })
	f.disk.mounts.known = f.Mounts
	return err
}

// forgetMount drops a bare mount point that had no synced file, and reports whether it did.
func (f *folder) forgetMount(name string) bool {
	if f.index.dirs[f.Naming.key(name)] > 0 || !slices.Contains(f.Mounts, name) {
		return false
	}
	err := f.updateSetting(func(s *setting) {
		s.Mounts = slices.DeleteFunc(slices.Clone(s.Mounts), func(known string) bool { return known == name })
	})
	f.disk.mounts.known = f.Mounts
	return err == nil
}

// doubtUncovered deals with the files that are missing at a start, and may be on a mount that the folder has never seen, as after
// an upgrade. Deleting a file changes its directory. So if what is left of its path is an empty directory that has
// not changed since before the last sync, and is not the one that the file was in, nothing was deleted from it.
func (f *folder) doubtUncovered() error {
	if len(f.missing) == 0 {
		return nil
	}
	marker, err := f.disk.top.stat(MarkerName)
	if err != nil {
		return err
	}
	// bare has the ID of such a directory, for itself and for the absent ones below it.
	bare := map[string]*fileID{top: nil}
	var look func(name string) *fileID
	look = func(name string) *fileID {
		if id, known := bare[name]; known {
			return id
		}
		bare[name] = nil
		if in, err := f.disk.open(name, false); absent(err) {
			bare[name] = look(path.Dir(name))
		} else if err == nil {
			defer in.close()
			info, unknown := lstat(in.root, top)
			if names, err := in.list(); err == nil && unknown == nil && len(names) == 0 && max(stampOf(info).Changed, stampOf(info).Modified) < stampOf(marker).Modified {
				bare[name] = new(in.id())
			}
		}
		return bare[name]
	}
	for k := range f.missing {
		if r := f.index.at(k); r != nil {
			if id := look(path.Dir(r.Name)); id != nil && *id != r.Dir {
				f.index.doubt(r)
			}
		}
	}
	return f.flush(nil) // before a download changes the directory
}

// askAboutVanished holds the deletions of directories that are missing at the first scan after an upgrade. Any of them may have been a mount point.
func (f *folder) askAboutVanished() error {
	if f.KnowsMounts {
		return nil
	}
	for k := range f.missing {
		if r := f.index.at(k); r != nil && !r.Doubted {
			if _, err := f.disk.top.root.Lstat(path.Dir(r.Name)); absent(err) {
				f.askAbout(r, goneWithDirectory)
			}
		}
	}
	if err := f.flush(nil); err != nil {
		return err
	}
	return f.updateSetting(func(s *setting) { s.KnowsMounts = true })
}
