package store

import "errors"

// anchorName is a file that is written once, so that its time of last change stays the same.
const anchorName = "anchor"

// identify names the store's files in a way that no copy of them shares:
//
//   - A copy into new files has another control file.
//   - A copy over the old files changes the anchor, or if it passes over files that look
//     the same, gives the control file back an earlier time than that of its last change.
//
// The zero FileID matches nothing.
func (s *Store) identify() (FileID, error) {
	control, err := s.control.Identity()
	if err != nil || control.Backdated {
		return FileID{}, err
	}
	if !s.anchored() {
		return control.FileID, nil
	}
	err = s.with(s.fs.Open, anchorName, func(f File) error {
		anchor, err := f.Identity()
		control.Born ^= anchor.Changed
		return err
	})
	return control.FileID, err
}

// anchor makes the anchor if there is none, and returns the identity that the store has from now on.
// It must follow a write to the control file. If it is interrupted, the next start takes the store for a copy.
func (s *Store) anchor() (FileID, error) {
	if !s.anchored() {
		if err := errors.Join(s.with(s.fs.Create, anchorName, File.Sync), s.fs.SyncDir(s.dir)); err != nil {
			return FileID{}, err
		}
	}
	return s.identify()
}

func (s *Store) anchored() bool {
	return s.with(s.fs.Open, anchorName, func(File) error { return nil }) == nil
}
