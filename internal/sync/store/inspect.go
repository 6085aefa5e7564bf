package store

import (
	"errors"
	"fmt"
)

// Inspection says how much of a stopped store had been synced.
type Inspection struct {
	Durable  Ref    // what the last Sync reported
	Unsynced []Tail // where later entries are
}

// Tail is the end of a file, from an offset on.
type Tail struct {
	Path string
	From int64
}

// Inspect reads a store without changing it. The answer is exact if the store's
// process ended and the machine stayed up. After a power cut it may be too low.
// It fails with ErrLocked while the store is open.
func Inspect(fsys FS, dir string) (Inspection, error) {
	s := &Store{fs: fsys, dir: dir}
	var found Inspection
	err := s.with(fsys.Open, controlName, func(f File) error {
		if err := f.Lock(); err != nil {
			return err
		}
		control, err := readAll(f, nil)
		head, _, formatErr := parseHeader(control)
		if err = errors.Join(err, formatErr); err != nil {
			return err
		}
		found.Durable = head.durable
		found.Unsynced, err = s.tailsAfter(head.durable)
		return err
	})
	if err != nil {
		return Inspection{}, fmt.Errorf("inspect the store in %s: %w", dir, err)
	}
	return found, nil
}

func (s *Store) tailsAfter(durable Ref) ([]Tail, error) {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return nil, err
	}
	var tails []Tail
	ids := currentSegments(names)
	for i, id := range ids {
		if i+1 < len(ids) && ids[i+1].first <= durable+1 {
			continue
		}
		tail := Tail{Path: s.path(id.name(logExt))}
		err := s.with(s.fs.Open, id.name(logExt), func(f File) error {
			return new(scanner).scan(f, id.salt, func(e slot, _ []byte) error {
				if e.ref <= durable {
					tail.From = e.end()
				}
				return nil
			})
		})
		if err != nil {
			return nil, err
		}
		tails = append(tails, tail)
	}
	return tails, nil
}
