package foldersync

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"
)

const noWait = 0

// described is a file with what only a handle tells of it.
type described struct {
	fs.FileInfo
	sys sysInfo
}

func sysOf(info fs.FileInfo) sysInfo {
	d, _ := info.(described)
	return d.sys
}

func describe(info fs.FileInfo, h windows.Handle) (fs.FileInfo, error) {
	var file windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(h, &file); err != nil {
		return nil, err
	}
	var basic struct { // FILE_BASIC_INFO
		created, accessed, written, changed windows.Filetime
		_                                   uint64
	}
	d := described{info, sysInfo{inode: uint64(file.FileIndexHigh)<<32 | uint64(file.FileIndexLow)}}
	if windows.GetFileInformationByHandleEx(h, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic))) == nil {
		d.sys.changed = basic.changed.Nanoseconds()
	}
	return d, nil
}

const shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE

func openHandle(path string, access, share, flags uint32) (windows.Handle, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return windows.InvalidHandle, err
	}
	return windows.CreateFile(name, access, share, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS|flags, 0)
}

func lstat(root *os.Root, base string) (fs.FileInfo, error) {
	info, err := root.Lstat(base)
	if err != nil || !info.Mode().IsRegular() {
		return info, err
	}
	h, err := openHandle(filepath.Join(root.Name(), base), windows.FILE_READ_ATTRIBUTES, shareAll, windows.FILE_FLAG_OPEN_REPARSE_POINT)
	if err != nil {
		return nil, err
	}
	defer windows.Close(h) //nolint:errcheck // nothing was written
	return describe(info, h)
}

func fstat(file *os.File) (fs.FileInfo, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return describe(info, windows.Handle(file.Fd()))
}

// identify does not use the time of creation, which Windows passes on to the next file of
// the same name. NTFS counts in the top of a file's number how often the rest has been used.
func identify(file *os.File) fileID {
	info, err := fstat(file)
	if err != nil {
		return fileID{}
	}
	inode := sysOf(info).inode
	return fileID{Inode: inode, Born: int64(inode >> 48)}
}

// lsof is never needed here.
func lsof(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "lsof", args...)
}

// isOpenForWriting opens the file for an instant, on condition that nobody writes to it.
func isOpenForWriting(file *os.File) (open, known bool) {
	h, err := openHandle(file.Name(), windows.GENERIC_READ, shareAll&^windows.FILE_SHARE_WRITE, windows.FILE_FLAG_OPEN_REPARSE_POINT)
	if err == nil {
		_ = windows.Close(h)
	}
	return isBusy(err), true
}

// isOpen need not ask about readers: the system refuses to replace a file under one that has not agreed to it.
func isOpen(file *os.File) (open, known bool) { return isOpenForWriting(file) }

// isBusy reports whether a file could not be used because a program has it open.
func isBusy(err error) bool {
	return errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_LOCK_VIOLATION)
}

func syncFile(file *os.File) error { return file.Sync() }

func flushDrive(*os.Root) error { return nil }

// renameAt cannot swap. Without a flag, the system refuses a name that is taken.
func renameAt(from *os.Root, oldBase string, to *os.Root, newBase string, mode renameMode) error {
	if mode == renameSwapping {
		return errors.ErrUnsupported
	}
	oldName, oldErr := windows.UTF16PtrFromString(filepath.Join(from.Name(), oldBase))
	newName, newErr := windows.UTF16PtrFromString(filepath.Join(to.Name(), newBase))
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	return windows.MoveFileEx(oldName, newName, 0)
}

// isMountRoot is false, since a mount here is always another drive.
func isMountRoot(*os.Root) bool { return false }

func isFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}
