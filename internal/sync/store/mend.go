package store

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
)

// sector is a place in a file.
type sector struct {
	path string
	off  int64
}

// Mend writes zeros over the sectors that cannot be read in some closed stores, and returns how many. That makes
// the disk replace them, and [Open] then finds them damaged. fsys must be the disk itself, and not one that seals.
//
// A disk that is only out of reach gives the same error, and must lose nothing. So Mend changes nothing
// unless the bad sectors are few, and fewer than the good ones, and it spares one that a second try can read.
func Mend(fsys FS, dirs ...string) (mended int, _ error) {
	found := survey{fs: fsys}
	for _, dir := range dirs {
		names, err := fsys.List(dir)
		if err != nil {
			return 0, err
		}
		for _, name := range names {
			if err := found.readThrough(filepath.Join(dir, name)); err != nil {
				return 0, err
			}
		}
	}
	if len(found.bad) > 0 && len(found.bad) >= found.good {
		return 0, errFailingDisk
	}
	for _, bad := range found.bad {
		err := with(fsys.Open, bad.path, func(f File) error {
			if _, err := f.ReadAt(make([]byte, DiskSector), bad.off); !errors.Is(err, ErrBadSector) {
				return nil
			}
			mended++
			return blank(f, bad.off)
		})
		if err != nil {
			return 0, fmt.Errorf("replacing a bad sector: %w", err)
		}
	}
	return mended, nil
}

var errFailingDisk = errors.New("too much of the disk cannot be read, so nothing was changed; check the disk and its connection")

// survey is what reading some files has shown.
type survey struct {
	fs   FS
	good int
	bad  []sector
}

func (s *survey) readThrough(path string) error {
	return with(s.fs.Open, path, func(f File) error {
		buf := make([]byte, DiskSector)
		for off := int64(0); len(s.bad) <= maxBadSectors; off += DiskSector {
			n, err := f.ReadAt(buf, off)
			if errors.Is(err, ErrBadSector) {
				s.bad = append(s.bad, sector{path, off})
				continue
			}
			s.good += min(n, 1)
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
		return errFailingDisk
	})
}

// blank writes a whole sector even at a file's end, since the system would have to read it to change a part.
func blank(f File, off int64) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	if _, err := f.WriteAt(make([]byte, DiskSector), off); err != nil {
		return err
	}
	return errors.Join(f.Truncate(size), f.Sync())
}
