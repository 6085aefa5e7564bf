package store

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Sync comes from os.File, which asks for F_FULLFSYNC on this system.

func (*osFile) Reserve(_, _ int64)   {}
func (*osFile) WriteBack(_, _ int64) {}

func (*osFile) punch(_, _ int64) error { return errors.ErrUnsupported }

func (f *osFile) Identity() (Identity, error) {
	var st unix.Stat_t
	err := f.call("fstat", func(fd int) error { return unix.Fstat(fd, &st) })
	return Identity{FileID{Number: st.Ino, Born: uint64(st.Btim.Nano())}, uint64(st.Ctim.Nano()), st.Ctim != st.Mtim}, err
}
