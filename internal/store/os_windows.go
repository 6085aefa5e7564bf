package store

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

const openQuickly = 0

func (osFile) Reserve(_, _ int64)   {}
func (osFile) WriteBack(_, _ int64) {}

func (osFile) punch(_, _ int64) error { return errors.ErrUnsupported }

func (f osFile) Lock() error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	// The locked byte is far past the end, so that backups can read the file.
	err := windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, 1, 0, &windows.Overlapped{OffsetHigh: 1})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return os.NewSyscallError("LockFileEx", err)
}

func (f osFile) Identity() (FileID, error) {
	var info windows.ByHandleFileInformation
	err := windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &info)
	return FileID{
		Number: uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow),
		Born:   uint64(info.CreationTime.Nanoseconds()),
	}, os.NewSyscallError("GetFileInformationByHandle", err)
}
