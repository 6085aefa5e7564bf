package store

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

const openQuickly = 0

// ErrBadSector is what the system gives for a part of the disk that it cannot read.
const ErrBadSector = windows.ERROR_CRC

func (*osFile) Reserve(_, _ int64)   {}
func (*osFile) WriteBack(_, _ int64) {}

func (*osFile) punch(_, _ int64) error { return errors.ErrUnsupported }

func (f *osFile) Lock() error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	// The locked byte is far past the end, so that backups can read the file.
	err := windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, 1, 0, &windows.Overlapped{OffsetHigh: 1})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return os.NewSyscallError("LockFileEx", err)
}

// Identity never says Backdated, because this system updates a file's two times at different moments.
func (f *osFile) Identity() (Identity, error) {
	var info windows.ByHandleFileInformation
	var basic struct {
		creation, access, write, change int64
		attributes, _                   uint32
	}
	handle := windows.Handle(f.Fd())
	err := errors.Join(windows.GetFileInformationByHandle(handle, &info),
		windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic))))
	return Identity{Changed: uint64(basic.change), FileID: FileID{
		Number: uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow),
		Born:   uint64(info.CreationTime.Nanoseconds()),
	}}, os.NewSyscallError("GetFileInformationByHandle", err)
}
