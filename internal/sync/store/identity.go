package store

import (
	"crypto/rand"
	"errors"
	"slices"
	"strings"
)

// An anchor is an empty file with a random name. It is never written, so its time of last change stays the same.
const anchorPrefix = "anchor-"

// owns reports whether the header describes these very files, and not a copy of them:
//
//   - A copy into new files has another control file.
//   - A copy over the old files changes the anchor's time, or brings back an anchor that was
//     removed, or gives the control file an earlier time than that of its last change.
//
// A store from before there were anchors has only the other two signs.
func (s *Store) owns(want FileID) (ours, anchored bool, err error) {
	control, err := s.control.Identity()
	if err != nil {
		return false, false, err
	}
	anchors, err := s.anchors()
	ours = len(anchors) == 0 && control.FileID == want
	for _, name := range anchors {
		id, idErr := s.identityWith(name)
		ours, err = ours || id == want, errors.Join(err, idErr)
	}
	return ours && !control.Backdated, len(anchors) > 0, err
}

func (s *Store) anchors() ([]string, error) {
	names, err := s.fs.List(s.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, anchorPrefix) }), err
}

func (s *Store) identityWith(anchor string) (FileID, error) {
	control, err := s.control.Identity()
	err = errors.Join(err, s.with(s.fs.Open, anchor, func(f File) error {
		id, err := f.Identity()
		control.Born ^= id.Changed ^ id.Number<<32
		return err
	}))
	return control.FileID, err
}

// Reanchor makes sure that every copy made until now is recognised, however it is put back.
// Call it when the log has gained something that must not be forgotten unnoticed.
func (s *Store) Reanchor() error {
	s.tidyMu.Lock()
	defer s.tidyMu.Unlock()
	if err := s.checkOpen(); err != nil {
		return err
	}
	return s.reanchor()
}

// belongTo durably sets which files the header describes.
func (s *Store) belongTo(id FileID) error {
	s.headMu.Lock()
	s.head.file = id
	err := s.writeHeader()
	s.headMu.Unlock()
	return errors.Join(err, s.control.Sync())
}

// reanchor removes the old anchors last, so a crash leaves one that the header matches.
// Only a store's first anchor has none before it, and a crash then makes the store pass for a copy.
func (s *Store) reanchor() error {
	old, err := s.anchors()
	if err != nil {
		return err
	}
	name := anchorPrefix + rand.Text()
	if err := errors.Join(s.with(s.fs.Create, name, File.Sync), s.fs.SyncDir(s.dir)); err != nil {
		return err
	}
	id, err := s.identityWith(name)
	if err != nil {
		return err
	}
	if err := s.belongTo(id); err != nil {
		return err
	}
	return s.remove(old...)
}
