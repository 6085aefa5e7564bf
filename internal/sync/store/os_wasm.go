package store

import (
	"errors"
	"syscall"
)

const openQuickly = 0

// ErrBadSector is what the system gives for a part of the disk that it cannot read.
const ErrBadSector = syscall.EIO

// Lock has nothing to do: a browser lets one worker at a time open the files.
func (*osFile) Lock() error { return nil }

func (*osFile) Reserve(_, _ int64)   {}
func (*osFile) WriteBack(_, _ int64) {}

func (*osFile) punch(_, _ int64) error { return errors.ErrUnsupported }

// Identity cannot tell a browser's profile from a copy of it, which is like a snapshot of a whole disk.
func (f *osFile) Identity() (Identity, error) {
	var st syscall.Stat_t
	err := syscall.Fstat(int(f.Fd()), &st)
	return Identity{FileID: FileID{Number: st.Ino}}, err
}
