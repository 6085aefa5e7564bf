//go:build linux || darwin

package foldersync

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// noWait keeps an open from hanging if a pipe has just taken a file's place.
const noWait = syscall.O_NONBLOCK

func sysOf(info fs.FileInfo) sysInfo {
	st, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return sysInfo{}
	}
	return sysInfo{device: uint64(st.Dev), inode: st.Ino, changed: changeTime(st)} //nolint:unconvert // its type varies
}

func withDescriptor(root *os.Root, use func(fd int) error) error {
	file, err := root.Open(top)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(int(file.Fd()))
}

// renameAt returns [errors.ErrUnsupported] if the filesystem lacks the mode.
func renameAt(from *os.Root, oldBase string, to *os.Root, newBase string, mode renameMode) error {
	err := withDescriptor(from, func(fromFD int) error {
		if from == to {
			return rename(fromFD, oldBase, fromFD, newBase, mode)
		}
		return withDescriptor(to, func(toFD int) error { return rename(fromFD, oldBase, toFD, newBase, mode) })
	})
	if errors.Is(err, unix.EINVAL) {
		return errors.ErrUnsupported
	}
	return err
}

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func lstat(root *os.Root, base string) (fs.FileInfo, error) { return root.Lstat(base) }

func fstat(file *os.File) (fs.FileInfo, error) { return file.Stat() }

func isBusy(error) bool { return false }
