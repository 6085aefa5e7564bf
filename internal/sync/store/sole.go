package store

import (
	"errors"
	"slices"
)

// lossName is an empty file, which says that a sole copy has lost entries.
const lossName = "lost"

// OpenSole is [Open] for a log whose entries cannot be fetched again. A loss then lasts until [Store.AcceptLoss],
// whatever crashes come between. A write that a crash tore was never durable, and is no loss.
// If the log is expected, it is also a loss that it is missing, or is a copy and so may be old.
func OpenSole(fsys FS, dir string, expected bool) (*Store, error) {
	return open(fsys, dir, true, expected)
}

// HasLoss reports whether a sole copy may lack entries that were durable.
func (s *Store) HasLoss() bool { return s.loss.Load() }

// NoteLoss durably sets [Store.HasLoss].
func (s *Store) NoteLoss() error {
	s.loss.Store(true)
	return errors.Join(s.with(s.fs.Create, lossName, File.Sync), s.fs.SyncDir(s.dir))
}

// AcceptLoss durably clears it.
func (s *Store) AcceptLoss() error {
	if !s.HasLoss() {
		return nil
	}
	err := s.remove(lossName)
	s.loss.Store(err != nil)
	return err
}

// recallLoss finds one that was noted earlier. A log with no header counts too, since nothing says where it ended.
func (s *Store) recallLoss(hasHeader bool) error {
	if !s.sole {
		return nil
	}
	names, err := s.fs.List(s.dir)
	if s.loss.Store(slices.Contains(names, lossName)); err == nil && !hasHeader && len(currentSegments(names)) > 0 {
		return s.NoteLoss()
	}
	return err
}

// WasOpened reports whether a directory with some files has had a store that could take entries. A full disk may leave less.
func WasOpened(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return name != controlName })
}
